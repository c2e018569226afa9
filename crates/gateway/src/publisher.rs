//! The one way in which verified blocks reach the archive and everything that reads it.

use std::sync::Arc;

use shardnote_api::proto::Payload;
use shardnote_protocol::block::Block;
use shardnote_protocol::certificate::Segment;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::compact::ChainHead;
use shardnote_protocol::tree::{Group, GroupId};
use shardnote_store::StoreError;
use tokio::sync::broadcast;

use crate::feed::{FeedUpdate, UpdateContents};
use crate::ledger::Ledger;
use crate::monitoring::Monitor;
use crate::queries::ArchiveReader;

/// Its methods may block. Each chain has one writer.
pub struct Publisher {
    pub reader: ArchiveReader,
    pub ledger: Arc<Ledger>,
    pub monitor: Arc<Monitor>,
    /// The encoded updates, for the operator's other processes.
    pub subscribers: broadcast::Sender<Payload>,
}

impl Publisher {
    /// Stores a verified segment that starts at or before the block after the state of `chain`.
    pub fn append_segment(
        &self,
        chain: ChainId,
        segment: &Segment<Block>,
    ) -> Result<(), StoreError> {
        let ArchiveReader {
            archive,
            trees,
            builder,
            ..
        } = &self.reader;
        let contents = builder.build_contents(segment, archive.get_state(chain).height());
        let mut groups = Vec::new();
        archive.append_segment(chain, segment, |id, group| {
            trees.store_group(chain, id, &group);
            groups.push((id, group));
        })?;
        self.publish_update(chain, contents, groups);
        Ok(())
    }

    /// Continues a chain from its verified `head`. The blocks up to it become a gap.
    pub fn install_checkpoint(
        &self,
        ChainHead { proof, frontier }: ChainHead,
    ) -> Result<(), StoreError> {
        let chain = proof.header.chain;
        (self.reader.archive).install_checkpoint(proof.header, frontier)?;
        self.publish_update(chain, UpdateContents::default(), Vec::new());
        Ok(())
    }

    fn publish_update(
        &self,
        chain: ChainId,
        contents: UpdateContents,
        groups: Vec<(GroupId, Group)>,
    ) {
        let state = self.reader.archive.get_state(chain);
        let update = FeedUpdate {
            chain,
            state,
            contents,
            groups,
        };
        self.monitor.record_blocks(chain, &update.contents.records);
        self.ledger.apply_update(&update);
        if self.subscribers.receiver_count() > 0 {
            // The last subscriber may have left meanwhile.
            self.subscribers.send(update.to_payload()).ok();
        }
    }
}
