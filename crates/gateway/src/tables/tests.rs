//! The table service behind its server, on an archive whose reads can be blocked.

use std::ops::Range;
use std::sync::RwLock;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardnote_api::server::{ServerOptions, serve_router};
use shardnote_pir::messages::SealedKey;
use shardnote_pir::operator::{EpochSource, LocalBatch, SealedEpoch, TailSource};
use shardnote_pir::testing::{MemorySource, SyntheticBatch, SyntheticLedger, create_output};
use shardnote_pir::{Cursor, PayerCiphertext};
use shardnote_protocol::chain::ShardId;
use shardnote_protocol::network::NETWORK_FILE_VERSION;
use shardnote_protocol::testing::{GENESIS_TIMESTAMP_MS, TestNetwork};
use shardnote_protocol::tree::Frontier;
use tokio::net::TcpListener;
use tonic::service::Routes;

use super::*;
use crate::committee::OperatorGateways;
use crate::ledger::Source;
use crate::upstream::UpstreamPool;

const GEOMETRY: Geometry = Geometry {
    page_depth: 1,
    ..Geometry::STANDARD
};
const TIMEOUT: Duration = Duration::from_secs(120);

struct BlockingSource {
    source: Arc<MemorySource>,
    /// A read of epochs waits while a writer holds it.
    read_lock: Arc<RwLock<()>>,
}

impl TailSource for BlockingSource {
    fn read_tail_positions(&self, shard: ShardId, height: u64) -> Result<Range<u64>, TableError> {
        self.source.read_tail_positions(shard, height)
    }

    fn read_local_batches(
        &self,
        shard: ShardId,
        positions: Range<u64>,
    ) -> Result<Vec<LocalBatch>, TableError> {
        self.source.read_local_batches(shard, positions)
    }

    fn read_local_frontier(&self, shard: ShardId, leaf_count: u64) -> Result<Frontier, TableError> {
        self.source.read_local_frontier(shard, leaf_count)
    }
}

impl EpochSource for BlockingSource {
    fn read_epochs(&self, first_epoch: u64) -> Result<Vec<SealedEpoch>, TableError> {
        drop(self.read_lock.read());
        self.source.read_epochs(first_epoch)
    }

    fn read_payer_ciphertexts(
        &self,
        shard: ShardId,
        heights: &[u64],
    ) -> Result<Vec<Vec<PayerCiphertext>>, TableError> {
        self.source.read_payer_ciphertexts(shard, heights)
    }
}

#[tokio::test]
#[expect(
    clippy::await_holding_lock,
    reason = "only blocking threads wait for it"
)]
async fn builds_of_old_windows_delay_neither_a_new_window_nor_a_cached_one() {
    const OLD_WINDOW_COUNT: usize = 40;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let (key, options) = (
        OperatorKey::from_seed(&[0; 32]),
        ClientOptions {
            request_timeout: TIMEOUT,
            ..ClientOptions::default()
        },
    );
    let network = Network {
        format_version: NETWORK_FILE_VERSION,
        gateways: Vec::new(),
        operators: vec![key.to_operator("operator", urls.clone())],
        nodes: Vec::new(),
        key_changes: Vec::new(),
        genesis: TestNetwork::new(1, 1, 1).genesis,
    };
    let (genesis, read_lock) = (&network.genesis, Arc::<RwLock<()>>::default());
    let mut ledger = SyntheticLedger::new(genesis, GEOMETRY);
    let source = Arc::new(BlockingSource {
        source: ledger.operators.source.clone(),
        read_lock: read_lock.clone(),
    });
    let tables = Arc::new(Tables::open(
        genesis.clone(),
        GEOMETRY,
        source,
        None,
        1 << 30,
    ));
    let (progress_sender, progress) = watch::channel(TableProgress::new(0));
    // The gateway's ledger follows no chain, so it never calls this pool.
    let pool = UpstreamPool::new(&urls, genesis, &key, &options).unwrap();
    let served = ServedTables {
        tables: tables.clone(),
        progress,
        ledger: Ledger::new(genesis.clone(), &[], Source::Ingest(pool)).into(),
    };
    let (workers, mut tasks) = (WorkerContext::default(), JoinSet::new());
    let peers = Peers::start(&network, &key, &options, &workers.metrics, &mut tasks);
    let service =
        TableService::serve_tables(served, &key, peers, GatewayRole::Sync, &workers, &mut tasks);
    let mut server_options = ServerOptions {
        scheduler: workers.scheduler.clone(),
        ..ServerOptions::default()
    };
    crate::config::add_network_options(&mut server_options, &network, Some(&key));
    let routes = Routes::new(tables_server::TablesServer::new(service));
    tokio::spawn(serve_router(
        listener,
        routes.into_axum_router(),
        server_options,
    ));
    let relay = OperatorGateways::new(&network, &network.operators[0], Some(&key), &options);

    let mut append_seal = || {
        let outputs = vec![create_output(None, &mut rand::rng())];
        let batch = SyntheticBatch::new(ShardId(0), GENESIS_TIMESTAMP_MS, outputs);
        ledger.seal_batches(GENESIS_TIMESTAMP_MS, vec![batch]);
        let leaf_count = ledger.frontier.leaf_count();
        let epochs = ledger.operators.source.read_epochs(leaf_count);
        tables.append_epochs(epochs.unwrap()).unwrap();
        progress_sender.send_replace(TableProgress::new(leaf_count));
        leaf_count
    };
    let attest_window = async |window_end: u64| {
        let request = PeerRequest {
            key: SealedKey {
                operator_key: key.encryption_key().0,
                encapsulated_key: OperatorKey::from_seed(&[9; 32]).encryption_key().0,
            },
            task: PeerTask::Attest(ManifestId {
                scope: Scope::Sync(Cursor::FirstLeaf(0)),
                minted_page_count: window_end / GEOMETRY.page_size(),
                window_end,
                payer_shard: None,
            }),
        };
        let method = "/shardnote.v1.Tables/AnswerPeer";
        let call = relay.clients[0].call_with_payload::<Vec<u8>>(method, &request, Duration::ZERO);
        call.await.map(drop)
    };
    for _ in 0..160 {
        attest_window(append_seal()).await.unwrap();
    }

    let blocked_reads = read_lock.write().unwrap();
    let old_ends = (1..).step_by(2).take(OLD_WINDOW_COUNT);
    let mut old_calls = FuturesUnordered::from_iter(old_ends.map(attest_window));
    for _ in 1..OLD_WINDOW_COUNT {
        let result = old_calls.next().await.unwrap();
        assert!(
            matches!(result, Err(ApiError::NotFound { .. })),
            "{result:?}"
        );
    }
    // The window at 141 has 20 later ones, and the cache has about 28.
    for window_end in [append_seal(), 141] {
        assert_eq!(
            attest_window(window_end).await,
            Ok(()),
            "window_end={window_end}"
        );
    }
    drop(blocked_reads);
    assert_eq!(old_calls.next().await, Some(Ok(())));
}
