//! Failed and damaged disks on whole committees, and a key that runs twice. No operator intervenes.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use shardnote_command::files::write_toml;
use shardnote_devnet::{Devnet, Process, Signal};
use shardnote_faults::{Field, Shim};
use shardnote_node::{NodeConfig, list_log_paths};
use shardnote_protocol::chain::{ChainId, ShardId};
use shardnote_store::{Durability, FjallStore, Store, StoreReader, Table, WriteBatch};
use tempfile::TempDir;

use crate::support::{TestDevnet, assert_error, build_command, lock_machine, run_command};

const SHARD: ChainId = ChainId::Shard(ShardId(0));

struct Scenario {
    devnet: Devnet,
    test: TestDevnet,
    /// The nodes of the shard.
    nodes: Vec<Process>,
    address: String,
    payment_count: u32,
}

impl Scenario {
    fn load_config(&self, node: &Process) -> NodeConfig {
        NodeConfig::load(&node.get_config_path(self.devnet.directory())).unwrap()
    }

    fn get_store_path(&self, node: &Process) -> PathBuf {
        self.load_config(node).data_directory.join("store")
    }

    fn read_log(&self, node: &Process) -> String {
        fs::read_to_string(node.get_log_path(self.devnet.directory())).unwrap()
    }

    fn wait_until(&self, name: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60) + self.devnet.epoch() * 100;
        while !condition() {
            assert!(
                Instant::now() < deadline,
                "condition={name:?}\n{}",
                self.read_log(&self.nodes[0])
            );
            thread::sleep(Duration::from_millis(200));
        }
    }

    fn wait_for_log_line(&self, nodes: &[Process], text: &str) {
        self.wait_until(text, || {
            nodes.iter().all(|node| self.read_log(node).contains(text))
        });
    }

    /// Kills `nodes`, and empties their text logs.
    fn kill_nodes(&self, nodes: &[Process]) {
        self.devnet.kill_processes(nodes).unwrap();
        for node in nodes {
            fs::write(node.get_log_path(self.devnet.directory()), []).unwrap();
        }
    }

    fn start_stopped_nodes(&self) {
        for process in self.devnet.list_stopped_processes().unwrap() {
            self.devnet.start_process(&process).unwrap();
        }
    }

    /// Waits until every node votes, and settles one more payment of 1.00.
    fn assert_payment_settles(&mut self) {
        let processes = Vec::from_iter(self.devnet.list_processes().cloned());
        let now_ms = shardnote_command::get_unix_time_ms();
        shardnote_command::block_on(self.devnet.wait_until_ready(&processes, now_ms)).unwrap();
        self.test.run(&format!(
            "devnet fund --dir net --to {} --amount 1",
            self.address
        ));
        self.payment_count += 1;
        assert_eq!(
            self.test.fetch_balance("payee"),
            format!("{}.00", self.payment_count)
        );
    }

    /// Rule LOG-1. The first page of each file holds a snapshot or one of its blocks.
    fn flip_a_bit_in_every_log(&mut self) {
        self.kill_nodes(&self.nodes);
        for node in &self.nodes {
            for path in list_log_paths(&self.load_config(node).key_file) {
                let mut bytes = fs::read(&path).unwrap();
                bytes[1] ^= 1;
                fs::write(path, bytes).unwrap();
            }
        }
        self.start_stopped_nodes();
    }

    /// Rules LOG-5 and STATE-3.
    fn fail_one_sync_of_every_log_and_store(&mut self) {
        let (mut devnet, shim) = (self.test.open(), Shim::compile().unwrap());
        shim.install(&mut devnet).unwrap();
        self.kill_nodes(&self.nodes);
        for node in &self.nodes {
            devnet.start_process(node).unwrap();
        }
        self.wait_for_log_line(&self.nodes, "phase=Voting");
        // A start syncs the log fewer than 12 times, so that sync is for a vote.
        for (field, sync_number, expected_line) in [
            (Field::StoreSyncCountdown, 1, "the store is intact"),
            (
                Field::LogSyncCountdown,
                12,
                "cannot access the log beside the key: Input/output error",
            ),
        ] {
            for node in &self.nodes {
                shim.set_field(&node.name, field, sync_number).unwrap();
            }
            self.wait_for_log_line(&self.nodes, expected_line);
        }
        for node in &self.nodes {
            let read_count = |field| shim.read_field(&node.name, field).unwrap();
            assert_eq!(read_count(Field::FailedSyncCount), 2);
            assert!(read_count(Field::MemorySyncfsCount) > 0);
            assert_eq!(read_count(Field::DiskSyncfsCount), 0);
            let log = self.read_log(node);
            assert!(!log.contains("STATE-"), "{log}");
        }
    }

    /// Rule STATE-3. A server whose every start fails answers its probes, and keeps its store.
    fn fail_every_start_of_three_servers(&mut self) {
        let (mut devnet, shim) = (self.test.open(), Shim::compile().unwrap());
        shim.install(&mut devnet).unwrap();
        let gateway = devnet.find_process("gateway-0").unwrap();
        let config = self.load_config(&self.nodes[2]);
        fs::write(config.key_file.with_added_extension("votes"), []).unwrap();
        let rows = [
            (gateway, &[Field::StoreSyncCountdown][..], "restarting"),
            (&self.nodes[0], &[Field::StoreSyncCountdown], "restarting"),
            (
                &self.nodes[1],
                &[Field::StoreSyncCountdown, Field::IsDiskFull],
                "disk_full",
            ),
            // The removal is that of the vote mark.
            (&self.nodes[2], &[Field::FailsUnlink], "restarting"),
        ];
        for (process, fields, expected_code) in rows {
            let set_faults = |value| {
                for &field in fields {
                    shim.set_field(&process.name, field, value).unwrap();
                }
            };
            self.kill_nodes(std::slice::from_ref(process));
            set_faults(-1);
            devnet.start_process(process).unwrap();
            self.wait_until(expected_code, || {
                (process.fetch_page("/serving"))
                    .is_ok_and(|(status, text)| status == 503 && text.contains(expected_code))
            });
            self.wait_until("the problem is a metric", || {
                let sample = format!("_problem{{code=\"{expected_code}\"");
                (process.fetch_page("/metrics")).is_ok_and(|(status, text)| {
                    status == 200 && text.contains(&sample) && text.ends_with("# EOF\n")
                })
            });
            if process.name == gateway.name {
                self.wait_until("status names the problem", || {
                    let output = build_command(devnet.directory(), "status --network network.toml")
                        .output()
                        .unwrap();
                    String::from_utf8_lossy(&output.stdout).contains(r#""code":"restarting""#)
                });
            }
            if process.name == self.nodes[0].name {
                self.wait_until("status shows the node as restarting", || {
                    let arguments = "status --nodes --network network.toml";
                    let output = build_command(devnet.directory(), arguments)
                        .output()
                        .unwrap();
                    String::from_utf8_lossy(&output.stdout).contains(r#""state":"restarting""#)
                });
            }
            let pid = devnet.get_pid(process).unwrap();
            set_faults(0);
            self.wait_until("serving", || {
                (process.fetch_page("/serving")).is_ok_and(|(status, _)| status == 200)
            });
            assert_eq!(devnet.get_pid(process).unwrap(), pid);
            let log = self.read_log(process);
            assert!(!log.contains("STATE-3"), "{log}");
        }
    }

    /// Rule STATE-1. The 7 nodes are a quorum, and the 3 others hold the only intact states.
    fn roll_back_seven_state_tables(&mut self) {
        let victims = self.nodes[..7].to_vec();
        self.kill_nodes(&victims);
        let mut old_files = Vec::new();
        for directory in victims.iter().map(|node| self.get_store_path(node)) {
            let directories =
                ["keyspaces/1", "keyspaces/1/tables"].map(|name| directory.join(name));
            let entries = directories
                .iter()
                .flat_map(|path| fs::read_dir(path).unwrap());
            let paths = (entries.map(|entry| entry.unwrap().path())).filter(|path| path.is_file());
            old_files.extend(paths.map(|path| (fs::read(&path).unwrap(), path)));
            // As under load, fjall moves the nullifiers to a file and deletes their journal.
            let store = FjallStore::open(&directory).unwrap();
            for _ in (0..2000).take_while(|_| directory.join("0.jnl").exists()) {
                let mut batch = WriteBatch::new();
                batch.put(Table::Metadata, *b"padding", vec![1; 1 << 20]);
                store.write(batch, Durability::Buffered).unwrap();
            }
            assert!(!directory.join("0.jnl").exists());
        }
        self.start_stopped_nodes();
        self.assert_payment_settles();
        self.kill_nodes(&self.nodes);
        old_files
            .iter()
            .for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        let list_nullifiers = |node| {
            let store = FjallStore::open(&self.get_store_path(node)).unwrap();
            let keys = store
                .iterate_table(Table::State)
                .map(|entry| entry.unwrap().0);
            Vec::from_iter(keys.filter(|key| key[0] == b'n'))
        };
        let expected = list_nullifiers(&self.nodes[9]);
        assert!((1..expected.len()).contains(&list_nullifiers(&victims[0]).len()));

        self.start_stopped_nodes();
        self.wait_for_log_line(&self.nodes, "phase=Voting");
        for node in &self.nodes {
            let log = self.read_log(node);
            let (before_voting, _) = log.split_once("phase=Voting").unwrap();
            assert_eq!(
                before_voting.contains("STATE-1"),
                victims.contains(node),
                "{log}"
            );
            assert!(!log.contains("STATE-3"), "{log}");
        }
        self.kill_nodes(&victims);
        assert!(victims.iter().all(|node| list_nullifiers(node) == expected));
        self.start_stopped_nodes();
    }

    /// Rule STATE-3. No node of either committee can serve a snapshot.
    fn damage_every_store_of_two_committees(&mut self) {
        let root_nodes = Vec::from_iter(self.devnet.list_nodes(ChainId::Root).cloned());
        let victims = [&self.nodes[..], &root_nodes].concat();
        self.kill_nodes(&victims);
        for node in &self.nodes {
            let file = fs::File::options()
                .write(true)
                .open(self.get_store_path(node).join("keyspaces/1/current"));
            file.unwrap().write_all_at(&[0xff; 4], 10).unwrap();
        }
        for node in &root_nodes {
            fs::remove_file(self.get_store_path(node).join("version")).unwrap();
        }
        self.start_stopped_nodes();
        self.wait_for_log_line(&victims, "STATE-3");
        self.wait_for_log_line(&victims, "deleting the damaged store");
        assert!(
            victims
                .iter()
                .all(|node| !self.get_store_path(node).with_extension("corrupt").exists())
        );
    }

    fn crash_one_node_and_kill_another(&mut self) {
        let get_pid = |index| self.devnet.get_pid(&self.nodes[index]).unwrap();
        let crashed_pid = get_pid(0);
        for (index, signal) in [
            (1, Signal::SIGKILL),
            (2, Signal::SIGTERM),
            (0, Signal::SIGABRT),
        ] {
            self.devnet
                .signal_process(&self.nodes[index], signal)
                .unwrap();
        }
        self.wait_until("a new pid", || {
            get_pid(0).is_some_and(|pid| Some(pid) != crashed_pid)
        });
        thread::sleep(Duration::from_secs(1));
        assert_eq!([1, 2].map(get_pid), [None; 2]);
        self.start_stopped_nodes();
    }

    /// A copy of the key file stands for another machine.
    fn run_one_key_twice(&mut self) {
        let (root, mut config) = (self.test.root.path(), self.load_config(&self.nodes[0]));
        config.data_directory = root.join("duplicate");
        config.api_listen_address.set_port(0);
        config.peer_listen_address.set_port(0);
        write_toml(&root.join("same-key.toml"), &config).unwrap();
        assert_error(
            root,
            "node --config same-key.toml",
            "one key must never run twice",
        );

        fs::copy(&config.key_file, root.join("copy.key")).unwrap();
        config.key_file = root.join("copy.key");
        write_toml(&root.join("copy.toml"), &config).unwrap();
        let mut duplicate = build_command(root, "node --config copy.toml --log-file copy.log")
            .spawn()
            .unwrap();
        let read_log = || fs::read_to_string(root.join("copy.log")).unwrap_or_default();
        let wait = || self.wait_until("a diagnosis", || read_log().contains("key runs twice"));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(wait));
        duplicate.kill().unwrap();
        duplicate.wait().unwrap();
        assert!(result.is_ok() && !read_log().contains("phase=Voting"));
    }
}

#[test]
fn committees_survive_failed_and_damaged_disks() {
    let (machine, root) = (
        lock_machine(),
        TempDir::with_prefix("shardnote-disks-").unwrap(),
    );
    run_command(
        root.path(),
        "devnet up --dir net --shards 1 --gateways 1",
        true,
    );
    let test = TestDevnet::adopt(root, machine);
    let mut scenario = Scenario {
        devnet: test.open(),
        nodes: test.open().list_nodes(SHARD).cloned().collect(),
        address: test.create_wallet("payee", 0),
        payment_count: 0,
        test,
    };
    for inject_fault in [
        Scenario::crash_one_node_and_kill_another,
        Scenario::flip_a_bit_in_every_log,
        Scenario::fail_one_sync_of_every_log_and_store,
        Scenario::fail_every_start_of_three_servers,
        Scenario::roll_back_seven_state_tables,
        Scenario::damage_every_store_of_two_committees,
        Scenario::run_one_key_twice,
    ] {
        inject_fault(&mut scenario);
        scenario.assert_payment_settles();
    }
    assert_eq!(
        scenario.test.run("audit --network net/network.toml")["ok"],
        true
    );
}
