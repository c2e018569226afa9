//! Creates and unlocks the database of a wallet.

use std::{sync::Arc, time::Duration};

use shardnote_protocol::{
    chain::{ChainId, ShardId},
    committee_tracker::CommitteeTracker,
    compact::Checkpoint,
    header::Header,
    keys::{Mnemonic, SpendingKey, ViewingKey, WalletKind, WalletProfile},
    network::Network,
    request::{TAG_PERIOD_MS, get_tag_period},
    spend_context::{LeafCounts, SpendContextError, SpendContextRequest},
    till::{TillAddition, TillKey},
    witness::TreeKind,
};
use zeroize::Zeroizing;

use crate::{
    account::{Account, check_shard},
    context::Context,
    error::{GatewayFault, Result, WalletError},
    gateway_order::{is_entry_operator, list_gateway_urls},
    gateways::{Gateway, Gateways, fail_over},
    headers::find_last_header_before,
    keystore::{EncryptedSecret, KeyDerivation, Secret, ViewOnlyKey},
    platform::Platform,
    shard_choice::{choose_shard, fetch_network_status},
    storage::{Access, Storage},
    store::{Cursor, Identity, ShardStatuses, Store, create_database, open_database},
};

/// Where the keys of a wallet come from.
pub enum KeySource {
    New {
        kind: WalletKind,
        shard: ShardId,
    },
    /// The shard is drawn in proportion to the weights of the current configuration.
    NewOnRandomShard {
        kind: WalletKind,
    },
    /// `shard` is required if the mnemonic has no profile, and must otherwise agree with it.
    Mnemonic {
        mnemonic: Mnemonic,
        shard: Option<ShardId>,
    },
    ViewOnly(ViewOnlyKey),
    Till(TillKey),
}

/// What defines a new or restored wallet.
pub struct WalletDefinition {
    pub network_text: String,
    /// See [`Identity::network_location`].
    pub network_location: Vec<u8>,
    pub key_derivation: KeyDerivation,
    /// See rule GEN-2.
    pub allow_benchmark_network: bool,
    pub keys: KeySource,
}

/// The first state of a wallet that is not stored yet.
pub struct NewWallet {
    pub network: Network,
    pub account: Account,
    /// The words of new keys. They are never stored, so the caller must show them.
    pub mnemonic: Option<Mnemonic>,
    identity: Identity,
    cursor: Cursor,
}

/// A decrypted wallet that has no backend yet.
pub struct UnlockedWallet {
    pub context: Context,
    pub network: Network,
    /// Whether the platform, and not the network file, lists the gateways.
    pub has_chosen_gateways: bool,
    pub identity: Identity,
    /// `None` in a view-only wallet.
    pub spending_key: Option<SpendingKey>,
}

/// Finds the block at which a wallet on `shard` starts.
struct StartFinder {
    gateways: Gateways,
    committees: CommitteeTracker,
    shard: ShardId,
}

impl KeySource {
    /// Returns the home shard.
    pub fn resolve_shard(&self) -> Result<ShardId> {
        let (shard, profile) = match self {
            Self::New { shard, .. } => (Some(*shard), None),
            Self::NewOnRandomShard { .. } => (None, None),
            Self::Mnemonic { mnemonic, shard } => (*shard, mnemonic.decode_profile()),
            Self::ViewOnly(key) => (Some(key.shard), key.profile),
            Self::Till(key) => (Some(key.shard), None),
        };
        match (shard, profile.map(|profile| profile.shard)) {
            (Some(shard), Some(expected_shard)) if shard != expected_shard => {
                Err(WalletError::WrongShard {
                    shard,
                    expected_shard,
                })
            }
            (shard, profile_shard) => shard.or(profile_shard).ok_or(WalletError::MissingShard),
        }
    }

    /// Returns the key that orders the gateways of a wallet that reads by tags. A new wallet has no keys
    /// before a gateway has answered, so it uses a random one.
    fn derive_order_key(&self) -> Option<ViewingKey> {
        let is_light = |profile: WalletProfile| profile.kind == WalletKind::Light;
        let spending_key = match self {
            Self::New { kind, .. } | Self::NewOnRandomShard { kind } => {
                (*kind == WalletKind::Light).then(|| SpendingKey::from_seed(&rand::random()))
            }
            Self::Mnemonic { mnemonic, .. } => (mnemonic.decode_profile().is_some_and(is_light))
                .then(|| mnemonic.derive_spending_key()),
            Self::ViewOnly(key) => {
                return (key.profile.is_some_and(is_light)).then(|| key.viewing_key.clone());
            }
            Self::Till(key) => (key.tag_scheme.is_some()).then(|| key.secret.derive_local_keys()),
        };
        Some(spending_key?.viewing_key().clone())
    }
}

/// Rule LIGHT-1: draws a mnemonic whose entry operator is that of `gateway`, which already has the
/// device's IP address. With `N` operators, that takes `N` draws on average and costs `log2(N)` of 192 bits.
fn generate_mnemonic(network: &Network, profile: WalletProfile, gateway: &Gateway) -> Mnemonic {
    loop {
        let mnemonic = Mnemonic::generate_with_profile(profile, &mut rand::rng());
        if profile.kind == WalletKind::Scan
            || is_entry_operator(
                network,
                mnemonic.derive_spending_key().viewing_key(),
                gateway,
            )
        {
            return mnemonic;
        }
    }
}

impl WalletDefinition {
    /// Checks the definition, finds the first block and encrypts the secret. It stores nothing.
    pub async fn prepare_wallet(self, passphrase: &str, platform: &Platform) -> Result<NewWallet> {
        let network = Network::from_toml(&self.network_text)?;
        network.check_kind(self.allow_benchmark_network)?;
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let mut gateways = Gateways::new(&network, &committees, platform)?;
        if platform.gateway_urls.is_empty()
            && let Some(key) = self.keys.derive_order_key()
        {
            gateways.sort_by_urls(&list_gateway_urls(&network, &key));
        }
        let shard = match self.keys {
            KeySource::NewOnRandomShard { .. } => choose_shard(&gateways, &committees).await?,
            _ => self.keys.resolve_shard()?,
        };
        let finder = StartFinder {
            gateways,
            committees,
            shard,
        };
        if network.genesis.get_shard(shard).is_none() {
            // A configuration that the network file lacks may have added it.
            fetch_network_status(&finder.gateways, &finder.committees).await?;
        }
        check_shard(&network.genesis, shard)?;
        let (secret, mnemonic, mut cursor) = match self.keys {
            KeySource::New { kind, .. } | KeySource::NewOnRandomShard { kind } => {
                let (checkpoint, gateway) = finder.fetch_checkpoint().await?;
                let cursor = Cursor::from_checkpoint(checkpoint);
                // Rule KEY-3: ledger time is at least the genesis timestamp plus the active time.
                let header = cursor.header.as_ref();
                let time_ms = header.and_then(Header::ledger_time_ms).unwrap_or_else(|| {
                    let active_time_ms = header.and_then(Header::active_time_ms).unwrap_or(0);
                    network.genesis.timestamp_ms.saturating_add(active_time_ms)
                });
                let day = get_tag_period(time_ms);
                let first_day = u16::try_from(day.saturating_sub(1)).unwrap_or(u16::MAX);
                let profile = WalletProfile {
                    kind,
                    shard,
                    first_day,
                };
                let mnemonic = generate_mnemonic(&network, profile, &gateway);
                (
                    Secret::from_mnemonic(&mnemonic),
                    Some(mnemonic),
                    Some(cursor),
                )
            }
            KeySource::Mnemonic { mnemonic, .. } => (Secret::from_mnemonic(&mnemonic), None, None),
            KeySource::ViewOnly(key) => (Secret::ViewOnly(key), None, None),
            KeySource::Till(key) => {
                let cursor = finder.fetch_cursor_before(key.start_timestamp_ms).await?;
                if let Some(addition) = key.addition {
                    finder.check_till_addition(addition).await?;
                }
                (Secret::Till(key), None, cursor)
            }
        };
        let (key, _) = secret.derive_keys(shard);
        if let Some(profile) = key
            .profile
            .filter(|profile| profile.kind == WalletKind::Scan && cursor.is_none())
        {
            cursor = finder
                .fetch_cursor_before(u64::from(profile.first_day) * TAG_PERIOD_MS)
                .await?;
        }
        let account = create_account(key, &secret, finder.committees);
        let passphrase = Zeroizing::new(passphrase.to_owned());
        let identity = platform.executor.run_blocking(move || Identity {
            shard,
            was_light: false,
            network_text: self.network_text,
            network_location: self.network_location,
            encrypted_secret: EncryptedSecret::encrypt(&secret, &passphrase, self.key_derivation),
        });
        Ok(NewWallet {
            identity: identity.await,
            cursor: cursor.unwrap_or_else(|| {
                Cursor::from_genesis(&network.genesis, shard, account.clear_account)
            }),
            account,
            network,
            mnemonic,
        })
    }
}

impl StartFinder {
    /// Also returns the gateway that has answered.
    async fn fetch_checkpoint(&self) -> Result<(Checkpoint, Arc<Gateway>)> {
        let checkpoint = fail_over(self.gateways.list_by_preference(), |gateway| async move {
            let checkpoint = gateway
                .retry_while_overloaded(|| gateway.client.get_checkpoint(self.shard))
                .await?;
            checkpoint.verify(&self.committees, self.shard)?;
            Ok((checkpoint, gateway))
        });
        match checkpoint.await {
            Err(_) if self.is_shard_pending().await => {
                Err(WalletError::from_invalid_argument(format!(
                    "shard={} is pending: it was added, and has not started yet; choose another one",
                    self.shard
                )))
            }
            result => result,
        }
    }

    /// Only a shard that a configuration has added can be pending.
    async fn is_shard_pending(&self) -> bool {
        let status = fetch_network_status(&self.gateways, &self.committees).await;
        status.is_ok_and(|status| {
            let statuses = ShardStatuses::new(status);
            let mut shards = statuses.list_active_shards(self.committees.genesis());
            !shards.any(|shard| shard == self.shard)
        })
    }

    /// Rule TILL-4: fails if a recovery has undone `addition`. The request for its block shows a gateway
    /// which transaction has added the till, so it is sent only on a shard with a recovery record.
    async fn check_till_addition(&self, addition: TillAddition) -> Result<()> {
        let (tip, chain) = (
            self.fetch_checkpoint().await?.0.proof.header,
            ChainId::Shard(self.shard),
        );
        if !self.committees.has_record(chain) {
            return Ok(());
        }
        let TillAddition { height, nullifier } = addition;
        let has_addition = |gateway: Arc<Gateway>| async move {
            let call = || {
                gateway
                    .client
                    .get_compact_blocks(self.shard, height, Duration::ZERO)
            };
            let segment =
                (gateway.retry_while_overloaded(call).await?).ok_or(GatewayFault::Withheld {
                    kind: "block",
                    height,
                })?;
            let blocks = segment
                .verify(&self.committees, chain, height)?
                .into_inner()
                .blocks;
            let mut transactions = blocks.iter().take(1).flat_map(|block| &block.transactions);
            Ok(transactions.any(|effects| effects.nullifiers.contains(&nullifier)))
        };
        match height <= tip.height
            && fail_over(self.gateways.list_by_preference(), has_addition).await?
        {
            true => Ok(()),
            false => Err(WalletError::TillUndone),
        }
    }

    /// Returns the cursor of a block before the ledger time `time_ms`, or `None` if the shard has none.
    async fn fetch_cursor_before(&self, time_ms: u64) -> Result<Option<Cursor>> {
        if time_ms <= self.committees.genesis().timestamp_ms {
            return Ok(None);
        }
        let tip = self.fetch_checkpoint().await?.0.proof.header;
        let header =
            &find_last_header_before(&self.gateways, &self.committees, &tip, time_ms).await?;
        let Some((shard, summary)) = header.as_ref().and_then(|header| header.shard_summary())
        else {
            return Ok(None);
        };
        let old_counts = LeafCounts {
            local: summary.batch_count,
            receipt: summary.minted_seal.leaf_count,
        };
        let request = &SpendContextRequest {
            shard,
            old_counts,
            read_batch_count: None,
        };
        fail_over(self.gateways.list_by_preference(), |gateway| async move {
            let context = gateway
                .retry_while_overloaded(|| gateway.client.get_spend_context(request))
                .await?;
            let groups = context.verify(&self.committees, request)?;
            let rewind_frontier = |tree, leaf_count| {
                let frontier = context.update.checkpoint.get_frontier(tree);
                frontier
                    .rewind(leaf_count, |id| groups.get(&(tree, id)).copied())
                    .ok_or(SpendContextError::Mismatch { field: "update" })
            };
            Ok(Some(Cursor {
                header: header.clone(),
                local_frontier: rewind_frontier(TreeKind::Local, old_counts.local)?,
                receipt_frontier: rewind_frontier(TreeKind::Receipt, old_counts.receipt)?,
                ..Cursor::default()
            }))
        })
        .await
    }
}

/// Returns the account of `secret`, from which `key` must derive.
pub fn create_account(key: ViewOnlyKey, secret: &Secret, committees: CommitteeTracker) -> Account {
    Account {
        genesis: Arc::clone(committees.genesis()),
        committees,
        shard: key.shard,
        viewing_key: key.viewing_key,
        clear_account: key.clear_account,
        profile: key.profile,
        till_key: secret.till_key().cloned(),
        forwarding_key: secret.derive_forwarding_key(),
        other_shards: Default::default(),
        conflict_height: Default::default(),
        fences: Default::default(),
        default_address: Default::default(),
    }
}

impl NewWallet {
    /// Stores the wallet unless `initialize`, which runs just before the commit, fails. Returns
    /// false, and changes nothing, if `storage` already holds a wallet. It blocks.
    pub fn write_to(
        &self,
        storage: &dyn Storage,
        initialize: impl FnOnce(&Store) -> Result<()>,
    ) -> Result<bool> {
        create_database(
            storage,
            &self.identity,
            &self.cursor,
            &self.account,
            initialize,
        )
    }
}

impl UnlockedWallet {
    /// Opens the wallet that `storage` holds, without contacting a gateway. It blocks.
    ///
    /// `read_network` returns the text at [`Identity::network_location`]. That replaces the stored
    /// network file if it has the same genesis.
    pub fn open(
        storage: Arc<dyn Storage>,
        passphrase: &str,
        platform: Platform,
        read_network: impl FnOnce(&[u8]) -> Option<String>,
    ) -> Result<Self> {
        let (identity, key_changes, configurations) = open_database(&*storage)?;
        let secret = identity.encrypted_secret.decrypt(passphrase)?;
        let stored_network =
            Network::from_toml(&identity.network_text).map_err(|_| WalletError::Corrupt {
                detail: "its copy of the network file is invalid",
            })?;
        let network = read_network(&identity.network_location)
            .filter(|text| *text != identity.network_text)
            .and_then(|text| Network::from_toml(&text).ok())
            .filter(|network| network.genesis == stored_network.genesis)
            .unwrap_or(stored_network);
        // The network file wins a conflict.
        network.genesis.restore_configurations(&configurations).ok();
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let gateways = Gateways::new(&network, &committees, &platform)?;
        let (key, spending_key) = secret.derive_keys(identity.shard);
        committees.restore_changes(&key_changes);
        let account = Arc::new(create_account(key, &secret, committees));
        let context = Context {
            account,
            gateways,
            clock: platform.clock,
            executor: platform.executor,
            storage,
        };
        if context.run_blocking_transaction(Access::Read, |store| store.lacks_derived_rows())? {
            context
                .run_blocking_transaction(Access::Write, |store| store.rebuild_derived_rows())?;
        }
        if context.run_blocking_transaction(Access::Read, |store| store.lacks_unsearched_time())? {
            context
                .run_blocking_transaction(Access::Write, |store| store.mark_blocks_unsearched())?;
        }
        Ok(Self {
            context,
            network,
            has_chosen_gateways: !platform.gateway_urls.is_empty(),
            identity,
            spending_key,
        })
    }
}
