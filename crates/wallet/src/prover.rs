//! Proves on all cores, with keys from disk or from a gateway. The genesis pins their digests.

use std::{
    collections::HashMap,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use rayon::ThreadPoolBuilder;
use shardnote_proof::{ProvingKey, get_key_path, read_key_file};
use shardnote_protocol::{
    builder::UnprovenTransaction,
    digest::Digest,
    genesis::Genesis,
    transaction::{Shape, Transaction},
};
use shardnote_wallet_core::{
    error::{HostError, Result, WalletError},
    platform::{BoxFuture, Prover},
};
use tokio::sync::Mutex;

use crate::{files::create_private_directory, platform::EXECUTOR};

/// The proving keys in memory, by digest. Clones share them, so many wallets need one copy.
#[derive(Clone, Default)]
pub struct ProvingKeyCache(Arc<Mutex<HashMap<Digest, Arc<ProvingKey>>>>);

#[derive(Clone)]
pub(crate) struct NativeProver {
    pub genesis: Arc<Genesis>,
    pub cache: ProvingKeyCache,
    /// The directories with key files. A downloaded key is written to the first.
    pub key_directories: [PathBuf; 2],
}

impl NativeProver {
    /// A file that does not match the genesis is skipped.
    async fn fill_cache(
        &self,
        shape: Shape,
        download_key: BoxFuture<'_, Result<Vec<u8>>>,
    ) -> Result<()> {
        let digest = self.genesis.get_circuit_keys(shape).proving_key_digest;
        let mut keys = self.cache.0.lock().await;
        if keys.contains_key(&digest) {
            return Ok(());
        }
        let (genesis, directories) = (Arc::clone(&self.genesis), self.key_directories.clone());
        let local_key = EXECUTOR.run_blocking(move || {
            directories
                .iter()
                .find_map(|directory| read_key_file(directory, &genesis, shape).ok())
        });
        let key = match local_key.await {
            Some(key) => key,
            None => {
                let (contents, directory) = (download_key.await?, self.key_directories[0].clone());
                let key = EXECUTOR.run_blocking(move || {
                    write_key_file(&directory, shape, &contents)?;
                    ProvingKey::from_bytes(shape, &contents, digest)
                        .map_err(|error| WalletError::Prover(error.into()))
                });
                key.await?
            }
        };
        keys.insert(digest, Arc::new(key));
        Ok(())
    }
}

impl Prover for NativeProver {
    fn load_key<'a>(
        &'a self,
        shape: Shape,
        download_key: BoxFuture<'a, Result<Vec<u8>>>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.fill_cache(shape, download_key))
    }

    fn preload_key(&self, shape: Shape) {
        let prover = self.clone();
        let refuse_download = Box::pin(async { Err(WalletError::NoGateways) });
        tokio::spawn(async move { prover.fill_cache(shape, refuse_download).await });
    }

    fn prove_transaction(
        &self,
        unproven: UnprovenTransaction,
        batch_size: Option<usize>,
    ) -> BoxFuture<'_, Result<Transaction>> {
        Box::pin(async move {
            let digest = self
                .genesis
                .get_circuit_keys(unproven.witness.shape)
                .proving_key_digest;
            let key = Arc::clone(&self.cache.0.lock().await[&digest]);
            let thread_count = batch_size.map(|batch_size| self.parallelism().div_ceil(batch_size));
            let transaction = EXECUTOR.run_blocking(move || {
                let prove = || key.prove(&unproven.witness, &mut rand::rng());
                let proof = match thread_count {
                    // In the global pool, scanning would queue behind the proofs of a batch.
                    Some(thread_count) => ThreadPoolBuilder::new()
                        .num_threads(thread_count)
                        .build()?
                        .install(prove)?,
                    None => prove()?,
                };
                Ok::<_, HostError>(unproven.finish(proof))
            });
            transaction.await.map_err(WalletError::Prover)
        })
    }

    fn parallelism(&self) -> usize {
        rayon::current_num_threads()
    }
}

/// Replaces the file atomically, because other processes may be reading it.
fn write_key_file(key_directory: &Path, shape: Shape, contents: &[u8]) -> Result<()> {
    create_private_directory(key_directory)?;
    let path = get_key_path(key_directory, shape);
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(key_directory)?;
        file.write_all(contents)?;
        file.persist(&path)?;
        Ok(())
    };
    write_file().map_err(WalletError::from_path(&path))
}
