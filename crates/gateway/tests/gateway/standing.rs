//! Standing queries through real gateways.

use futures::StreamExt;
use futures::future::join_all;
use shardnote_api::{ApiError, GatewayClient, ResponseStream};
use shardnote_pir::messages::{PeerStandingRequest, StandingReply, TickAnswer, TickCursor};
use shardnote_pir::{QueryError, StandingQuery};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encryption::CompactOutput;

use crate::harness::*;
use crate::operator_network::{DEFAULT_PEERS, OperatorNetwork};

/// A standing query for one output.
pub struct Waiter {
    query: StandingQuery,
    replies: ResponseStream<StandingReply>,
    output: CompactOutput,
}

impl OperatorNetwork {
    /// Saves a payment without sealing it, and starts a query for it.
    pub async fn start_waiter(
        &mut self,
        client: &GatewayClient,
        peers: [usize; 3],
        slot_count: usize,
    ) -> Waiter {
        self.network.save_payments(SHARD, 1);
        let block = self.network.ledger.chains[&SHARD_CHAIN]
            .blocks
            .last()
            .unwrap();
        let output = block.body.transactions()[0].effects.outputs[0]
            .compact
            .clone();
        let mut slots = vec![None; slot_count];
        slots[slot_count - 1] = output.recover_lookup_key();
        let after_epoch = self.network.get_height(ChainId::Root);
        let (query, request) = StandingQuery::new(
            &self.select_peers(peers),
            slots,
            after_epoch,
            &mut rand::rng(),
        )
        .unwrap();
        let replies = client.open_standing_query(&request).await.unwrap();
        Waiter {
            query,
            replies,
            output,
        }
    }
}

impl Waiter {
    pub async fn wait_for_output(mut self) -> Result<(), QueryError> {
        let read_replies = async {
            loop {
                let tick = self
                    .query
                    .accept_reply(self.replies.next().await.unwrap().unwrap())?;
                if let Some(record) = tick.and_then(|mut tick| tick.records.pop()?) {
                    assert_eq!(record.output.payee_ciphertext, self.output.payee_ciphertext);
                    return Ok(());
                }
            }
        };
        tokio::time::timeout(TIMEOUT, read_replies).await.unwrap()
    }
}

/// Rule TICK-5. Operator 4 is silent, and 5 is not listed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serves_queries_together_and_names_each_failed_peer() {
    let mut operators = OperatorNetwork::start().await;
    let client = operators.entry_gateway().client.clone();
    let (mut waits, mut expected) = (Vec::new(), Vec::new());
    for slot_count in [1, 1, 4, 8] {
        for (peers, failed_index) in [
            ([1, 2, 3], None),
            ([3, 1, 2], None),
            ([1, 4, 2], Some(1)),
            ([1, 2, 5], Some(2)),
        ] {
            waits.push(
                operators
                    .start_waiter(&client, peers, slot_count)
                    .await
                    .wait_for_output(),
            );
            expected.push(failed_index.map_or(Ok(()), |peer_index| {
                Err(QueryError::PeerUnreachable { peer_index })
            }));
        }
    }
    // Heartbeats keep a query open for longer than the timeout of a peer.
    let mut idle = operators.start_waiter(&client, DEFAULT_PEERS, 1).await;
    for _ in 0..3 {
        assert_eq!(
            tokio::time::timeout(TIMEOUT, idle.replies.next()).await,
            Ok(Some(Ok(Ok(None))))
        );
    }
    operators.network.run_epochs(1);
    assert_eq!(join_all(waits).await, expected);
}

#[tokio::test]
async fn refuses_malformed_queries_and_unauthenticated_entry_gateways() {
    let operators = OperatorNetwork::start().await;
    let client = &operators.entry_gateway().client;
    let peers = operators.select_peers([0, 1, 2]);
    let (_, request) = StandingQuery::new(&peers, vec![None; 9], 0, &mut rand::rng()).unwrap();
    let detail = "slot_count=9 is not between 1 and 8".into();
    assert_eq!(
        client.open_standing_query(&request).await.err(),
        Some(ApiError::Rejected { detail })
    );
    let request = PeerStandingRequest {
        cursor: TickCursor {
            phase: 0,
            after_epoch: 19,
        },
        slot_count: 1,
        keys: vec![request.peers[0]],
    };
    let call = client
        .stream_with_payload::<Vec<TickAnswer>>("/shardnote.v1.Tables/AnswerStanding", &request);
    let error = call.await.err().unwrap();
    assert!(
        error.to_string().contains("only a listed operator"),
        "{error}"
    );
}

/// Rule TICK-6.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operators_probe_each_other() {
    let mut operators = OperatorNetwork::start().await;
    operators.start_gateways([4]).await;
    wait_until(async || {
        operators.network.run_epochs(1);
        tokio::time::sleep(std::time::Duration::from_millis(EPOCH_MS)).await;
        let gateways = operators.gateways.iter().flatten();
        let name = r#"standing_probes_total{operator="operator-0",result="correct"}"#;
        join_all(gateways.map(|gateway| gateway.get_metric(name)))
            .await
            .into_iter()
            .flatten()
            .next()
    })
    .await;
}
