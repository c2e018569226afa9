//! Kubernetes manifests: one StatefulSet for each process, and one Service for each host.

use std::{collections::BTreeMap, net::Ipv4Addr};

use serde_json::{Value, json};
use shardnote_devnet::NETWORK_FILE_NAME;

use super::{
    Files, FleetCommand, format_json,
    process::{Process, Role, SECRET_DIRECTORY, compute_short_digest},
};
use crate::genesis::install::DATA_DIRECTORY_NAME;

/// That of `deploy/Containerfile`.
const USER_ID: u32 = 10_001;
const CONFIG_MAP_NAME: &str = "shardnote-network";

/// Copies the files that a process reads into its directory, `$1`. A node writes its log beside its key, and
/// no process takes a key with the mode that a Secret's volume has.
const INSTALL_SCRIPT: &str = r#"install -m 644 /input/config/* "$1"
for file in /input/secret/*; do [ ! -e "$file" ] || install -m 600 "$file" "$2"; done"#;

/// Returns the manifests, in the order in which a new network applies them.
pub fn generate_files(command: &FleetCommand, processes: &[&Process], network_text: &str) -> Files {
    let mut data = json!({ NETWORK_FILE_NAME: network_text });
    for process in processes {
        if let Some(config) = &process.config {
            data[format!("{}.toml", process.name)] = json!(config);
        }
    }
    let mut config_map = create_object("v1", "ConfigMap", CONFIG_MAP_NAME, json!({}));
    config_map["data"] = data;
    let claims = processes.iter().flat_map(|process| list_claims(process));
    let nodes = processes
        .iter()
        .filter(|process| process.role == Role::Node);
    let stateful_sets = processes
        .iter()
        .map(|process| create_stateful_set(command, process));
    let lists: [(_, Vec<Value>); 3] = [
        ("storage", claims.chain([config_map]).collect()),
        (
            "initialize",
            nodes
                .map(|node| create_initialization_job(command, node))
                .collect(),
        ),
        (
            "workloads",
            stateful_sets.chain(list_services(processes)).collect(),
        ),
    ];
    Files::from(lists.map(|(name, items)| {
        let list = json!({ "apiVersion": "v1", "kind": "List", "items": items });
        (format!("kubernetes/{name}.json"), format_json(&list))
    }))
}

fn get_object_name(process: &Process) -> String {
    format!("shardnote-{}", process.name)
}

/// An audit and a backup get a Service each, because only the cluster may reach them.
fn get_service_name(process: &Process) -> String {
    match process.role.is_public() {
        true => format!("shardnote-host-{}", compute_short_digest(&process.host)),
        false => get_object_name(process),
    }
}

fn create_object(api_version: &str, kind: &str, name: &str, mut labels: Value) -> Value {
    labels["app.kubernetes.io/name"] = "shardnote".into();
    json!({ "apiVersion": api_version, "kind": kind, "metadata": { "name": name, "labels": labels } })
}

fn create_labels(process: &Process) -> Value {
    let group = (process
        .group
        .as_deref()
        .filter(|_| process.role == Role::Node))
    .unwrap_or(process.role.name());
    json!({
        "app.kubernetes.io/name": "shardnote",
        "app.kubernetes.io/component": process.role.name(),
        "app.kubernetes.io/instance": process.name,
        "shardnote-group": group,
        "shardnote-service": get_service_name(process),
    })
}

/// The data can be replaced without the process's directory, which holds a node's votes. Only one pod may
/// mount a volume, so that no key runs twice.
fn list_claims(process: &Process) -> [Value; 2] {
    let data_size = if process.role == Role::Node {
        "100Gi"
    } else {
        "1Ti"
    };
    [("home", "2Gi"), ("data", data_size)].map(|(volume, size)| {
        let name = format!("{}-{volume}", get_object_name(process));
        let mut claim = create_object("v1", "PersistentVolumeClaim", &name, create_labels(process));
        claim["spec"] = json!({ "accessModes": ["ReadWriteOncePod"], "resources": { "requests": { "storage": size } } });
        claim
    })
}

fn create_pod_spec(command: &FleetCommand, process: &Process, extra_arguments: &[&str]) -> Value {
    let (name, directory) = (get_object_name(process), &process.directory);
    let mut items = vec![json!({ "key": NETWORK_FILE_NAME, "path": NETWORK_FILE_NAME })];
    if process.config.is_some() {
        items.push(json!({ "key": format!("{}.toml", process.name), "path": process.role.get_config_name() }));
    }
    let mut volumes = vec![
        json!({ "name": "home", "persistentVolumeClaim": { "claimName": format!("{name}-home") } }),
        json!({ "name": "data", "persistentVolumeClaim": { "claimName": format!("{name}-data") } }),
        json!({ "name": "config", "configMap": { "name": CONFIG_MAP_NAME, "items": items } }),
        json!({ "name": "secret", "secret": { "secretName": name, "optional": !process.role.is_public() } }),
        json!({ "name": "keys", "emptyDir": { "medium": "Memory" } }),
    ];
    let mut mounts = vec![
        json!({ "name": "home", "mountPath": directory }),
        json!({ "name": "data", "mountPath": directory.join(DATA_DIRECTORY_NAME) }),
        json!({ "name": "keys", "mountPath": SECRET_DIRECTORY }),
    ];
    let mut installer_mounts = mounts.clone();
    installer_mounts.extend(
        ["config", "secret"]
            .map(|name| json!({ "name": name, "mountPath": format!("/input/{name}") })),
    );
    if let Some(path) = &command.ca_certificate {
        volumes.push(json!({ "name": "authority", "configMap": { "name": "shardnote-ca" } }));
        mounts.push(json!({ "name": "authority", "mountPath": path, "subPath": "ca.pem" }));
    }
    let key_directory = match process.role {
        Role::Node => json!(directory),
        _ => json!(SECRET_DIRECTORY),
    };
    let arguments = process.list_arguments(Ipv4Addr::UNSPECIFIED.into());
    let arguments = (arguments.iter().map(ToString::to_string)).chain(
        ["--log-format", "json"]
            .iter()
            .chain(extra_arguments)
            .map(|&word| word.to_owned()),
    );
    let (cpu, memory) = match process.role {
        Role::Node | Role::Backup => ("1", "4Gi"),
        Role::Gateway => ("4", "16Gi"),
        Role::Audit => ("8", "16Gi"),
    };
    let security_context = json!({
        "allowPrivilegeEscalation": false,
        "readOnlyRootFilesystem": true,
        "capabilities": { "drop": ["ALL"] },
    });
    json!({
        "automountServiceAccountToken": false,
        "enableServiceLinks": false,
        "securityContext": {
            "runAsNonRoot": true,
            "runAsUser": USER_ID,
            "runAsGroup": USER_ID,
            "fsGroup": USER_ID,
            "fsGroupChangePolicy": "OnRootMismatch",
            "seccompProfile": { "type": "RuntimeDefault" },
            "sysctls": [{ "name": "net.ipv4.ip_unprivileged_port_start", "value": "0" }],
        },
        "affinity": { "podAntiAffinity": { "requiredDuringSchedulingIgnoredDuringExecution": [{
            "labelSelector": { "matchLabels": { "shardnote-group": create_labels(process)["shardnote-group"] } },
            "topologyKey": "kubernetes.io/hostname",
        }] } },
        "initContainers": [{
            "name": "install",
            "image": command.image,
            "command": ["sh", "-ec", INSTALL_SCRIPT, "install", directory, key_directory],
            "volumeMounts": installer_mounts,
            "securityContext": security_context,
        }],
        "containers": [{
            "name": process.role.name(),
            "image": command.image,
            "args": Vec::from_iter(arguments),
            "resources": { "requests": { "cpu": cpu, "memory": memory } },
            "volumeMounts": mounts,
            "securityContext": security_context,
        }],
        "volumes": volumes,
    })
}

/// Pods are replaced only by hand, because a rollout would stop several seats of a committee at once.
fn create_stateful_set(command: &FleetCommand, process: &Process) -> Value {
    let (labels, mut pod_spec) = (
        create_labels(process),
        create_pod_spec(command, process, &[]),
    );
    let create_probe = |path, failure_threshold| {
        let has_tls = process.role == Role::Gateway && process.metrics_address.has_tls;
        json!({
            "httpGet": { "path": path, "port": process.ports[0], "scheme": if has_tls { "HTTPS" } else { "HTTP" } },
            "timeoutSeconds": 5,
            "failureThreshold": failure_threshold,
        })
    };
    let container = &mut pod_spec["containers"][0];
    let ports = (process.ports.iter())
        .map(|port| json!({ "name": format!("port-{port}"), "containerPort": port }));
    container["ports"] = ports.collect();
    // A first start after an upgrade can migrate data for hours.
    container["startupProbe"] = create_probe("/health", 8640);
    container["livenessProbe"] = create_probe("/health", 6);
    if process.role.is_public() {
        container["readinessProbe"] = create_probe("/serving", 3);
    }
    let mut stateful_set = create_object(
        "apps/v1",
        "StatefulSet",
        &get_object_name(process),
        labels.clone(),
    );
    stateful_set["spec"] = json!({
        "replicas": 1,
        "serviceName": get_service_name(process),
        "updateStrategy": { "type": "OnDelete" },
        "selector": { "matchLabels": { "app.kubernetes.io/name": "shardnote", "app.kubernetes.io/instance": process.name } },
        "template": { "metadata": { "labels": labels }, "spec": pod_spec },
    });
    stateful_set
}

/// No pod initializes its key by itself: after the loss of a volume, that could make it vote twice.
fn create_initialization_job(command: &FleetCommand, node: &Process) -> Value {
    let mut pod_spec = create_pod_spec(command, node, &["--initialize"]);
    pod_spec["restartPolicy"] = "Never".into();
    let name = format!("{}-initialize", get_object_name(node));
    let mut job = create_object("batch/v1", "Job", &name, create_labels(node));
    // The volumes are placed with this pod, so it must avoid the other seats' machines too.
    let labels = json!({ "shardnote-group": create_labels(node)["shardnote-group"] });
    job["spec"] = json!({ "backoffLimit": 0, "template": { "metadata": { "labels": labels }, "spec": pod_spec } });
    job
}

/// A named target port selects the one pod that has it. Nodes need each other before they are ready.
fn list_services(processes: &[&Process]) -> impl Iterator<Item = Value> {
    let mut services = BTreeMap::<_, Vec<&Process>>::new();
    for process in processes {
        services
            .entry(get_service_name(process))
            .or_default()
            .push(process);
    }
    services.into_iter().map(|(name, processes)| {
        let ports = processes
            .iter()
            .flat_map(|process| &process.ports)
            .map(|port| {
                let name = format!("port-{port}");
                json!({ "name": name, "port": port, "targetPort": name })
            });
        let mut service = create_object("v1", "Service", &name, json!({}));
        service["spec"] = json!({
            "selector": { "shardnote-service": name },
            "ports": Vec::from_iter(ports),
            "publishNotReadyAddresses": true,
        });
        if processes[0].role.is_public() {
            service["metadata"]["annotations"] =
                json!({ "external-dns.alpha.kubernetes.io/hostname": processes[0].host });
            // Quotas count by the client's address.
            service["spec"]["externalTrafficPolicy"] = "Local".into();
            service["spec"]["type"] = "LoadBalancer".into();
        }
        service
    })
}
