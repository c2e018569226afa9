//! Gateways as the sources of a backup.

use std::{collections::BTreeMap, ops::Range, path::Path, time::Duration};

use anyhow::{Result, bail, ensure};
use shardnote_api::{GatewayClient, MAX_FILE_CHUNK_BYTES};
use shardnote_backup::{ClaimedTip, FrameSource};
use shardnote_command::files::{create_directory, write_bytes};
use shardnote_proof::{KEY_DIRECTORY_NAME, get_key_path};
use shardnote_protocol::{
    block::Block, certificate::Segment, chain::ChainId, committee_tracker::CommitteeTracker,
    digest::Digest, genesis::Genesis, network::Network, transaction::Shape,
};
use tokio::runtime::Handle;

use crate::connection::Connection;

/// A silent gateway fails after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// A gateway whose requests block the calling thread.
pub struct BlockingGateway {
    url: String,
    client: GatewayClient,
    runtime: Handle,
}

impl BlockingGateway {
    /// Returns the gateways of `connection` or of `network`.
    pub fn list_for_network(
        network: &Network,
        committees: &CommitteeTracker,
        connection: &Connection,
    ) -> Result<Vec<Self>> {
        let options = connection.build_options_with_timeout(REQUEST_TIMEOUT)?;
        let gateways = connection.connect_to_gateways(network, |url| {
            Ok(Self {
                url: url.to_owned(),
                client: GatewayClient::new(url, network.genesis.id(), &options)?
                    .with_committees(committees),
                runtime: Handle::current(),
            })
        })?;
        ensure!(
            !gateways.is_empty(),
            "the network file lists no usable gateway"
        );
        Ok(gateways)
    }

    fn download_proving_key(&self, genesis: &Genesis, shape: Shape) -> Result<Vec<u8>> {
        let mut contents = Vec::new();
        loop {
            let request = (self.client).get_proving_key_chunk(
                shape,
                contents.len() as u64,
                MAX_FILE_CHUNK_BYTES,
            );
            let chunk = self.runtime.block_on(request)?;
            contents.extend_from_slice(&chunk.data);
            if contents.len() as u64 >= chunk.file_size {
                ensure!(
                    is_proving_key(genesis, shape, &contents),
                    "the key does not match its digest in the genesis"
                );
                return Ok(contents);
            }
        }
    }
}

impl FrameSource for BlockingGateway {
    fn name(&self) -> &str {
        &self.url
    }

    fn fetch_tips(&self) -> Result<BTreeMap<ChainId, ClaimedTip>, String> {
        let tips = self.runtime.block_on(self.client.list_chain_tips());
        tips.map(super::convert_tips)
            .map_err(|error| error.to_string())
    }

    fn fetch_frame(
        &self,
        chain: ChainId,
        heights: Range<u64>,
    ) -> Result<Vec<Segment<Block>>, String> {
        (self.runtime.block_on(self.client.get_frame(chain, heights)))
            .map_err(|error| error.to_string())
    }
}

/// Returns the shapes whose proving key the backup in `directory` lacks or has damaged.
pub fn list_missing_keys(directory: &Path, genesis: &Genesis) -> Vec<Shape> {
    let is_missing = |&shape: &Shape| {
        let path = get_key_path(&directory.join(KEY_DIRECTORY_NAME), shape);
        !std::fs::read(path).is_ok_and(|contents| is_proving_key(genesis, shape, &contents))
    };
    Shape::ALL.into_iter().filter(is_missing).collect()
}

/// Downloads the proving keys that the backup lacks. Without them, nobody could pay after a restore.
pub fn save_proving_keys(
    directory: &Path,
    network: &Network,
    connection: &Connection,
) -> Result<()> {
    let (genesis, committees) = (
        &network.genesis,
        CommitteeTracker::new(network.genesis.clone(), &[]),
    );
    let key_directory = directory.join(KEY_DIRECTORY_NAME);
    create_directory(&key_directory)?;
    for shape in list_missing_keys(directory, genesis) {
        let (path, mut failures) = (get_key_path(&key_directory, shape), Vec::new());
        let gateways = BlockingGateway::list_for_network(network, &committees, connection)?;
        let contents = gateways.iter().find_map(|gateway| {
            let result = gateway.download_proving_key(genesis, shape);
            result
                .map_err(|error| failures.push(format!("{}: {error}", gateway.url)))
                .ok()
        });
        let Some(contents) = contents else {
            bail!(
                "no gateway serves the {shape} proving key, so copy it to {path:?}: {}",
                failures.join("; ")
            );
        };
        write_bytes(&path, &contents)?;
    }
    Ok(())
}

fn is_proving_key(genesis: &Genesis, shape: Shape, contents: &[u8]) -> bool {
    Digest::from_file_contents(contents) == genesis.get_circuit_keys(shape).proving_key_digest
}
