//! Rule RESTART-1 in the ledger: a chain's own record, and the records of the chains that it cites.

use shardnote_protocol::{
    certificate::HeaderProof,
    chain::ChainId,
    header::{BlockVersion, Header},
    recovery::{
        CitedBranch, RecordError, RecordSummary, RecoveryEntry, RecoveryFields, RecoveryRecord,
        SignedRecord,
    },
};

use crate::{builder::Slot, state::ChainState};

/// The [`RecoveryFields`] of a block while it is built.
pub(crate) struct RecoveryBuilder<'a> {
    slot: Slot<'a>,
    parent: Header,
    /// The cited height of each chain that this one cites. It covers the citations of blocks below
    /// version 4, which record no view.
    cited_heights: Vec<(ChainId, u64)>,
    pub fields: RecoveryFields,
}

impl<'a> RecoveryBuilder<'a> {
    pub fn new(slot: Slot<'a>, parent: &ChainState) -> Self {
        let header = &parent.header;
        let mint =
            (header.shard_summary()).map(|(_, summary)| (ChainId::Root, summary.minted_epoch));
        let reports = parent.children().iter();
        Self {
            slot,
            parent: header.clone(),
            cited_heights: (reports.map(|child| (child.chain, child.height)).chain(mint)).collect(),
            fields: RecoveryFields {
                entry: None,
                ..header.recovery_fields().cloned().unwrap_or_default()
            },
        }
    }

    pub fn check_proof(&self, proof: &HeaderProof) -> Result<(), RecordError> {
        (self.fields.get_cited_branch(proof.header.chain)).check_proof(proof)
    }

    /// Records a `proof` that has entered the block.
    pub fn record_proof(&mut self, proof: &HeaderProof) {
        let mut branch = self.fields.get_cited_branch(proof.header.chain);
        branch.view = branch.view.max(proof.certificate.view);
        let first_view = (branch.accepted_record.as_ref()).map_or(0, RecordSummary::first_view);
        if matches!(branch.chain, ChainId::Shard(_)) && branch.view >= first_view {
            let record = proof.header.get_cited_branch(ChainId::Root).accepted_record;
            branch.accepted_root_record = record.map(|record| record.digest);
        }
        if let Some(record) = proof.header.last_record()
            && (branch.accepted_record.as_ref())
                .is_none_or(|accepted| accepted.first_view() < record.first_view())
        {
            branch.accepted_record = Some(record.clone());
        }
        self.store_branch(branch);
        if self.slot.chain == ChainId::Root {
            self.accept_shard_records(&proof.header);
        }
    }

    /// On the root: accepts the records that the zone of `header` has accepted, if they inherit the root's
    /// last one and omit no block that the root cites.
    fn accept_shard_records(&mut self, header: &Header) {
        let root_record = self.parent.last_record().map(|record| record.digest);
        for reported in header.cited_branches() {
            if let Some(record) = &reported.accepted_record
                && self.slot.genesis.get_parent(reported.chain) == Some(header.chain)
                && record.chain == reported.chain
                && (root_record.is_none() || root_record == reported.accepted_root_record)
            {
                // The zone's header repeats a refused record until a later one replaces it.
                self.inherit_record(record).ok();
            }
        }
    }

    /// Accepts a record whose approval the caller has verified.
    pub fn accept_record(&mut self, signed: SignedRecord) -> Result<(), RecordError> {
        let record = &signed.record;
        self.check_entry(record)?;
        let required_records = (self.parent).list_required_records(self.slot.genesis, record.chain);
        record.check_inheritance(&required_records)?;
        let mut branch = self.check_acceptance(record.summarize())?;
        if let ChainId::Shard(_) = record.chain {
            branch.accepted_root_record = record.find_root_record().map(|record| record.digest);
        }
        let is_omitted = |&(chain, height): &(ChainId, u64)| {
            chain == record.chain && height > record.base_height
        };
        if self.cited_heights.iter().any(is_omitted) {
            let (chain, cited_view) = (branch.chain, branch.view);
            return Err(RecordError::OmittedBlock { chain, cited_view });
        }
        self.store_branch(branch);
        self.fields.entry = Some(Box::new(RecoveryEntry::Accepted(signed)));
        Ok(())
    }

    /// Makes the block the first one of `record`.
    pub fn apply_record(&mut self, record: &RecoveryRecord) -> Result<(), RecordError> {
        self.check_entry(record)?;
        let Slot { chain, context, .. } = self.slot;
        let last_record = self.fields.last_record.iter();
        let abandoned_views = (last_record.flat_map(|last| last.abandoned_views.iter().cloned()))
            .chain(std::iter::once(self.parent.context.view + 1..context.view));
        let base = (chain, self.slot.height - 1, self.slot.parent);
        if base != (record.chain, record.base_height, record.base_digest)
            || !abandoned_views.eq(record.abandoned_views.iter().cloned())
        {
            return Err(RecordError::Malformed { chain });
        }
        (record.inherited_records.iter())
            .try_for_each(|inherited| self.inherit_record(inherited))?;
        self.fields.last_record = Some(record.summarize());
        self.fields.entry = Some(Box::new(RecoveryEntry::Own(record.clone())));
        Ok(())
    }

    /// Accepts the record of another chain without its approval, unless it or a later one is accepted.
    fn inherit_record(&mut self, record: &RecordSummary) -> Result<(), RecordError> {
        let mut branch = self.fields.get_cited_branch(record.chain);
        if !branch.has_accepted(record) {
            branch.check_record(record)?;
            branch.accepted_record = Some(record.clone());
            self.store_branch(branch);
        }
        Ok(())
    }

    /// Rule PRUNE-3: takes the cited branches from the header of a `pruned` block, whose proofs are gone.
    pub fn adopt_cited_branches(&mut self, parent: &Header, pruned: &Header) {
        let branches = pruned
            .recovery_fields()
            .map(|fields| fields.cited_branches.clone());
        self.fields.cited_branches = branches.unwrap_or_default();
        self.fields.last_record = parent.last_record().cloned();
    }

    /// A block has one entry at most.
    fn check_entry(&self, record: &RecoveryRecord) -> Result<(), RecordError> {
        let chain = self.slot.chain;
        match self.fields.entry {
            _ if self.slot.version < BlockVersion::V4 => {
                Err(RecordError::OldBlockVersion { chain })
            }
            Some(_) => Err(RecordError::Malformed { chain }),
            None => record.check_format(),
        }
    }

    /// Returns the cited branch after the acceptance of `record`.
    fn check_acceptance(&self, record: RecordSummary) -> Result<CitedBranch, RecordError> {
        let (chain, citing_chain) = (record.chain, self.slot.chain);
        if !(self.cited_heights.iter()).any(|(cited_chain, _)| *cited_chain == chain) {
            return Err(RecordError::NotCited {
                chain,
                citing_chain,
            });
        }
        let mut branch = self.fields.get_cited_branch(chain);
        branch.check_record(&record)?;
        branch.accepted_record = Some(record);
        Ok(branch)
    }

    fn store_branch(&mut self, branch: CitedBranch) {
        let branches = &mut self.fields.cited_branches;
        match branches.binary_search_by_key(&branch.chain, |stored| stored.chain) {
            Ok(index) => branches[index] = branch,
            Err(index) => branches.insert(index, branch),
        }
    }
}
