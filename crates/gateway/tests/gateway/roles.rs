//! An operator whose roles run apart must answer as one process with all roles does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use shardnote_api::proto::Payload;
use shardnote_api::{ApiError, ClientOptions, Credentials, FollowEvent, GatewayClient, ServerId};
use shardnote_gateway::{GatewayConfig, GatewayError, GatewayRole};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::genesis::Timing;
use shardnote_protocol::spend_context::{FollowRequest, LeafCounts, SpendContextRequest};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::fences::wait_for_fence;
use crate::harness::*;
use crate::operator_network::*;
use crate::tails::count_downloaded_batches;

const INGEST_NAMES: [&str; 4] = ["ingest-0a", "ingest-0b", "ingest-1a", "ingest-1b"];
const SYNC_NAMES: [&str; 2] = ["sync-a", "sync-b"];

/// Operator 0 has two ingest partitions of one shard, and two copies of every role.
struct SplitOperator {
    operators: OperatorNetwork,
    processes: BTreeMap<&'static str, RunningGateway>,
    /// The URL of each internal process, and where it leads.
    proxies: BTreeMap<&'static str, (String, watch::Sender<Option<std::net::SocketAddr>>)>,
    _tasks: JoinSet<()>,
}

impl SplitOperator {
    async fn start() -> Self {
        Self::start_with_age(0).await
    }

    /// The genesis is `age_ms` old.
    async fn start_with_age(age_ms: u64) -> Self {
        let mut network = MockNetwork::start_with(2, 2, |parameters| {
            parameters.timing = Timing::from_epoch_ms(QUERY_EPOCH_MS);
            parameters.timestamp_ms -= age_ms;
        });
        network.run_epochs(20);
        let (mut proxies, mut tasks) = (BTreeMap::new(), JoinSet::new());
        for name in INGEST_NAMES.into_iter().chain(SYNC_NAMES) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (url, target) = (
                format!("http://{}", listener.local_addr().unwrap()),
                watch::Sender::new(None),
            );
            tasks.spawn(run_proxy(listener, target.subscribe()));
            proxies.insert(name, (url, target));
        }
        let operators = OperatorNetwork::create(network).await;
        let mut split = Self {
            operators,
            processes: BTreeMap::new(),
            proxies,
            _tasks: tasks,
        };
        for name in INGEST_NAMES
            .into_iter()
            .chain(SYNC_NAMES)
            .chain(["serving"])
        {
            split.start_process(name).await;
        }
        split.operators.proxy_targets[0].send_replace(Some(split.processes["serving"].address));
        split
    }

    fn build_config(&self, name: &str) -> GatewayConfig {
        let list_urls = |names: &[&str]| {
            names
                .iter()
                .map(|name| self.proxies[*name].0.clone())
                .collect()
        };
        let mut config = self.operators.network.build_config();
        config.key_file = Some(self.operators.write_key_file(0));
        config.data_directory.set_file_name(name);
        if let Some(index) = INGEST_NAMES.iter().position(|other| *other == name) {
            config.role = GatewayRole::Ingest;
            config.followed_shards = Some(vec![[SHARD, OTHER_SHARD][index / 2]]);
        } else if SYNC_NAMES.contains(&name) {
            (config.role, config.ingest_urls) = (GatewayRole::Sync, list_urls(&INGEST_NAMES));
        } else {
            (config.role, config.ingest_urls) = (GatewayRole::Serving, list_urls(&INGEST_NAMES));
            (config.sync_urls, config.data_directory) =
                (list_urls(&SYNC_NAMES), Default::default());
        }
        config
    }

    async fn start_process(&mut self, name: &'static str) {
        let gateway =
            (self.operators.network).start_gateway_with(|config| *config = self.build_config(name));
        let gateway = gateway.await;
        if let Some((_, target)) = self.proxies.get(name) {
            target.send_replace(Some(gateway.address));
        }
        self.processes.insert(name, gateway);
    }

    fn client(&self) -> &GatewayClient {
        &self.processes["serving"].client
    }

    /// Waits until `name` has every block and tree, so that it can replace the other copy.
    async fn wait_for_process(&self, name: &str) {
        let (network, process) = (&self.operators.network, &self.processes[name]);
        if SYNC_NAMES.contains(&name) {
            return wait_for_metric(
                process,
                "table_leaves",
                self.operators.frontier().leaf_count(),
            )
            .await;
        }
        for tip in process.client.list_chain_tips().await.unwrap() {
            network.assert_follows(process, tip.chain).await;
        }
    }

    /// Follows a payment from its submission to its mint, and verifies each event.
    async fn assert_pays(&mut self) {
        let client = self.client().clone();
        let network = &mut self.operators.network;
        let (genesis, old_counts) = (
            network.genesis.clone(),
            LeafCounts {
                local: 3,
                receipt: 5,
            },
        );
        let transactions = network.generate_payments(SHARD, 3);
        let request = FollowRequest {
            transaction: transactions[1].clone(),
            old_counts,
        };
        let events = client.submit_and_follow(&request).await.unwrap();
        let transactions = Vec::from_iter(transactions.into_iter().map(Arc::new));
        network
            .ledger
            .save_transactions(SHARD, &transactions)
            .unwrap();
        network.run_epochs(4);
        let mut events: Vec<_> = tokio::time::timeout(TIMEOUT, events.try_collect())
            .await
            .unwrap()
            .unwrap();
        assert!(events.contains(&FollowEvent::Submitted(Ok(()))));
        events.retain(|event| !matches!(event, FollowEvent::Submitted(_)));
        let [
            FollowEvent::Saved(saved),
            FollowEvent::Decided(decided),
            FollowEvent::Minted(_),
        ] = &events[..]
        else {
            panic!("expected Saved, Decided and Minted")
        };
        let (batch, _) = saved
            .verify(&genesis, &request.transaction.effects, old_counts)
            .unwrap();
        (decided.verify(&genesis, &batch, saved.update.checkpoint.leaf_counts())).unwrap();
    }

    /// Compares each kind of read with the answer of operator 1, which is one process.
    async fn assert_reads_match(&self) {
        let (network, reference) = (
            &self.operators.network,
            self.operators.gateways[1].as_ref().unwrap(),
        );
        network.assert_follows_all(reference).await;
        network.assert_follows_all(&self.processes["serving"]).await;
        let read_all = async |client: &GatewayClient| {
            let old_counts = LeafCounts {
                local: 1,
                receipt: 2,
            };
            let request = SpendContextRequest {
                shard: OTHER_SHARD,
                old_counts,
                read_batch_count: Some(0),
            };
            let context = client.get_spend_context(&request).await.unwrap();
            context.verify(&network.genesis, &request).unwrap();
            let segments = client.stream_compact_epochs(1).await.unwrap();
            let epochs =
                segments.flat_map(|segment| futures::stream::iter(segment.unwrap().blocks));
            let epochs: Vec<_> = epochs
                .take(network.get_height(ChainId::Root) as usize)
                .collect()
                .await;
            let frame = client.get_frame(SHARD_CHAIN, 2..3).await.unwrap();
            let tips = client.list_chain_tips().await.unwrap();
            (
                context.update.checkpoint.leaf_counts(),
                context.update.receipt_path,
                epochs,
                frame[0].blocks.clone(),
                client.get_network_status().await.unwrap().shards,
                Vec::from_iter(tips.iter().map(|tip| (tip.chain, tip.height))),
            )
        };
        assert!(read_all(self.client()).await == read_all(&reference.client).await);
        wait_for_fence(network, self.client()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_serving_process_that_is_behind_the_other_operators_forwards_a_payment_and_refuses_to_follow_it()
 {
    let mut split = SplitOperator::start().await;
    split.operators.start_gateways(1..3).await;
    split.wait_for_process("serving").await;
    (split.processes).retain(|name, _| !INGEST_NAMES.contains(name));
    let (client, network) = (split.client().clone(), &mut split.operators.network);
    let request = FollowRequest {
        transaction: network.generate_payments(SHARD, 1).remove(0),
        old_counts: LeafCounts::default(),
    };
    network.run_epochs(4);
    let events = client.submit_and_follow(&request).await.unwrap();
    let events = tokio::time::timeout(TIMEOUT, events.collect::<Vec<_>>()).await;
    let detail = "the gateway is behind the other operators".into();
    let expected = [
        Ok(FollowEvent::Submitted(Ok(()))),
        Err(ApiError::NotFound { detail }),
    ];
    assert_eq!(events.unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_serving_process_has_a_short_tail_without_ingest() {
    let mut split = SplitOperator::start().await;
    split.wait_for_process("serving").await;
    let network = &mut split.operators.network;
    (0..3).for_each(|_| network.save_payments(SHARD, 2));
    network.publish_blocks();
    split.wait_for_process("serving").await;
    // The feed has brought the new batches, and the first download the old ones.
    for (positions, has_ingest) in [(0..4, true), (0..4, false), (20..23, false)] {
        split
            .processes
            .retain(|name, _| has_ingest || !INGEST_NAMES.contains(name));
        let network = &split.operators.network;
        let count = count_downloaded_batches(network, split.client(), positions.clone()).await;
        assert_eq!(count, Some(positions.count()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_loss_of_any_one_process_behind_a_serving_process_changes_no_answer() {
    let mut split = SplitOperator::start().await;
    split.operators.start_gateways(1..4).await;
    for name in INGEST_NAMES.into_iter().chain(SYNC_NAMES) {
        split.wait_for_process(name).await;
    }
    for name in ["ingest-0a", "ingest-0b", "ingest-1b", "sync-a", "sync-b"] {
        split.processes.remove(name);
        split.assert_pays().await;
        split.assert_reads_match().await;
        split.operators.wait_for_tables().await;
        for other in SYNC_NAMES.into_iter().filter(|other| *other != name) {
            split.wait_for_process(other).await;
        }
        // The first transaction is in the archives only, and the last one came through the feed.
        let blocks = split.operators.network.ledger.chains[&SHARD_CHAIN]
            .blocks
            .iter();
        let indexes = [
            0,
            blocks
                .map(|block| block.body.transactions().len())
                .sum::<usize>()
                - 1,
        ];
        let peer = &split.operators.gateways[1].as_ref().unwrap().client;
        split
            .operators
            .assert_finds(split.client(), DEFAULT_PEERS, &indexes)
            .await;
        split
            .operators
            .assert_finds(peer, [0, 2, 3], &indexes)
            .await;
        split.start_process(name).await;
        split.wait_for_process(name).await;
        wait_until(async || {
            let health = split.client().get_health().await.unwrap();
            (!health.has_problem("upstream_unreachable")).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_new_serving_process_answers_for_a_stopped_shard_and_reports_a_lost_partition() {
    let mut split = SplitOperator::start().await;
    split.operators.start_gateways([1]).await;
    for name in INGEST_NAMES {
        split.wait_for_process(name).await;
    }
    split.start_process("serving").await;
    split.assert_reads_match().await;

    split
        .processes
        .retain(|name, _| !name.starts_with("ingest-1"));
    split.assert_pays().await;
    let result = (split.client()).get_blocks(ChainId::Shard(OTHER_SHARD), 1, Duration::ZERO);
    assert!(matches!(result.await, Err(ApiError::NotFound { .. })));
    wait_until(async || {
        let health = split.client().get_health().await.unwrap();
        (health.lists_subject("upstream_unreachable", "ingest_urls[2]")).then_some(())
    })
    .await;
    let tips = split.client().list_chain_tips().await.unwrap();
    // Rule HISTORY-1: the stopped processes may hold any block, so no chain is omitted or complete.
    let chains = split.operators.network.genesis.list_chains();
    assert!(chains.eq(tips.iter().map(|tip| tip.chain)), "{tips:?}");
    for tip in tips {
        assert_eq!(tip.claimed_height, None, "{tip:?}");
        let has_no_copy = ["zone-1", "shard-1"].contains(&&*tip.chain.to_string());
        assert_eq!(tip.is_unknown(), has_no_copy, "{tip:?}");
    }
}

/// Rule RESTART-2. The second network has the same genesis, and continues the root from an earlier block.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_recovery_stops_the_processes_that_hold_an_abandoned_block() {
    let mut split = SplitOperator::start().await;
    let network = &mut split.operators.network;
    let (base, timestamp_ms) = (network.ledger.clone(), network.genesis.timestamp_ms);
    network.run_epochs(3);
    split.wait_for_process("sync-a").await;
    let record_file = split
        .operators
        .network
        .directory
        .path()
        .join("sync-a/root-record");
    wait_until(async || record_file.exists().then_some(())).await;
    split
        .processes
        .retain(|name, _| INGEST_NAMES.contains(name));
    let serving = open_gateway(split.build_config("serving")).await.unwrap();
    let url = format!("http://{}", serving.get_local_address().unwrap());
    let serving = tokio::spawn(serving.serve());
    let network = &split.operators.network;
    let client = network.create_client(&url, &Default::default());
    let height = network.get_height(ChainId::Root);
    wait_until(async || {
        (client.get_network_status().await.ok())
            .filter(|status| status.proof.header.height == height)
    })
    .await;

    let mut recovered = MockNetwork::start_with(2, 2, |parameters| {
        (parameters.timing, parameters.timestamp_ms) =
            (Timing::from_epoch_ms(QUERY_EPOCH_MS), timestamp_ms);
    });
    recovered.ledger = base;
    recovered.publish_blocks();
    let record = recovered.ledger.create_record(ChainId::Root, 1).record;
    recovered.ledger.apply_record(&record).unwrap();
    recovered.publish_blocks();
    let recovered = OperatorNetwork::create(recovered).await;
    let ingest = (recovered.network)
        .start_gateway_with(|config| config.key_file = Some(recovered.write_key_file(0)));
    let ingest = ingest.await;
    recovered.network.assert_follows_all(&ingest).await;
    split.processes.clear();
    split.proxies[INGEST_NAMES[0]]
        .1
        .send_replace(Some(ingest.address));

    // The sync process was stopped meanwhile, so only its directory knows the old branch.
    let sync = open_gateway(split.build_config("sync-a")).await.unwrap();
    for task in [serving, tokio::spawn(sync.serve())] {
        let Err(error) = tokio::time::timeout(TIMEOUT, task).await.unwrap().unwrap();
        assert!(
            matches!(
                error,
                GatewayError::AbandonedBranch {
                    chain: ChainId::Root,
                    ..
                }
            ),
            "{error}"
        );
    }
}

/// The zone's block also has the outputs. The epoch is so long that the seal waits for the shards' blocks.
#[tokio::test(flavor = "multi_thread")]
async fn a_seal_that_arrives_before_its_shard_blocks_recovers_no_tag_twice() {
    let network = MockNetwork::start_with(2, 1, |parameters| {
        parameters.timing = Timing::from_epoch_ms(600_000)
    });
    let mut operators = OperatorNetwork::create(network).await;
    operators.start_gateways([0]).await;
    for shard in [SHARD, OTHER_SHARD] {
        operators.network.save_payments(shard, 3);
    }
    operators.network.ledger.advance_epoch(&[]);
    let (network, gateway) = (&operators.network, operators.entry_gateway());
    for chain in [
        ZONE_CHAIN,
        ChainId::Root,
        SHARD_CHAIN,
        ChainId::Shard(OTHER_SHARD),
    ] {
        network.publish_chain(chain, network.get_height(chain));
        network.assert_follows(gateway, chain).await;
    }
    operators.wait_for_tables().await;
    let blocks = network
        .ledger
        .chains
        .values()
        .flat_map(|chain| &chain.blocks);
    let transactions = blocks.flat_map(|block| block.body.transactions());
    let output_count: usize = transactions
        .map(|transaction| transaction.effects.outputs.len())
        .sum();
    assert_eq!(
        gateway.get_metric("recovered_tags_total").await,
        Some(output_count as f64)
    );
}

/// Otherwise a late feed causes queries, whose recoveries make it later still.
#[tokio::test]
async fn processes_that_missed_the_feed_make_ingest_recover_no_tag_twice() {
    let mut split = SplitOperator::start().await;
    for name in SYNC_NAMES {
        split.processes.remove(name);
    }
    split.operators.network.run_epochs(3);
    for name in SYNC_NAMES {
        split.start_process(name).await;
        split.wait_for_process(name).await;
    }
    let blocks = split.operators.network.ledger.chains[&SHARD_CHAIN]
        .blocks
        .iter();
    let transactions = blocks.flat_map(|block| block.body.transactions());
    let output_count: usize = transactions
        .map(|transaction| transaction.effects.outputs.len())
        .sum();
    for name in &INGEST_NAMES[..2] {
        let recovered_count = split.processes[name]
            .get_metric("recovered_tags_total")
            .await;
        assert!(
            recovered_count.unwrap() <= output_count as f64,
            "name={name} recovered_count={recovered_count:?}"
        );
    }
}

#[tokio::test]
async fn the_feed_is_only_for_the_own_operator() {
    let mut operators = OperatorNetwork::create(start_query_network()).await;
    operators.start_gateways([0]).await;
    let server = ServerId::Gateway(derive_operator_key(0).public_key());
    for (operator_index, expected) in [(None, false), (Some(1), false), (Some(0), true)] {
        let credentials = operator_index.map(|index| Credentials {
            key: derive_operator_key(index),
            server,
        });
        let options = ClientOptions {
            credentials,
            ..Default::default()
        };
        let client = (operators.network).create_client(
            &format!("http://{}", operators.entry_gateway().address),
            &options,
        );
        let subscription =
            (client.transport()).open_stream("/shardnote.v1.Ingest/Subscribe", Default::default());
        assert_eq!(subscription.await.is_ok(), expected);
        // The frame of the root's first block.
        let query = (7u8, ChainId::Root, 1..2u64);
        let answer = client.call_with_payload::<Vec<u8>>(
            "/shardnote.v1.Ingest/Read",
            &query,
            Duration::ZERO,
        );
        let frame = answer
            .await
            .map(|data| Payload { data: data.into() }.decode_frame().unwrap());
        assert_eq!(frame.is_ok_and(|frame| frame.len() == 1), expected);
    }
}

#[tokio::test]
async fn a_missing_or_unused_key_of_a_role_is_an_error() {
    let operators = OperatorNetwork::create(MockNetwork::start()).await;
    let rows: [(fn(&mut GatewayConfig), _); _] = [
        (
            |config| config.key_file = None,
            r#"role="serving" needs the key key_file"#,
        ),
        (
            |config| config.ingest_urls.clear(),
            r#"role="serving" needs the key ingest_urls"#,
        ),
        (
            |config| config.data_directory = "data".into(),
            r#"role="serving" does not use the key data_directory; remove it"#,
        ),
        (
            |config| config.followed_shards = Some(vec![SHARD]),
            r#"role="serving" does not use the key followed_shards; remove it"#,
        ),
        (
            |config| config.role = GatewayRole::Sync,
            r#"role="sync" needs the key data_directory"#,
        ),
        (
            |config| config.ingest_urls[0] = "ingest".into(),
            "an entry of ingest_urls or sync_urls is unusable",
        ),
    ];
    for (edit, expected) in rows {
        let urls = vec![format!(
            "http://{}",
            operators.network.build_config().listen_address
        )];
        let mut config = GatewayConfig {
            role: GatewayRole::Serving,
            key_file: Some(operators.write_key_file(0)),
            data_directory: Default::default(),
            ingest_urls: urls.clone(),
            sync_urls: urls,
            ..operators.network.build_config()
        };
        edit(&mut config);
        assert_eq!(
            open_gateway(config).await.err().unwrap().to_string(),
            expected
        );
    }
}

/// Rule RESTART-4. Both branches have the same first view, and the later one has fewer blocks.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_second_restore_stops_a_serving_process_on_the_branch_of_the_first() {
    // No block may be ahead of the clock.
    let mut split = SplitOperator::start_with_age(40 * QUERY_EPOCH_MS).await;
    split.processes.clear();
    let network = &split.operators.network;
    let (mut base, timestamp_ms) = (network.ledger.clone(), network.genesis.timestamp_ms);
    let mut branches = Vec::new();
    for epoch_count in [5, 1] {
        let mut branch = MockNetwork::start_with(2, 2, |parameters| {
            (parameters.timing, parameters.timestamp_ms) =
                (Timing::from_epoch_ms(QUERY_EPOCH_MS), timestamp_ms);
        });
        base.advance_epoch(&[]);
        branch.ledger = base.clone();
        branch.publish_blocks();
        let record = branch.ledger.create_record(ChainId::Root, 1).record;
        branch.ledger.apply_record(&record).unwrap();
        for _ in 0..epoch_count {
            branch.ledger.advance_epoch(&[]);
        }
        branch.publish_blocks();
        base.now_ms = branch.ledger.now_ms;
        let branch = OperatorNetwork::create(branch).await;
        let ingest = (branch.network)
            .start_gateway_with(|config| config.key_file = Some(branch.write_key_file(0)));
        let ingest = ingest.await;
        branch.network.assert_follows_all(&ingest).await;
        branches.push((branch, ingest));
    }
    let select_branch = |proxy_index: usize, ingest: &RunningGateway| {
        (split.proxies[INGEST_NAMES[proxy_index]].1).send_replace(Some(ingest.address));
    };
    select_branch(0, &branches[0].1);
    let serving = open_gateway(split.build_config("serving")).await.unwrap();
    let url = format!("http://{}", serving.get_local_address().unwrap());
    let (serving, client) = (
        tokio::spawn(serving.serve()),
        network.create_client(&url, &Default::default()),
    );
    let height = branches[0].0.network.get_height(ChainId::Root);
    wait_until(async || {
        (client.get_network_status().await.ok())
            .filter(|status| status.proof.header.height == height)
    })
    .await;
    select_branch(1, &branches[1].1);
    let Err(error) = tokio::time::timeout(TIMEOUT, serving)
        .await
        .unwrap()
        .unwrap();
    let is_expected = matches!(
        error,
        GatewayError::AbandonedBranch {
            chain: ChainId::Root,
            ..
        }
    );
    assert!(is_expected, "{error}");
}
