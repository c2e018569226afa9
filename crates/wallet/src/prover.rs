//! Proves on all cores, with keys from disk or from a gateway. The genesis pins their digests.

use std::{
    collections::HashMap,
    fs::{self, OpenOptions},
    io::{ErrorKind, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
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
use tokio::sync::OnceCell;

use crate::{files::create_private_directory, platform::EXECUTOR};

/// The proving keys in memory, by digest. Clones share them, so many wallets need one copy.
#[derive(Clone, Default)]
pub struct ProvingKeyCache(Arc<Mutex<HashMap<Digest, KeySlot>>>);

/// Only the calls that need this key wait while it is loaded.
type KeySlot = Arc<OnceCell<Arc<ProvingKey>>>;

impl ProvingKeyCache {
    /// Tells whether a wallet is proving with one of the keys.
    pub fn is_in_use(&self) -> bool {
        let slots = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        (slots.values().filter_map(|slot| slot.get())).any(|key| Arc::strong_count(key) > 1)
    }
}

pub(crate) struct NativeProver {
    pub genesis: Arc<Genesis>,
    pub cache: ProvingKeyCache,
    /// The directories with key files. A downloaded key is written to the first.
    pub key_directories: [PathBuf; 2],
    /// The bytes of each download in progress. Another process may change its partial file.
    pub downloads: [Mutex<Vec<u8>>; Shape::ALL.len()],
}

impl NativeProver {
    fn get_slot(&self, shape: Shape) -> KeySlot {
        let digest = self.genesis.get_circuit_keys(shape).proving_key_digest;
        let mut slots = self.cache.0.lock().unwrap_or_else(PoisonError::into_inner);
        Arc::clone(slots.entry(digest).or_default())
    }

    fn lock_download(&self, shape: Shape) -> MutexGuard<'_, Vec<u8>> {
        (self.downloads[shape as usize].lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// A file that does not match the genesis is skipped.
    async fn read_key(
        &self,
        shape: Shape,
        download_key: BoxFuture<'_, Result<()>>,
    ) -> Result<Arc<ProvingKey>> {
        let digest = self.genesis.get_circuit_keys(shape).proving_key_digest;
        let (genesis, directories) = (Arc::clone(&self.genesis), self.key_directories.clone());
        let local_key = EXECUTOR.run_blocking(move || {
            directories
                .iter()
                .find_map(|directory| read_key_file(directory, &genesis, shape).ok())
        });
        let key = match local_key.await {
            Some(key) => key,
            None => {
                download_key.await?;
                let contents = std::mem::take(&mut *self.lock_download(shape));
                let directory = self.key_directories[0].clone();
                let key = EXECUTOR.run_blocking(move || {
                    write_key_file(&directory, shape, &contents)?;
                    ProvingKey::from_bytes(shape, &contents, digest)
                        .map_err(|error| WalletError::Prover(error.into()))
                });
                key.await?
            }
        };
        Ok(Arc::new(key))
    }
}

impl Prover for NativeProver {
    fn load_key<'a>(
        &'a self,
        shape: Shape,
        download_key: BoxFuture<'a, Result<()>>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (slot, read_key) = (self.get_slot(shape), || self.read_key(shape, download_key));
            slot.get_or_try_init(read_key).await.map(drop)
        })
    }

    fn read_partial_key(&self, shape: Shape, offset: u64) -> BoxFuture<'_, Result<Vec<u8>>> {
        let path = get_partial_key_path(&self.key_directories[0], shape);
        let read_file = move || match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            contents => contents.map_err(WalletError::from_path(&path)),
        };
        Box::pin(async move {
            if offset == 0 {
                let contents = EXECUTOR.run_blocking(read_file).await?;
                *self.lock_download(shape) = contents;
            }
            Ok(self.lock_download(shape)[offset as usize..].to_vec())
        })
    }

    /// Processes that download at once write the same bytes to the same offsets.
    fn write_partial_key(
        &self,
        shape: Shape,
        offset: u64,
        chunk: Vec<u8>,
    ) -> BoxFuture<'_, Result<()>> {
        let mut contents = self.lock_download(shape);
        contents.truncate(offset as usize);
        contents.extend(&chunk);
        let directory = self.key_directories[0].clone();
        Box::pin(EXECUTOR.run_blocking(move || {
            create_private_directory(&directory)?;
            let path = get_partial_key_path(&directory, shape);
            let mut options = OpenOptions::new();
            options
                .write(true)
                .create(true)
                .truncate(offset == 0)
                .mode(0o600);
            let write_chunk = || {
                let file = options.open(&path)?;
                // Another process has restarted the file, and a gap would spoil it.
                if file.metadata()?.len() < offset {
                    return Ok(());
                }
                file.write_all_at(&chunk, offset)
            };
            write_chunk().map_err(WalletError::from_path(&path))
        }))
    }

    fn prove_transaction(
        &self,
        unproven: UnprovenTransaction,
        batch_size: Option<usize>,
    ) -> BoxFuture<'_, Result<Transaction>> {
        Box::pin(async move {
            let key = self
                .get_slot(unproven.witness.shape)
                .get()
                .cloned()
                .expect("the key is loaded");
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

fn get_partial_key_path(key_directory: &Path, shape: Shape) -> PathBuf {
    get_key_path(key_directory, shape).with_added_extension("partial")
}

/// Replaces the file atomically, because other processes may be reading it.
fn write_key_file(key_directory: &Path, shape: Shape, contents: &[u8]) -> Result<()> {
    create_private_directory(key_directory)?;
    let path = get_key_path(key_directory, shape);
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(key_directory)?;
        file.write_all(contents)?;
        file.persist(&path)?;
        // Another process may have removed it.
        let _ = fs::remove_file(get_partial_key_path(key_directory, shape));
        Ok(())
    };
    write_file().map_err(WalletError::from_path(&path))
}
