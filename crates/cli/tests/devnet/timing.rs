//! Payments under wrong clocks, silent name servers, slow links and slow disks.

use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    thread::sleep,
    time::{Duration, Instant},
};

use shardnote_command::{block_on, get_unix_time_ms};
use shardnote_devnet::{Devnet, Process};
use shardnote_faults::{Field, LinkEffect, Proxy, Shim};
use shardnote_protocol::network::Network;

use crate::support::{TestDevnet, build_command};

const DAY_MS: u64 = 86_400_000;
/// Separates the starts of a node in its log.
const RESTART_MARKER: &str = "\nrestarted by the test\n";

/// A devnet whose processes preload the [`Shim`], with a payer and a payee on different shards.
struct MockedDevnet {
    devnet: Devnet,
    running: Vec<Process>,
    payee_address: String,
    test: TestDevnet,
    shim: Shim,
}

impl MockedDevnet {
    fn start(edit_network: impl FnOnce(&mut Network), is_running: fn(&Process) -> bool) -> Self {
        let test = TestDevnet::start();
        let (mut devnet, shim) = (test.open(), Shim::compile().unwrap());
        shim.install(&mut devnet).unwrap();
        devnet.kill_processes(devnet.list_processes()).unwrap();
        let mut network = devnet.network().clone();
        edit_network(&mut network);
        fs::write(devnet.network_file(), network.to_toml()).unwrap();
        let mut running: Vec<_> = devnet.list_processes().cloned().collect();
        running.retain(is_running);
        for process in &running {
            shim.set_field(&process.name, Field::IsDnsSilent, 1)
                .unwrap();
            devnet.start_process(process).unwrap();
        }
        for process in &running {
            block_on(devnet.wait_until_answering(process)).unwrap();
        }
        let payer_address = test.create_wallet("payer", 0);
        let payee_address = test.create_wallet("payee", 1);
        let mocked = Self {
            devnet,
            running,
            payee_address,
            test,
            shim,
        };
        mocked.wait_for_chain_time(0);
        (mocked.test).run(&format!(
            "devnet fund --dir net --to {payer_address} --amount 100"
        ));
        mocked
    }

    fn set_fault(&self, field: Field, value: u64) {
        for process in &self.running {
            (self.shim.set_field(&process.name, field, value as i64)).unwrap();
        }
    }

    fn list_nodes(&self) -> impl Iterator<Item = &Process> {
        self.running.iter().filter(|process| !process.is_gateway())
    }

    /// After a reboot, the boot time that a node has saved does not apply.
    fn restart_nodes(&self, is_reboot: bool) {
        self.devnet.kill_processes(self.list_nodes()).unwrap();
        for node in self.list_nodes() {
            if is_reboot {
                fs::remove_file(
                    node.get_data_directory(self.devnet.directory())
                        .join("clock"),
                )
                .unwrap();
            }
            let log_path = node.get_log_path(self.devnet.directory());
            let mut log = fs::File::options().append(true).open(log_path).unwrap();
            log.write_all(RESTART_MARKER.as_bytes()).unwrap();
            self.devnet.start_process(node).unwrap();
        }
    }

    fn wait_until(&self, description: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + 120 * self.devnet.epoch();
        while !condition() {
            assert!(Instant::now() < deadline, "timed out: {description}");
            sleep(self.devnet.epoch() / 2);
        }
    }

    /// Waits until both shards have made blocks for 5 epochs on a clock that is `lead_ms` ahead.
    fn wait_for_chain_time(&self, lead_ms: u64) {
        let start_ms = get_unix_time_ms() + lead_ms + 5 * self.devnet.epoch().as_millis() as u64;
        for name in ["payer", "payee"] {
            self.wait_until(&format!("wallet={name} sees lead_ms={lead_ms}"), || {
                let arguments = format!("wallet --dir {name} balance");
                let output = build_command(self.test.root.path(), &arguments)
                    .output()
                    .unwrap();
                let balance: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
                (balance["timestamp_ms"].as_u64())
                    .is_some_and(|time_ms| (start_ms..start_ms + DAY_MS).contains(&time_ms))
            });
        }
    }

    fn wait_for_log_line(&self, node: &Process, text: &str) {
        let path = node.get_log_path(self.devnet.directory());
        self.wait_until(text, || fs::read_to_string(&path).unwrap().contains(text));
    }

    /// Pays 1.00 across shards, and returns how long that took.
    fn send_payment(&self, name: &str) -> Duration {
        let (address, start_time) = (&self.payee_address, Instant::now());
        let payment = (self.test).run(&format!(
            "wallet --dir payer send --to {address} --amount 1 --allow-delay"
        ));
        assert_eq!(payment["status"], "settled", "{name}");
        println!("{name}: {:?}", start_time.elapsed());
        start_time.elapsed()
    }

    fn assert_total_paid(&self, expected: &str) {
        self.wait_until("the payee has the total", || {
            self.test.fetch_balance("payee") == expected
        });
        self.test.run("audit --network net/network.toml");
    }
}

/// Rules TIME-3 and BLOCK-2. Throughout, three nodes of each committee are down, and their names
/// never resolve or are malformed.
#[test]
fn payments_settle_despite_clock_steps_and_silent_name_servers() {
    let rename_hosts = |network: &mut Network| {
        for (index, node) in network.nodes.iter_mut().enumerate() {
            match index % 10 {
                7 | 8 => node.peer_address = format!("node-{index}.invalid.:7100"),
                9 => node.peer_address = "no-port.invalid".into(),
                _ => {}
            }
        }
    };
    let is_running =
        |process: &Process| process.member.is_none_or(|member| member.signer_index < 7);
    let mocked = MockedDevnet::start(rename_hosts, is_running);

    mocked.set_fault(Field::ClockOffsetMs, 365 * DAY_MS);
    for node in mocked.list_nodes() {
        mocked.wait_for_log_line(node, "ignoring a step of the system clock");
        mocked.wait_for_log_line(node, "not dialing a peer");
    }
    mocked.restart_nodes(false);
    mocked.wait_for_chain_time(0);
    mocked.set_fault(Field::ClockOffsetMs, 0);
    mocked.send_payment("after a brief step");

    for lead_ms in [365 * DAY_MS, 0] {
        mocked.set_fault(Field::ClockOffsetMs, lead_ms);
        mocked.restart_nodes(true);
        mocked.wait_for_chain_time(lead_ms);
        mocked.send_payment(&format!("at lead_ms={lead_ms}"));
    }
    mocked.assert_total_paid("3.00");

    let read_log = |process: &Process| {
        fs::read_to_string(process.get_log_path(mocked.devnet.directory())).unwrap()
    };
    let mut lookup_count = 0;
    // The kernel reuses pids, so the lookups of each start are compared separately.
    for process in &mocked.running {
        for log in read_log(process).split(RESTART_MARKER) {
            let mut lookups = BTreeSet::new();
            for line in log.lines().filter(|line| line.starts_with("silent lookup")) {
                assert!(lookups.insert(line), "{} repeated a {line}", process.name);
            }
            lookup_count += lookups.len();
        }
    }
    assert!(lookup_count > mocked.running.len());
}

/// Rule TIME-1. The links between wallets, the gateway and nodes are slow too.
#[test]
fn payments_settle_on_slow_links_and_slow_disks() {
    let mut proxy = Proxy::new().unwrap();
    let redirect_addresses = |network: &mut Network| {
        let nodes = network.nodes.iter_mut();
        let addresses = nodes.flat_map(|node| [&mut node.peer_address, &mut node.api_url]);
        let urls = network
            .operators
            .iter_mut()
            .flat_map(|operator| &mut operator.urls);
        (addresses.chain(urls).chain(&mut network.gateways))
            .for_each(|address| proxy.redirect_address(address).unwrap());
    };
    let mocked = MockedDevnet::start(redirect_addresses, |_| true);
    mocked.send_payment("healthy");

    let round_trip = Duration::from_millis(500);
    let delay = proxy.add_fault(LinkEffect::Delay(round_trip / 2), |_, _| true);
    mocked.restart_nodes(false);
    mocked.wait_for_chain_time(10_000);
    assert!(mocked.send_payment("slow links") > 4 * round_trip);
    drop(delay);

    mocked.set_fault(Field::SyncDelayMs, 200);
    mocked.wait_for_chain_time(5000);
    assert!(mocked.send_payment("slow disks") > 8 * Duration::from_millis(200));
    mocked.set_fault(Field::SyncDelayMs, 0);
    mocked.wait_for_chain_time(0);
    mocked.send_payment("afterwards");
    mocked.assert_total_paid("4.00");
}
