//! Chooses a gateway for each chain, follows chains and submits transactions.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::{StreamExt, stream::BoxStream};
use shardnote_api::{
    ApiError, ClientOptions, GatewayClient, SegmentStream, SubmitError, SubmitErrorCode,
    SubmitResult,
};
use shardnote_checker::CheckedSegment;
use shardnote_protocol::{
    certificate::Segment,
    chain::{ChainId, ShardId},
    committee_tracker::CommitteeTracker,
    compact::Checkpoint,
    transaction::{Transaction, TransactionId},
};
use shardnote_wallet_core::store::ShardStatuses;
use tokio::{
    sync::mpsc::Sender,
    time::{sleep, timeout},
};

use super::{Clock, Message};
use crate::{network::BenchmarkNetwork, workload::Workload};

/// A received segment whose stateless checks have not run yet.
type SegmentCheck = Box<dyn FnOnce(&CommitteeTracker) -> CheckedSegment + Send>;

/// The gateways that follow one chain. They are tried in turn.
struct Route {
    clients: Vec<GatewayClient>,
    failure_count: AtomicUsize,
}

pub(crate) struct Gateways {
    committees: CommitteeTracker,
    routes: BTreeMap<ChainId, Route>,
}

impl Route {
    /// Returns the current client, and the ticket with which to report its failure.
    fn client(&self) -> (&GatewayClient, usize) {
        let ticket = self.failure_count.load(Ordering::Relaxed);
        (&self.clients[ticket % self.clients.len()], ticket)
    }

    fn report_failure(&self, ticket: usize) {
        self.failure_count.fetch_max(ticket + 1, Ordering::Relaxed);
    }
}

fn defer_checks<T: Send + 'static>(
    stream: SegmentStream<T>,
    check: fn(&CommitteeTracker, Segment<T>) -> CheckedSegment,
) -> BoxStream<'static, Result<SegmentCheck, ApiError>> {
    let defer = move |segment| {
        Box::new(move |committees: &CommitteeTracker| check(committees, segment)) as _
    };
    stream.map(move |result| result.map(defer)).boxed()
}

impl Gateways {
    /// A shard with a shard gateway uses only that one. The others spread over the gateways that
    /// follow every chain. The root and the zones are read where `first_shard` is.
    pub fn new(network: &BenchmarkNetwork, first_shard: ShardId) -> Result<Self> {
        let genesis = Arc::clone(&network.network.genesis);
        let committees = CommitteeTracker::new(genesis.clone(), &network.network.key_changes);
        let options = ClientOptions {
            request_timeout: Duration::from_millis(2 * genesis.timing.epoch_ms),
            ..network.client_options.clone()
        };
        let connect = |urls: &[String]| -> Result<Vec<_>, ApiError> {
            let urls = urls.iter();
            urls.map(|url| {
                Ok(GatewayClient::new(url, genesis.id(), &options)?.with_committees(&committees))
            })
            .collect()
        };
        let full_clients = connect(&network.network.gateways)?;
        let shard_clients = connect(&network.shard_gateways)?;
        ensure!(
            full_clients.len() + shard_clients.len() > 0,
            "the network has no gateway"
        );
        let create_route = |shard: ShardId| {
            let index = usize::from(shard.0);
            Route {
                clients: match index.checked_rem(shard_clients.len()) {
                    Some(client_index) => vec![shard_clients[client_index].clone()],
                    None => full_clients.clone(),
                },
                failure_count: AtomicUsize::new(index),
            }
        };
        let routes = genesis.list_chains().map(|chain| match chain {
            ChainId::Shard(shard) => (chain, create_route(shard)),
            _ => (chain, create_route(first_shard)),
        });
        Ok(Self {
            routes: routes.collect(),
            committees,
        })
    }

    /// Returns a verified checkpoint of `shard`.
    pub async fn fetch_checkpoint(&self, shard: ShardId) -> Result<Checkpoint> {
        let route = &self.routes[&ChainId::Shard(shard)];
        let (client, ticket) = route.client();
        let result = client.get_checkpoint(shard).await;
        let checkpoint = result.inspect_err(|_| route.report_failure(ticket))?;
        checkpoint.verify(&self.committees, shard)?;
        Ok(checkpoint)
    }

    /// Returns one reply for each transaction.
    pub async fn submit_transactions(
        &self,
        shard: ShardId,
        entries: Vec<(TransactionId, Arc<Transaction>)>,
    ) -> Vec<(TransactionId, SubmitResult)> {
        let (ids, transactions): (Vec<_>, Vec<_>) = (entries.into_iter())
            .map(|(id, transaction)| (id, Arc::unwrap_or_clone(transaction)))
            .unzip();
        let route = &self.routes[&ChainId::Shard(shard)];
        let (client, ticket) = route.client();
        let replies = match client.submit_transactions(&transactions).await {
            Ok(results) => results,
            Err(ApiError::Overloaded { detail }) => {
                vec![Err(SubmitError::new(SubmitErrorCode::Overloaded, detail)); ids.len()]
            }
            Err(error) => {
                tracing::debug!(%shard, %error, "a submission failed");
                route.report_failure(ticket);
                vec![Err(SubmitError::new(SubmitErrorCode::Unavailable, error)); ids.len()]
            }
        };
        ids.into_iter().zip(replies).collect()
    }

    /// Sends the verified statuses of the root's newest block twice in each epoch, until `sender` is closed.
    pub async fn follow_statuses(self: Arc<Self>, sender: Sender<Message>) {
        let epoch = Duration::from_millis(self.committees.genesis().timing.epoch_ms);
        while !sender.is_closed() {
            // The root's follower changes the gateway after a failure.
            let (client, _) = self.routes[&ChainId::Root].client();
            if let Ok(status) = client.get_network_status().await
                && status.verify(&self.committees).is_ok()
            {
                let update =
                    |workload: &mut Workload| workload.record_statuses(ShardStatuses::new(status));
                drop(sender.send(Message::Update(Box::new(update))).await);
            }
            sleep(epoch / 2).await;
        }
    }

    /// Sends the blocks of `chain` from `next_height`, until `sender` is closed. Of a shard that
    /// is not owned, it sends headers. It changes gateways after an error or a silence.
    pub async fn follow_chain(
        self: Arc<Self>,
        chain: ChainId,
        is_owned: bool,
        mut next_height: u64,
        clock: Clock,
        sender: Sender<Message>,
    ) {
        let epoch = Duration::from_millis(self.committees.genesis().timing.epoch_ms);
        let route = &self.routes[&chain];
        // The root and every shard have a block in each epoch.
        let silence_timeout = match route.clients.len() {
            1 => Duration::MAX,
            _ => epoch * 3 / 2,
        };
        loop {
            let (client, ticket) = route.client();
            let stream = match chain {
                ChainId::Shard(shard) if is_owned => {
                    (client.stream_compact_blocks(shard, next_height).await)
                        .map(|stream| defer_checks(stream, CheckedSegment::from_compact_blocks))
                }
                ChainId::Shard(_) => (client.stream_headers(chain, next_height).await)
                    .map(|stream| defer_checks(stream, CheckedSegment::from_headers)),
                _ => (client.stream_blocks(chain, next_height).await)
                    .map(|stream| defer_checks(stream, CheckedSegment::from_blocks)),
            };
            let mut stream =
                stream.unwrap_or_else(|error| futures::stream::iter([Err(error)]).boxed());
            while let Ok(Some(result)) = timeout(silence_timeout, stream.next()).await {
                let observed_ms = clock.time_ms();
                let Ok(check) =
                    result.inspect_err(|error| tracing::debug!(%chain, %error, "a stream failed"))
                else {
                    break;
                };
                let committees = self.committees.clone();
                let Ok(segment) = tokio::task::spawn_blocking(move || check(&committees)).await
                else {
                    return;
                };
                next_height = segment.next_height().unwrap_or(next_height);
                if sender
                    .send(Message::Segment(observed_ms, segment))
                    .await
                    .is_err()
                {
                    return;
                }
            }
            route.report_failure(ticket);
            sleep(epoch / 20).await;
        }
    }
}
