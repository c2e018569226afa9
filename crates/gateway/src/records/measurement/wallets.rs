//! A waiting wallet without a store. It fails over like `shardnote_light_wallet`, by rule RECORD-5.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::SliceRandom;
use shardnote_api::{ClientOptions, GatewayClient};
use shardnote_pir::{Operators, RecordQuery, RecordReader, RecordReply, RecordUpdate};
use shardnote_protocol::network::Network;
use shardnote_protocol::spend_context::LeafCounts;
use shardnote_protocol::tag::LookupKey;
use tokio::time::{Instant, sleep, timeout, timeout_at};

const TIMEOUT: Duration = Duration::from_secs(3);
const BACKOFF: Duration = Duration::from_secs(10);
const FAULT_PAUSE: Duration = Duration::from_millis(100);
/// After this many refusals, a wallet pauses before each stream. The mean pause doubles up to 2 s.
const UNDELAYED_REFUSAL_COUNT: usize = 2;
const FIRST_REFUSAL_PAUSE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

enum Fault {
    /// With its cause.
    Entry(&'static str),
    Peer(usize),
    Expired,
}

/// What a wallet waits for.
pub struct Payment {
    /// The lookup key of each slot. The first is that of the payment.
    pub keys: Vec<LookupKey>,
    /// The leaf count after the payment's seal.
    pub leaf_count: u64,
    /// Whether the wallet extends its trees and opens its answers. That costs more than the gateways'
    /// work, so the other wallets only track their positions.
    pub is_verified: bool,
}

pub struct Wallet {
    network: Arc<Network>,
    options: ClientOptions,
    reader: RecordReader,
    payment: Payment,
    /// The height and the leaf counts of the last update.
    checkpoint: Option<(u64, LeafCounts)>,
    next_position: u64,
    /// In order of preference as peers.
    operator_indexes: Vec<usize>,
    /// The index of the operator and of its URL, in order of preference.
    gateways: Vec<(usize, usize)>,
    clients: BTreeMap<(usize, usize), GatewayClient>,
    failure_times: BTreeMap<(usize, usize), Instant>,
    fault_count: usize,
    withheld_timeout: Duration,
    has_expired: bool,
    /// Why each failed stream has ended.
    pub fault_causes: Vec<&'static str>,
    pub paid_at: Option<Instant>,
}

impl Wallet {
    pub fn new(
        network: Arc<Network>,
        options: ClientOptions,
        reader: RecordReader,
        payment: Payment,
    ) -> Self {
        let mut operator_indexes = Vec::from_iter(0..network.operators.len());
        operator_indexes.shuffle(&mut rand::rng());
        let mut url_indexes = Vec::from_iter(0..network.operators[0].urls.len());
        url_indexes.shuffle(&mut rand::rng());
        let gateways = (url_indexes.iter()).flat_map(|&url| {
            operator_indexes
                .iter()
                .map(move |&operator| (operator, url))
        });
        Self {
            gateways: gateways.collect(),
            network,
            options,
            next_position: reader.next_position(),
            reader,
            payment,
            checkpoint: None,
            operator_indexes,
            clients: BTreeMap::new(),
            failure_times: BTreeMap::new(),
            fault_count: 0,
            withheld_timeout: TIMEOUT,
            has_expired: false,
            fault_causes: Vec::new(),
            paid_at: None,
        }
    }

    /// Reads streams until `deadline`, or until the wallet would need a complete sync.
    pub async fn wait_for_payment(mut self, deadline: Instant) -> Self {
        let follow = async {
            while self.try_gateways().await.is_some() {
                sleep(RETRY_PAUSE).await;
            }
        };
        drop(timeout_at(deadline, follow).await);
        self.clients.clear();
        self
    }

    /// Returns once each gateway has failed, or `None` if the tables have expired.
    async fn try_gateways(&mut self) -> Option<()> {
        let mut gateways = self.gateways.clone();
        gateways.sort_by_cached_key(|gateway| {
            (self.failure_times.get(gateway)).is_some_and(|time| time.elapsed() < BACKOFF)
        });
        for gateway in gateways {
            self.fault_count = 0;
            loop {
                let mut peers = self.operator_indexes.clone();
                peers.retain(|&index| index != gateway.0);
                let fault = self.read_stream(gateway, &peers).await;
                self.fault_count += 1;
                self.fault_causes.push(match fault {
                    Fault::Entry(cause) => cause,
                    Fault::Peer(_) => "peer",
                    Fault::Expired => "expired",
                });
                let is_refusal = |cause: &&&str| ["peer", "refused"].contains(cause);
                let refusal_count = self.fault_causes.iter().filter(is_refusal).count();
                if let Some(exponent) = refusal_count.checked_sub(UNDELAYED_REFUSAL_COUNT + 1) {
                    let factor = f64::from(1 << exponent.min(3)) * rand::random_range(0.5..1.5);
                    sleep(FIRST_REFUSAL_PAUSE.mul_f64(factor)).await;
                }
                let suspect = match fault {
                    Fault::Expired if std::mem::replace(&mut self.has_expired, true) => {
                        return None;
                    }
                    Fault::Peer(index) if peers.len() > 3 && self.fault_count < peers.len() => {
                        peers[index]
                    }
                    _ => gateway.0,
                };
                self.operator_indexes.sort_by_key(|&index| index == suspect);
                if suspect == gateway.0 {
                    break;
                }
            }
            self.clients.remove(&gateway);
            self.failure_times.insert(gateway, Instant::now());
        }
        Some(())
    }

    fn accept_update(&mut self, query: &RecordQuery, update: RecordUpdate) {
        let header = &update.proof.header;
        let (_, summary) = header.shard_summary().unwrap();
        let counts = LeafCounts {
            local: summary.batch_count,
            receipt: summary.minted_seal.leaf_count,
        };
        self.checkpoint = Some((header.height, counts));
        if let Some(answer) = update.answers.last() {
            self.next_position = answer.end_position();
        }
        let is_paid = match self.payment.is_verified {
            true => {
                let progress = self.reader.accept_update(query, update, |_| true);
                !progress.unwrap().records.is_empty()
            }
            false => self.next_position >= self.payment.leaf_count,
        };
        if is_paid {
            self.paid_at.get_or_insert_with(Instant::now);
        }
    }

    async fn read_stream(&mut self, gateway: (usize, usize), peers: &[usize]) -> Fault {
        let (operators, network_id) = (&self.network.operators, self.network.genesis.id());
        let client = self.clients.entry(gateway).or_insert_with(|| {
            let url = &operators[gateway.0].urls[gateway.1];
            GatewayClient::new(url, network_id, &self.options).unwrap()
        });
        let peers = Operators {
            network_id: *network_id,
            peer_keys: std::array::from_fn(|index| operators[peers[index]].encryption_key.0),
        };
        let keys = self.payment.keys.clone();
        let (query, mut request) =
            (self.reader.create_request(keys, &peers, &mut rand::rng())).unwrap();
        if let Some((height, counts)) = self.checkpoint {
            (request.height, request.counts) = (height, counts);
        }
        request.next_position = self.next_position;
        let mut replies = match timeout(TIMEOUT, client.follow_records(&request)).await {
            Ok(Ok(replies)) => replies,
            Ok(Err(_)) => return Fault::Entry("refused"),
            Err(_) => return Fault::Entry("unreachable"),
        };
        let (mut reply_timeout, mut unread_mint, mut large_answer_at) = (TIMEOUT, None, None);
        let fault = loop {
            match timeout(reply_timeout, replies.next()).await {
                Ok(Some(Ok(RecordReply::Update(update)))) => {
                    if !update.answers.is_empty() {
                        (self.fault_count, self.has_expired) = (0, false);
                    }
                    if update.answers.iter().any(|answer| answer.is_table_large()) {
                        large_answer_at = Some(Instant::now());
                    }
                    let seal = update.proof.header.shard_summary().unwrap().1.minted_seal;
                    self.accept_update(&query, *update);
                    unread_mint = [unread_mint, Some(seal)]
                        .into_iter()
                        .flatten()
                        .find(|seal| seal.leaf_count > self.next_position);
                    let max_lag = match large_answer_at {
                        Some(time) if time.elapsed() < TIMEOUT => 3 * TIMEOUT,
                        _ => self.withheld_timeout,
                    };
                    if unread_mint.is_some_and(|unread| {
                        Duration::from_millis(seal.active_time_ms - unread.active_time_ms) > max_lag
                    }) {
                        self.withheld_timeout = 3 * TIMEOUT;
                        break Fault::Entry("withheld");
                    }
                }
                Ok(Some(Ok(RecordReply::Heartbeat))) => {}
                Ok(Some(Ok(RecordReply::PeerFailed(failure)))) => {
                    break Fault::Peer(failure.peer_index.into());
                }
                Ok(Some(Ok(RecordReply::Expired))) => break Fault::Expired,
                Ok(_) => break Fault::Entry("ended"),
                Err(_) => break Fault::Entry("silent"),
            }
            reply_timeout = TIMEOUT / 2;
        };
        if reply_timeout < TIMEOUT {
            sleep(FAULT_PAUSE).await;
        }
        fault
    }
}
