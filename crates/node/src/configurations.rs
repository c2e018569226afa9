//! The node's part in rules CONFIG-1 and CONFIG-3: which configuration it proposes, votes for and needs.

use crate::replica::Replica;
use shardnote_ledger::{BlockBuilder, LedgerError};
use shardnote_protocol::{
    chain::ChainId,
    configuration::{ApprovalScope, ApprovedConfiguration, ConfigurationError},
    header::Header,
};

impl Replica {
    /// Returns once the final blocks with `headers` can be executed.
    pub async fn prepare_configurations(&self, headers: impl Iterator<Item = &Header>) {
        let (state, genesis) = (self.chain.configurations(), &self.membership.genesis);
        let mut number = 0;
        for header in headers.filter(|header| header.shard_summary().is_none()) {
            state.observe_header(genesis, header);
            number = header.configuration_number();
        }
        state.wait_for_number(genesis, number).await;
    }

    /// Rule CONFIG-1: the voting condition of a root block at `timestamp_ms` that records `approved`.
    /// `header` is that of the block or of its parent.
    ///
    /// A known configuration was recorded in a block that a recovery has abandoned. Its chains may be
    /// running, so no other can take its number, and it needs no approval again.
    pub fn check_approvals(
        &self,
        approved: &ApprovedConfiguration,
        header: &Header,
        timestamp_ms: u64,
    ) -> Result<(), LedgerError> {
        let (genesis, number) = (&self.membership.genesis, approved.configuration.number);
        match genesis.get_configuration(number) {
            Some(known) if *known == approved.configuration => Ok(()),
            Some(_) => Err(ConfigurationError::Conflict { number }.into()),
            None => {
                let seats = self.committees.get_newest_seats(ChainId::Root)?;
                let scope = ApprovalScope::from_header(*genesis.id(), header);
                Ok(approved.verify_approvals(&scope, &seats, timestamp_ms)?)
            }
        }
    }

    /// Keeps `approved` for the root blocks that this node proposes.
    pub fn queue_configuration(
        &self,
        approved: ApprovedConfiguration,
        now_ms: u64,
    ) -> Result<(), LedgerError> {
        let (genesis, chain) = (&self.membership.genesis, self.membership.local_peer.chain);
        if chain != ChainId::Root {
            return Err(LedgerError::WrongTier { chain });
        }
        self.check_approvals(&approved, &self.chain.head().state.header, now_ms)?;
        if genesis.get_stamp(approved.configuration.number).is_err() {
            genesis.check_configuration(&genesis.newest_stamp(), &approved.configuration)?;
            *self.chain.configurations().submitted.lock() = Some(approved);
        }
        Ok(())
    }

    /// Makes the child of `parent` at `timestamp_ms` record or adopt a configuration, if one is due.
    pub fn add_configuration(
        &self,
        builder: &mut BlockBuilder<'_>,
        parent: &Header,
        timestamp_ms: u64,
    ) -> Result<(), LedgerError> {
        let (genesis, number) = (&self.membership.genesis, parent.configuration_number());
        let newest_number = genesis.newest_stamp().number;
        match parent.chain {
            ChainId::Zone(_) if newest_number > number => {
                builder.adopt_configuration(newest_number)
            }
            ChainId::Root => {
                let abandoned = genesis.get_configuration(number + 1).cloned();
                let abandoned = abandoned.map(ApprovedConfiguration::new);
                let next =
                    abandoned.or_else(|| self.chain.configurations().submitted.lock().clone());
                next.filter(|approved| approved.configuration.number == number + 1)
                    .filter(|approved| self.check_approvals(approved, parent, timestamp_ms).is_ok())
                    .map_or(Ok(()), |approved| builder.record_configuration(&approved))
            }
            _ => Ok(()),
        }
    }
}
