//! The pseudorandom opening entries of a benchmark network (rule GEN-3).
//!
//! They are a function of the shard and two counts, so each node generates its own gigabytes.

use rayon::prelude::*;
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    encoding::encode,
    genesis::{Genesis, GenesisCheckpoint},
};

use crate::entries::{ACCOUNT_PREFIX, Account, EntriesHash, NULLIFIER_PREFIX};

/// Hashes the entries of a checkpoint on all cores.
pub fn create_checkpoint(
    shard: ShardId,
    nullifier_count: u32,
    account_count: u32,
) -> GenesisCheckpoint {
    let mut checkpoint = GenesisCheckpoint {
        nullifier_count,
        account_count,
        entries_hash: Vec::new(),
    };
    let hash = (0..count_entries(&checkpoint))
        .into_par_iter()
        .fold(Box::<EntriesHash>::default, |mut hash, index| {
            let (key, value) = generate_entry(shard, &checkpoint, index);
            hash.add_entry(&key, &value);
            hash
        })
        .reduce(Box::default, |mut left, right| {
            left.add_all(&right);
            left
        });
    checkpoint.entries_hash = hash.encode_hash();
    checkpoint
}

/// Returns the entries of the checkpoint of `chain`, if it has one, in ascending key order.
pub fn list_checkpoint_entries(
    genesis: &Genesis,
    chain: ChainId,
) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let checkpoint = match chain {
        ChainId::Shard(shard) => genesis
            .get_shard(shard)
            .and_then(|entry| Some((shard, entry.checkpoint.as_ref()?))),
        ChainId::Zone(_) | ChainId::Root => None,
    };
    checkpoint.into_iter().flat_map(|(shard, checkpoint)| {
        (0..count_entries(checkpoint)).map(move |index| generate_entry(shard, checkpoint, index))
    })
}

pub(crate) fn get_checkpoint_hash(checkpoint: &GenesisCheckpoint) -> EntriesHash {
    EntriesHash::from_parts(&checkpoint.entries_hash, count_entries(checkpoint))
}

fn count_entries(checkpoint: &GenesisCheckpoint) -> u64 {
    u64::from(checkpoint.account_count) + u64::from(checkpoint.nullifier_count)
}

fn generate_entry(
    shard: ShardId,
    checkpoint: &GenesisCheckpoint,
    index: u64,
) -> (Vec<u8>, Vec<u8>) {
    match index.checked_sub(checkpoint.account_count.into()) {
        None => (
            generate_key(ACCOUNT_PREFIX, shard, index, checkpoint.account_count),
            encode(&Account {
                balance: 1,
                nonce: 0,
            }),
        ),
        Some(index) => (
            generate_key(NULLIFIER_PREFIX, shard, index, checkpoint.nullifier_count),
            Vec::new(),
        ),
    }
}

/// Draws one key from the `index`th of `key_count` equal intervals, so the keys ascend.
fn generate_key(prefix: u8, shard: ShardId, index: u64, key_count: u32) -> Vec<u8> {
    let mut key: [u8; 32] = blake3::hash(&encode(&(prefix, shard, index))).into();
    let head = key.first_chunk_mut().expect("a key has more than 8 bytes");
    let interval_size = u64::MAX / u64::from(key_count);
    *head = (index * interval_size + u64::from_be_bytes(*head) % interval_size).to_be_bytes();
    // Every value below 2^254 is a canonical field element.
    key[31] &= 0x3f;
    [&[prefix][..], &key].concat()
}
