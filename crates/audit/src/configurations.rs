//! Rule CONFIG-3 in the audit: it learns each configuration at the latest from the root block that records it.
//!
//! A configuration from the network file, the store or a gateway is provisional until the audit has executed
//! that block, because a restore can undo it. No zone block is executed under a provisional configuration
//! that differs from its stamp.

use std::{
    collections::BTreeSet,
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use shardnote_protocol::{chain::ChainId, configuration::ConfigurationError, header::Header};

use crate::{AuditError, Context, chain::ChainProgress, source::POLL_INTERVAL};

impl Context<'_> {
    /// Restores the stored configurations. If a selected shard is still unknown, it shows each source's
    /// newest root block to that source's client, which then fetches the configurations.
    pub(crate) fn load_configurations(&self) -> Result<(), AuditError> {
        let stored = self.workspace.read_configurations()?;
        // Those of another network fail otherwise, and `Workspace::bind_scope` refuses their store.
        if let Err(ConfigurationError::Conflict { number }) =
            self.genesis.restore_configurations(&stored)
        {
            return Err(AuditError::UndoneConfiguration { number });
        }
        for source in self.sources {
            if (self.options.shards.iter()).any(|shard| self.genesis.get_shard(*shard).is_none())
                && let Ok(height) = source.fetch_tip_height(ChainId::Root)
            {
                (source.fetch_blocks(ChainId::Root, height, Duration::ZERO)).ok();
            }
        }
        Ok(())
    }

    /// Stores and adopts the configuration that the executed block with `header` records, if it has one.
    pub(crate) fn adopt_configuration(&self, header: &Header) -> Result<(), AuditError> {
        let Some(approved) = header.recorded_configuration() else {
            return Ok(());
        };
        let (genesis, recorded) = (self.genesis, &approved.configuration);
        let number = recorded.number;
        // The execution has checked all other rules, so only a conflict can fail.
        let is_adopted = genesis.restore_configurations([recorded]).is_ok();
        if !is_adopted {
            // The recorded configuration may give the index of an undone chain to another committee.
            let mut changes = self.workspace.read_key_changes()?;
            changes.retain(|known| {
                (genesis.list_chains_at(number - 1)).any(|chain| chain == known.change.chain)
            });
            self.workspace.save_key_changes(&changes)?;
        }
        let earlier = (genesis.list_configurations()).take_while(|known| known.number < number);
        (self.workspace).save_configurations(&Vec::from_iter(earlier.chain([recorded])))?;
        (is_adopted.then_some(())).ok_or(AuditError::UndoneConfiguration { number })
    }

    /// Waits until the stamp of a zone's `header` is known, or the root's audit has executed the block that
    /// records a configuration with its number. It fails once the root's audit has passed the time of
    /// `header`, or makes no progress, by `stall_timeout`.
    pub(crate) fn wait_for_configuration(&self, header: &Header) -> Result<(), ConfigurationError> {
        let (timeout, number) = (self.options.stall_timeout, header.configuration_number());
        let end_ms = (header.context.timestamp_ms).saturating_add(timeout.as_millis() as u64);
        let (mut root_ms, mut progress_time) = (None, Instant::now());
        let Some(stamp) = header.zone_summary().and(header.stamp()) else {
            return Ok(());
        };
        while self.genesis.get_stamp(number) != Ok(*stamp) {
            let root = (self.lock_progress().get(&ChainId::Root)).map(|root| root.header().clone());
            if root.as_ref().map(Header::configuration_number) >= Some(number) {
                break;
            }
            let newest_ms = root.map(|root| root.context.timestamp_ms);
            if newest_ms != root_ms {
                (root_ms, progress_time) = (newest_ms, Instant::now());
            } else if root_ms > Some(end_ms)
                || progress_time.elapsed() > timeout
                || self.is_stopping.load(Ordering::Relaxed)
            {
                return Err(ConfigurationError::Unknown { number });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Returns the citing and the cited chain of each citation that the selected shards take part in.
    pub(crate) fn list_citing_pairs(&self) -> Vec<(ChainId, ChainId)> {
        let shards = (self.genesis.list_chains())
            .filter(|chain| matches!(chain, ChainId::Shard(_)) && self.is_selected(*chain));
        let list_pairs = |shard| {
            let zone_pair = self.genesis.get_parent(shard).map(|zone| (zone, shard));
            [(ChainId::Root, shard), (shard, ChainId::Root)]
                .into_iter()
                .chain(zone_pair)
        };
        shards.flat_map(list_pairs).collect()
    }

    /// Returns the chains of which a verified block cites a block after block 0.
    pub(crate) fn list_cited_chains(&self) -> BTreeSet<ChainId> {
        (self.lock_progress().values())
            .flat_map(ChainProgress::list_cited_heights)
            .filter_map(|(chain, height)| (height > 0).then_some(chain))
            .collect()
    }
}
