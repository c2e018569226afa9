//! What a gateway keeps of its archive after a power loss.

use std::fs;
use std::io::Read;
use std::path::Path;

use crate::harness::*;
use crate::mock_node::Behavior;

/// The journal has a size of 64 MiB, of which this test writes far less.
const MAX_JOURNAL_BYTES: u64 = 1 << 20;

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        match source.is_dir() {
            true => copy_directory(&source, &destination),
            false => _ = fs::copy(source, destination).unwrap(),
        }
    }
}

/// Returns the journal of the store in `directory`, and the end of its synced part. The store writes its
/// token after each sync.
fn read_journal(directory: &Path) -> (Vec<u8>, usize) {
    let (token, mut journal) = (fs::read(directory.join("sync_token")).unwrap(), Vec::new());
    let file = fs::File::open(directory.join("0.jnl")).unwrap();
    file.take(MAX_JOURNAL_BYTES)
        .read_to_end(&mut journal)
        .unwrap();
    let offset = (journal.windows(token.len())).rposition(|bytes| bytes == token);
    (journal, offset.unwrap())
}

/// The copy has no blocks and reaches no node, so only its store can supply the heights.
#[tokio::test]
async fn the_states_of_the_chains_become_durable_without_a_further_write() {
    let mut network = MockNetwork::start();
    let gateway = network.start_gateway().await;
    network.run_epochs(5);
    network.assert_follows_all(&gateway).await;
    let directory = network.build_config().data_directory.join("archive");
    let (_, old_synced_size) = read_journal(&directory);
    let (journal, synced_size) = wait_until(async || {
        Some(read_journal(&directory)).filter(|(_, synced_size)| *synced_size > old_synced_size)
    })
    .await;
    let copy = network.directory.path().join("copy");
    copy_directory(&directory, &copy.join("archive"));
    fs::write(copy.join("archive/0.jnl"), &journal[..synced_size]).unwrap();
    drop(gateway);
    for chain in network.genesis.list_chains() {
        network.set_chain_behavior(chain, Behavior::Dead);
    }
    let gateway = network.start_gateway_with(|config| config.data_directory = copy);
    for tip in gateway.await.client.list_chain_tips().await.unwrap() {
        assert_eq!(tip.height, network.get_height(tip.chain), "{tip:?}");
    }
}
