//! Observes the votes that correct nodes put on the wire.

use std::collections::{BTreeMap, BTreeSet};

use commonware_codec::{Copying, DecodeExt};
use commonware_consensus::{Epochable, Viewable, simplex};
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use commonware_utils::{ordered::Set, sync::Mutex};
use shardnote_checker::{Checker, Property, Vote, VoteKind};
use shardnote_node::{ChannelId, PeerId, split_key_prefix};
use shardnote_protocol::{
    digest::Digest,
    key_change::{ChangeId, get_vote_namespace},
    testing::TestNetwork,
};

use super::{forgery::Attack, network::Packet};

pub type Scheme = simplex::scheme::ed25519::Scheme;
pub type WireVote = simplex::types::Vote<Scheme, commonware_cryptography::blake3::Digest>;

#[derive(Default)]
pub struct VoteMonitor {
    /// The votes that the checker has not seen yet.
    votes: Mutex<Vec<Vote>>,
    invalid_blocks: Mutex<BTreeMap<Digest, Attack>>,
    finalize_votes: Mutex<BTreeMap<PeerId, FinalizeVotes>>,
}

/// Rule START-2 lets a node nullify a view whose finalize vote a rollback has erased.
#[derive(Default)]
struct FinalizeVotes {
    views: BTreeSet<u64>,
    /// Those of `views` that a rollback has erased from the node's log.
    forgotten_views: BTreeSet<u64>,
    is_contradicted: bool,
}

/// Returns the scheme with which `peer` signs votes that name `last_change`. `keys` are those of genesis.
pub fn create_scheme(keys: &TestNetwork, peer: PeerId, last_change: Option<ChangeId>) -> Scheme {
    let decode_key = |seed| PrivateKey::decode(Copying(seed)).expect("every seed is a key");
    let seeds = &keys.node_seeds[&peer.chain];
    let members = Set::from_iter_dedup(seeds.iter().map(|seed| decode_key(seed).public_key()));
    let namespace = get_vote_namespace(&keys.genesis, peer.chain, last_change);
    let private_key = decode_key(&seeds[usize::from(peer.index)]);
    Scheme::signer(&namespace, members, private_key).expect("the key is in its committee")
}

impl VoteMonitor {
    /// Declares that no correct node may vote to finalize the block with `digest`.
    pub fn add_invalid_block(&self, digest: Digest, attack: Attack) {
        self.invalid_blocks.lock().insert(digest, attack);
    }

    /// Returns the highest view in which `peer` has sent a finalize vote, or 0.
    pub fn get_last_finalize_view(&self, peer: PeerId) -> u64 {
        let finalize_votes = self.finalize_votes.lock();
        let views = finalize_votes.get(&peer).map(|votes| &votes.views);
        views.and_then(BTreeSet::last).copied().unwrap_or(0)
    }

    /// Records that `peer` runs on a copy of its log from when its last finalize vote had `copied_view`.
    pub fn record_rollback(&self, peer: PeerId, copied_view: u64) {
        let mut finalize_votes = self.finalize_votes.lock();
        let votes = finalize_votes.entry(peer).or_default();
        (votes.forgotten_views).extend(votes.views.range(copied_view + 1..));
    }

    /// Tells whether `peer` has nullified a view whose finalize vote a rollback has erased.
    pub fn has_contradicted_forgotten_vote(&self, peer: PeerId) -> bool {
        (self.finalize_votes.lock().get(&peer)).is_some_and(|votes| votes.is_contradicted)
    }

    /// Returns false for a conflicting vote that rule START-2 allows.
    fn track_finalize_votes(&self, signer: PeerId, vote: &WireVote) -> bool {
        let (mut finalize_votes, view) = (self.finalize_votes.lock(), vote.view().get());
        let votes = finalize_votes.entry(signer).or_default();
        match vote {
            WireVote::Finalize(_) => drop(votes.views.insert(view)),
            WireVote::Nullify(_) if votes.forgotten_views.contains(&view) => {
                votes.is_contradicted = true;
                return false;
            }
            _ => {}
        }
        true
    }

    /// Records the vote in `packet` of a correct node, if it holds one.
    pub fn observe_packet(&self, packet: &Packet) {
        if packet.channel != ChannelId::Votes {
            return;
        }
        let vote = WireVote::decode(split_key_prefix(&packet.message).1)
            .expect("the node sends valid votes");
        if !self.track_finalize_votes(packet.sender, &vote) {
            return;
        }
        self.votes.lock().push(Vote {
            chain: packet.sender.chain,
            signer_index: packet.sender.index,
            committee_version: vote.epoch().get(),
            view: vote.view().get(),
            kind: match vote {
                WireVote::Notarize(vote) => VoteKind::Notarize(Digest(vote.proposal.payload.0)),
                WireVote::Nullify(_) => VoteKind::Nullify,
                WireVote::Finalize(vote) => VoteKind::Finalize(Digest(vote.proposal.payload.0)),
            },
        });
    }

    /// Passes the new votes to `checker`, and returns their number.
    pub fn report_votes(&self, checker: &mut Checker) -> u64 {
        let votes = std::mem::take(&mut *self.votes.lock());
        for vote in &votes {
            checker.record_vote(*vote);
            if let VoteKind::Finalize(digest) = vote.kind
                && let Some(attack) = self.invalid_blocks.lock().get(&digest)
            {
                let detail = format!("{vote:?} accepts a block with attack={attack:?}");
                checker.record_violation(Property::Certificate, detail);
            }
        }
        votes.len() as u64
    }
}
