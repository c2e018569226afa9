//! Prints how many bytes each chain of a stopped node or gateway adds per epoch, whole and pruned.
//!
//! It prunes a copy in memory, as if every block were old.

use std::ops::Bound::Unbounded;
use std::{error::Error, fs, path::Path};

use shardnote_protocol::{chain::ChainId, genesis::Genesis, network::Network};
use shardnote_store::archive::{ArchiveReader, PACK_HEIGHT_COUNT, prune_next_range, put_block};
use shardnote_store::{
    Durability, FjallStore, MemoryStore, ScanLimit, Store, StoreError, StoreReader, Table,
    WriteBatch,
};

const SECONDS_PER_YEAR: f64 = 365.0 * 86_400.0;

/// Returns the sum of the key and value lengths of the archive.
fn count_bytes(store: &MemoryStore) -> Result<usize, StoreError> {
    let limit = ScanLimit {
        max_count: usize::MAX,
        max_bytes: usize::MAX,
    };
    let mut byte_count = 0;
    for table in [Table::Blocks, Table::Headers] {
        for (key, value) in store.scan(table, (Unbounded, Unbounded), limit)? {
            byte_count += key.len() + value.len();
        }
    }
    Ok(byte_count)
}

/// Measures the complete ranges of `chain`, if there are any.
fn print_growth(store: &FjallStore, genesis: &Genesis, chain: ChainId) -> Result<(), StoreError> {
    let (reader, copy) = (ArchiveReader::new(store, chain), MemoryStore::new());
    let mut headers = Vec::new();
    while (reader.get_header_proof(headers.len() as u64 + PACK_HEIGHT_COUNT)?).is_some() {
        let mut batch = WriteBatch::new();
        for _ in 0..PACK_HEIGHT_COUNT {
            let height = headers.len() as u64 + 1;
            let records = reader
                .get_block(height)?
                .zip(reader.get_header_proof(height)?);
            let (block, proof) = records.ok_or_else(|| StoreError::Corrupt {
                detail: format!("the block at height={height} of chain={chain} is missing"),
            })?;
            let certificate = proof.descendants.is_empty().then_some(&proof.certificate);
            put_block(&mut batch, &block, certificate);
            headers.push(block.header);
        }
        copy.write(batch, Durability::Buffered)?;
    }
    let [first, .., last] = &headers[..] else {
        return Ok(());
    };
    let duration_ms = last.context.timestamp_ms - first.context.timestamp_ms;
    let epoch_count = duration_ms as f64 / genesis.timing.epoch_ms as f64;
    let whole_byte_count = count_bytes(&copy)?;
    let mut head = last.clone();
    (head.height, head.context.timestamp_ms) = (u64::MAX / 2, u64::MAX);
    while prune_next_range(&copy, genesis, &head)? {}
    let [whole, pruned] =
        [whole_byte_count, count_bytes(&copy)?].map(|count| count as f64 / epoch_count);
    println!(
        "{chain}: {} blocks in {epoch_count:.0} epochs; bytes per epoch: {whole:.0} whole, {pruned:.0} pruned; GB a year with 1 s epochs: {:.1} whole, {:.1} pruned",
        headers.len(),
        whole * SECONDS_PER_YEAR / 1e9,
        pruned * SECONDS_PER_YEAR / 1e9,
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, network_file, store_directory] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: archive_growth NETWORK_FILE STORE_DIRECTORY".into());
    };
    let genesis = Network::from_toml(&fs::read_to_string(network_file)?)?.genesis;
    // Opening a missing store would create it.
    fs::read_dir(store_directory)?;
    let store = FjallStore::open(Path::new(store_directory))?;
    for chain in genesis.list_chains() {
        print_growth(&store, &genesis, chain)?;
    }
    Ok(())
}
