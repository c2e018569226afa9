//! The steps of `docs/operations.md`, with TLS, a private certificate authority and default limits.

use std::{
    fs::{self, File},
    path::Path,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use shardnote_api::{ClientOptions, TlsFiles};
use shardnote_command::{files::read_network, probe::fetch_network_status};
use shardnote_devnet::{choose_epoch_ms, reserve_free_ports};
use tempfile::TempDir;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    runtime::Runtime,
};

use super::{ASSEMBLE, edit_file};
use crate::support::{build_command, lock_machine, run_command};

const CHAINS: [&str; 3] = ["root", "zone-0", "shard-0"];
const NODE_COUNT: usize = 10 * CHAINS.len();
const OPERATOR_COUNT: usize = 4;
const TIMEOUT_EPOCH_COUNT: u32 = 180;
const AUTHORITY: &str = "--ca-certificate ca.pem";
const NETWORK: &str = "--network network/network.toml";

/// Kills its process when it is dropped.
struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

/// Starts the `role`, `node` or `gateway`, whose directory is `name`.
fn start_server(directory: &Path, role: &str, name: &str) -> Server {
    let arguments = format!("{role} --config {name}/{role}.toml");
    let mut command = build_command(directory, &arguments);
    Server(command.stdout(Stdio::null()).spawn().unwrap())
}

/// Writes `ca.pem`, and `certificate.pem` and `key.pem` for 127.0.0.1.
fn create_certificates(directory: &Path) {
    for arguments in [
        "-subj /CN=authority -keyout ca.key -out ca.pem",
        "-subj /CN=gateway -CA ca.pem -CAkey ca.key -keyout key.pem -out certificate.pem \
         -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ] {
        let output = Command::new("openssl")
            .args("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split(' '))
            .args(arguments.split_whitespace())
            .current_dir(directory)
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// Runs the steps of `docs/ceremony.md`, and returns the `--receipt` options of one contributor.
fn run_ceremony(directory: &Path) -> String {
    let run_step = |arguments: &str| run_command(directory, &format!("ceremony {arguments}"), true);
    let contribute = |index: usize, options: &str| {
        let output = format!("--output {}.transcript", index + 1);
        let result = run_step(&format!("contribute {index}.transcript {options} {output}"));
        format!(
            "--receipt {}",
            result["transcript_digest"].as_str().unwrap()
        )
    };
    run_step("init --output 0.transcript");
    let receipts = [contribute(0, "--name Ai"), contribute(1, "--name Bo")];
    run_step("start-phase-2 2.transcript --output 3.transcript");
    let second_receipt = contribute(3, &format!("--name Ai {}", receipts[0]));
    contribute(4, &format!("--name Bo {}", receipts[1]));
    run_step("finalize 5.transcript --output-dir result");
    format!("{} {second_receipt}", receipts[0])
}

/// Serves the API at `url` with TLS, and returns the new URL.
async fn start_tls_proxy(directory: &Path, url: &str) -> String {
    let files = TlsFiles {
        certificate_file: directory.join("certificate.pem"),
        key_file: directory.join("key.pem"),
    };
    let (acceptor, target) = (files.load_acceptor().unwrap(), url.replace("http://", ""));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (client, server) = (acceptor.accept(socket), TcpStream::connect(target.clone()));
            tokio::spawn(async {
                copy_bidirectional(&mut client.await?, &mut server.await?).await
            });
        }
    });
    format!("https://{address}")
}

/// Returns the names of the nodes' directories. `ports` has one pair for each process.
fn create_servers(directory: &Path, ports: &[u16]) -> Vec<String> {
    let publish_descriptor = |path: &str, name: String| {
        let copy_path = directory.join("descriptors").join(name);
        fs::copy(directory.join(path), copy_path).unwrap();
    };
    fs::create_dir(directory.join("descriptors")).unwrap();
    for (index, port) in ports[NODE_COUNT..].iter().enumerate() {
        for arguments in [
            format!(
                "init-operator --key-file {index}.key --name operator-{index} --url https://127.0.0.1:{port}"
            ),
            format!(
                "init-gateway --dir gateway-{index} --operator-key-file {index}.key --listen 127.0.0.1:{port} \
                     --certificate-file certificate.pem --key-file key.pem"
            ),
        ] {
            run_command(directory, &format!("genesis {arguments}"), true);
        }
        let name = format!("operator-{index}.operator.toml");
        publish_descriptor(&name, name.clone());
    }
    let create_node = |(index, port): (usize, &u16)| {
        let (chain, operator) = (CHAINS[index / 10], index % OPERATOR_COUNT);
        let name = format!("{chain}-{}", index % 10);
        let arguments = format!(
            "genesis init-node --dir {name} --chain {chain} --operator operator-{operator} --host 127.0.0.{} \
             --api-port {port} --peer-port {} {AUTHORITY}",
            operator + 1,
            port + 1
        );
        let result = run_command(directory, &arguments, true);
        publish_descriptor(
            result["descriptor"].as_str().unwrap(),
            format!("{name}.descriptor.toml"),
        );
        name
    };
    ports[..NODE_COUNT]
        .iter()
        .enumerate()
        .map(create_node)
        .collect()
}

/// Funds a light wallet from the account of `mnemonic`, and pays another one from it.
fn pay_with_light_wallet(directory: &Path, mnemonic: &str) {
    let run_wallet = |arguments: &str| {
        run_command(
            directory,
            &format!("wallet --dir {arguments} {AUTHORITY}"),
            true,
        )
    };
    fs::write(directory.join("mnemonic"), mnemonic).unwrap();
    let arguments = format!("wallet --dir treasury restore {NETWORK} --shard 0 {AUTHORITY}");
    let output = build_command(directory, &arguments)
        .stdin(File::open(directory.join("mnemonic")).unwrap())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    run_wallet("treasury shield --amount 100");
    for (payer, payee, amount) in [("treasury", "member", "25.00"), ("member", "shop", "7.00")] {
        let created = run_wallet(&format!("{payee} create --light {NETWORK} --shard 0"));
        let address = created["address"].as_str().unwrap();
        run_wallet(&format!("{payer} send --to {address} --amount {amount}"));
        assert_eq!(run_wallet(&format!("{payee} balance"))["private"], amount);
    }
}

fn follow_manual(has_ceremony: bool) {
    let _machine = lock_machine();
    let root = TempDir::with_prefix("shardnote production ").unwrap();
    let directory = root.path();
    let run_step = |arguments: &str| run_command(directory, arguments, true);
    let receipts = has_ceremony.then(|| run_ceremony(directory));
    create_certificates(directory);
    let reservations = reserve_free_ports(NODE_COUNT + OPERATOR_COUNT).unwrap();
    let ports = Vec::from_iter(reservations.iter().map(|reservation| reservation.port));
    let node_names = create_servers(directory, &ports);

    let treasury = run_step("genesis init-account");
    let core_count = std::thread::available_parallelism().unwrap().get();
    let (account, epoch_ms) = (
        &treasury["account"],
        choose_epoch_ms(NODE_COUNT, core_count),
    );
    let topology = format!(
        "format_version = 1\nname = \"test\"\ntimestamp_ms = 1\nfee = \"0.01\"\nepoch_ms = {epoch_ms}\n\
         [[shards]]\nzone = 0\ntreasury = {account}\naccounts = [{{ account = {account}, balance = \"1000.00\" }}]\n"
    );
    fs::write(directory.join("topology.toml"), topology).unwrap();
    if let Some(receipts) = receipts {
        run_step(&format!(
            "{ASSEMBLE} --ceremony result --output-dir network"
        ));
        run_step(&format!(
            "ceremony verify 5.transcript {NETWORK} {receipts}"
        ));
    } else {
        run_step(&format!("{ASSEMBLE} --test-network --output-dir network"));
    }
    let network_file = directory.join("network/network.toml");
    let nodes = Vec::from_iter(node_names.iter().map(|name| {
        fs::copy(&network_file, directory.join(name).join("network.toml")).unwrap();
        run_step(&format!("node --config {name}/node.toml --initialize"));
        start_server(directory, "node", name)
    }));
    let gateway_names = Vec::from_iter((0..OPERATOR_COUNT).map(|index| format!("gateway-{index}")));
    let gateways = Vec::from_iter(gateway_names.iter().map(|name| {
        for file in ["network.toml", "parameters"] {
            let link = directory.join(name).join(file);
            std::os::unix::fs::symlink(network_file.with_file_name(file), link).unwrap();
        }
        start_server(directory, "gateway", name)
    }));

    let wait_for_status = |options: &str, condition: fn(&Value) -> bool| {
        let deadline = Instant::now() + Duration::from_millis(epoch_ms) * TIMEOUT_EPOCH_COUNT;
        loop {
            let output =
                build_command(directory, &format!("status {options} {AUTHORITY}")).output();
            let status: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
            if condition(&status) {
                return status;
            }
            assert!(Instant::now() < deadline, "{status}");
            std::thread::sleep(Duration::from_millis(200));
        }
    };
    // The gateways lack the authority at first.
    let status = wait_for_status(NETWORK, |status| {
        status["serving_operator_count"] == OPERATOR_COUNT
            && status["problems"][0]["code"] == "too_few_operators"
    });
    assert_eq!(status["ok"], false);
    drop(gateways);
    let _gateways = Vec::from_iter(gateway_names.iter().map(|name| {
        let setting = format!(
            "ca_certificate_file = {:?}\nnetwork_file",
            directory.join("ca.pem")
        );
        edit_file(
            &directory.join(name).join("gateway.toml"),
            "network_file",
            &setting,
        );
        start_server(directory, "gateway", name)
    }));

    // For `status`, one node is behind the same authority.
    let (runtime, mut network) = (
        Runtime::new().unwrap(),
        read_network(&network_file).unwrap(),
    );
    let api_url = &mut network.nodes[0].api_url;
    *api_url = runtime.block_on(start_tls_proxy(directory, api_url));
    fs::write(directory.join("proxied.toml"), network.to_toml()).unwrap();
    wait_for_status("--network proxied.toml --nodes", |status| {
        status["problems"] == json!([])
    });

    pay_with_light_wallet(directory, treasury["mnemonic"].as_str().unwrap());
    run_step(&format!("audit {NETWORK} {AUTHORITY}"));

    // The last block of a stopped root still looks recent, as an old one does to a slow clock.
    drop(nodes);
    let options = ClientOptions::from_ca_certificate_file(Some(&directory.join("ca.pem"))).unwrap();
    let url = &network.gateways[0];
    let last_seal = runtime
        .block_on(fetch_network_status(&network, url, options))
        .unwrap();
    let status = wait_for_status(&format!("{NETWORK} --gateway {url}"), |_| true);
    assert!(
        status["ok"] == false || status["chains"][0]["height"] != last_seal.proof.header.height,
        "{status}"
    );
}

#[test]
fn the_manual_leads_to_a_light_payment() {
    follow_manual(false);
}

#[test]
#[ignore = "the ceremony takes about 2,000 CPU seconds"]
fn the_manual_leads_from_the_ceremony_to_a_light_payment() {
    follow_manual(true);
}
