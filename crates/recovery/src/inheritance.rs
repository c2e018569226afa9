//! Finds the records of other chains whose acceptance a stopped chain may have lost with its blocks.

use shardnote_protocol::{
    chain::ChainId,
    genesis::Genesis,
    header::Header,
    recovery::{RecordSummary, SignedRecord},
};

use crate::seats::SeatStatuses;

/// Returns the records that a record of `chain` above `head` must inherit. `neighbors` are the statuses
/// of its citing chains and its children. A `root_record` replaces the root's applied one.
///
/// A descendant's record is left out if `head` already cites the branch that it abandons. That chain is
/// then cut off, which must not stop the others.
pub(crate) fn list_inherited_records<'a>(
    genesis: &Genesis,
    (chain, head): (ChainId, &Header),
    root_record: Option<&SignedRecord>,
    neighbors: impl Iterator<Item = &'a (ChainId, SeatStatuses)>,
) -> Vec<RecordSummary> {
    let headers = neighbors.filter_map(|(_, statuses)| statuses.find_newest_head());
    let found_records = headers.flat_map(|proof| match (chain, proof.header.chain) {
        (ChainId::Shard(_), ChainId::Zone(_)) => Vec::new(),
        (_, ChainId::Root) => proof.header.list_required_records(genesis, chain),
        _ => Vec::from_iter(
            (proof.header.last_record().cloned()).filter(|record| can_inherit(head, record)),
        ),
    });
    let mut records = Vec::from_iter(root_record.map(|signed| signed.record.summarize()));
    for record in found_records {
        let is_replaced = root_record.is_some() && record.chain == ChainId::Root;
        if !is_replaced && !records.contains(&record) {
            records.push(record);
        }
    }
    records
}

/// Tells whether the block of a record above `base` can inherit `record`.
pub(crate) fn can_inherit(base: &Header, record: &RecordSummary) -> bool {
    let branch = base.get_cited_branch(record.chain);
    branch.has_accepted(record) || branch.check_record(record).is_ok()
}
