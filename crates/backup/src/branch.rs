//! Rules RESTART-2 and RESTART-4: what a recorder knows about the current branch of one chain.

use std::collections::BTreeSet;

use shardnote_protocol::{digest::Digest, header::Header, recovery::RecordSummary};

/// It keeps a source that still has an abandoned branch from extending the backup.
#[derive(Default)]
pub(crate) struct Branch {
    /// The chain's last record, and the most recent header that has named it.
    record: Option<(RecordSummary, Header)>,
    /// The digests of the records that a restore has undone without abandoning their views.
    undone_records: BTreeSet<Digest>,
}

impl Branch {
    pub fn record(&self) -> Option<&RecordSummary> {
        self.record.as_ref().map(|(record, _)| record)
    }

    pub fn abandons_view(&self, view: u64) -> bool {
        self.record()
            .is_some_and(|record| record.abandons_view(view))
    }

    /// Tells whether the certified `header` is known to be on another branch.
    pub fn excludes_header(&self, header: &Header, now_ms: u64) -> bool {
        let is_replaced = |(record, named): (&RecordSummary, &(RecordSummary, Header))| {
            let (known, known_header) = named;
            self.undone_records.contains(&record.digest)
                || record != known
                    && record.first_view() >= known.first_view()
                    && header.get_recency(now_ms) < known_header.get_recency(now_ms)
        };
        self.abandons_view(header.context.view)
            || (header.last_record().zip(self.record.as_ref())).is_some_and(is_replaced)
    }

    /// Learns a `record` that the stored `header`, of this chain or a citing one, names. A citing chain may
    /// still name an earlier record.
    pub fn observe_record(&mut self, record: &RecordSummary, header: &Header, now_ms: u64) {
        let is_current = |(known, known_header): &(RecordSummary, Header)| {
            (known == record || known.first_view() < record.first_view())
                && header.get_recency(now_ms) >= known_header.get_recency(now_ms)
        };
        if !self.undone_records.contains(&record.digest)
            && self.record.as_ref().is_none_or(is_current)
        {
            self.set_record(record, header);
        }
    }

    /// Learns the record of a source's certified `tip`, unless a more recent header has named another one.
    pub fn observe_tip(&mut self, tip: &Header, now_ms: u64) {
        if let Some(record) = tip.last_record()
            && (self.record.as_ref())
                .is_none_or(|(_, header)| header.get_recency(now_ms) < tip.get_recency(now_ms))
        {
            self.set_record(record, tip);
        }
    }

    /// A later restore may continue the branch of an undone record.
    fn set_record(&mut self, record: &RecordSummary, header: &Header) {
        if self.record() != Some(record) {
            self.forget_undone_records();
        }
        self.record = Some((record.clone(), header.clone()));
    }

    pub fn forget_undone_records(&mut self) {
        self.undone_records.clear();
    }

    pub fn add_undone_record(&mut self, record: &RecordSummary) {
        self.undone_records.insert(record.digest);
    }
}

/// Returns the chain's own last record, and those of other chains that it has accepted.
pub(crate) fn list_records(header: &Header) -> impl Iterator<Item = &RecordSummary> {
    let branches = header.cited_branches().iter();
    let accepted_records = branches.filter_map(|branch| branch.accepted_record.as_ref());
    header.last_record().into_iter().chain(accepted_records)
}
