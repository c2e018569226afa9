//! Assembles a node from its parts, on any runtime, network and store.

use crate::{
    EntrySource, FenceSigner, FinalizedChain, LogError, NodeError,
    consensus::{ConsensusNetwork, VoteTap},
    delivery::{BatchStore, RootArchive},
    held_votes::HeldVotes,
    log::{Log, LogFiles, derive_checksum_key},
    membership::{Membership, PeerId},
    peers::PeerTable,
    record_requests::RecordRequests,
    recovery::run_replica,
    replica::{Replica, compare_log_with_store, restore_history},
    runtime::{Runtime, run_blocking},
    stage_metrics::StepMetrics,
    timing::Timing,
    transport::{Channel, ChannelId, CommitteeChannel, Transport},
};
use commonware_runtime::Handle;
use commonware_utils::sync::Mutex;
use shardnote_api::GatewayClient;
use shardnote_history::{History, HistoryFiles};
use shardnote_protocol::{committee_tracker::CommitteeTracker, genesis::Genesis};
use shardnote_store::Store;
use std::{convert::Infallible, fmt::Display, path::PathBuf, sync::Arc, time::Duration};

/// Everything that a node takes from its environment, besides the runtime.
pub struct NodeInputs {
    pub membership: Arc<Membership>,
    pub store: Arc<dyn Store>,
    pub history: Arc<History>,
    /// On a zone, for its [`RootArchive`].
    pub root_history: Option<Arc<History>>,
    /// Asked for their newest block at each start, and for the blocks and seals that no peer has.
    pub gateways: Vec<GatewayClient>,
    pub log_files: Arc<dyn LogFiles>,
    /// On a zone, for its [`BatchStore`]. The log relies on them, so they are beside it.
    pub batch_files: Option<Arc<dyn HistoryFiles>>,
    /// Holds the unnamed file of a snapshot that is not verified yet.
    pub staging_directory: PathBuf,
    pub transport: Transport,
    /// How many verification jobs may run in parallel.
    pub worker_count: usize,
    /// The node signs only while this returns true.
    pub has_free_space: Arc<dyn Fn() -> bool + Send + Sync>,
}

/// What the mempool and the delivery between chains get from the node.
pub struct ServiceInputs {
    pub genesis: Arc<Genesis>,
    /// Verifies the certificates of other chains.
    pub committees: Arc<CommitteeTracker>,
    pub local_peer: PeerId,
    pub timing: Timing,
    pub chain: FinalizedChain,
    pub root_archive: Arc<RootArchive>,
    pub batches: Arc<BatchStore>,
    pub peers: Arc<PeerTable>,
    pub gateways: Vec<GatewayClient>,
    /// How many verification jobs may run in parallel.
    pub worker_count: usize,
    /// Reaches the own committee.
    pub gossip: Channel,
    /// Reaches the own, the parent and the child committees.
    pub delivery: Channel,
    pub fence_signer: FenceSigner,
}

/// A started node. It stops when the task that owns its context ends.
pub struct RunningNode<S> {
    pub peers: Arc<PeerTable>,
    pub chain: FinalizedChain,
    pub timing: Timing,
    /// What `start_services` returned beside the entry source.
    pub services: S,
    pub record_requests: RecordRequests,
    pub task: NodeTask,
}

/// The task that runs recovery and consensus.
pub struct NodeTask(Handle<Result<Infallible, NodeError>>);

impl NodeTask {
    /// Returns why the node has stopped.
    pub async fn wait_for_failure(self) -> NodeError {
        match self.0.await {
            Ok(Err(error)) => error,
            Err(_) => NodeError::TaskStopped { task: "replica" },
        }
    }
}

/// Calls [`Log::retry_reads`] after each `interval`, until the log is readable or rewritten.
async fn retry_log_reads(context: impl Runtime, log: Arc<Log>, interval: Duration) {
    loop {
        context.sleep(interval).await;
        let log = log.clone();
        if !run_blocking(&context, move || log.retry_reads()).await {
            return;
        }
    }
}

/// Starts a node of any tier. `start_services` supplies the contents of its blocks.
pub fn start_node<E: Runtime, S, F: Display>(
    mut context: E,
    inputs: NodeInputs,
    start_services: impl FnOnce(E, ServiceInputs) -> Result<(Arc<dyn EntrySource>, S), F>,
) -> Result<RunningNode<S>, NodeError> {
    let (membership, mut transport) = (inputs.membership, inputs.transport);
    let (genesis, local_peer) = (&membership.genesis, membership.local_peer);
    let log = Arc::new(Log::open_despite_read_errors(
        inputs.log_files,
        derive_checksum_key(&membership),
    )?);
    let is_new_node = log.read_votes(|votes| votes.last_view() == Some(0));
    let chain = FinalizedChain::open(
        genesis,
        local_peer.chain,
        inputs.store.clone(),
        inputs.history,
        is_new_node,
    )?;
    if let Err(error) = genesis.restore_configurations(&chain.read_configurations()?) {
        tracing::error!(%error, "the store contradicts the configurations of the network file");
    }
    membership.add_children();
    compare_log_with_store(&log, &*inputs.store, &membership)?;
    let batches = inputs.batch_files.map(BatchStore::open).transpose();
    let batches = Arc::new(batches.map_err(LogError::from)?.unwrap_or_default());
    restore_history(&log, &batches, &chain)?;
    let peers = Arc::new(PeerTable::new(membership.committee.list_peers()));
    peers.set_process_id(local_peer, context.next_u64());
    let held_votes = Arc::new(Mutex::new(HeldVotes::default()));
    let vote_tap = Arc::new(VoteTap {
        log: log.clone(),
        held_votes: held_votes.clone(),
    });
    let committees = CommitteeTracker::new(genesis.clone(), &membership.network_key_changes);
    let committees = Arc::new(committees);
    committees.restore_changes(&chain.read_key_changes()?);
    membership.replace_neighbor_keys(&committees, chain.head().state.list_cited_seats());
    membership.publish_key_changes(committees.list_changes());

    let committee = &membership.committee;
    let mut open_channel = |id, peers| Channel::new(transport.take_channel(id), peers);
    let recovery_channel = open_channel(ChannelId::Recovery, &membership.neighbors);
    let timing = Timing::new(genesis.timing.epoch_ms);
    if let Some(error) = log.read_error() {
        tracing::error!(%error, "LOG-6: the log counts as lost while its pages are unreadable");
        let (log, interval) = (log.clone(), timing.timeouts().status_interval);
        (context.child("log_reader")).spawn(move |context| retry_log_reads(context, log, interval));
    }
    let root_archive = RootArchive::new(inputs.root_history, inputs.has_free_space.clone());
    let service_inputs = ServiceInputs {
        timing: timing.clone(),
        genesis: genesis.clone(),
        committees: committees.clone(),
        local_peer,
        chain: chain.clone(),
        root_archive: root_archive.clone(),
        batches: batches.clone(),
        peers: peers.clone(),
        gateways: inputs.gateways.clone(),
        worker_count: inputs.worker_count,
        gossip: open_channel(ChannelId::Gossip, committee),
        delivery: open_channel(ChannelId::Delivery, &membership.neighbors),
        fence_signer: FenceSigner {
            membership: membership.clone(),
            chain: chain.clone(),
            log: log.clone(),
        },
    };
    let blocker = (transport.blocker.clone()).address_seats(membership.clone());
    let mut open_channel =
        |id, tap| CommitteeChannel::new(transport.take_channel(id), &membership, tap);
    let network = ConsensusNetwork {
        votes: open_channel(ChannelId::Votes, Some(vote_tap as _)),
        certificates: open_channel(ChannelId::Certificates, None),
        certificate_requests: open_channel(ChannelId::CertificateRequests, None),
        blocks: open_channel(ChannelId::Blocks, None),
        block_requests: open_channel(ChannelId::BlockRequests, None),
        timeout_notices: open_channel(ChannelId::TimeoutNotices, None),
        blocker,
    };

    let (source, services) =
        start_services(context.child("services"), service_inputs).map_err(|error| {
            let cause = error.to_string();
            NodeError::Services { cause }
        })?;
    let replica = Arc::new(Replica {
        metrics: StepMetrics::register(&context),
        timing: timing.clone(),
        chain: chain.clone(),
        gateways: inputs.gateways,
        staging_directory: inputs.staging_directory,
        source,
        log,
        held_votes,
        peers: peers.clone(),
        has_free_space: inputs.has_free_space,
        waiting_records: Mutex::default(),
        root_archive,
        batches,
        membership,
        committees,
    });
    let (record_requests, requests) = RecordRequests::create_queue();
    let task = (context.child("replica"))
        .spawn(move |context| run_replica(context, replica, network, recovery_channel, requests));
    Ok(RunningNode {
        peers,
        timing,
        chain,
        services,
        record_requests,
        task: NodeTask(task),
    })
}
