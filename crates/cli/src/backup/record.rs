//! `shardnote backup`: writes increments, and snapshots beside them.

mod maintenance;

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
use shardnote_backup::{
    Backup, BackupDirectory, BackupError, FrameSource, Manifest, Recorder, Round,
};
use shardnote_command::{
    block_on,
    files::{create_empty_directory, read_network},
    get_unix_time_ms,
    output::Report,
    wait_for_signal,
};
use shardnote_proof::KEY_DIRECTORY_NAME;
use shardnote_protocol::{chain::ChainId, committee_tracker::CommitteeTracker, network::Network};
use tokio::{net::TcpListener, task::spawn_blocking};

use super::{
    LocalSource, describe_manifest, directories::DirectorySource, gateways::BlockingGateway,
    open_backup, scrub::Scrubber,
};
use crate::connection::Connection;

/// With `ROUND_TIMEOUT` and the 3 epochs that a batch may wait for its seal, a restore then loses at most 7.5 s, which
/// leaves 2.5 s for slow writes.
const INCREMENT_INTERVAL: Duration = Duration::from_secs(3);
/// How long an increment waits for slow or silent gateways.
const ROUND_TIMEOUT: Duration = Duration::from_millis(1500);
/// The least time between two warnings about gateways.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// How long a backup without `--follow` waits for its restore points to advance.
const STALL_TIMEOUT_EPOCH_COUNT: u32 = 15;
/// Replaces that timeout while a gateway is sending blocks.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(600);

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
    /// Also take blocks from this other backup, or data directory of a stopped node or gateway; may be repeated
    #[arg(long = "from", value_name = "DIRECTORY", conflicts_with = "follows")]
    source_directories: Vec<PathBuf>,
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
    connection: Connection,
    source_directories: Vec<PathBuf>,
    snapshot_interval_ms: u64,
    scrubber: Scrubber,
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
        if !directory.holds_backup()? {
            create_empty_directory(&directory.0, &[KEY_DIRECTORY_NAME, "lost+found"])?;
        }
        let manifest = block_on(async {
            let job = Arc::new(BackupJob {
                directory,
                network,
                connection: self.connection,
                source_directories: self.source_directories,
                scrubber: Scrubber::default(),
                snapshot_interval_ms: u64::from(self.snapshot_interval_seconds) * 1000,
                restore_time_ms: AtomicU64::new(0),
                has_snapshot_failure: AtomicBool::new(false),
            });
            match self.follows {
                true => job.follow_until_signal(self.listen_address).await,
                false => {
                    spawn_blocking(move || job.run_recorder(|recorder| job.record_once(recorder)))
                        .await?
                }
            }
        })?;
        let (json, text) = describe_manifest(&manifest);
        Ok(Report::new(json, text))
    }
}

impl BackupJob {
    /// Returns the given directories, and then the gateways.
    fn open_sources(
        &self,
        network: &Network,
        committees: &CommitteeTracker,
    ) -> Result<Vec<Arc<dyn FrameSource>>> {
        let mut sources = Vec::<Arc<dyn FrameSource>>::new();
        for directory in &self.source_directories {
            sources.push(Arc::new(DirectorySource::new(directory, network)));
        }
        let gateways = BlockingGateway::list_for_network(network, committees, &self.connection)?;
        sources.extend(gateways.into_iter().map(|gateway| Arc::new(gateway) as _));
        Ok(sources)
    }

    /// Opens the recorder with the given configurations up to `max_number`, and those of the backup.
    fn open_recorder(&self, max_number: u64) -> Result<Recorder> {
        let network = self.network.limit_configurations(max_number);
        self.directory.adopt_configurations(&network)?;
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let sources = self.open_sources(&network, &committees)?;
        let recorder = Recorder::open(self.directory.clone(), network, &committees, sources)?;
        self.publish_restore_time(&recorder);
        Ok(recorder)
    }

    /// Calls `run` with a recorder, and again with a new one whenever a restore has undone a known configuration.
    fn run_recorder<T>(&self, mut run: impl FnMut(&mut Recorder) -> Result<T>) -> Result<T> {
        let mut max_number = u64::MAX;
        loop {
            let result =
                (self.open_recorder(max_number)).and_then(|mut recorder| run(&mut recorder));
            match result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
                Some(&BackupError::UndoneConfiguration { number }) => {
                    tracing::warn!(
                        number,
                        "a restore has undone a known configuration, so the backup continues without it"
                    );
                    max_number = max_number.min(number - 1);
                }
                _ => return result,
            }
        }
    }

    fn publish_restore_time(&self, recorder: &Recorder) {
        let restore_time_ms = recorder.manifest().map_or(0, Manifest::get_restore_time_ms);
        (self.restore_time_ms).store(restore_time_ms, Ordering::Relaxed);
    }

    fn record_increment(&self, recorder: &mut Recorder) -> Result<Round> {
        let round = recorder.record_increment(ROUND_TIMEOUT, get_unix_time_ms())?;
        self.publish_restore_time(recorder);
        Ok(round)
    }

    fn open_backup(&self) -> Result<Backup> {
        let network = read_network(&self.directory.get_network_path())?;
        open_backup(self.directory.clone(), &network, None)
    }

    /// A backup without `--follow` succeeds only if all its increments are intact.
    fn record_once(&self, recorder: &mut Recorder) -> Result<Manifest> {
        match self.source_directories.is_empty() {
            true => self.record_current_blocks(recorder)?,
            false => self.record_directories(recorder)?,
        }
        self.scrub_increments(0, 0)?;
        self.update_snapshots()?;
        Ok(self.open_backup()?.manifest().clone())
    }

    /// Stores every block of the given directories. Those that cite lost blocks reach no restore point.
    fn record_directories(&self, recorder: &mut Recorder) -> Result<()> {
        let mut progress_time = Instant::now();
        recorder.load_restore_candidates();
        loop {
            let round = self.record_increment(recorder)?;
            if round.has_abandoned_blocks {
                recorder.load_restore_candidates();
            }
            if round.is_truncated || round.block_count > 0 {
                progress_time = Instant::now();
            } else if !round.has_open_offer || progress_time.elapsed() > DOWNLOAD_TIMEOUT {
                break;
            }
        }
        recorder.advance_restore_points()?;
        let network = read_network(&self.directory.get_network_path())?;
        for directory in &self.source_directories {
            for tip in
                LocalSource::open(directory, &network, network.genesis.list_chains())?.list_tips()
            {
                let (chain, entry) = (
                    tip.chain,
                    recorder
                        .manifest()
                        .and_then(|manifest| manifest.chains.get(&tip.chain)),
                );
                let height = entry.map_or(0, |entry| entry.tip.height);
                ensure!(
                    tip.claimed_height
                        .is_some_and(|claimed_height| claimed_height <= height),
                    "directory={directory:?} may hold blocks of chain={chain} after height={height}, but they are damaged, on another branch, or signed by keys that the network file lacks. The backup has kept all others"
                );
            }
        }
        Ok(())
    }

    /// Writes increments until the restore points include every block that the gateways had at the start.
    fn record_current_blocks(&self, recorder: &mut Recorder) -> Result<()> {
        let epoch = Duration::from_millis(self.network.genesis.timing.epoch_ms);
        let (mut target_heights, mut progress_time) = (BTreeMap::new(), Instant::now());
        loop {
            let previous_time_ms = self.restore_time_ms.load(Ordering::Relaxed);
            let round = self.record_increment(recorder)?;
            if round.is_truncated
                || self.restore_time_ms.load(Ordering::Relaxed) != previous_time_ms
            {
                progress_time = Instant::now();
            }
            if round.has_abandoned_blocks {
                target_heights.clear();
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
                return Ok(());
            };
            let timeout = match round.has_open_offer {
                true => DOWNLOAD_TIMEOUT,
                false => epoch * STALL_TIMEOUT_EPOCH_COUNT,
            };
            ensure!(
                progress_time.elapsed() < timeout,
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
        let (mut has_maintenance, mut warning_time) = (false, None::<Instant>);
        self.run_recorder(|recorder| {
            loop {
                let start_time = Instant::now();
                let round = self.record_increment(recorder)?;
                let mut chains = recorder
                    .manifest()
                    .into_iter()
                    .flat_map(|manifest| manifest.chains.keys());
                let missing_tip = (chains.find(|chain| {
                    !round.is_truncated
                        && !round.has_open_offer
                        && !round.current_chains.contains(chain)
                }))
                .map(|chain| format!("none has supplied its newest block of chain={chain}"));
                if let Some(failure) = round.failures.first().or(missing_tip.as_ref())
                    && warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
                {
                    let failure_count = round.failures.len();
                    tracing::warn!(
                        failure_count,
                        "the backup cannot read from a gateway: {failure}"
                    );
                    warning_time = Some(Instant::now());
                }
                if !round.is_truncated {
                    if recorder.manifest().is_some()
                        && !std::mem::replace(&mut has_maintenance, true)
                    {
                        self.start_maintenance();
                    }
                    thread::sleep(INCREMENT_INTERVAL.saturating_sub(start_time.elapsed()));
                }
            }
        })
    }

    fn encode_metrics(&self) -> String {
        let restore_time_ms = self.restore_time_ms.load(Ordering::Relaxed);
        let intact_time_ms = self.scrubber.get_intact_time_ms().unwrap_or(u64::MAX);
        let age_ms = get_unix_time_ms().saturating_sub(restore_time_ms.min(intact_time_ms));
        let has_failure = self.has_snapshot_failure.load(Ordering::Relaxed);
        let (mut registry, mut text) = (Registry::with_prefix("shardnote_backup"), String::new());
        registry.register(
            "age_seconds",
            "The age of the oldest restore point before any damaged increment",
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
