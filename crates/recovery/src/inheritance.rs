//! Finds the records of other chains whose acceptance a stopped chain may have lost with its blocks.

use shardnote_protocol::{chain::ChainId, header::Header, recovery::RecordSummary};

use crate::seats::SeatStatuses;

/// Returns the records that a record of `chain` above `head` must inherit. `neighbors` are the statuses
/// of its parent and its children.
///
/// A child's record is left out if `head` already cites the branch that it abandons. That child is then
/// cut off, which must not stop its siblings.
pub(crate) fn list_inherited_records<'a>(
    chain: ChainId,
    head: Option<&Header>,
    neighbors: impl Iterator<Item = &'a (ChainId, SeatStatuses)>,
) -> Vec<RecordSummary> {
    let select_record = |(neighbor, statuses): &(ChainId, SeatStatuses)| {
        let header = &statuses.find_newest_head()?.header;
        match (chain, neighbor) {
            (ChainId::Shard(_), _) | (_, ChainId::Root) => header.get_applied_root_record(),
            _ => (header.last_record().cloned())
                .filter(|record| head.is_none_or(|head| can_inherit(head, record))),
        }
    };
    neighbors.filter_map(select_record).collect()
}

/// Tells whether the block of a record above `base` can inherit `record`.
pub(crate) fn can_inherit(base: &Header, record: &RecordSummary) -> bool {
    let branch = base.get_cited_branch(record.chain);
    branch.has_accepted(record) || branch.check_record(record).is_ok()
}
