//! The files that `shardnote fleet` generates.

use std::{fs, path::Path};

use serde_json::{Value, json};
use shardnote_command::files::read_toml;
use shardnote_gateway::GatewayConfig;

use crate::support::{assert_error, build_command, run_command};

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// `net/network.toml` must have 29 nodes on `host-0.example`, among them the one in `root-0`, one on
/// `node.example`, and the gateways `gateway.example` and `east.example`, of which the latter has an operator.
pub fn check_generated_files(directory: &Path) {
    let command = "fleet --network net/network.toml --output-dir";
    let result = run_command(
        directory,
        &format!("{command} fleet --host HOST-0.example,east.example"),
        true,
    );
    let (processes, fleet) = (
        result["processes"].as_array().unwrap(),
        directory.join("fleet"),
    );
    assert_eq!(processes.len(), 29 + 3);

    // The key's seat gets a configuration that starts it on the ports of its descriptor.
    let descriptor: Value =
        read_toml(&directory.join("descriptors/root-0.descriptor.toml")).unwrap();
    let node = processes
        .iter()
        .find(|process| process["public_key"] == descriptor["public_key"]);
    let name = node.unwrap()["name"].as_str().unwrap();
    let host_directory = fleet.join("hosts/host-0.example");
    let config: Value = read_toml(&host_directory.join(name).join("node.toml")).unwrap();
    assert_eq!(
        [
            &config["peer_listen_address"],
            &config["api_listen_address"]
        ],
        ["0.0.0.0:7000", "0.0.0.0:7001"]
    );
    let node_directory = host_directory.join(name);
    fs::copy(
        directory.join("root-0/node.key"),
        node_directory.join("node.key"),
    )
    .unwrap();
    super::initialize_node(&node_directory, &fleet.join("network.toml"));
    let unit =
        fs::read_to_string(host_directory.join(format!("shardnote-{name}.service"))).unwrap();
    assert!(
        unit.contains(&format!(
            "node --config \"/var/lib/shardnote/{name}/node.toml\""
        )),
        "{unit}"
    );

    let gateway_name = processes[29]["name"].as_str().unwrap();
    let gateway: GatewayConfig =
        read_toml(&fleet.join(format!("hosts/east.example/{gateway_name}/gateway.toml"))).unwrap();
    assert!(
        gateway.tls.is_some() && gateway.key_file.is_some() && gateway.listen_address.port() == 443
    );
    let targets = read_json(&fleet.join("prometheus/targets/gateway.json"));
    assert_eq!(
        [&targets[0]["targets"], &targets[1]["labels"]["operator"]],
        [&json!(["gateway.example:443"]), &json!("east")]
    );

    // A pod that initialized its key at each start could vote twice, and a rollout could stop a chain.
    let workloads = read_json(&fleet.join("kubernetes/workloads.json"));
    assert!(!workloads.to_string().contains("--initialize"));
    let strategies = (workloads["items"].as_array().unwrap().iter())
        .filter_map(|item| item["spec"]["updateStrategy"]["type"].as_str());
    assert_eq!(Vec::from_iter(strategies), ["OnDelete"; 32]);

    let mut with_authority = build_command(directory, &format!("{command} private"));
    with_authority.env("SHARDNOTE_CA_CERTIFICATE", "/etc/authority.pem");
    assert!(with_authority.output().unwrap().status.success());
    let unit_path = format!("private/hosts/host-0.example/shardnote-{name}.service");
    let unit = fs::read_to_string(directory.join(unit_path)).unwrap();
    assert!(unit.contains("/etc/authority.pem"), "{unit}");

    for (options, expected) in [
        ("fleet", "is not empty"),
        (
            "refused --host missing.example",
            "no node or gateway on host",
        ),
        ("refused --audit-host ../escape", "--audit-host"),
        ("refused --dir relative", "must be absolute"),
        ("refused --dir /var/100%", "a systemd unit cannot hold"),
    ] {
        assert_error(directory, &format!("{command} {options}"), expected);
    }
    assert!(!directory.join("refused").exists());
}
