//! The encoding of a root body. Without a statement, its bytes and digest are those of block version 1.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::RootBody;
use crate::digest::Digest;

/// In place of the number of reports, it says that statements come first.
const STATEMENTS_MARKER: [u8; 4] = [0xff; 4];

impl RootBody {
    pub(super) fn compute_entries_digest(&self) -> Digest {
        match self.statements.is_empty() {
            true => Digest::from_value("shardnote 1 zone reports", &self.reports),
            false => Digest::from_value(
                "shardnote 4 root entries",
                &(&self.reports, &self.statements),
            ),
        }
    }
}

impl BorshSerialize for RootBody {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.statements.is_empty() {
            (STATEMENTS_MARKER, &self.statements).serialize(writer)?;
        }
        (&self.reports, &self.decisions, &self.shards).serialize(writer)
    }
}

impl BorshDeserialize for RootBody {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut count_bytes, mut statements) =
            (<[u8; 4]>::deserialize_reader(reader)?, Vec::new());
        if count_bytes == STATEMENTS_MARKER {
            (statements, count_bytes) = BorshDeserialize::deserialize_reader(reader)?;
            if statements.is_empty() {
                let message = "a root body announces statements, but has none";
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        let (reports, decisions, shards) =
            BorshDeserialize::deserialize_reader(&mut count_bytes.chain(reader))?;
        Ok(Self {
            reports,
            statements,
            decisions,
            shards,
        })
    }
}
