//! Rule CONFIG-3 in the audit: it learns each configuration at the latest from the root block that records it.

use std::{
    collections::BTreeSet,
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use shardnote_protocol::{chain::ChainId, configuration::ConfigurationError, header::Header};
use shardnote_store::StoreError;

use crate::{Context, chain::ChainProgress, source::POLL_INTERVAL};

impl Context<'_> {
    /// Restores the stored configurations. If a selected shard is still unknown, it shows each source's
    /// newest root block to that source's client, which then fetches the configurations.
    pub(crate) fn load_configurations(&self) -> Result<(), StoreError> {
        // Those of another network fail, and `Workspace::bind_scope` refuses their store.
        (self.genesis)
            .restore_configurations(&self.workspace.read_configurations()?)
            .ok();
        for source in self.sources {
            if (self.options.shards.iter()).any(|shard| self.genesis.get_shard(*shard).is_none())
                && let Ok(height) = source.fetch_tip_height(ChainId::Root)
            {
                (source.fetch_blocks(ChainId::Root, height, Duration::ZERO)).ok();
            }
        }
        Ok(())
    }

    /// Adopts and stores the configuration that the executed block with `header` records, if it has one.
    pub(crate) fn adopt_configuration(
        &self,
        header: &Header,
    ) -> Result<Result<(), ConfigurationError>, StoreError> {
        let result = self.genesis.adopt_recorded_configuration(header);
        if header.recorded_configuration().is_some() {
            self.workspace.save_configurations(self.genesis)?;
        }
        Ok(result)
    }

    /// Waits until the configuration of a zone's `header` is known. It fails once the root's audit has
    /// passed the time of `header`, or makes no progress, by `stall_timeout`.
    pub(crate) fn wait_for_configuration(&self, header: &Header) -> Result<(), ConfigurationError> {
        let (timeout, number) = (self.options.stall_timeout, header.configuration_number());
        let end_ms = (header.context.timestamp_ms).saturating_add(timeout.as_millis() as u64);
        let (mut root_ms, mut progress_time) = (None, Instant::now());
        while header.zone_summary().is_some()
            && let Err(error) = self.genesis.get_stamp(number)
        {
            let get_time_ms = |root: &ChainProgress| root.header().context.timestamp_ms;
            let newest_ms = self.lock_progress().get(&ChainId::Root).map(get_time_ms);
            if newest_ms != root_ms {
                (root_ms, progress_time) = (newest_ms, Instant::now());
            } else if root_ms > Some(end_ms)
                || progress_time.elapsed() > timeout
                || self.is_stopping.load(Ordering::Relaxed)
            {
                return Err(error);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Returns the chains of which a verified block cites a block after block 0.
    pub(crate) fn list_cited_chains(&self) -> BTreeSet<ChainId> {
        (self.lock_progress().values())
            .flat_map(ChainProgress::list_cited_heights)
            .filter_map(|(chain, height)| (height > 0).then_some(chain))
            .collect()
    }
}
