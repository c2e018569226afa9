//! Rules CONFIG-1 to CONFIG-4 in the ledger: a chain's stamp, and the children that it gains.

use shardnote_protocol::{
    chain::{ChainId, ShardId, ZoneId},
    configuration::{ApprovedConfiguration, Change, ConfigurationError},
    genesis::Genesis,
    header::{ChildProgress, ConfigurationStamp, Header, ShardStatus},
};

use crate::{error::LedgerError, state::StateData};

/// The stamp of a block while it is built.
pub(crate) struct StampBuilder {
    pub stamp: ConfigurationStamp,
    /// Only on the root.
    pub recorded: Option<Box<ApprovedConfiguration>>,
}

impl StampBuilder {
    pub fn new(genesis: &Genesis, parent: &Header) -> Self {
        Self {
            stamp: (parent.stamp().copied()).unwrap_or(ConfigurationStamp::from_genesis(genesis)),
            recorded: None,
        }
    }

    /// Returns the number of the configuration that a zone's `header` adopts, if its stamp names another one.
    pub fn find_adopted_number(&self, header: &Header) -> Option<u64> {
        let stamp = header.zone_summary().and(header.stamp())?;
        (stamp.number != self.stamp.number && stamp.digest != self.stamp.digest)
            .then_some(stamp.number)
    }

    /// Rules CONFIG-2 and GROW-1 on the root, whose state is `data`.
    pub fn record_configuration(
        &mut self,
        genesis: &Genesis,
        data: &mut StateData,
        approved: &ApprovedConfiguration,
    ) -> Result<(), ConfigurationError> {
        self.stamp = genesis.check_configuration(&self.stamp, &approved.configuration)?;
        for change in &approved.configuration.changes {
            match change {
                Change::AddZone { .. } => {
                    let zone = ChainId::Zone(ZoneId(data.children.len() as u8));
                    data.children.push(ChildProgress::at_genesis(zone));
                }
                Change::AddShard { .. } => {
                    let shard = ShardId(data.shards.len() as u8);
                    data.shards.push(ShardStatus::create_unreported(shard));
                }
                Change::SetWeight { .. } => {}
            }
        }
        self.recorded = Some(Box::new(approved.clone()));
        Ok(())
    }
}

/// Rule CONFIG-3: gives the state `data` of `zone` the shards that it has in the configuration with
/// `number`, and returns that configuration's stamp.
pub(crate) fn append_zone_children(
    genesis: &Genesis,
    zone: ChainId,
    data: &mut StateData,
    number: u64,
) -> Result<ConfigurationStamp, ConfigurationError> {
    let stamp = genesis.get_stamp(number)?;
    let children =
        (genesis.list_chains_at(number)).filter(|c| genesis.get_parent(*c) == Some(zone));
    for child in children.skip(data.children.len()) {
        if let ChainId::Shard(shard) = child {
            data.children.push(ChildProgress::at_genesis(child));
            data.shards.push(ShardStatus::create_unreported(shard));
        }
    }
    Ok(stamp)
}

/// Rule CONFIG-4: runs `execute` for the child of `parent`. A failure is no verdict unless the
/// configuration of `parent` was known, because it may be due to a chain that `genesis` lacks.
/// A shard's execution reads no configuration.
pub(crate) fn execute_under_stamp<T>(
    genesis: &Genesis,
    parent: &Header,
    execute: impl FnOnce() -> Result<T, LedgerError>,
) -> Result<T, LedgerError> {
    let lookup = match parent.chain {
        ChainId::Shard(_) => Ok(()),
        _ => genesis.get_stamp(parent.configuration_number()).map(drop),
    };
    execute().map_err(|error| lookup.map_or_else(LedgerError::from, |()| error))
}
