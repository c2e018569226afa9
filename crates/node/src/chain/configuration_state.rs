//! The certified, applied and submitted configurations of a node.

use crate::watch::Watch;
use commonware_utils::sync::Mutex;
use shardnote_protocol::{
    configuration::ApprovedConfiguration,
    genesis::Genesis,
    header::{ConfigurationStamp, Header},
};

/// What the tasks of a node share about configurations. The known ones are in the genesis.
#[derive(Default)]
pub(crate) struct ConfigurationState {
    /// The highest stamp of a verified seal, or of a final block of the own chain.
    pub certified_stamp: Watch<Option<ConfigurationStamp>>,
    /// The number of the newest configuration whose chains the node is connected to.
    pub applied_number: Watch<u64>,
    /// On the root, the last one that an operator has submitted.
    pub submitted: Mutex<Option<ApprovedConfiguration>>,
}

impl ConfigurationState {
    /// `header` must be final, and of the root or the own chain.
    pub fn observe_header(&self, genesis: &Genesis, header: &Header) {
        let Some(stamp) = header.stamp().filter(|stamp| stamp.number > 0) else {
            return;
        };
        // After a gap, the download fetches this configuration too.
        genesis.adopt_recorded_configuration(header).ok();
        let is_newer = |known: &Option<ConfigurationStamp>| {
            known.is_none_or(|known| known.number < stamp.number)
        };
        if self.certified_stamp.read(is_newer) {
            self.certified_stamp.update(|known| {
                if is_newer(known) {
                    *known = Some(*stamp);
                }
            });
        }
    }

    /// Returns once the configuration with `number` is known.
    pub async fn wait_for_number(&self, genesis: &Genesis, number: u64) {
        let is_known = |_: &u64| genesis.get_stamp(number).ok();
        self.applied_number.wait_for(is_known).await;
    }
}
