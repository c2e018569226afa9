//! The stateless checks of a segment. They cost the most, and can run on any thread.

use std::{collections::BTreeSet, sync::Arc};

use shardnote_protocol::{
    block::{Block, Body},
    certificate::{Certificate, Linked, Segment},
    committee_tracker::CommitteeTracker,
    compact::CompactBlock,
    digest::Digest,
    header::Header,
    settlement::Decision,
    transaction::{Effects, TransactionId},
    tree::{ARITY, BATCH_TREE_DEPTH, BatchTree},
};

use super::{Property, Vote, VoteKind};

/// The promised number of signers, deliberately not the protocol's `QUORUM_SIZE`.
const REQUIRED_SIGNER_COUNT: usize = 7;

/// Finalized blocks of one chain, with the findings of their stateless checks.
pub struct CheckedSegment {
    pub(crate) blocks: Vec<CheckedBlock>,
    /// The valid signatures of the certificate.
    pub(crate) votes: Vec<Vote>,
    pub(crate) findings: Vec<(Property, String)>,
}

pub(crate) struct CheckedBlock {
    pub header: Header,
    pub digest: Digest,
    pub contents: Contents,
}

pub(crate) enum Contents {
    Transactions(ShardContents),
    Decisions(Vec<Decision>),
    /// A zone block, or only a header.
    None,
}

pub(crate) struct ShardContents {
    pub transactions: Vec<(TransactionId, Effects)>,
    /// Recomputed from `transactions`; `None` if they have no outputs.
    pub batch_tree: Option<Arc<BatchTree>>,
}

/// Shortens a digest that is only ever compared with one other digest.
pub(crate) fn get_fingerprint(digest: &Digest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

fn collect_transactions(committees: &CommitteeTracker, transactions: Vec<Effects>) -> Contents {
    let commitments: Vec<_> = (transactions.iter())
        .flat_map(|effects| &effects.outputs)
        .map(|output| output.compact.commitment)
        .collect();
    let has_batch = (1..=ARITY.pow(BATCH_TREE_DEPTH as u32)).contains(&commitments.len());
    Contents::Transactions(ShardContents {
        batch_tree: has_batch.then(|| Arc::new(BatchTree::new(commitments))),
        transactions: (transactions.into_iter())
            .map(|effects| (effects.compute_id(committees.genesis().id()), effects))
            .collect(),
    })
}

impl CheckedSegment {
    /// Checks full blocks of any chain.
    pub fn from_blocks(committees: &CommitteeTracker, segment: Segment<Block>) -> Self {
        Self::check_segment(committees, segment, |block| {
            let is_match = block.matches_header();
            let contents = match block.body {
                Body::Shard(body) => {
                    let effects = body.transactions.iter().map(|entry| entry.effects.clone());
                    collect_transactions(committees, effects.collect())
                }
                // No run is long enough to prune, so `is_match` is false for a pruned block.
                Body::Zone(_) | Body::LegacyZone(_) | Body::Pruned(_) => Contents::None,
                Body::Root(body) => Contents::Decisions(body.decisions),
            };
            (block.header, contents, is_match)
        })
    }

    /// Checks another copy of the observed blocks below `end_height`, and drops later blocks. It
    /// computes no note tree, so it costs much less than [`Self::from_blocks`].
    pub fn from_observed_blocks(
        committees: &CommitteeTracker,
        segment: Segment<Block>,
        end_height: u64,
    ) -> Self {
        let mut checked = Self::check_segment(committees, segment, |block| {
            let is_match = block.matches_header();
            (block.header, Contents::None, is_match)
        });
        checked
            .blocks
            .retain(|block| block.header.height < end_height);
        checked
    }

    /// Checks compact blocks of a shard.
    pub fn from_compact_blocks(
        committees: &CommitteeTracker,
        segment: Segment<CompactBlock>,
    ) -> Self {
        Self::check_segment(committees, segment, |block| {
            let is_match = block.matches_header();
            let contents = collect_transactions(committees, block.transactions);
            (block.header, contents, is_match)
        })
    }

    /// Checks headers of a shard that the checker does not own.
    pub fn from_headers(committees: &CommitteeTracker, segment: Segment<Header>) -> Self {
        Self::check_segment(committees, segment, |header| (header, Contents::None, true))
    }

    /// Returns the height after the last block, or `None` if there is no block.
    pub fn next_height(&self) -> Option<u64> {
        self.blocks.last().map(|block| block.header.height + 1)
    }

    /// `split_block` returns the header, the contents, and whether the two match.
    fn check_segment<T>(
        committees: &CommitteeTracker,
        segment: Segment<T>,
        split_block: impl Fn(T) -> (Header, Contents, bool),
    ) -> Self {
        let mut checked = Self {
            blocks: Vec::new(),
            votes: Vec::new(),
            findings: Vec::new(),
        };
        for (header, contents, is_match) in segment.blocks.into_iter().map(split_block) {
            if !is_match {
                checked.add_finding(&header, "has contents that do not match its header");
            }
            checked.blocks.push(CheckedBlock {
                digest: header.compute_digest(),
                header,
                contents,
            });
        }
        let blocks = checked.blocks.iter().map(|block| block.header.clone());
        let headers: Vec<_> = blocks.chain(segment.descendants).collect();
        for pair in headers.windows(2) {
            if pair[1].parent != pair[0].compute_digest() {
                checked.add_finding(&pair[0], "is not an ancestor of the certified block");
            }
        }
        if let Some(header) = headers.last() {
            checked.check_certificate(committees, header, &segment.certificate);
        }
        checked
    }

    fn check_certificate(
        &mut self,
        committees: &CommitteeTracker,
        header: &Header,
        certificate: &Certificate,
    ) {
        let digest = header.compute_digest();
        let namespace = certificate.get_finalize_namespace(committees.genesis(), header.chain);
        let message = certificate.encode_message(&digest);
        let seats = committees.find_signing_seats(header.chain, certificate);
        let members = seats.as_ref().map_or(&[][..], |seats| &seats.members);
        let signer_indexes: BTreeSet<u8> = (certificate.signatures.iter())
            .filter(|(signer_index, signature)| {
                members
                    .get(usize::from(*signer_index))
                    .is_some_and(|key| key.verify(&namespace, &message, signature))
            })
            .map(|(signer_index, _)| *signer_index)
            .collect();
        if signer_indexes.len() < REQUIRED_SIGNER_COUNT {
            let signer_count = signer_indexes.len();
            self.add_finding(
                header,
                &format!("has signer_count={signer_count} valid signatures; expected at least {REQUIRED_SIGNER_COUNT}"),
            );
        }
        self.votes
            .extend(signer_indexes.into_iter().map(|signer_index| Vote {
                chain: header.chain,
                signer_index,
                committee_version: certificate.committee_version,
                view: certificate.view,
                kind: VoteKind::Finalize(digest),
            }));
    }

    fn add_finding(&mut self, header: &Header, finding: &str) {
        let Header { chain, height, .. } = header;
        let detail = format!("the block of {chain} at height={height} {finding}");
        self.findings.push((Property::Certificate, detail));
    }
}
