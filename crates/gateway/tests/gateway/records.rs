//! The record service of several operators.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use shardnote_api::{ApiError, ResponseStream};
use shardnote_pir::messages::PeerFailure;
use shardnote_pir::operator::records::TableBuilder;
use shardnote_pir::{
    CohortRequest, Operators, Record, RecordQuery, RecordReader, RecordReply, RecordRequest,
    TailRequest,
};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encryption::CompactOutput;
use shardnote_protocol::tag::LookupKey;
use shardnote_protocol::witness::TreeKind;

use crate::harness::*;
use crate::mock_node::reserve_port;
use crate::operator_network::{
    DEFAULT_PEERS, OperatorNetwork, QUERY_EPOCH_MS, derive_operator_key,
};

async fn create_reader(operators: &OperatorNetwork) -> RecordReader {
    let checkpoint = wait_until(async || {
        let checkpoint = operators.entry_gateway().client.get_checkpoint(SHARD).await;
        let minted_count = operators.frontier().leaf_count();
        (checkpoint.ok()).filter(|checkpoint| checkpoint.leaf_counts().receipt == minted_count)
    });
    let checkpoint = checkpoint.await;
    let height = checkpoint.proof.header.height;
    RecordReader::new(
        SHARD,
        height,
        checkpoint.local_frontier,
        checkpoint.receipt_frontier,
    )
}

fn create_request(
    operators: &OperatorNetwork,
    reader: &RecordReader,
    key: LookupKey,
    peer_indexes: [usize; 3],
) -> (RecordQuery, RecordRequest) {
    let peers = Operators {
        network_id: *operators.network.genesis.id(),
        peer_keys: peer_indexes.map(|index| derive_operator_key(index).encryption_key().0),
    };
    (reader.create_request(vec![key], &peers, &mut rand::rng())).unwrap()
}

/// Returns the first reply that names a peer.
async fn wait_for_peer_failure(mut replies: ResponseStream<RecordReply>) -> PeerFailure {
    loop {
        if let RecordReply::PeerFailed(failure) = replies.next().await.unwrap().unwrap() {
            return failure;
        }
    }
}

/// Returns the records up to the root's newest leaf. A stalled test process can fail a stream.
async fn read_records(
    operators: &OperatorNetwork,
    mut reader: RecordReader,
    key: LookupKey,
) -> Vec<Record> {
    let (client, mut records) = (&operators.entry_gateway().client, Vec::new());
    wait_until(async || {
        let (query, request) = create_request(operators, &reader, key, DEFAULT_PEERS);
        let mut replies = client.follow_records(&request).await.ok()?;
        while reader.next_position() < operators.frontier().leaf_count() {
            if let RecordReply::Update(update) = replies.next().await?.ok()? {
                let progress = reader.accept_update(&query, *update, |checkpoint| {
                    checkpoint.verify(&operators.network.genesis, SHARD).is_ok()
                });
                records.extend(progress.unwrap().records);
            }
        }
        Some(())
    })
    .await;
    records
}

#[tokio::test]
async fn streams_the_certified_record_of_a_key_and_names_a_failed_peer() {
    let mut operators = OperatorNetwork::start().await;
    let readers = [
        create_reader(&operators).await,
        create_reader(&operators).await,
    ];
    operators.network.run_epochs(2);
    let blocks = operators.network.ledger.chains[&SHARD_CHAIN].blocks.iter();
    let transaction = blocks.flat_map(|block| block.body.transactions()).last();
    let output = transaction.unwrap().effects.outputs[1].compact.clone();
    let [paid_reader, unpaid_reader] = readers;
    let (paid, unpaid) = tokio::join!(
        read_records(
            &operators,
            paid_reader,
            output.recover_lookup_key().unwrap()
        ),
        read_records(&operators, unpaid_reader, [7; 16]),
    );
    // After a pause of the test process, a tail table can repeat the record.
    assert!((paid.iter()).all(|record| record.output.commitment == output.commitment));
    let sealed_records = paid
        .iter()
        .filter(|record| record.tree == TreeKind::Receipt);
    assert_eq!((sealed_records.count(), unpaid.len()), (1, 0));
    // A stream catches up if its tables are built before it starts.
    for names in [
        &["record_streams_total"][..],
        &["record_queries_total", "record_catch_up_queries_total"],
        &["stage_updated_seconds_count"],
    ] {
        let counts = (names.iter()).map(|name| operators.entry_gateway().get_metric(name));
        let count: f64 = join_all(counts).await.into_iter().flatten().sum();
        assert!(count >= 2.0, "{names:?}={count}");
    }

    // Operator 3 stops, 4 is silent, 5 is not listed, and 0 is the entry gateway itself.
    let (reader, client) = (
        create_reader(&operators).await,
        operators.entry_gateway().client.clone(),
    );
    let mut streams = Vec::new();
    for operator_index in [3, 4, 5, 0] {
        let (_, request) = create_request(&operators, &reader, [7; 16], [operator_index, 1, 2]);
        streams.push(client.follow_records(&request).await.unwrap());
    }
    operators.gateways[3] = None;
    for replies in streams {
        assert_eq!(wait_for_peer_failure(replies).await.peer_index, 0);
    }
    let names = [
        "record_stream_ends_total{cause=\"peer_failed\"}",
        "record_refusals_total{cause=\"peer_failed\"}",
        "record_refusals_total{cause=\"peer_replaced\"}",
    ];
    wait_until(async || {
        let counts = join_all(names.map(|name| operators.entry_gateway().get_metric(name))).await;
        // The stream of operator 3 had started, and those of 5 and 0 had a spare. Operator 4 can be either.
        let [ended, failed, replaced] = [0, 1, 2].map(|index| counts[index].unwrap_or(0.0));
        (ended >= 1.0 && replaced >= 2.0 && ended + failed + replaced >= 4.0).then_some(())
    })
    .await;
}

/// Rule RECORD-9. The last block has no successor, and the stream no other update.
#[tokio::test]
async fn streams_the_record_of_an_unminted_batch() {
    let mut operators = OperatorNetwork::start().await;
    let mut reader = create_reader(&operators).await;
    operators.network.save_payments(SHARD, 3);
    operators.network.publish_blocks();
    let block = operators.network.ledger.chains[&SHARD_CHAIN].blocks.last();
    let output = &block.unwrap().body.transactions()[2].effects.outputs[1].compact;
    let key = output.recover_lookup_key().unwrap();
    let record = wait_until(async || {
        let (query, request) = create_request(&operators, &reader, key, DEFAULT_PEERS);
        let client = &operators.entry_gateway().client;
        let mut replies = client.follow_records(&request).await.ok()?;
        loop {
            if let RecordReply::Update(update) = replies.next().await?.ok()? {
                let progress = reader.accept_update(&query, *update, |checkpoint| {
                    checkpoint.verify(&operators.network.genesis, SHARD).is_ok()
                });
                if let Some(record) = progress.unwrap().records.pop() {
                    return Some(record);
                }
            }
        }
    });
    let record = record.await;
    assert_eq!(
        (record.tree, record.output.commitment),
        (TreeKind::Local, output.commitment)
    );
    let count = (operators.entry_gateway())
        .get_metric("record_tail_queries_total")
        .await;
    assert!(count >= Some(1.0), "count={count:?}");

    let request = TailRequest {
        slot_count: 1,
        tables: Vec::new(),
    };
    let (client, method) = (
        &operators.entry_gateway().client,
        "/shardnote.v1.Records/AnswerTail",
    );
    let error = (client.call_with_payload::<()>(method, &request, Duration::ZERO)).await;
    assert!(
        matches!(&error, Err(ApiError::Rejected { detail }) if detail.contains("operator")),
        "{error:?}"
    );
}

/// Returns the first record of `key`, and panics on a reply after which a wallet would sync.
async fn read_record_without_sync(
    operators: &OperatorNetwork,
    mut reader: RecordReader,
    key: LookupKey,
) -> Record {
    let record = wait_until(async || {
        let (query, request) = create_request(operators, &reader, key, DEFAULT_PEERS);
        let client = &operators.entry_gateway().client;
        let mut replies = client.follow_records(&request).await.ok()?;
        loop {
            let reply = replies.next().await?.ok()?;
            assert_ne!(reply, RecordReply::Expired);
            if let RecordReply::Update(update) = reply {
                assert!(!update.has_tail_gap, "the stream has skipped a batch");
                let progress = reader.accept_update(&query, *update, |checkpoint| {
                    checkpoint.verify(&operators.network.genesis, SHARD).is_ok()
                });
                if let Some(record) = progress.unwrap().records.pop() {
                    return Some(record);
                }
            }
        }
    });
    record.await
}

/// Returns an output of the newest batch of [`SHARD`].
fn get_newest_output(operators: &OperatorNetwork) -> CompactOutput {
    let blocks = operators.network.ledger.chains[&SHARD_CHAIN].blocks.iter();
    let transaction = blocks.flat_map(|block| block.body.transactions()).last();
    transaction.unwrap().effects.outputs[1].compact.clone()
}

/// Rule RECORD-12. The stream needs several steps of seals and of batches.
#[tokio::test]
async fn wait_continues_after_a_restart_of_all_operators() {
    let mut operators = OperatorNetwork::start().await;
    let reader = create_reader(&operators).await;
    operators.gateways = Default::default();
    operators.network.run_epochs(1);
    let output = get_newest_output(&operators);
    operators.network.run_epochs(30);
    // The first start only fills the archives.
    for _ in 0..2 {
        operators.start_gateways(0..4).await;
    }
    let key = output.recover_lookup_key().unwrap();
    let record = read_record_without_sync(&operators, reader, key).await;
    assert_eq!(
        (record.tree, record.output.commitment),
        (TreeKind::Receipt, output.commitment)
    );
}

/// Rules RECORD-9 and RECORD-12.
#[tokio::test]
async fn wait_reads_the_unminted_batches_from_before_a_restart_of_all_operators() {
    let mut operators = OperatorNetwork::start().await;
    let reader = create_reader(&operators).await;
    operators.network.save_payments(SHARD, 3);
    let output = get_newest_output(&operators);
    (0..30).for_each(|_| operators.network.save_payments(SHARD, 1));
    operators.network.publish_blocks();
    for gateway in operators.gateways.iter().flatten() {
        operators.network.assert_follows_all(gateway).await;
    }
    operators.start_gateways(0..4).await;
    let key = output.recover_lookup_key().unwrap();
    let record = read_record_without_sync(&operators, reader, key).await;
    assert_eq!(
        (record.tree, record.output.commitment),
        (TreeKind::Local, output.commitment)
    );
}

/// Rules RECORD-9 and RECORD-12. The shard stalls after the first seal of a tick, which has the payment.
#[tokio::test]
async fn wait_reads_a_partly_minted_tick_from_before_a_restart_of_all_operators() {
    let mut operators = OperatorNetwork::start().await;
    let reader = create_reader(&operators).await;
    operators.gateways = Default::default();
    let (network, builder) = (&mut operators.network, TableBuilder::new(QUERY_EPOCH_MS));
    // The seal after one with 8 outputs ends no tick. One of 2 attempts has both in one interval.
    let has_open_tick = (0..2).any(|_| {
        network.save_payments(SHARD, 4);
        network.save_payments(OTHER_SHARD, 3);
        let intervals = [&[ChainId::Shard(OTHER_SHARD)][..], &[]].map(|cut_off_chains| {
            network.ledger.advance_epoch(cut_off_chains);
            network.ledger.now_ms -= (QUERY_EPOCH_MS - 10) * cut_off_chains.len() as u64;
            builder.get_interval_index(&network.ledger.chains[&ChainId::Root].state.header)
        });
        intervals[0] == intervals[1]
    });
    assert!(has_open_tick);
    let blocks = (network.ledger.chains[&ChainId::Shard(OTHER_SHARD)].blocks).iter();
    let transaction = blocks.flat_map(|block| block.body.transactions()).last();
    let output = transaction.unwrap().effects.outputs[1].compact.clone();
    for _ in 0..12 {
        network.save_payments(OTHER_SHARD, 3);
        network.ledger.advance_epoch(&[SHARD_CHAIN]);
    }
    network.publish_blocks();
    // The first start only fills the archives.
    for _ in 0..2 {
        operators.start_gateways(0..4).await;
    }
    let key = output.recover_lookup_key().unwrap();
    let record = read_record_without_sync(&operators, reader, key).await;
    assert_eq!(
        (record.tree, record.output.commitment),
        (TreeKind::Receipt, output.commitment)
    );
}

/// Rule RECORD-12: no client can make a process read further back than a stream lasts.
#[tokio::test]
async fn restarted_operator_builds_no_table_that_is_older_than_a_stream() {
    let mut operators = OperatorNetwork::start().await;
    let reader = create_reader(&operators).await;
    operators.network.run_epochs(50);
    for _ in 0..2 {
        operators.start_gateways(0..4).await;
    }
    let (_, request) = create_request(&operators, &reader, [7; 16], DEFAULT_PEERS);
    let client = &operators.entry_gateway().client;
    let mut replies = wait_until(async || client.follow_records(&request).await.ok()).await;
    assert_eq!(replies.next().await, Some(Ok(RecordReply::Expired)));
}

#[tokio::test]
async fn stream_continues_at_another_gateway_of_a_peer() {
    let mut operators = OperatorNetwork::start().await;
    let (data_directory, key_file) = (operators.get_data_directory(4), operators.write_key_file(1));
    let second_gateway = operators.network.start_gateway_with(|config| {
        (config.data_directory, config.key_file) = (data_directory, Some(key_file));
    });
    let second_gateway = operators.gateways[4].insert(second_gateway.await).address;
    // Proxy 4 is the second URL of operator 1. It fails at first, so the stream starts at the other.
    let closed_port = reserve_port();
    operators.proxy_targets[4].send_replace(closed_port.local_addr().ok());
    operators.wait_for_tables().await;
    let mut reader = create_reader(&operators).await;
    let (query, request) = create_request(&operators, &reader, [7; 16], DEFAULT_PEERS);
    let client = operators.entry_gateway().client.clone();
    let mut replies = client.follow_records(&request).await.unwrap();
    for _ in 0..2 {
        operators.network.run_epochs(2);
        while reader.next_position() < operators.frontier().leaf_count() {
            match replies.next().await.unwrap().unwrap() {
                RecordReply::Update(update) => {
                    _ = reader.accept_update(&query, *update, |_| true).unwrap()
                }
                reply => assert_eq!(reply, RecordReply::Heartbeat),
            }
        }
        operators.proxy_targets[4].send_replace(Some(second_gateway));
        operators.gateways[1] = None;
    }
}

#[tokio::test]
async fn refuses_malformed_queries() {
    let operators = OperatorNetwork::start().await;
    let (reader, client) = (
        create_reader(&operators).await,
        &operators.entry_gateway().client,
    );
    let (_, valid) = create_request(&operators, &reader, [7; 16], DEFAULT_PEERS);
    let with_share = |share: Vec<u8>| RecordRequest {
        explicit_share: share.into(),
        ..valid.clone()
    };
    let ahead = RecordRequest {
        next_position: u64::MAX,
        ..valid.clone()
    };
    for (request, expected) in [
        (with_share(vec![0; 5]), "byte_count=5"),
        (with_share(Vec::new()), "slot_count=0"),
        (with_share(valid.explicit_share.repeat(9)), "slot_count=9"),
        (ahead, "next_position="),
    ] {
        let error = client.follow_records(&request).await.err();
        assert!(
            matches!(&error, Some(ApiError::Rejected { detail }) if detail.contains(expected)),
            "{error:?}"
        );
    }
    for (positions, expected) in [
        (vec![], "query_count=0"),
        (vec![2, 1], "ascending"),
        (vec![1; 9], "not an operator"),
    ] {
        let request = CohortRequest {
            slot_count: 1,
            queries: Vec::from_iter(
                positions
                    .into_iter()
                    .map(|position| (position, valid.peers[0])),
            ),
        };
        let call =
            client.stream_with_payload::<()>("/shardnote.v1.Records/StreamCohortAnswers", &request);
        let error = call.await.err();
        assert!(
            matches!(&error, Some(ApiError::Rejected { detail }) if detail.contains(expected)),
            "{error:?}"
        );
    }
}
