//! Controls the Byzantine nodes. Each runs the production code, and the adversary rewrites what it
//! sends and signs further votes with its key.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{Finalize, Notarize, Proposal},
    types::{Epoch, Round, View},
};
use commonware_runtime::deterministic::Context;
use commonware_utils::sync::Mutex;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha20Rng;
use shardnote_node::{
    ChannelId, FinalizedChain, PeerId, add_key_prefix, split_key_prefix,
    testing::{
        block_messages::{decode_whole_block, encode_whole_block},
        forged_messages::{MessageForger, StolenKey, get_delay_attack_name, remove_held_vote},
        list_peers,
    },
};
use shardnote_protocol::{
    block::Block,
    chain::ChainId,
    genesis::{COMMITTEE_SIZE, Genesis},
    key_change::ChangeId,
    testing::TestNetwork,
};

use super::{
    forgery::{Attack, Forger},
    network::{Network, Packet},
    votes::{VoteMonitor, WireVote, create_scheme},
};

/// How many sent packets each Byzantine node keeps for replays.
const HISTORY_SIZE: usize = 256;
/// The delays of a slow response. A download times out after 2 s.
const RESPONSE_DELAYS_MS: [u64; 3] = [200, 1900, 3000];

/// What a Byzantine node tries to achieve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    /// To break any rule, with a random [`Attack`].
    Forging,
    /// To make each of its views last until a timeout: the node sends its block to three nodes, and
    /// never votes to nullify.
    Stalling,
    /// To delay settlement by every means in `censor.rs`. The probabilities do not apply.
    Censoring,
}

/// How a Byzantine node misbehaves, and how often.
#[derive(Clone, Copy, Debug)]
pub struct Tampering {
    pub strategy: Strategy,
    /// For each view that it leads, and each message of delivery or recovery.
    pub attack_probability: f64,
    /// For each packet outside of attacks.
    pub withhold_probability: f64,
    /// Of changing one byte, and separately of adding an earlier packet.
    pub corrupt_probability: f64,
}

pub struct Adversary {
    pub(crate) context: Context,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) network: Arc<Network>,
    /// The keys at genesis.
    keys: TestNetwork,
    monitor: Arc<VoteMonitor>,
    nodes: BTreeMap<PeerId, Tampering>,
    /// The change that the votes of each Byzantine node name, if any.
    last_changes: Mutex<BTreeMap<PeerId, Option<ChangeId>>>,
    pub(crate) state: Mutex<State>,
}

pub(crate) struct State {
    pub rng: ChaCha20Rng,
    pub chains: BTreeMap<PeerId, FinalizedChain>,
    forgers: BTreeMap<PeerId, MessageForger>,
    /// The seat of each chain whose replaced key the adversary holds.
    stolen_seats: BTreeMap<ChainId, u8>,
    histories: BTreeMap<PeerId, Vec<Packet>>,
    /// For each view of a Byzantine leader, whether it attacks.
    attack_plans: BTreeMap<(ChainId, u64), bool>,
    pub attacked_views: BTreeSet<(ChainId, u64)>,
    /// By the name of the attack.
    pub attack_counts: BTreeMap<&'static str, u64>,
}

impl Adversary {
    pub fn new(
        context: Context,
        keys: &TestNetwork,
        network: Arc<Network>,
        monitor: Arc<VoteMonitor>,
        nodes: &BTreeMap<PeerId, Tampering>,
        rng: ChaCha20Rng,
    ) -> Self {
        Self {
            context,
            genesis: keys.genesis.clone(),
            network,
            keys: keys.clone(),
            monitor,
            nodes: nodes.clone(),
            last_changes: Mutex::default(),
            state: Mutex::new(State {
                rng,
                chains: BTreeMap::new(),
                forgers: BTreeMap::new(),
                stolen_seats: BTreeMap::new(),
                histories: BTreeMap::new(),
                attack_plans: BTreeMap::new(),
                attacked_views: BTreeSet::new(),
                attack_counts: BTreeMap::new(),
            }),
        }
    }

    pub fn controls_node(&self, peer: PeerId) -> bool {
        self.nodes.contains_key(&peer)
    }

    /// Gives the adversary the chain of a node that has started.
    pub fn set_chain(&self, peer: PeerId, chain: &FinalizedChain) {
        let state = &mut *self.state.lock();
        state.chains.insert(peer, chain.clone());
        state
            .forgers
            .insert(peer, MessageForger::new(chain.clone()));
    }

    /// Gives the adversary the genesis key of `seat`, with which it signs finalized blocks again.
    pub fn steal_key(&self, seat: PeerId) {
        self.state
            .lock()
            .stolen_seats
            .insert(seat.chain, seat.index);
    }

    pub fn attack_counts(&self) -> BTreeMap<&'static str, u64> {
        self.state.lock().attack_counts.clone()
    }

    /// A Byzantine node would stop voting if a status showed it a vote that the adversary has signed
    /// with its key (rule LOG-6).
    pub fn hide_forged_votes(&self, packets: &mut [Packet]) {
        if let [packet] = packets
            && packet.channel == ChannelId::Recovery
            && self.controls_node(packet.recipient)
            && let Some(message) = remove_held_vote(&packet.message)
        {
            packet.message = message.into();
        }
    }

    /// Handles one message of a Byzantine node.
    pub fn rewrite_packets(self: &Arc<Self>, packets: Vec<Packet>) {
        let Some(first) = packets.first() else { return };
        let (sender, strategy) = (first.sender, self.nodes[&first.sender].strategy);
        let block = decode_block(first);
        let (last_change, message) = split_key_prefix(&first.message);
        if first.channel == ChannelId::Votes {
            self.last_changes.lock().insert(sender, last_change);
        }
        if strategy == Strategy::Censoring {
            return self.censor_packets(packets, block);
        }
        if strategy == Strategy::Stalling && first.channel == ChannelId::TimeoutNotices {
            return;
        }
        let state = &mut *self.state.lock();
        // In an attack the adversary alone decides which block each node votes for.
        if first.channel == ChannelId::Votes {
            let vote = WireVote::decode(message).expect("the node sends valid votes");
            if (!matches!(vote, WireVote::Nullify(_)) || strategy == Strategy::Stalling)
                && self.is_attacked(state, sender.chain, vote.view().get())
            {
                return;
            }
        }
        if let Some(block) = block
            && self.is_attacked(state, sender.chain, block.header.context.view)
        {
            if (state.attacked_views).insert((sender.chain, block.header.context.view)) {
                self.attack_view(state, sender, &block);
            }
            return;
        }
        for packet in packets {
            self.tamper_with_packet(state, packet);
        }
    }

    fn is_attacked(&self, state: &mut State, chain: ChainId, view: u64) -> bool {
        let index = (view % COMMITTEE_SIZE as u64) as u8;
        let Some(tampering) = self.nodes.get(&PeerId { chain, index }) else {
            return false;
        };
        *(state.attack_plans.entry((chain, view)))
            .or_insert_with(|| state.rng.random_bool(tampering.attack_probability))
    }

    /// Replaces a message of delivery or recovery, or returns by how many milliseconds to delay it.
    fn forge_message(&self, state: &mut State, packet: &mut Packet) -> Option<u64> {
        let (tampering, rng) = (self.nodes[&packet.sender], &mut state.rng);
        if tampering.strategy != Strategy::Forging {
            return None;
        }
        // Snapshots are rare, so a run forges the first chunk and delays the next response.
        let is_snapshot = packet.channel == ChannelId::Recovery
            && get_delay_attack_name(&packet.message) == Some("slow_snapshot");
        let forced_attack = ["wrong_snapshot", "slow_snapshot"]
            .into_iter()
            .find(|name| is_snapshot && !state.attack_counts.contains_key(name));
        if forced_attack.is_none() && !rng.random_bool(tampering.attack_probability) {
            return None;
        }
        let (forger, bytes) = (state.forgers.get_mut(&packet.sender)?, &packet.message);
        let mut delay_ms = None;
        let (name, message) = match packet.channel {
            ChannelId::Delivery => {
                let stolen_key =
                    (state.stolen_seats.get(&packet.sender.chain)).map(|&signer_index| StolenKey {
                        network: &self.keys,
                        signer_index,
                    });
                forger.forge_delivery_message(bytes, stolen_key, rng)?
            }
            ChannelId::Recovery
                if forced_attack
                    .map_or_else(|| rng.random_ratio(1, 3), |name| name == "slow_snapshot") =>
            {
                delay_ms = RESPONSE_DELAYS_MS.choose(rng).copied();
                (get_delay_attack_name(bytes)?, bytes.to_vec())
            }
            ChannelId::Recovery => forger.forge_recovery_message(bytes, rng)?,
            _ => return None,
        };
        *state.attack_counts.entry(name).or_default() += 1;
        packet.message = message.into();
        delay_ms
    }

    fn tamper_with_packet(&self, state: &mut State, mut packet: Packet) {
        let delay_ms = self.forge_message(state, &mut packet).unwrap_or(0);
        let (tampering, rng) = (self.nodes[&packet.sender], &mut state.rng);
        let history = state.histories.entry(packet.sender).or_default();
        if rng.random_bool(tampering.corrupt_probability) {
            self.network.send_packets(history.choose(rng).cloned());
        }
        match history.len() < HISTORY_SIZE {
            true => history.push(packet.clone()),
            false => history[rng.random_range(0..HISTORY_SIZE)] = packet.clone(),
        }
        if rng.random_bool(tampering.corrupt_probability) {
            // Tags, heights and lengths are at the start of a message.
            let mut bytes = packet.message.to_vec();
            let length = bytes
                .len()
                .min(*[16, usize::MAX].choose(rng).expect("it has two"));
            bytes[rng.random_range(0..length)] ^= rng.random_range(1..=u8::MAX);
            packet.message = bytes.into();
        }
        if !rng.random_bool(tampering.withhold_probability) {
            self.network.send_late_packets([packet], delay_ms);
        }
    }

    fn attack_view(&self, state: &mut State, leader: PeerId, block: &Block) {
        let rng = &mut state.rng;
        let forger = Forger {
            genesis: &self.genesis,
            chain: &state.chains[&leader],
            block,
        };
        let attack = *Attack::list_applicable(block)
            .choose(rng)
            .expect("it has some");
        let is_stalling = self.nodes[&leader].strategy == Strategy::Stalling;
        let forged = forger.forge_block(attack, rng).filter(|_| !is_stalling);
        let attack = forged.as_ref().map_or(Attack::WithheldBlock, |_| attack);
        *state.attack_counts.entry(attack.name()).or_default() += 1;

        let (allies, mut victims): (Vec<_>, Vec<_>) =
            list_peers(leader.chain).partition(|peer| self.controls_node(*peer));
        victims.shuffle(rng);
        // With three allies, the first part is one vote short of a quorum and the second has one.
        let (first_part, second_part) = victims.split_at(3);
        match (attack, &forged) {
            (_, None) => {
                let recipients = match is_stalling {
                    true => first_part,
                    false => &victims[..rng.random_range(0..=4)],
                };
                self.send_block(leader, block, recipients);
                self.send_votes(&allies, block, &victims, true);
            }
            (Attack::Equivocation, Some(forged)) => {
                let mut variants = [block, forged];
                variants.shuffle(rng);
                for (variant, part) in variants.into_iter().zip([first_part, second_part]) {
                    self.send_block(leader, variant, part);
                    self.send_votes(&allies, variant, part, true);
                }
            }
            (_, Some(forged)) => {
                (self.monitor).add_invalid_block(forged.header.compute_digest(), attack);
                self.send_block(leader, forged, &victims);
                self.send_votes(&allies, forged, &victims, true);
            }
        }
    }

    pub(crate) fn send_block(&self, leader: PeerId, block: &Block, recipients: &[PeerId]) {
        let message = encode_whole_block(block);
        self.send_message(leader, ChannelId::Blocks, message, recipients);
    }

    /// Sends a notarize vote for `block` from each of `signers`, and a finalize vote if `finalizes`.
    pub(crate) fn send_votes(
        &self,
        signers: &[PeerId],
        block: &Block,
        recipients: &[PeerId],
        finalizes: bool,
    ) {
        let context = block.header.context;
        let proposal = Proposal::new(
            Round::new(
                Epoch::new(context.committee_version),
                View::new(context.view),
            ),
            View::new(context.parent_view),
            blake3::Hash::from_bytes(block.header.compute_digest().0).into(),
        );
        for signer in signers {
            let last_change = self.last_changes.lock().get(signer).copied().flatten();
            let scheme = &create_scheme(&self.keys, *signer, last_change);
            let notarize = Notarize::sign(scheme, proposal.clone()).map(WireVote::Notarize);
            let finalize = Finalize::sign(scheme, proposal.clone()).map(WireVote::Finalize);
            for vote in [notarize].into_iter().chain(finalizes.then_some(finalize)) {
                let message = vote.expect("the scheme has a private key").encode();
                let message = add_key_prefix(last_change, message);
                self.send_message(*signer, ChannelId::Votes, message, recipients);
            }
        }
    }

    fn send_message(&self, sender: PeerId, channel: ChannelId, message: Bytes, to: &[PeerId]) {
        self.network.send_packets(to.iter().map(|recipient| Packet {
            sender,
            recipient: *recipient,
            channel,
            message: message.clone(),
        }));
    }
}

/// Returns the block in `packet`. The channel of blocks also carries requests.
fn decode_block(packet: &Packet) -> Option<Block> {
    let message = (packet.channel == ChannelId::Blocks).then(|| packet.message.clone())?;
    decode_whole_block(&message)
}
