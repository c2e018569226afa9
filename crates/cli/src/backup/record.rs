//! `shardnote backup`: writes increments, and snapshots beside them.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use clap::Args;
use prometheus_client::{encoding::text::encode, metrics::gauge::ConstGauge, registry::Registry};
use shardnote_api::{
    health::METRICS_CONTENT_TYPE,
    server::{ServerOptions, serve_router},
};
use shardnote_backup::{Backup, BackupDirectory, FrameSource, Manifest, Recorder, Round};
use shardnote_command::{
    block_on,
    files::{create_empty_directory, read_network, write_toml},
    get_unix_time_ms,
    output::Report,
    wait_for_signal,
};
use shardnote_devnet::NETWORK_FILE_NAME;
use shardnote_proof::KEY_DIRECTORY_NAME;
use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker, network::Network};
use tokio::{net::TcpListener, task::spawn_blocking};

use super::{
    describe_manifest,
    gateways::{BlockingGateway, save_proving_keys},
};
use crate::connection::Connection;

/// With an idle chain's epoch and a silent gateway's timeout, a restore then loses at most 6 s, which leaves 4 s for
/// slow downloads and writes.
const INCREMENT_INTERVAL: Duration = Duration::from_secs(3);
const SNAPSHOT_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// How long a backup without `--follow` waits for its restore points to advance.
const STALL_TIMEOUT_EPOCH_COUNT: u32 = 15;

/// The arguments of `shardnote backup` without a subcommand.
#[derive(Args)]
pub struct RecordCommand {
    /// The network file
    #[arg(long = "network", value_name = "FILE", required = true)]
    network_file: Option<PathBuf>,
    /// The backup's directory, which is new or holds an earlier backup of the network
    #[arg(long = "to", value_name = "DIRECTORY", required = true)]
    directory: Option<PathBuf>,
    /// Add the new blocks every 3 s, until SIGINT or SIGTERM
    #[arg(long = "follow")]
    follows: bool,
    /// Serve /metrics on this address, such as 127.0.0.1:7191
    #[arg(long = "listen", value_name = "ADDRESS", requires = "follows")]
    listen_address: Option<SocketAddr>,
    /// The time between two snapshots of a chain. A restore executes the blocks after the last one
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
    snapshot_interval_seconds: u32,
    #[command(flatten)]
    connection: Connection,
}

/// What the threads of the command share.
struct BackupJob {
    directory: BackupDirectory,
    network: Network,
    committees: CommitteeTracker,
    gateways: Vec<BlockingGateway>,
    snapshot_interval_ms: u64,
    /// That of the newest manifest.
    restore_time_ms: AtomicU64,
    /// Whether the last attempt to save the proving keys and the due snapshots has failed.
    has_snapshot_failure: AtomicBool,
}

impl RecordCommand {
    pub fn run(self) -> Result<Report> {
        let (network_file, directory) = (self.network_file.as_ref().zip(self.directory.clone()))
            .expect("the parser requires both");
        let network = read_network(network_file)?;
        let directory = BackupDirectory(directory);
        if !directory.has_lock_file() {
            create_empty_directory(&directory.0, &[KEY_DIRECTORY_NAME, "lost+found"])?;
        }
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let manifest = block_on(async {
            let job = Arc::new(BackupJob {
                gateways: BlockingGateway::list_for_network(
                    &network,
                    &committees,
                    &self.connection,
                )?,
                directory,
                network,
                committees,
                snapshot_interval_ms: u64::from(self.snapshot_interval_seconds) * 1000,
                restore_time_ms: AtomicU64::new(0),
                has_snapshot_failure: AtomicBool::new(false),
            });
            match self.follows {
                true => job.follow_until_signal(self.listen_address).await,
                false => spawn_blocking(move || job.record_current_blocks()).await?,
            }
        })?;
        let (json, text) = describe_manifest(&manifest);
        Ok(Report::new(json, text))
    }
}

impl BackupJob {
    fn open_recorder(&self) -> Result<Recorder<'_>> {
        // The given network file may be older than the configurations that the backup has seen.
        if let Ok(saved) = read_network(&self.directory.0.join(NETWORK_FILE_NAME))
            && saved.genesis.id() == self.network.genesis.id()
        {
            (self.network.genesis).restore_configurations(saved.genesis.list_configurations())?;
        }
        let recorder = Recorder::open(self.directory.clone(), &self.committees)?;
        self.save_network()?;
        Ok(recorder)
    }

    fn save_network(&self) -> Result<()> {
        write_toml(&self.directory.0.join(NETWORK_FILE_NAME), &self.network)
    }

    fn record_increment(&self, recorder: &mut Recorder<'_>) -> Result<Round> {
        let sources = Vec::from_iter(
            self.gateways
                .iter()
                .map(|gateway| gateway as &dyn FrameSource),
        );
        let stamp = self.network.genesis.newest_stamp();
        let round = recorder.record_increment(&sources, get_unix_time_ms())?;
        if self.network.genesis.newest_stamp() != stamp {
            self.save_network()?;
        }
        let restore_time_ms = recorder.manifest().map_or(0, Manifest::get_restore_time_ms);
        self.restore_time_ms
            .store(restore_time_ms, Ordering::Relaxed);
        Ok(round)
    }

    fn open_backup(&self) -> Result<Backup<'_>> {
        Ok(Backup::open(
            self.directory.clone(),
            &self.committees,
            None,
            get_unix_time_ms(),
        )?)
    }

    fn update_snapshots(&self) -> Result<()> {
        save_proving_keys(&self.directory.0, &self.network.genesis, &self.gateways)?;
        let backup = self.open_backup()?;
        // One chain's failure must not keep the others from their snapshots.
        let chains = backup.manifest().chains.keys();
        let results = Vec::from_iter(
            chains.map(|&chain| backup.update_snapshot(chain, self.snapshot_interval_ms)),
        );
        Ok(results.into_iter().collect::<Result<(), _>>()?)
    }

    /// Writes increments until the restore points include every block that the gateways had at the start.
    fn record_current_blocks(&self) -> Result<Manifest> {
        let mut recorder = self.open_recorder()?;
        let epoch = Duration::from_millis(self.network.genesis.timing.epoch_ms);
        let (mut target_heights, mut progress_time) = (BTreeMap::new(), Instant::now());
        loop {
            let previous_time_ms = self.restore_time_ms.load(Ordering::Relaxed);
            let round = self.record_increment(&mut recorder)?;
            if round.is_truncated
                || self.restore_time_ms.load(Ordering::Relaxed) != previous_time_ms
            {
                progress_time = Instant::now();
            }
            let entries = recorder
                .manifest()
                .into_iter()
                .flat_map(|manifest| &manifest.chains);
            // A gateway may offer blocks that it lacks, so a target is a stored height.
            for (chain, entry) in entries {
                if !round.is_truncated && round.current_chains.contains(chain) {
                    target_heights
                        .entry(*chain)
                        .or_insert(entry.tip.height.max(1));
                }
            }
            let is_covered = |chain: &ChainId| {
                let entry = recorder
                    .manifest()
                    .and_then(|manifest| manifest.chains.get(chain));
                (entry.zip(target_heights.get(chain)))
                    .is_some_and(|(entry, &height)| entry.restore_point.height >= height)
            };
            let stored_chains = recorder
                .manifest()
                .into_iter()
                .flat_map(|manifest| manifest.chains.keys());
            let mut chains = [&ChainId::Root].into_iter().chain(stored_chains);
            let Some(chain) = chains.find(|chain| !is_covered(chain)) else {
                self.update_snapshots()?;
                return Ok(self.open_backup()?.manifest().clone());
            };
            ensure!(
                progress_time.elapsed() < epoch * STALL_TIMEOUT_EPOCH_COUNT,
                "the backup is not current: no gateway supplies the newest blocks of chain={chain}, or those that they cite. {}",
                round.failures.join("; ")
            );
            if !round.is_truncated {
                thread::sleep(epoch / 2);
            }
        }
    }

    async fn follow_until_signal(
        self: Arc<Self>,
        listen_address: Option<SocketAddr>,
    ) -> Result<Manifest> {
        if let Some(address) = listen_address {
            let listener = (TcpListener::bind(address).await)
                .with_context(|| format!("cannot listen on address={address}"))?;
            let job = self.clone();
            let get_metrics = move || {
                std::future::ready(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], job.encode_metrics()))
            };
            let router = Router::new()
                .route("/health", get("ok\n"))
                .route("/metrics", get(get_metrics));
            tokio::spawn(serve_router(listener, router, ServerOptions::default()));
        }
        let job = self.clone();
        // Every file appears atomically, so a signal need not wait for the threads.
        tokio::select! {
            result = spawn_blocking(move || job.follow_chains()) => result??,
            name = wait_for_signal() => drop(name?),
        }
        Ok(self.open_backup()?.manifest().clone())
    }

    fn follow_chains(self: Arc<Self>) -> Result<()> {
        let mut recorder = self.open_recorder()?;
        let (mut snapshot_thread, mut had_failure) = (None, false);
        loop {
            let start_time = Instant::now();
            let round = self.record_increment(&mut recorder)?;
            if let (Some(failure), false) = (round.failures.first(), had_failure) {
                tracing::warn!("the backup cannot read from a gateway: {failure}");
            }
            had_failure = !round.failures.is_empty();
            if !round.is_truncated {
                if recorder.manifest().is_some() {
                    let job = self.clone();
                    snapshot_thread
                        .get_or_insert_with(|| thread::spawn(move || job.repeat_snapshots()));
                }
                thread::sleep(INCREMENT_INTERVAL.saturating_sub(start_time.elapsed()));
            }
        }
    }

    /// A snapshot executes a day of blocks, so it must not delay the increments.
    fn repeat_snapshots(&self) {
        loop {
            let result = self.update_snapshots();
            self.has_snapshot_failure
                .store(result.is_err(), Ordering::Relaxed);
            if let Err(error) = result {
                tracing::error!("cannot update the snapshots: {error:#}");
            }
            thread::sleep(SNAPSHOT_CHECK_INTERVAL);
        }
    }

    fn encode_metrics(&self) -> String {
        let age_ms =
            get_unix_time_ms().saturating_sub(self.restore_time_ms.load(Ordering::Relaxed));
        let has_failure = self.has_snapshot_failure.load(Ordering::Relaxed);
        let (mut registry, mut text) = (Registry::with_prefix("shardnote_backup"), String::new());
        registry.register(
            "age_seconds",
            "The age of the oldest restore point",
            ConstGauge::new(age_ms as f64 / 1000.0),
        );
        registry.register(
            "snapshot_failed",
            "1 if the last update of the snapshots has failed",
            ConstGauge::new(i64::from(has_failure)),
        );
        encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}
