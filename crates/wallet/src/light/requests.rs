//! The tag keys of a light wallet's requests. They derive from its keys by small indexes, so that
//! a restore can watch every request that may still be paid (rule TAG-4).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_pir::WatchedKey;
use shardnote_protocol::{
    digest::derive_secret,
    keys::ViewingKey,
    request::{PaymentUri, RequestKind, TAG_PERIOD_MS, TagKey, get_tag_period},
};

use crate::{
    SyncState, Wallet,
    error::{Result, WalletError},
    store::Store,
};

/// The most standing requests after the last one that was paid.
const MAX_UNPAID_STANDING_COUNT: u64 = 16;
/// The most invoices that expire in one period.
const MAX_PERIOD_INVOICE_COUNT: u64 = 32;
/// The longest and default lifetime of an invoice, in periods.
const MAX_INVOICE_PERIOD_COUNT: u64 = 7;
/// Stands for the expiry period of the standing requests, which are watched forever.
const STANDING_PERIOD: u64 = u64::MAX;

/// The indexes in use for one expiry period.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct IndexCounts {
    issued: u64,
    /// More than `issued` after a restore, which cannot know the unpaid requests.
    watched: u64,
}

/// By expiry period.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RequestKeys(BTreeMap<u64, IndexCounts>);

fn derive_tag_key(viewing_key: &ViewingKey, expiry_period: u64, index: u64) -> TagKey {
    TagKey(*derive_secret(
        "shardnote 1 request tag key",
        &[
            &viewing_key.diversifier_key,
            &expiry_period.to_le_bytes(),
            &index.to_le_bytes(),
        ],
    ))
}

/// Returns the index after that of the last request with `expiry_period` that was paid by `now_ms`.
/// Index 0 of the standing requests is the default request, and counts as paid.
fn find_unpaid_index(store: &Store, expiry_period: u64, now_ms: u64) -> Result<u64> {
    let (account, tags) = (store.account, store.list_ledger_tags()?);
    let (first_period, gap_limit) = match expiry_period {
        STANDING_PERIOD => (
            get_tag_period(account.genesis.timestamp_ms),
            MAX_UNPAID_STANDING_COUNT,
        ),
        _ => (
            expiry_period.saturating_sub(MAX_INVOICE_PERIOD_COUNT),
            MAX_PERIOD_INVOICE_COUNT,
        ),
    };
    let mut unpaid_index = u64::from(expiry_period == STANDING_PERIOD);
    let mut index = unpaid_index;
    while index < unpaid_index + gap_limit {
        let key = derive_tag_key(&account.viewing_key, expiry_period, index);
        index += 1;
        if (first_period..=get_tag_period(now_ms) + 1)
            .any(|period| tags.contains(&key.derive_lookup_key(account.genesis.id(), period, 0)))
        {
            unpaid_index = index;
        }
    }
    Ok(unpaid_index)
}

impl Default for RequestKeys {
    /// Holds the default request.
    fn default() -> Self {
        let counts = IndexCounts {
            issued: 1,
            watched: 1,
        };
        Self([(STANDING_PERIOD, counts)].into())
    }
}

impl RequestKeys {
    /// Returns every key that a copy of the wallet can have issued by `now_ms`.
    pub fn recover(store: &Store, now_ms: u64) -> Result<Self> {
        let period = get_tag_period(now_ms);
        // A batch of a shard that was cut off may be sealed after its invoice has expired.
        let expiry_periods =
            period.saturating_sub(MAX_INVOICE_PERIOD_COUNT)..=period + MAX_INVOICE_PERIOD_COUNT + 1;
        let counts = expiry_periods
            .chain([STANDING_PERIOD])
            .map(|expiry_period| {
                let issued = find_unpaid_index(store, expiry_period, now_ms)?;
                let watched = match expiry_period {
                    STANDING_PERIOD => issued + MAX_UNPAID_STANDING_COUNT,
                    _ => MAX_PERIOD_INVOICE_COUNT,
                };
                Ok((expiry_period, IndexCounts { issued, watched }))
            });
        counts.collect::<Result<_>>().map(Self)
    }

    /// A paid invoice stays in the list, because dropping it would show that it was paid.
    pub fn list_watched_keys(&self, viewing_key: &ViewingKey) -> Vec<WatchedKey> {
        let keys = self.0.iter().flat_map(|(&last_period, counts)| {
            (0..counts.watched).map(move |index| WatchedKey {
                key: derive_tag_key(viewing_key, last_period, index),
                last_period,
            })
        });
        keys.collect()
    }

    fn issue_key(&mut self, store: &Store, request: &mut PaymentUri, now_ms: u64) -> Result<()> {
        let (expiry_period, end_index, max_count) = match request.kind {
            RequestKind::Standing => {
                let unpaid_index = find_unpaid_index(store, STANDING_PERIOD, now_ms)?;
                (
                    STANDING_PERIOD,
                    unpaid_index + MAX_UNPAID_STANDING_COUNT,
                    MAX_UNPAID_STANDING_COUNT,
                )
            }
            RequestKind::Invoice => {
                let max_expiry_ms = now_ms + MAX_INVOICE_PERIOD_COUNT * TAG_PERIOD_MS;
                let expires_at_ms = *request.expires_at_ms.get_or_insert(max_expiry_ms);
                if expires_at_ms > max_expiry_ms {
                    return Err(WalletError::InvoiceLifetime {
                        max_day_count: MAX_INVOICE_PERIOD_COUNT,
                    });
                }
                (
                    get_tag_period(expires_at_ms),
                    MAX_PERIOD_INVOICE_COUNT,
                    MAX_PERIOD_INVOICE_COUNT,
                )
            }
        };
        let counts = self.0.entry(expiry_period).or_default();
        if counts.issued >= end_index {
            return Err(WalletError::TooManyRequests {
                scope: match request.kind {
                    RequestKind::Standing => "standing requests after the last one that was paid",
                    RequestKind::Invoice => "invoices that expire on one day",
                },
                max_count,
            });
        }
        request.tag_key = Some(derive_tag_key(
            &store.account.viewing_key,
            expiry_period,
            counts.issued,
        ));
        counts.issued += 1;
        counts.watched = counts.watched.max(counts.issued);
        Ok(())
    }
}

impl Wallet {
    /// Returns the standing request for the default address, which is the same after a restore.
    /// That of a scan wallet says no more than the address.
    pub fn default_request(&self) -> PaymentUri {
        let viewing_key = &self.0.account.viewing_key;
        PaymentUri {
            tag_key: (self.is_light()).then(|| derive_tag_key(viewing_key, STANDING_PERIOD, 0)),
            ..PaymentUri::from_address(self.address())
        }
    }

    /// On a light wallet, gives `request` a fresh tag key and starts to watch it; an invoice without
    /// an expiry gets the longest. A scan wallet returns `request` unchanged.
    pub async fn register_request(&self, mut request: PaymentUri) -> Result<PaymentUri> {
        self.write_store(move |store| register_request(store, &mut request).map(|()| request))
            .await
    }
}

/// See [`Wallet::register_request`].
pub(crate) fn register_request(store: &Store, request: &mut PaymentUri) -> Result<()> {
    let mut cursor = store.read_cursor()?;
    let state = SyncState::new(&store.account.genesis, &cursor);
    let Some(light) = &mut cursor.light else {
        return Ok(());
    };
    if light.is_restoring {
        return Err(WalletError::RestoreIncomplete);
    }
    (light.request_keys).issue_key(store, request, state.timestamp_ms + state.age_ms)?;
    store.write_cursor(&cursor)
}
