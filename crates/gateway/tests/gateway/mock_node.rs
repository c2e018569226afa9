//! A node whose blocks and faults a test controls.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shardnote_api::health::{HealthSource, add_health_routes};
use shardnote_api::server::{OperatorAuthenticator, ServerOptions};
use shardnote_api::*;
use shardnote_health::{Health, NodeHealth, NodePhase, Problem, Severity, Tip};
use shardnote_history::{History, SEGMENT_LIMIT};
use shardnote_protocol::block::{Block, Body};
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::compact::ChainHead;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::fence::FenceVote;
use shardnote_protocol::operator::{Operator, OperatorKey};
use shardnote_protocol::testing::TestNetwork;
use shardnote_protocol::transaction::Transaction;
use shardnote_protocol::version::Release;
use tokio::net::TcpSocket;
use tokio::sync::watch;
use tokio::task::JoinSet;

/// The seed of the only operator that mock nodes know.
pub const KNOWN_OPERATOR_SEED: [u8; 32] = [0x77; 32];

pub fn create_known_operator() -> Operator {
    OperatorKey::from_seed(&KNOWN_OPERATOR_SEED).to_operator("known", Vec::new())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Correct,
    /// Refuses connections.
    Dead,
    /// Keeps its connections open, but delivers no block and answers no submission.
    Silent,
    /// Delivers one block every 100 ms.
    Slow,
    /// Refuses every submission with this code.
    Refusing(SubmitErrorCode),
    /// Accepts this many transactions of each request, and refuses the others as overloaded.
    Limited(usize),
    /// Refuses each unscreened submission because its sender has sent too many invalid proofs.
    BudgetExhausted,
    /// Removes a signature from each certificate.
    ShortCertificate,
    /// Empties the body of the first block of each segment, and the tree of its head.
    AlteredBody,
    /// Sends no frame, and streams nothing from height 1.
    WithoutHistory,
    /// Streams blocks but sends no head, so that a gateway takes no checkpoint.
    WithoutHead,
    /// Sends only frames, as a restarted node without a quorum does.
    NotVoting,
    /// Reports the problem `no_quorum`.
    WithoutQuorum,
    /// Sends heads, but no stream and no frame.
    OnlyHead,
    /// Sends each segment after 150 ms.
    Distant,
    /// Signs each fence with this view.
    ClaimingView(u64),
}

/// What all nodes of one chain serve.
pub struct MockChain {
    /// Has the keys with which the nodes sign fences.
    pub network: Mutex<TestNetwork>,
    pub history: Arc<History>,
    /// The nodes stream blocks up to this one.
    pub head: watch::Sender<Option<ChainHead>>,
}

impl MockChain {
    pub fn height(&self) -> u64 {
        get_height(&self.head.borrow())
    }
}

fn get_height(head: &Option<ChainHead>) -> u64 {
    head.as_ref().map_or(0, |head| head.proof.header.height)
}

pub struct MockNode {
    chain: ChainId,
    signer_index: u8,
    committees: CommitteeTracker,
    blocks: Arc<MockChain>,
    behavior: watch::Sender<Behavior>,
    /// Bound but not listening, so that no other process takes the port of a dead node.
    reserved_socket: TcpSocket,
    pub read_count: AtomicU64,
    pub fence_count: AtomicU64,
    /// The frames with a pruned block that the node has sent.
    pub pruned_frame_count: AtomicU64,
    pub submissions: Mutex<Vec<(SubmitOrigin, Vec<Transaction>)>>,
}

impl MockNode {
    /// Creates a dead node that serves `blocks` once it is alive.
    pub fn new(
        chain: ChainId,
        signer_index: u8,
        committees: CommitteeTracker,
        blocks: Arc<MockChain>,
    ) -> Self {
        Self {
            chain,
            signer_index,
            committees,
            blocks,
            behavior: watch::Sender::new(Behavior::Dead),
            reserved_socket: reserve_port(),
            read_count: AtomicU64::new(0),
            fence_count: AtomicU64::new(0),
            pruned_frame_count: AtomicU64::new(0),
            submissions: Mutex::default(),
        }
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.reserved_socket.local_addr().unwrap())
    }

    pub fn set_behavior(self: &Arc<Self>, behavior: Behavior, tasks: &mut JoinSet<()>) {
        if self.behavior.send_replace(behavior) != Behavior::Dead || behavior == Behavior::Dead {
            return;
        }
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseport(true).unwrap();
        socket
            .bind(self.reserved_socket.local_addr().unwrap())
            .unwrap();
        let server_id = ServerId::Node {
            chain: self.chain,
            signer_index: self.signer_index,
        };
        let authenticator = OperatorAuthenticator::new(
            *self.committees.genesis().id(),
            server_id,
            &[create_known_operator()],
        );
        let server = serve_node(
            socket.listen(64).unwrap(),
            self.committees.clone(),
            self.clone(),
            add_health_routes(
                Default::default(),
                self.committees.genesis().id(),
                self.clone(),
            ),
            ServerOptions {
                authenticator: Some(Arc::new(authenticator)),
                ..ServerOptions::default()
            },
        );
        let mut behavior = self.behavior.subscribe();
        tasks.spawn(async move {
            tokio::select! {
                _ = server => {}
                _ = behavior.wait_for(|&behavior| behavior == Behavior::Dead) => {}
            }
        });
    }

    fn forge_segment(&self, segment: &mut Segment<Block>) {
        match *self.behavior.borrow() {
            Behavior::ShortCertificate => drop(segment.certificate.signatures.pop()),
            Behavior::AlteredBody => segment.blocks[0].body = Body::Shard(Default::default()),
            _ => {}
        }
    }

    async fn wait_while_silent(&self) -> Behavior {
        *self
            .behavior
            .subscribe()
            .wait_for(|&behavior| behavior != Behavior::Silent)
            .await
            .unwrap()
    }
}

/// Binds a free loopback port without listening on it.
pub fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    // Set after the bind, so that the kernel does not choose a port that another test shares.
    socket.set_reuseport(true).unwrap();
    socket
}

impl HealthSource for MockNode {
    type Report = NodeHealth;

    fn assess_health(&self) -> NodeHealth {
        let NodeStatus {
            height,
            timestamp_ms,
            ..
        } = self.get_status();
        let mut health = Health::default();
        if *self.behavior.borrow() == Behavior::WithoutQuorum {
            health.problems.push(Problem {
                code: "no_quorum".into(),
                severity: Severity::Critical,
                detail: "the mock node reaches no quorum".into(),
            });
        }
        NodeHealth {
            health,
            version: Release::current(),
            phase: NodePhase::Voting,
            head: Tip {
                height,
                timestamp_ms,
            },
            connected_peers: (0..10)
                .filter(|&index| index != self.signer_index)
                .collect(),
        }
    }
}

impl NodeHandler for MockNode {
    async fn submit_transactions(
        &self,
        origin: SubmitOrigin,
        transactions: Vec<Transaction>,
    ) -> Vec<SubmitResult> {
        let behavior = self.wait_while_silent().await;
        let get_result = |index| match behavior {
            Behavior::Refusing(code) => Err(SubmitError::new(code, "mock refusal")),
            Behavior::BudgetExhausted if !origin.is_screened => {
                Err(SubmitError::from_exhausted_budget())
            }
            Behavior::Limited(limit) if index >= limit => {
                Err(SubmitError::new(SubmitErrorCode::Overloaded, "mock limit"))
            }
            _ => Ok(()),
        };
        let results = (0..transactions.len()).map(get_result).collect();
        self.submissions
            .lock()
            .unwrap()
            .push((origin, transactions));
        results
    }

    fn get_status(&self) -> NodeStatus {
        let head = self.blocks.head.borrow();
        let height = get_height(&head);
        let timestamp_ms = (head.as_ref()).map_or(0, |head| head.proof.header.context.timestamp_ms);
        NodeStatus {
            version: Release::current(),
            chain: self.chain,
            height,
            timestamp_ms,
            view: height,
            leader_index: 0,
            mode: NodeMode::Voting,
        }
    }

    async fn wait_for_height(&self, height: u64) {
        drop(
            self.blocks
                .head
                .subscribe()
                .wait_for(|head| get_height(head) >= height)
                .await,
        );
        match self.wait_while_silent().await {
            Behavior::Slow => tokio::time::sleep(Duration::from_millis(100)).await,
            Behavior::Distant => tokio::time::sleep(Duration::from_millis(150)).await,
            _ => {}
        }
    }

    fn read_segment(&self, start_height: u64) -> Result<Segment<Block>, ApiError> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        if [Behavior::NotVoting, Behavior::OnlyHead].contains(&self.behavior.borrow()) {
            let detail = "the mock node does not vote".into();
            return Err(ApiError::Unreachable { detail });
        }
        let mut limit = SEGMENT_LIMIT;
        if *self.behavior.borrow() == Behavior::Slow {
            limit.max_count = 1;
        }
        let segment = self.blocks.history.read_segment(start_height, limit);
        let has_block = start_height > 1 || *self.behavior.borrow() != Behavior::WithoutHistory;
        let mut segment = segment.filter(|_| has_block).ok_or(ApiError::NotFound {
            detail: "the mock node lacks the block".into(),
        })?;
        self.forge_segment(&mut segment);
        Ok(segment)
    }

    fn read_frame(&self, heights: Range<u64>) -> Vec<Segment<Block>> {
        if [Behavior::WithoutHistory, Behavior::OnlyHead].contains(&self.behavior.borrow()) {
            return Vec::new();
        }
        let mut segments = self.blocks.history.read_frame(heights);
        let mut blocks = segments.iter().flat_map(|segment| &segment.blocks);
        if blocks.any(|block| block.body.is_pruned()) {
            self.pruned_frame_count.fetch_add(1, Ordering::Relaxed);
        }
        segments
            .iter_mut()
            .for_each(|segment| self.forge_segment(segment));
        segments
    }

    fn sign_fence(&self, root: &Digest) -> Result<FenceVote, ApiError> {
        self.fence_count.fetch_add(1, Ordering::Relaxed);
        let view = match (*self.behavior.borrow(), &*self.blocks.head.borrow()) {
            (Behavior::ClaimingView(view), _) => view,
            (Behavior::NotVoting | Behavior::Silent, _) | (_, None) => {
                let detail = "the mock node does not vote".into();
                return Err(ApiError::Unreachable { detail });
            }
            (_, Some(head)) => head.proof.header.context.view,
        };
        let ChainId::Shard(shard) = self.chain else {
            panic!("a gateway asked chain={} for a fence", self.chain);
        };
        let record = (self.blocks.head.borrow().as_ref())
            .and_then(|head| head.proof.header.last_record().cloned());
        let network = self.blocks.network.lock().unwrap();
        Ok(network.sign_fence(shard, self.signer_index, root, record.as_ref(), view))
    }

    fn get_head(&self) -> Option<ChainHead> {
        let mut head = self.blocks.head.borrow().clone()?;
        match *self.behavior.borrow() {
            Behavior::Silent | Behavior::Slow | Behavior::WithoutHead | Behavior::NotVoting => {
                return None;
            }
            Behavior::ShortCertificate => drop(head.proof.certificate.signatures.pop()),
            Behavior::AlteredBody => head.frontier = Default::default(),
            _ => {}
        }
        Some(head)
    }
}
