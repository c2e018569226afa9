//! The small part of a chain's state, which is copied for each block.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    chain::ChainId,
    digest::Digest,
    header::{Header, ShardStatus, compute_state_digest},
    key_change::Seats,
    tree::Frontier,
};

pub use shardnote_protocol::header::ChildProgress;

use crate::{cited::CitedCommittees, entries::EntriesHash, error::LedgerError};

/// A chain after one block, without the entries that a [`crate::StateReader`] holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainState {
    pub header: Header,
    pub(crate) data: StateData,
    /// Encoded only if the header commits to any.
    pub(crate) cited: Arc<CitedCommittees>,
}

/// What `Header::state_digest` commits to. A field that a tier does not use stays empty.
///
/// `PrunedBody::derive_state_digest` reproduces its encoding on a zone and the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StateData {
    /// The local tree of a shard, or the receipt tree of the root.
    pub tree: Frontier,
    pub entries_hash: EntriesHash,
    /// A shard has deleted the anchors below this height.
    pub oldest_anchor_height: u64,
    pub children: Vec<ChildProgress>,
    /// The shards below a zone or the root, in order.
    pub shards: Vec<ShardStatus>,
}

impl BorshSerialize for ChainState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.header, &self.data).serialize(writer)?;
        match self.header.cited_committees {
            Some(_) => self.cited.write_state(self.header.version, writer),
            None => Ok(()),
        }
    }
}

impl BorshDeserialize for ChainState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, data) = <(Header, StateData)>::deserialize_reader(reader)?;
        let cited = match header.cited_committees {
            Some(_) => Arc::new(CitedCommittees::read_state(header.version, reader)?),
            None => Arc::default(),
        };
        Ok(Self {
            header,
            data,
            cited,
        })
    }
}

impl ChainState {
    /// Rule BLOCK-4: tells whether the header commits to the rest of this state.
    ///
    /// A snapshot is valid if its header is certified, this holds, and its entries hash to
    /// [`Self::entries_hash`].
    pub fn matches_header(&self) -> bool {
        self.data.compute_digest() == self.header.state_digest
            && self.cited.compute_digest() == self.header.cited_committees
    }

    /// Returns the hash of all entries.
    pub fn entries_hash(&self) -> &EntriesHash {
        &self.data.entries_hash
    }

    /// Returns the frontier of a shard's local tree or of the root's receipt tree.
    pub fn frontier(&self) -> &Frontier {
        &self.data.tree
    }

    /// Returns the progress of each child of a zone or the root.
    pub fn children(&self) -> &[ChildProgress] {
        &self.data.children
    }

    /// Rule SEAT-8: returns the recorded keys of each cited committee that has changed since genesis.
    pub fn list_cited_seats(&self) -> impl Iterator<Item = Seats> {
        self.cited.list_seats()
    }

    /// Returns the newest status of each shard below a zone or the root.
    pub fn shard_statuses(&self) -> &[ShardStatus] {
        &self.data.shards
    }
}

impl StateData {
    pub fn compute_digest(&self) -> Digest {
        compute_state_digest(self)
    }

    /// Rules REPORT-1 and REPORT-2: a report is newer than the last one, and skips or repeats no
    /// batch. Returns the child's index in `self.children`.
    pub fn check_progress(
        &self,
        chain: ChainId,
        reported: &ChildProgress,
        new_batch_count: usize,
    ) -> Result<usize, LedgerError> {
        let child = reported.chain;
        let child_index = self
            .children
            .iter()
            .position(|progress| progress.chain == child)
            .ok_or(LedgerError::NotAChild { child, chain })?;
        let recorded = &self.children[child_index];
        if reported.height <= recorded.height {
            return Err(LedgerError::StaleReport {
                child,
                height: reported.height,
                reported_height: recorded.height,
            });
        }
        if reported.batch_count != recorded.batch_count + new_batch_count as u64 {
            return Err(LedgerError::BatchOutOfOrder {
                child,
                expected_index: recorded.batch_count,
            });
        }
        Ok(child_index)
    }
}
