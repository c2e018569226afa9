//! Damaged and wiped histories of real processes. All scenarios share one network of one shard.

mod support;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use shardnote_devnet::{Devnet, Process};
use shardnote_protocol::chain::{ChainId, ShardId};

const SHARD: ChainId = ChainId::Shard(ShardId(0));
const TIMEOUT: Duration = Duration::from_secs(180);
const CORRECTION_MESSAGE: &str = "corrected a damaged frame";
const LOSS_MESSAGE: &str = "history is damaged";

struct TestNetwork {
    devnet: Devnet,
    transaction_count: u64,
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition does not hold within {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn run_program(executable: &Path, arguments: &str) -> Value {
    let output = Command::new(executable)
        .args(arguments.split(' '))
        .arg("--json")
        .output()
        .unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn is_ready(process: &Process) -> bool {
    matches!(process.fetch_page("/ready"), Ok((200, _)))
}

impl TestNetwork {
    fn list_nodes(&self) -> Vec<&Process> {
        self.devnet.list_nodes(SHARD).collect()
    }

    fn get_gateway(&self) -> &Process {
        self.devnet.find_process("gateway-0").unwrap()
    }

    /// Returns the non-empty files of the shard's history, by height, with their sizes.
    fn list_files(&self, process: &Process) -> Vec<(PathBuf, u64)> {
        let name = if process.is_gateway() {
            "history/shard-0"
        } else {
            "history"
        };
        let entries = process
            .get_data_directory(self.devnet.directory())
            .join(name)
            .read_dir()
            .unwrap();
        let files = entries
            .flatten()
            .filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len())));
        let mut files = Vec::from_iter(files.filter(|(_, size)| *size > 0));
        files.sort();
        files
    }

    fn count_messages(&self, process: &Process, message: &str) -> usize {
        let log = fs::read_to_string(process.get_log_path(self.devnet.directory()));
        log.unwrap().matches(message).count()
    }

    /// Kills `processes`, lets `modify` change each one's files, and waits until all are ready again.
    fn restart_processes(&self, processes: &[&Process], modify: impl Fn(usize, &Process)) {
        self.devnet
            .kill_processes(processes.iter().copied())
            .unwrap();
        for (index, process) in processes.iter().enumerate() {
            modify(index, process);
            self.devnet.start_process(process).unwrap();
        }
        wait_until(|| processes.iter().all(|process| is_ready(process)));
    }

    fn wipe_process(&self, process: &Process) {
        let directory = process.get_data_directory(self.devnet.directory());
        self.restart_processes(&[process], |_, _| fs::remove_dir_all(&directory).unwrap());
    }

    /// Returns the transaction count of a successful audit.
    fn run_audit(&self) -> u64 {
        let arguments = format!("audit --network {}", self.devnet.network_file().display());
        let report = run_program(self.devnet.executable(), &arguments);
        report["transaction_count"].as_u64().unwrap()
    }

    fn assert_nodes_have_every_block(&self) {
        self.wipe_process(self.get_gateway());
        assert_eq!(self.run_audit(), self.transaction_count);
    }

    /// Flips bits of running nodes at evenly spread offsets, so every byte keeps 9 intact copies.
    fn flip_bits_on_every_node(&self, flip_count: usize) {
        let nodes = self.list_nodes();
        let count_corrections = || {
            nodes
                .iter()
                .map(|node| self.count_messages(node, CORRECTION_MESSAGE))
        };
        let (old_counts, total_count) = (
            Vec::from_iter(count_corrections()),
            nodes.len() * flip_count,
        );
        for (index, node) in nodes.iter().cycle().take(total_count).enumerate() {
            let flip_bit = || {
                let files = self.list_files(node);
                let total_size: u64 = files.iter().map(|(_, size)| size).sum();
                let mut offset = total_size * (2 * index as u64 + 1) / (2 * total_count as u64);
                let is_at_offset = |(_, size): &(PathBuf, u64)| {
                    offset
                        .checked_sub(*size)
                        .map(|rest| offset = rest)
                        .is_none()
                };
                let (path, _) = files.into_iter().find(is_at_offset).unwrap();
                let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ 1], offset)
            };
            // A rewrite may just have replaced the file.
            wait_until(|| flip_bit().is_ok());
        }
        self.assert_nodes_have_every_block();
        // A start begins a scrub, which finds the flips that no read has hit.
        self.restart_processes(&nodes, |_, _| {});
        wait_until(|| {
            count_corrections()
                .zip(&old_counts)
                .all(|(new, old)| new > *old)
        });
    }

    /// Zeroes a sector in a range file of each of `processes`, and waits until all have replaced it.
    fn erase_sectors(&self, processes: &[&Process], select_file: impl Fn(usize) -> usize) {
        let select_path = |(index, process): (usize, &&Process)| {
            let is_range_file =
                |(path, _): &(PathBuf, u64)| path.extension().is_some_and(|name| name == "whole");
            // An earlier repair may still be rewriting these ranges.
            wait_until(|| self.list_files(process)[..3].iter().all(is_range_file));
            let path = self.list_files(process).swap_remove(select_file(index)).0;
            (path, self.count_messages(process, LOSS_MESSAGE))
        };
        let targets = Vec::from_iter(processes.iter().enumerate().map(select_path));
        self.restart_processes(processes, |index, _| {
            let file = File::options().write(true).open(&targets[index].0).unwrap();
            file.write_all_at(&[0; 512], 512).unwrap();
        });
        for (process, (path, old_count)) in processes.iter().zip(targets) {
            wait_until(|| self.count_messages(process, LOSS_MESSAGE) > old_count);
            wait_until(|| !path.exists() && is_ready(process));
        }
    }

    fn wipe_nodes_in_turn(&self) {
        // The gateway would supply the blocks that all nodes have lost.
        self.devnet.kill_processes([self.get_gateway()]).unwrap();
        for node in self.list_nodes() {
            let old_count = self.count_messages(node, "installed the snapshot");
            self.wipe_process(node);
            // A snapshot leaves the whole history to the backfill.
            assert!(self.count_messages(node, "installed the snapshot") > old_count);
        }
    }
}

#[test]
fn no_block_is_lost_to_damage_on_every_node_or_to_rolling_wipes() {
    let (root, bench) = (
        tempfile::tempdir().unwrap(),
        Path::new(env!("CARGO_BIN_EXE_shardnote-bench")),
    );
    let directory = root.path().join("net");
    let settings =
        "--shards 1 --gateways 1 --epoch-ms 2000 --node-threads 1 --checkpoint-nullifiers 1000";
    run_program(
        bench,
        &format!("network generate --dir {} {settings}", directory.display()),
    );
    let open_devnet = || {
        Devnet::open(&directory)
            .unwrap()
            .with_executable(bench.with_file_name("shardnote"))
    };
    let devnet = open_devnet();
    for path in devnet
        .list_processes()
        .map(|process| process.get_config_path(&directory))
    {
        fs::write(
            &path,
            format!(
                "range_height_count = 16\n{}",
                fs::read_to_string(&path).unwrap()
            ),
        )
        .unwrap();
    }
    let _guard = devnet.create_stop_guard(false).unwrap();
    run_program(
        devnet.executable(),
        &format!("devnet up --dir {}", directory.display()),
    );
    support::run_command(&format!(
        "load --network-directory {} --rate 50 --seconds 15 --wallets 0",
        directory.display()
    ));
    let mut network = TestNetwork {
        devnet: open_devnet(),
        transaction_count: 0,
    };
    network.transaction_count = network.run_audit();
    assert!(network.transaction_count > 100);

    network.flip_bits_on_every_node(3);
    network.flip_bits_on_every_node(8);
    // Half of the nodes still have each frame, and then only the gateway has it.
    network.erase_sectors(&network.list_nodes(), |index| index % 2);
    network.erase_sectors(&network.list_nodes(), |_| 0);
    network.erase_sectors(&[network.get_gateway()], |_| 1);
    assert_eq!(network.run_audit(), network.transaction_count);
    for node in network.list_nodes() {
        assert!(
            !node
                .get_data_directory(&directory)
                .join("store.corrupt")
                .exists()
        );
    }

    network.wipe_nodes_in_turn();
    network.assert_nodes_have_every_block();
}
