//! The file of one tree's complete groups.
//!
//! Groups lie in the order in which they complete, so each has a computable offset and the file may
//! have holes. A record is a group and a checksum that also covers its location.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use shardnote_protocol::chain::{ChainId, NetworkId};
use shardnote_protocol::digest::Digest;
use shardnote_protocol::tree::{Group, GroupId, LEDGER_TREE_DEPTH};

const FILE_VERSION: u32 = 1;
const CHECKSUM_SIZE: usize = 8;
const RECORD_SIZE: usize = 4 * 32 + CHECKSUM_SIZE;

pub(super) struct GroupFile {
    file: File,
    tree_id: (NetworkId, ChainId),
}

impl GroupFile {
    pub fn open(directory: &Path, network_id: NetworkId, chain: ChainId) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let path = directory.join(format!("{chain}.v{FILE_VERSION}"));
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        Ok(Self {
            file,
            tree_id: (network_id, chain),
        })
    }

    /// Returns `None` if the record is missing, unreadable or damaged.
    pub fn read_group(&self, id: GroupId) -> Option<Group> {
        let mut record = [0; RECORD_SIZE];
        self.file
            .read_exact_at(&mut record, compute_offset(id))
            .ok()?;
        let group = borsh::from_slice(&record[..RECORD_SIZE - CHECKSUM_SIZE]).ok()?;
        (self.encode_record(id, &group) == record).then_some(group)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// The write is not synced. A lost record is computed again.
    pub fn write_group(&self, id: GroupId, group: &Group) -> io::Result<()> {
        self.file
            .write_all_at(&self.encode_record(id, group), compute_offset(id))
    }

    fn encode_record(&self, id: GroupId, group: &Group) -> Vec<u8> {
        let checksum = Digest::from_value("shardnote 1 tree group", &(self.tree_id, id, group));
        let mut record = borsh::to_vec(group).expect("writing to a Vec cannot fail");
        record.extend(&checksum.0[..CHECKSUM_SIZE]);
        record
    }
}

fn compute_offset(id: GroupId) -> u64 {
    let last_position = id.get_positions().end - 1;
    let earlier_count: u64 = (1..=LEDGER_TREE_DEPTH)
        .map(|level| last_position >> (2 * level))
        .sum();
    (earlier_count + u64::from(id.level)) * RECORD_SIZE as u64
}
