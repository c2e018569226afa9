//! An in-memory network that loses, duplicates and reorders messages.
//!
//! Unlike a production network it never disconnects a peer that sends invalid messages, so a
//! Byzantine node can keep misbehaving.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519::PublicKey;
use commonware_macros::select;
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_runtime::{Clock, deterministic::Context};
use commonware_utils::{NZUsize, SystemTimeExt, channel::ring, sync::Mutex};
use futures::StreamExt;
use rand::RngExt;
use rand_chacha::ChaCha20Rng;
use shardnote_node::{ChannelId, PeerId, RawChannel, Transport, testing::list_peers};
use shardnote_protocol::{chain::ChainId, genesis::Genesis, signature};
use tokio::sync::{Notify, mpsc};

/// The size of each inbound queue. A full queue drops messages.
const INBOX_SIZE: NonZeroUsize = NZUsize!(1024);
const MIN_LATENCY_MS: u64 = 1;
/// The jitter of every link, which reorders messages.
const MAX_LATENCY_MS: u64 = 10;
const DUPLICATE_PROBABILITY: f64 = 0.01;
/// A sender with a capped link drops a message that would wait longer.
const MAX_QUEUE_DELAY_US: u64 = 1_000_000;

/// A message on its way to one recipient.
#[derive(Clone)]
pub struct Packet {
    pub sender: PeerId,
    pub recipient: PeerId,
    pub channel: ChannelId,
    pub message: Bytes,
}

/// Degrades the links from `senders` to `recipients`.
#[derive(Clone, Debug, Default)]
pub struct LinkFault {
    pub senders: BTreeSet<PeerId>,
    pub recipients: BTreeSet<PeerId>,
    /// 1 cuts the links.
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    pub max_extra_delay_ms: u64,
    pub fixed_delay_ms: u64,
    /// The limit of each sender, on all its links together.
    pub bytes_per_second: Option<u64>,
}

/// Receives everything that a node sends, as one packet for each recipient.
pub type PacketHandler = Arc<dyn Fn(Vec<Packet>) + Send + Sync>;

pub struct Network {
    context: Context,
    state: Mutex<State>,
    /// Notified when a packet is due before all others.
    schedule_signal: Notify,
}

struct State {
    rng: ChaCha20Rng,
    /// The key with which each node runs.
    keys: BTreeMap<PeerId, PublicKey>,
    peers: HashMap<PublicKey, PeerId>,
    /// By arrival time and sequence number.
    packets: BTreeMap<(u64, u64), Packet>,
    /// When each sender with a capped link has sent its queue.
    idle_times_us: BTreeMap<PeerId, u64>,
    packet_count: u64,
    inboxes: BTreeMap<(PeerId, ChannelId), mpsc::Sender<(PublicKey, Bytes)>>,
    /// By the index of the fault in the schedule.
    faults: BTreeMap<usize, Vec<LinkFault>>,
    /// Each node with a peer that it has accused of an invalid message.
    accusations: BTreeSet<(PeerId, PeerId)>,
}

#[derive(Clone)]
struct AccusationRecorder {
    network: Arc<Network>,
    accuser: PeerId,
}

/// Returns the members of all `chains`.
pub fn collect_peers(chains: impl IntoIterator<Item = ChainId>) -> BTreeSet<PeerId> {
    chains.into_iter().flat_map(list_peers).collect()
}

fn convert_key(key: &signature::PublicKey) -> PublicKey {
    PublicKey::decode(Copying(&key.0)).expect("GEN-1, SEAT-2: every committee key is valid")
}

impl Network {
    pub fn new(context: Context, genesis: &Genesis, rng: ChaCha20Rng) -> Arc<Self> {
        let get_key = |peer: PeerId| {
            let committee = genesis.get_committee(peer.chain).expect("the chain exists");
            (
                peer,
                convert_key(&committee.members[usize::from(peer.index)]),
            )
        };
        let keys: BTreeMap<_, _> = (collect_peers(genesis.list_chains()).into_iter())
            .map(get_key)
            .collect();
        Arc::new(Self {
            context,
            state: Mutex::new(State {
                peers: (keys.iter().map(|(peer, key)| (key.clone(), *peer))).collect(),
                keys,
                idle_times_us: BTreeMap::new(),
                rng,
                packets: BTreeMap::new(),
                packet_count: 0,
                inboxes: BTreeMap::new(),
                faults: BTreeMap::new(),
                accusations: BTreeSet::new(),
            }),
            schedule_signal: Notify::new(),
        })
    }

    /// Returns the transport of a starting node. What the node sends goes to `handler`.
    pub fn connect_node(self: &Arc<Self>, sender: PeerId, handler: PacketHandler) -> Transport {
        let open_channel = |channel| {
            let (inbox, mut receiver) = mpsc::channel(INBOX_SIZE.get());
            self.state.lock().inboxes.insert((sender, channel), inbox);
            let (network, handler) = (self.clone(), handler.clone());
            let send = move |keys: Vec<PublicKey>, message: Bytes, _is_priority| {
                let recipients = network.find_peers(&keys).into_iter();
                let packets = recipients.map(|recipient| Packet {
                    sender,
                    recipient,
                    channel,
                    message: message.clone(),
                });
                handler(
                    packets
                        .filter(|packet| packet.recipient != sender)
                        .collect(),
                );
            };
            let raw_channel = RawChannel {
                send: Arc::new(send),
                messages: futures::stream::poll_fn(move |task| receiver.poll_recv(task)).boxed(),
                capacity: INBOX_SIZE,
            };
            (channel, raw_channel)
        };
        let blocker = AccusationRecorder {
            network: self.clone(),
            accuser: sender,
        };
        Transport::new(ChannelId::ALL.map(open_channel).into(), blocker)
    }

    /// Leaves out the keys with which no node runs.
    fn find_peers(&self, keys: &[PublicKey]) -> Vec<PeerId> {
        let peers = &self.state.lock().peers;
        keys.iter()
            .filter_map(|key| peers.get(key).copied())
            .collect()
    }

    /// Gives a stopped node a new key, and drops the packets of its old connections.
    pub fn replace_key(&self, peer: PeerId, key: &signature::PublicKey) {
        let state = &mut *self.state.lock();
        state.peers.retain(|_, other| *other != peer);
        state.peers.insert(convert_key(key), peer);
        state.keys.insert(peer, convert_key(key));
        (state.packets).retain(|_, packet| packet.sender != peer && packet.recipient != peer);
    }

    /// Schedules `packets` under the current faults.
    pub fn send_packets(&self, packets: impl IntoIterator<Item = Packet>) {
        self.send_late_packets(packets, 0);
    }

    /// Like [`Self::send_packets`], and adds `extra_delay_ms` to each.
    pub fn send_late_packets(
        &self,
        packets: impl IntoIterator<Item = Packet>,
        extra_delay_ms: u64,
    ) {
        let now_ms = self.context.current().epoch_millis();
        let state = &mut *self.state.lock();
        let get_first_key = |state: &State| state.packets.keys().next().copied();
        let first_key = get_first_key(state);
        for packet in packets {
            let (mut loss, mut duplication, mut max_delay_ms) =
                (0f64, DUPLICATE_PROBABILITY, MAX_LATENCY_MS);
            let (mut departure_ms, mut rate) = (now_ms + extra_delay_ms, None);
            for fault in state.faults.values().flatten() {
                if fault.senders.contains(&packet.sender)
                    && fault.recipients.contains(&packet.recipient)
                {
                    loss = loss.max(fault.loss_probability);
                    duplication = duplication.max(fault.duplicate_probability);
                    max_delay_ms += fault.max_extra_delay_ms;
                    departure_ms += fault.fixed_delay_ms;
                    rate = rate.or(fault.bytes_per_second);
                }
            }
            if let Some(bytes_per_second) = rate {
                let idle_time_us = state.idle_times_us.entry(packet.sender).or_default();
                let queue_us = idle_time_us.saturating_sub(now_ms * 1000);
                if queue_us > MAX_QUEUE_DELAY_US {
                    continue;
                }
                let delay_us =
                    queue_us + packet.message.len() as u64 * 1_000_000 / bytes_per_second;
                *idle_time_us = now_ms * 1000 + delay_us;
                departure_ms += delay_us / 1000;
            }
            let copy_count = match state.rng.random_bool(loss) {
                true => 0,
                false => 1 + u8::from(state.rng.random_bool(duplication)),
            };
            for _ in 0..copy_count {
                let arrival_ms =
                    departure_ms + state.rng.random_range(MIN_LATENCY_MS..=max_delay_ms);
                (state.packets).insert((arrival_ms, state.packet_count), packet.clone());
                state.packet_count += 1;
            }
        }
        if get_first_key(state) != first_key {
            self.schedule_signal.notify_one();
        }
    }

    /// Replaces the link faults of the fault with `fault_index`.
    pub fn set_faults(&self, fault_index: usize, faults: Vec<LinkFault>) {
        self.state.lock().faults.insert(fault_index, faults);
    }

    /// Returns each node with a peer that it has accused of an invalid consensus message.
    pub fn list_accusations(&self) -> BTreeSet<(PeerId, PeerId)> {
        self.state.lock().accusations.clone()
    }

    /// Moves each packet to its inbox when it is due.
    pub async fn deliver_packets(self: Arc<Self>) {
        loop {
            let next_time = self.deliver_due_packets().map(Duration::from_millis);
            let Some(next_time) = next_time else {
                self.schedule_signal.notified().await;
                continue;
            };
            select! {
                _ = self.schedule_signal.notified() => {},
                _ = self.context.sleep_until(UNIX_EPOCH + next_time) => {},
            }
        }
    }

    /// Returns the arrival time of the next packet.
    fn deliver_due_packets(&self) -> Option<u64> {
        let now_ms = self.context.current().epoch_millis();
        let state = &mut *self.state.lock();
        loop {
            let entry = state.packets.first_entry()?;
            if entry.key().0 > now_ms {
                return Some(entry.key().0);
            }
            let packet = entry.remove();
            if let Some(inbox) = state.inboxes.get(&(packet.recipient, packet.channel)) {
                // The queue is full, or the recipient has crashed.
                let _ = inbox.try_send((state.keys[&packet.sender].clone(), packet.message));
            }
        }
    }
}

impl Blocker for AccusationRecorder {
    type PublicKey = PublicKey;

    fn block(&mut self, key: PublicKey) -> Feedback {
        for accused in self.network.find_peers(&[key]) {
            self.network
                .state
                .lock()
                .accusations
                .insert((self.accuser, accused));
        }
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        ring::channel(NZUsize!(1)).1
    }
}
