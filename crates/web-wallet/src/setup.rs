//! Derives the key of a passphrase, and creates or restores a wallet.

use shardnote_light_wallet::{ReadMethod, check_operator_count, initialize_store};
use shardnote_protocol::{
    encoding::{decode, encode},
    keys::{Mnemonic, WalletKind},
    network::Network,
};
use shardnote_wallet_core::{
    KeyDerivation, WalletError,
    setup::{KeySource, NewWallet, WalletDefinition},
};
use wasm_bindgen::prelude::*;

use crate::{
    database::Database, error::Result, host::Host, platform::create_platform, prover::JsProver,
    vault::VaultKey, wallet::WebWallet,
};

/// The vault encrypts the whole database, so the core's own encryption of the seed needs no secret.
pub const CORE_PASSPHRASE: &str = "";

/// Returns the key of the vault with `header`, or of a new vault. It allocates 64 MiB, which a
/// WebAssembly instance never releases, so the caller uses a temporary worker.
#[wasm_bindgen(js_name = deriveVaultKey)]
pub fn derive_vault_key(passphrase: &str, header: Option<Vec<u8>>) -> Result<Vec<u8>> {
    Ok(encode(&match header {
        Some(header) => VaultKey::unlock(passphrase, &header)?,
        None => VaultKey::generate(passphrase),
    }))
}

pub fn decode_vault_key(bytes: &[u8]) -> VaultKey {
    decode(bytes).expect("the bytes are a result of derive_vault_key")
}

/// A wallet that is not stored yet.
#[wasm_bindgen]
pub struct WalletDraft(NewWallet);

#[wasm_bindgen]
impl WalletDraft {
    /// Prepares the wallet of `phrase`, or else a new one on a random shard.
    pub async fn prepare(network_text: String, phrase: Option<String>) -> Result<WalletDraft> {
        let network = Network::from_toml(&network_text).map_err(WalletError::from)?;
        check_operator_count(&network)?;
        let keys = match phrase {
            Some(phrase) => {
                let mnemonic = Mnemonic::parse(&phrase)?;
                if mnemonic
                    .decode_profile()
                    .is_none_or(|profile| profile.kind != WalletKind::Light)
                {
                    return Err(WalletError::NotLight.into());
                }
                KeySource::Mnemonic {
                    mnemonic,
                    shard: None,
                }
            }
            None => KeySource::NewOnRandomShard {
                kind: WalletKind::Light,
            },
        };
        let definition = WalletDefinition {
            network_text,
            network_location: Vec::new(),
            key_derivation: KeyDerivation::Minimal,
            allow_benchmark_network: false,
            keys,
        };
        Ok(Self(
            definition
                .prepare_wallet(CORE_PASSPHRASE, &create_platform())
                .await?,
        ))
    }

    /// The recovery words of a new wallet.
    #[wasm_bindgen(getter)]
    pub fn phrase(&self) -> Option<String> {
        Some(self.0.mnemonic.as_ref()?.to_phrase().to_string())
    }

    /// Stores the wallet under `vault_key`, and opens it.
    pub async fn store(&self, host: Host, prover: JsProver, vault_key: &[u8]) -> Result<WebWallet> {
        let database = Database::open(host, decode_vault_key(vault_key), &[])?;
        self.0.write_to(&*database.storage, |store| {
            initialize_store(store, ReadMethod::Query)
        })?;
        WebWallet::from_database(database, prover, None).await
    }
}
