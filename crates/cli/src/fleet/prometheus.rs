//! The configuration of Prometheus with its targets, and the Grafana dashboard.

use serde_json::{Value, json};

use super::{
    Files, format_json,
    process::{Address, Process, Role},
};

/// Returns the files for the operator's own `processes`. The alerts also need the gateways of `all_processes`.
pub fn generate_files(processes: &[&Process], all_processes: &[Process]) -> Files {
    let fixed_files = [
        (
            "prometheus/prometheus.yml",
            include_str!("../../../../deploy/prometheus.yml"),
        ),
        (
            "prometheus/alerts.yml",
            include_str!("../../../../deploy/alerts.yml"),
        ),
        (
            "grafana/dashboard.json",
            include_str!("../../../../deploy/dashboard.json"),
        ),
    ];
    let mut files =
        Files::from_iter(fixed_files.map(|(name, text)| (name.to_owned(), text.to_owned())));
    for role in Role::ALL {
        let candidates = match role {
            Role::Gateway => all_processes.iter().collect(),
            _ => processes.to_vec(),
        };
        let targets = (candidates
            .into_iter()
            .filter(|process| process.role == role))
        .map(convert_to_target);
        files.push((
            format!("prometheus/targets/{}.json", role.name()),
            format_json(&targets.collect()),
        ));
    }
    files
}

fn convert_to_target(process: &Process) -> Value {
    let Address {
        host,
        port,
        has_tls,
    } = &process.metrics_address;
    let address = match host.contains(':') {
        true => format!("[{host}]:{port}"),
        false => format!("{host}:{port}"),
    };
    let mut labels =
        json!({ "process": process.name, "__scheme__": if *has_tls { "https" } else { "http" } });
    if let Some(group) = &process.group {
        // Metrics have a label `chain` of their own.
        let label = if process.role == Role::Node {
            "committee"
        } else {
            "operator"
        };
        labels[label] = json!(group);
    }
    json!({ "targets": [address], "labels": labels })
}
