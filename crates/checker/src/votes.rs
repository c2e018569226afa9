//! Detects a node that signs two conflicting votes.

use std::collections::{BTreeSet, HashMap};

use shardnote_protocol::{chain::ChainId, digest::Digest};

use super::{Property, segment::get_fingerprint, violations::Violations};

/// A consensus vote whose signature the caller has verified or seen made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub chain: ChainId,
    pub signer_index: u8,
    pub committee_version: u64,
    pub view: u64,
    pub kind: VoteKind,
}

/// What a vote says about its view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteKind<D = Digest> {
    Notarize(D),
    Nullify,
    Finalize(D),
}

/// The distinct votes of one view, each with the bit set of its signers.
type ViewVotes = Vec<(VoteKind<u64>, u64)>;

#[derive(Default)]
pub(crate) struct VoteLog {
    views: HashMap<(ChainId, u64, u64), ViewVotes>,
    exempt_nodes: BTreeSet<(ChainId, u8)>,
}

/// Returns what is wrong with signing both votes. A node may notarize one block and then
/// finalize the block that a quorum notarized instead, or nullify the view.
fn describe_conflict(first: VoteKind<u64>, second: VoteKind<u64>) -> Option<&'static str> {
    use VoteKind::{Finalize, Notarize, Nullify};
    match (first, second) {
        (Notarize(a), Notarize(b)) if a != b => Some("notarized two blocks"),
        (Finalize(a), Finalize(b)) if a != b => Some("finalized two blocks"),
        (Nullify, Finalize(_)) | (Finalize(_), Nullify) => Some("both nullified and finalized"),
        _ => None,
    }
}

impl VoteLog {
    pub fn exempt_node(&mut self, chain: ChainId, signer_index: u8) {
        self.exempt_nodes.insert((chain, signer_index));
    }

    pub fn record_vote(&mut self, vote: Vote, violations: &mut Violations) {
        let Vote {
            chain,
            signer_index,
            committee_version,
            view,
            kind,
        } = vote;
        if self.exempt_nodes.contains(&(chain, signer_index)) {
            return;
        }
        let kind = match kind {
            VoteKind::Notarize(digest) => VoteKind::Notarize(get_fingerprint(&digest)),
            VoteKind::Nullify => VoteKind::Nullify,
            VoteKind::Finalize(digest) => VoteKind::Finalize(get_fingerprint(&digest)),
        };
        let signer_bit = 1 << signer_index;
        let votes = (self.views)
            .entry((chain, committee_version, view))
            .or_default();
        let conflict = (votes.iter())
            .filter(|(_, signers)| signers & signer_bit != 0)
            .find_map(|(earlier_kind, _)| describe_conflict(*earlier_kind, kind));
        if let Some(conflict) = conflict {
            violations.add(
                Property::ConflictingVotes,
                format!("signer_index={signer_index} of {chain} {conflict} in view={view}"),
            );
        }
        match votes.iter_mut().find(|(other_kind, _)| *other_kind == kind) {
            Some((_, signers)) => *signers |= signer_bit,
            None => {
                votes.reserve_exact(1);
                votes.push((kind, signer_bit));
            }
        }
    }
}
