//! The Byzantine strategy that aims only at the settlement time.
//!
//! Its nodes stay connected but help with nothing: they send no vote, transaction, report or block
//! that a correct node could use. As leaders they act just before the voters' deadline.

use std::{ops::Range, sync::Arc, time::Duration};

use commonware_runtime::{Clock, Spawner, Supervisor};
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use shardnote_node::{ChannelId, PeerId, testing::list_peers};
use shardnote_protocol::block::Block;

use super::{adversary::Adversary, forgery::Forger, network::Packet};

/// How long a leader holds its block. Voters allow a view at least 100 ms.
const DELAY_MS: Range<u64> = 50..100;
/// How far ahead of the clock an empty block's timestamp is.
const TIMESTAMP_LEADS_MS: [u64; 3] = [0, 100, 490];
/// With three allies, this many correct nodes can notarize a block that the others lack.
const MIN_VOTER_COUNT: usize = 4;

impl Adversary {
    /// Handles one message of a censoring node.
    pub(crate) fn censor_packets(self: &Arc<Self>, packets: Vec<Packet>, block: Option<Block>) {
        let sender = packets[0].sender;
        if let Some(block) = block {
            if block.header.context.leader_index == sender.index {
                self.spawn_late_proposal(sender, block);
            }
            return;
        }
        let parent = self.genesis.get_parent(sender.chain);
        let is_sent = |packet: &Packet| match packet.channel {
            // Certificates keep the node from being skipped as inactive.
            ChannelId::Certificates | ChannelId::Recovery => true,
            ChannelId::Delivery => Some(packet.recipient.chain) != parent,
            _ => self.controls_node(packet.recipient),
        };
        (self.network).send_packets(packets.into_iter().filter(is_sent));
    }

    fn spawn_late_proposal(self: &Arc<Self>, leader: PeerId, block: Block) {
        let delay_ms = {
            let state = &mut *self.state.lock();
            if !(state.attacked_views).insert((leader.chain, block.header.context.view)) {
                return;
            }
            state.rng.random_range(DELAY_MS)
        };
        let adversary = self.clone();
        self.context
            .child("leader")
            .spawn(move |context| async move {
                context.sleep(Duration::from_millis(delay_ms)).await;
                adversary.send_late_proposal(leader, block, delay_ms);
            });
    }

    /// Sends nothing, or a block that can be notarized. It is the node's own or an empty one, and
    /// goes to all correct nodes or to just enough. No ally votes to finalize it.
    fn send_late_proposal(&self, leader: PeerId, block: Block, delay_ms: u64) {
        let state = &mut *self.state.lock();
        let (attack_counts, rng) = (&mut state.attack_counts, &mut state.rng);
        let mut count_attack = |name| *attack_counts.entry(name).or_default() += 1;
        if rng.random_ratio(1, 4) {
            return count_attack("silent_leader");
        }
        let forger = Forger {
            genesis: &self.genesis,
            chain: &state.chains[&leader],
            block: &block,
        };
        let lead_ms = TIMESTAMP_LEADS_MS.choose(rng).expect("it has some");
        let empty_block = forger.forge_empty_block(delay_ms + lead_ms);
        let empty_block = empty_block.filter(|_| rng.random_ratio(3, 4));
        count_attack(
            empty_block
                .as_ref()
                .map_or("late_block", |_| "late_empty_block"),
        );
        let block = empty_block.unwrap_or(block);

        let (allies, mut victims): (Vec<_>, Vec<_>) =
            list_peers(leader.chain).partition(|peer| self.controls_node(*peer));
        victims.shuffle(rng);
        let recipient_count = match rng.random_bool(0.5) {
            true => victims.len(),
            false => {
                count_attack("partly_withheld_block");
                MIN_VOTER_COUNT
            }
        };
        self.send_block(
            leader,
            &block,
            &[&allies, &victims[..recipient_count]].concat(),
        );
        self.send_votes(&allies, &block, &victims, false);
    }
}
