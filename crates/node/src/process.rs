//! A node as an operating system process: real threads, sockets and disks.
//!
//! The node is crash-only. It has no shutdown procedure, and after any failure it discards all of its
//! memory and starts again from disk.

mod damaged_store;
mod initialization;

pub use initialization::{check_network_for_blocks, initialize};

use crate::{
    FinalizedChain, LogError, NodeConfig, NodeError, NodeInputs, RootArchive,
    clock::{SteadyClock, SteadyContext, SystemClocks},
    legacy::vote_files::{ReadErrorPolicy, migrate_votes},
    log::{KeyLogFiles, list_log_paths},
    membership::Membership,
    server::serve_api,
    start_node, start_services,
    timing::{MAX_TRANSIENT_DISK_FAILURE, RESTART_DELAY},
    transport::start_network,
};
use commonware_macros::select;
use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use damaged_store::remove_when_replaceable;
use shardnote_api::{
    ClientOptions, GatewayClient,
    health::{ServerRole, serve_probes_until},
    server::ServerOptions,
};
use shardnote_health::NodeHealth;
use shardnote_history::{History, HistoryFiles, HistoryOptions, create_directory_files};
use shardnote_ledger::list_checkpoint_entries;
use shardnote_protocol::{chain::ChainId, network::Network};
use shardnote_store::{FjallStore, StoreVerifier, move_abandoned_files};
use std::{
    convert::Infallible,
    fs::{self, File, TryLockError},
    io,
    net::{SocketAddr, TcpListener},
    panic::{AssertUnwindSafe, catch_unwind},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Instant,
};
use tempfile::TempDir;

pub(crate) const STORE_DIRECTORY: &str = "store";
pub(crate) const HISTORY_DIRECTORY: &str = "history";
const ROOT_BLOCK_DIRECTORY: &str = "root-blocks";
/// Of the directory beside a zone node's key.
const BATCH_EXTENSION: &str = "batches";
/// A file system in memory.
const MEMORY_DIRECTORY: &str = "/dev/shm";
/// The node stops signing below this much free space, before any write fails.
const MIN_FREE_BYTES: u64 = 32 << 20;

/// Locks `key_file` until the result is dropped. A killed process may hold the lock a little longer.
pub(crate) fn lock_key(key_file: &Path) -> Result<File, NodeError> {
    let (file, path) = (
        File::open(key_file).map_err(NodeError::from_file_error(key_file))?,
        key_file.to_owned(),
    );
    for _ in 0..20 {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(cause)) => return Err(NodeError::File { path, cause }),
            Err(TryLockError::WouldBlock) => thread::sleep(RESTART_DELAY / 5),
        }
    }
    Err(NodeError::KeyInUse { path })
}

fn open_log_files(config: &NodeConfig) -> Result<Arc<KeyLogFiles>, NodeError> {
    KeyLogFiles::open(&config.key_file)
        .map(Arc::new)
        .map_err(|cause| match cause.kind() {
            io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem => {
                let [path, _] = list_log_paths(&config.key_file);
                NodeError::File { path, cause }
            }
            _ => LogError::from(cause).into(),
        })
}

/// Returns the storage directory of Commonware's runtime, in which the node stores nothing.
///
/// The runtime calls `syncfs` on it at each start, which would wait for every writer of a disk.
fn create_runtime_directory(data_directory: &Path) -> Result<TempDir, NodeError> {
    (TempDir::new_in(MEMORY_DIRECTORY).or_else(|_| TempDir::new_in(data_directory)))
        .map_err(NodeError::from_file_error(data_directory))
}

/// Fills the data directory with the genesis checkpoint of the node's chain, if it has one.
///
/// This takes long, and would otherwise delay the node's first start.
pub fn load_checkpoint(config: &NodeConfig) -> Result<(), NodeError> {
    let membership = config.load_membership(&config.load_network()?)?;
    let (genesis, chain) = (&membership.genesis, membership.local_peer.chain);
    if list_checkpoint_entries(genesis, chain).next().is_some() {
        let store = open_store(&config.data_directory)?;
        FinalizedChain::open(
            genesis,
            chain,
            store,
            open_history(config, &membership)?,
            true,
        )?;
    }
    Ok(())
}

/// What a process keeps from one start of the node to the next.
#[derive(Default)]
struct RestartState {
    /// Whether the disk has had free space at any time since the last start.
    has_seen_free_space: Arc<AtomicBool>,
    /// Since when every start has failed at a file outside the store.
    file_failure_time: Option<Instant>,
}

/// Runs the node until the process is killed. Returns only an error that needs the operator.
pub fn run(config: NodeConfig) -> Result<(), NodeError> {
    let network = config.load_network()?;
    let membership = Arc::new(config.load_membership(&network)?);
    let client_options =
        ClientOptions::from_ca_certificate_file(config.ca_certificate_file.as_deref())?;
    let _lock = lock_key(&config.key_file)?;
    let descriptor_limit = shardnote_api::server::raise_descriptor_limit();
    tracing::info!(node = %membership.local_peer, descriptor_limit, "starting");
    let mut restart_state = RestartState::default();
    loop {
        let attempt = || {
            run_until_failure(
                &config,
                &network,
                &client_options,
                &membership,
                &mut restart_state,
            )
        };
        let Err(error) = catch_unwind(AssertUnwindSafe(attempt))
            .unwrap_or(Err(NodeError::TaskStopped { task: "runtime" }));
        if !error.is_recoverable() {
            return Err(error);
        }
        tracing::error!(%error, "the node failed: not signing until it has restarted");
        restart_state.file_failure_time = matches!(error, NodeError::File { .. })
            .then(|| restart_state.file_failure_time.unwrap_or_else(Instant::now));
        if let NodeError::AbandonedBranch { chain, .. } = error {
            let directory = &config.data_directory;
            let names: &[_] = match chain == membership.local_peer.chain {
                true => &[HISTORY_DIRECTORY, STORE_DIRECTORY],
                false => &[ROOT_BLOCK_DIRECTORY],
            };
            let destination = move_abandoned_files(directory, names)
                .map_err(NodeError::from_file_error(directory))?;
            tracing::warn!(?destination, "moved the abandoned branch aside");
            continue;
        }
        if matches!(error, NodeError::ClockStepped { .. }) {
            continue;
        }
        let may_start_full = restart_state.has_seen_free_space.load(Ordering::Relaxed);
        if let Err(error) = wait_for_restart(&config, &network, &error, may_start_full) {
            if !error.is_recoverable() {
                return Err(error);
            }
            tracing::error!(%error, "cannot prepare the restart");
        }
    }
}

/// Answers the probes until the node may start again after `error`. A node that has not failed to
/// start on the full disk `may_start_full`, so that it serves its peers.
fn wait_for_restart(
    config: &NodeConfig,
    network: &Network,
    error: &NodeError,
    may_start_full: bool,
) -> Result<(), NodeError> {
    let (config, is_full) = (config.clone(), !has_free_space(config));
    if is_full {
        tracing::error!("the disk is full: not signing until there is free space");
    }
    let (address, directory) = (
        config.api_listen_address,
        config.data_directory.join(STORE_DIRECTORY),
    );
    // fjall panics on some kinds of damage.
    let is_store_suspect = matches!(error, NodeError::Store(_) | NodeError::TaskStopped { .. });
    let mut verifier = StoreVerifier::new(directory.clone());
    let may_restart = move || match is_full {
        true => Ok(may_start_full || has_free_space(&config)),
        false if is_store_suspect => verifier.quarantine_if_damaged(),
        false => Ok(true),
    };
    let health = NodeHealth::from_failure(is_full, error);
    let wait = serve_probes_until(
        ServerRole::Node,
        Some(*network.genesis.id()),
        address,
        ServerOptions::default(),
        health,
        RESTART_DELAY,
        may_restart,
    );
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let runtime = runtime.map_err(|_| {
        thread::sleep(RESTART_DELAY);
        NodeError::TaskStopped { task: "probes" }
    })?;
    runtime
        .block_on(wait)
        .map_err(NodeError::from_file_error(directory))
}

fn run_until_failure(
    config: &NodeConfig,
    network: &Network,
    client_options: &ClientOptions,
    membership: &Arc<Membership>,
    restart_state: &mut RestartState,
) -> Result<Infallible, NodeError> {
    let read_error_policy = match restart_state.file_failure_time {
        Some(time) if time.elapsed() >= MAX_TRANSIENT_DISK_FAILURE => ReadErrorPolicy::SkipFile,
        _ => ReadErrorPolicy::Fail,
    };
    restart_state.has_seen_free_space = Arc::new(has_free_space(config).into());
    let has_free_space = {
        let (config, has_seen_free_space) =
            (config.clone(), restart_state.has_seen_free_space.clone());
        Arc::new(move || {
            let is_free = has_free_space(&config);
            has_seen_free_space.fetch_or(is_free, Ordering::Relaxed);
            is_free
        })
    };
    let directory = &config.data_directory;
    let store = open_store(directory)?;
    let history = open_history(config, membership)?;
    // Commonware panics if it cannot bind, which would look like a recoverable failure.
    drop(bind_listener(config.peer_listen_address)?);
    let api_listener = bind_listener(config.api_listen_address)?;
    let log_files = open_log_files(config)?;
    let runtime_directory = create_runtime_directory(directory)?;
    let runtime_config = runtime::Config::new()
        .with_worker_threads(config.worker_thread_count.max(1))
        .with_max_blocking_threads(64)
        .with_storage_directory(runtime_directory.path());
    runtime::Runner::new(runtime_config).start(|context| async move {
        drop(runtime_directory);
        migrate_votes(
            context.child("migration"),
            config,
            membership,
            log_files.clone(),
            read_error_policy,
        )
        .await?;
        let clocks = Arc::new(SystemClocks::new(&config.data_directory));
        let context = SteadyContext::new(context, SteadyClock::new(clocks));
        let (transport, network_task) = start_network(
            context.child("network"),
            network,
            membership,
            config.peer_listen_address,
        );
        let inputs = NodeInputs {
            membership: membership.clone(),
            store,
            history,
            root_history: open_root_history(config, membership),
            gateways: GatewayClient::list_for_urls(
                &network.gateways,
                network.genesis.id(),
                client_options,
            ),
            log_files,
            batch_files: open_batch_files(config, membership)?,
            staging_directory: directory.clone(),
            transport,
            worker_count: config.worker_thread_count.max(1),
            has_free_space,
        };
        let node = start_node(context.child("node"), inputs, start_services)?;
        let api_listener = tokio::net::TcpListener::from_std(api_listener).map_err(|cause| {
            let address = config.api_listen_address;
            NodeError::Listen { address, cause }
        })?;
        let api = serve_api(
            api_listener,
            network,
            membership.local_peer,
            Arc::new(node.services),
            node.record_requests,
        );
        let store_directory = directory.join(STORE_DIRECTORY);
        select! {
            error = node.task.wait_for_failure() => Err(error),
            never = remove_when_replaceable(&store_directory, &node.chain, &node.peers) => never,
            _ = network_task => Err(NodeError::TaskStopped { task: "network" }),
            _ = api => Err(NodeError::TaskStopped { task: "api" }),
            step = context.follow_system_clock(&node.timing, &node.chain) => {
                Err(NodeError::ClockStepped { step })
            },
        }
    })
}

/// Opens or creates the store of a node that is not running.
pub fn open_store(data_directory: &Path) -> Result<Arc<FjallStore>, NodeError> {
    fs::create_dir_all(data_directory).map_err(NodeError::from_file_error(data_directory))?;
    let store = FjallStore::open(&data_directory.join(STORE_DIRECTORY))?;
    Ok(Arc::new(store))
}

/// The caller must hold the store, whose lock keeps other processes out of the data directory.
pub(crate) fn open_history(
    config: &NodeConfig,
    membership: &Membership,
) -> Result<Arc<History>, NodeError> {
    let directory = config.data_directory.join(HISTORY_DIRECTORY);
    let options = HistoryOptions::new(config.range_height_count);
    let (genesis, chain) = (membership.genesis.clone(), membership.local_peer.chain);
    Ok(History::open_directory(directory, genesis, chain, options)?)
}

/// Returns `None` unless the node is a zone's and can open its copy of the root's blocks.
fn open_root_history(config: &NodeConfig, membership: &Membership) -> Option<Arc<History>> {
    let ChainId::Zone(_) = membership.local_peer.chain else {
        return None;
    };
    let directory = config.data_directory.join(ROOT_BLOCK_DIRECTORY);
    let (genesis, options) = (
        membership.genesis.clone(),
        RootArchive::create_history_options(),
    );
    History::open_directory(directory, genesis, ChainId::Root, options)
        .inspect_err(|error| tracing::warn!(%error, "RELAY-1: cannot store the root's blocks"))
        .ok()
}

/// Returns `None` unless the node is a zone's.
fn open_batch_files(
    config: &NodeConfig,
    membership: &Membership,
) -> Result<Option<Arc<dyn HistoryFiles>>, LogError> {
    let directory = config.key_file.with_added_extension(BATCH_EXTENSION);
    let is_zone = matches!(membership.local_peer.chain, ChainId::Zone(_));
    Ok(is_zone
        .then(|| create_directory_files(directory))
        .transpose()?)
}

fn bind_listener(address: SocketAddr) -> Result<TcpListener, NodeError> {
    TcpListener::bind(address)
        .and_then(|listener| listener.set_nonblocking(true).map(|()| listener))
        .map_err(|cause| NodeError::Listen { address, cause })
}

/// Checks the volumes of the data and of the log. One that cannot be inspected counts as free, so that
/// a write reports the real cause.
fn has_free_space(config: &NodeConfig) -> bool {
    [&config.data_directory, &config.key_file]
        .into_iter()
        .all(|path| {
            nix::sys::statvfs::statvfs(path).map_or(true, |volume| {
                volume.blocks_available() * volume.fragment_size() >= MIN_FREE_BYTES
            })
        })
}
