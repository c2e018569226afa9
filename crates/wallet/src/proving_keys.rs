//! Loads proving keys from disk or from a gateway. The genesis pins their digests.

use std::{collections::HashMap, io::Write, path::Path, sync::Arc};

use shardnote_proof::{KEY_DIRECTORY_NAME, ProvingKey, get_key_path, read_key_file};
use shardnote_protocol::{digest::Digest, transaction::Shape};
use tokio::sync::Mutex;

use crate::{
    Wallet,
    error::{Result, WalletError},
    store::create_private_directory,
    wallet::run_blocking,
};

/// The proving keys in memory, by digest. Clones share them, so many wallets need one copy.
#[derive(Clone, Default)]
pub struct ProvingKeyCache(Arc<Mutex<HashMap<Digest, Arc<ProvingKey>>>>);

impl Wallet {
    /// Returns the key of `shape` from memory, the wallet's directory, the directory beside the
    /// network file, or a gateway. A file that does not match the genesis is skipped.
    pub(crate) async fn load_proving_key(&self, shape: Shape) -> Result<Arc<ProvingKey>> {
        let genesis = self.genesis();
        let digest = genesis.get_circuit_keys(shape).proving_key_digest;
        let mut keys = self.0.options.proving_keys.0.lock().await;
        if let Some(key) = keys.get(&digest) {
            return Ok(Arc::clone(key));
        }
        let own_directory = self.0.account.directory.join(KEY_DIRECTORY_NAME);
        let directories = [
            own_directory.clone(),
            self.0.network_file.with_file_name(KEY_DIRECTORY_NAME),
        ];
        let account = Arc::clone(&self.0.account);
        let local_key = run_blocking(move || {
            (directories.iter())
                .find_map(|directory| read_key_file(directory, &account.genesis, shape).ok())
        });
        let key = match local_key.await {
            Some(key) => key,
            None => {
                let download = self.0.gateways.request_from_any(|client| async move {
                    Ok(client
                        .download_proving_key(genesis, shape, |_, _| {})
                        .await?)
                });
                let contents = download.await?;
                run_blocking(move || {
                    write_key_file(&own_directory, shape, &contents)?;
                    Ok::<_, WalletError>(ProvingKey::from_bytes(shape, &contents, digest)?)
                })
                .await?
            }
        };
        Ok(Arc::clone(keys.entry(digest).or_insert(Arc::new(key))))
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
