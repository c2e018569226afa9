//! Finds the highest notarized block that executes, and every source that may hold a later one.

use std::collections::BTreeMap;

use futures::future::join_all;
use shardnote_api::{
    ApiError, ChainTip,
    recovery::{NotarizedBranch, Proposal, RecoveryRequest, RecoveryResponse, SeatStatus},
};
use shardnote_ledger::create_genesis_block;
use shardnote_protocol::{
    block::Block,
    certificate::Linked,
    chain::ChainId,
    digest::Digest,
    genesis::{QUORUM_SIZE, WEAK_QUORUM_SIZE},
    header::Header,
    recovery::{
        RecordError, RecordSummary, RecoveryRecord, SignedRecord, Source, UnknownCause,
        list_citing_chains, select_first_view,
    },
};

use crate::{
    Coordinator, Endpoints, RecoveryError,
    inheritance::{can_inherit, list_inherited_records},
    seats::SeatStatuses,
};

/// Bounds the work that one faulty node can cause with invented notarizations.
const MAX_NOTARIZATION_COUNT: usize = 256;

type ArchiveTip = (Source, Result<Option<ChainTip>, ApiError>);

impl<E: Endpoints> Coordinator<'_, E> {
    /// Reads all sources of `chain`, gives its nodes the certified blocks that they lack, and returns a
    /// record for the highest notarized block. `root_record` is that of a stopped root.
    pub async fn propose_record(
        &self,
        chain: ChainId,
        root_record: Option<SignedRecord>,
    ) -> Result<Proposal, RecoveryError> {
        let genesis = self.committees.genesis();
        genesis
            .get_committee(chain)
            .ok_or(RecoveryError::UnknownChain { chain })?;
        if let Some(signed) = &root_record
            && (chain == ChainId::Root
                || signed.record.chain != ChainId::Root
                || signed.verify(self.committees).is_err())
        {
            let record_chain = signed.record.chain;
            return Err(RecoveryError::NoRootRecord {
                chain,
                record_chain,
            });
        }
        let fetch_tip = async |archive| (archive, self.endpoints.fetch_tip(archive, chain).await);
        let tips = join_all(self.endpoints.list_archives().into_iter().map(fetch_tip)).await;
        let fetch_chain = async |other| (other, self.fetch_statuses(other).await);
        let citing_chains = join_all(
            list_citing_chains(genesis, chain)
                .into_iter()
                .map(fetch_chain),
        )
        .await;

        let children = join_all(genesis.list_children(chain).map(fetch_chain)).await;
        // Zone nodes hold the root's recent blocks (rule RELAY-1).
        let zones = match chain {
            ChainId::Root => &children[..],
            _ => &[],
        };

        let sources = list_block_sources(&tips, zones);
        let statuses = self.synchronize_nodes(chain, &sources).await;
        let genesis_header = create_genesis_block(genesis, chain).block.header;
        let head = select_common_head(chain, &statuses)?.unwrap_or(&genesis_header);
        let inherited_records = list_inherited_records(
            genesis,
            (chain, head),
            root_record.as_ref(),
            citing_chains.iter().chain(&children),
        );
        let branch = (self.find_notarized_branch(chain, head, &inherited_records)).await;
        let base = branch.blocks.last().map_or(head, |block| &block.header);
        match (base.recovery_fields(), base.height) {
            (Some(_), _) => {}
            (None, 0) => return Err(RecoveryError::NoBlock { chain }),
            (None, _) => return Err(RecordError::OldBlockVersion { chain }.into()),
        }
        if let Some(record) = (inherited_records.iter()).find(|record| !can_inherit(base, record)) {
            let (applied_chain, height) = (record.chain, base.height);
            return Err(RecoveryError::AbandonedCitation {
                applied_chain,
                height,
            });
        }

        let citing_heads = (citing_chains.iter()).filter_map(|(_, seats)| seats.find_newest_head());
        let cited_branches = Vec::from_iter(
            citing_heads.map(|head| (head.header.chain, head.header.get_cited_branch(chain))),
        );
        let base_view = base.context.view;
        let accepted_views = (cited_branches.iter())
            .filter_map(|(_, branch)| Some(branch.accepted_record.as_ref()?.first_view()));
        let signed_views = (statuses.list_answers())
            .filter_map(|(_, status)| Some(status.signed_record.as_ref()?.first_view));
        let last_view = accepted_views.fold(base_view, u64::max);
        let first_view = select_first_view(last_view, signed_views, self.endpoints.get_time_ms());

        let earlier_views = base
            .last_record()
            .map(|record| record.abandoned_views.clone());
        let mut abandoned_views = earlier_views.unwrap_or_default();
        abandoned_views.push(base_view + 1..first_view);
        let get_nonce = |index: usize| statuses.0[index].as_ref().map_or(0, |status| status.nonce);
        let record = RecoveryRecord {
            chain,
            base_height: base.height,
            base_digest: base.compute_digest(),
            abandoned_views,
            unknown_sources: list_unknown_sources(
                base,
                &statuses,
                &tips,
                citing_chains.iter().chain(&children),
            ),
            nonces: std::array::from_fn(get_nonce),
            inherited_records,
        };
        record.check_format()?;
        let summary = record.summarize();
        for (citing_chain, branch) in cited_branches {
            (branch.check_record(&summary)).map_err(|cause| RecoveryError::Unacceptable {
                citing_chain,
                cause,
            })?;
        }
        Ok(Proposal {
            record,
            branch,
            root_record,
        })
    }

    /// Returns the highest branch above `head` that 4 nodes, and so a correct one, have executed. A branch
    /// that cannot inherit `inherited_records` was never final, because a conflicting one accepted them.
    async fn find_notarized_branch(
        &self,
        chain: ChainId,
        head: &Header,
        inherited_records: &[RecordSummary],
    ) -> NotarizedBranch {
        let (mut blocks, mut notarizations) = (BTreeMap::new(), Vec::new());
        for result in (self.call_committee(chain, &RecoveryRequest::ListLoggedBlocks)).await {
            if let Ok(RecoveryResponse::LoggedBlocks(logged_blocks, certificates)) = result {
                let logged_blocks = logged_blocks.into_iter().filter(Linked::matches_header);
                blocks.extend(logged_blocks.map(|block| (block.header.compute_digest(), block)));
                notarizations.extend(certificates.into_iter().rev().take(MAX_NOTARIZATION_COUNT));
            }
        }
        let get_view = |digest: &Digest| blocks.get(digest).map(|block| block.header.context.view);
        notarizations.sort_by_key(|(digest, _)| std::cmp::Reverse(get_view(digest)));
        notarizations.dedup();
        for (digest, notarization) in notarizations {
            let Some(blocks) = collect_branch(&blocks, digest, head) else {
                continue;
            };
            let base = &blocks[blocks.len() - 1].header;
            if !(inherited_records.iter()).all(|record| can_inherit(base, record)) {
                continue;
            }
            let branch = NotarizedBranch {
                blocks,
                notarization,
            };
            let request = RecoveryRequest::CheckBranch(branch.clone());
            let results = self.call_committee(chain, &request).await;
            if results.iter().flatten().count() >= WEAK_QUORUM_SIZE {
                return branch;
            }
        }
        NotarizedBranch::default()
    }
}

/// Returns the sources outside the committee that answer, each with the highest height that it may hold.
fn list_block_sources(
    tips: &[ArchiveTip],
    zones: &[(ChainId, SeatStatuses)],
) -> Vec<(Source, u64)> {
    let archives = tips.iter().filter_map(|(archive, tip)| {
        let tip = tip.as_ref().ok()?.as_ref()?;
        Some((*archive, tip.claimed_height.unwrap_or(0).max(tip.height)))
    });
    let nodes = zones.iter().flat_map(|&(chain, ref seats)| {
        (seats.list_answers()).map(move |(index, _)| (Source::Node { chain, index }, u64::MAX))
    });
    archives.chain(nodes).collect()
}

/// Returns the head of at least 7 nodes, or `None` if that is block 0. No other block can get 7
/// signatures as a base or its ancestor.
fn select_common_head(
    chain: ChainId,
    statuses: &SeatStatuses,
) -> Result<Option<&Header>, RecoveryError> {
    let answers = || statuses.list_answers().map(|(_, status)| status);
    let voter_count = answers().filter(|status| status.is_voting).count();
    if voter_count >= QUORUM_SIZE {
        return Err(RecoveryError::ChainIsRunning { chain, voter_count });
    }
    let heads = Vec::from_iter(
        (answers().filter(|status| status.has_state))
            .map(|status| status.head.as_ref().map(|head| &head.header)),
    );
    let count_holders = |head| heads.iter().filter(|other| **other == head).count();
    match heads
        .iter()
        .map(|head| (count_holders(*head), *head))
        .max_by_key(|(count, _)| *count)
    {
        Some((QUORUM_SIZE.., head)) => Ok(head),
        best => {
            let node_count = best.map_or(0, |(count, _)| count);
            Err(RecoveryError::TooFewNodes { chain, node_count })
        }
    }
}

/// Returns the blocks after `head` up to the one with `digest`, if `blocks` has all of them.
fn collect_branch(
    blocks: &BTreeMap<Digest, Block>,
    mut digest: Digest,
    head: &Header,
) -> Option<Vec<Block>> {
    let (head_digest, mut branch) = (head.compute_digest(), Vec::new());
    while digest != head_digest {
        let block = blocks.get(&digest)?;
        digest = block.header.parent;
        branch.push(block.clone());
    }
    branch.reverse();
    (!branch.is_empty()).then_some(branch)
}

/// A source is known only if it answers, has blocks, and shows that it has none after `base`.
fn list_unknown_sources<'a>(
    base: &Header,
    statuses: &SeatStatuses,
    tips: &[ArchiveTip],
    other_chains: impl Iterator<Item = &'a (ChainId, SeatStatuses)>,
) -> Vec<(Source, UnknownCause)> {
    use UnknownCause::*;
    let may_exceed_base = |height: Option<u64>| height.is_none_or(|height| height > base.height);
    let is_damaged = |status: &SeatStatus| {
        may_exceed_base(status.claimed_height) || status.min_base_view > base.context.view
    };
    let mut sources = Vec::new();
    for (index, status) in (0..).zip(&statuses.0) {
        let node = Source::Node {
            chain: base.chain,
            index,
        };
        let causes = [
            status.is_none().then_some(Silent),
            status.as_ref().is_some_and(is_damaged).then_some(Damaged),
            (status.as_ref().is_some_and(|status| status.has_lost_votes)).then_some(LostLog),
        ];
        sources.extend(causes.into_iter().flatten().map(|cause| (node, cause)));
    }
    for (archive, tip) in tips {
        let causes: &[_] = match (archive, tip) {
            (_, Err(_)) => &[Silent],
            // The tip does not tell an unreadable file from an ingest process that does not answer.
            (Source::Gateway(_), Ok(Some(tip))) if tip.claimed_height.is_none() => {
                &[Silent, Damaged]
            }
            (_, Ok(Some(tip))) if tip.may_exceed(base.height) => &[Damaged],
            (_, Ok(Some(tip))) if tip.height > 0 => &[],
            (_, Ok(_)) => &[Empty],
        };
        sources.extend(causes.iter().map(|cause| (*archive, *cause)));
    }
    for (chain, seats) in other_chains {
        if seats.list_answers().count() < QUORUM_SIZE {
            sources.push((Source::Chain(*chain), Silent));
        }
    }
    sources
}
