//! Rule CLAIM-1: a code, its keys and its address.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    address::TextForm,
    chain::{NetworkId, ShardId},
    committee_tracker::CommitteeTracker,
    digest::derive_secret,
    keys::{WalletKind, WalletProfile},
    request::{PaymentUri, URI_PREFIX},
    tag::LookupKey,
    text::{Memo, PaymentId},
};
use shardnote_wallet_core::{
    Wallet,
    account::Account,
    error::{Result, WalletError},
    keystore::Secret,
    setup::create_account,
    store::{CLAIM_ID_PREFIX, derive_claim_diversifier},
};
use zeroize::Zeroizing;

use crate::{
    head::Head,
    keys::{KeyId, Series, TagId},
};

const MAX_SET_ID_LENGTH: usize = 30;
const FUNDING_KEY: KeyId = KeyId {
    series: Series::Standing,
    index: 0,
};

/// Names a set of codes, which has at most one for each reference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClaimSetId(String);

/// Whoever has it can take its balance.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimCode {
    pub(super) shard: ShardId,
    /// The day of ledger time from which its wallet reads. The keys do not depend on it.
    first_day: u16,
    secret: [u8; 20],
}

shardnote_protocol::impl_redacted_debug!(ClaimCode);

/// Derives the codes of one set.
#[derive(Clone)]
pub(super) struct CodeDeriver {
    secret: Zeroizing<[u8; 32]>,
    shard: ShardId,
    committees: CommitteeTracker,
}

impl ClaimSetId {
    /// Returns the id of the payroll that funds the page `page_index` of the set.
    pub(super) fn derive_page_id(&self, page_index: u32) -> PaymentId {
        let id = format!("{CLAIM_ID_PREFIX}{}:{page_index}", self.0);
        id.parse()
            .expect("an id and a page index have at most 40 bytes")
    }
}

impl Default for ClaimSetId {
    fn default() -> Self {
        Self("opening".into())
    }
}

impl FromStr for ClaimSetId {
    type Err = WalletError;

    fn from_str(text: &str) -> Result<Self> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=MAX_SET_ID_LENGTH).contains(&text.len()) || !text.bytes().all(is_allowed) {
            return Err(WalletError::from_invalid_argument(format!(
                "the id of a set of claim codes must have 1 to {MAX_SET_ID_LENGTH} ASCII letters, digits, '-', '_' or '.'"
            )));
        }
        Ok(Self(text.into()))
    }
}

impl fmt::Display for ClaimSetId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl TextForm for ClaimCode {
    const PREFIX: &'static str = "snclaim";
    const KIND: &'static str = "claim code";
}

impl ClaimCode {
    /// Returns the text of the code's link and QR code. A browser sends no fragment, so the host of
    /// `web_wallet_url` does not see the code.
    pub fn to_link(&self, network_id: &NetworkId, web_wallet_url: Option<&str>) -> String {
        let code = self.to_text(network_id);
        match web_wallet_url {
            Some(url) => format!("{url}#/claim/{code}"),
            None => format!("{URI_PREFIX}{code}"),
        }
    }

    /// Parses a link or a bare code. It ignores white space, such as that of a printed code.
    pub fn from_link(text: &str, network_id: &NetworkId) -> Result<Self> {
        let text = Zeroizing::new(text.split_whitespace().collect::<String>());
        let code = text.rsplit([':', '/']).next().unwrap_or_default();
        Self::from_text(code, network_id)
            .map_err(|error| WalletError::from_invalid_argument(error.to_string()))
    }

    pub(super) fn derive_wallet_secret(&self) -> Secret {
        let profile = WalletProfile {
            kind: WalletKind::Light,
            shard: self.shard,
            first_day: self.first_day,
        };
        let seed = derive_secret("shardnote 4 claim seed", &[&self.secret]);
        Secret::ProfiledSeed(*seed, profile)
    }
}

impl CodeDeriver {
    pub fn new(issuer: &Wallet, id: &ClaimSetId) -> Result<Self> {
        let parts = [&issuer.derive_claim_secret()?[..], id.0.as_bytes()];
        Ok(Self {
            secret: derive_secret("shardnote 4 claim set", &parts),
            shard: issuer.shard(),
            committees: issuer.context().committees().clone(),
        })
    }

    /// The code lacks its first day.
    fn derive_account(&self, reference: &Memo) -> (ClaimCode, Account) {
        let parts = [&self.secret[..], reference.as_bytes()];
        let code = ClaimCode {
            shard: self.shard,
            first_day: 0,
            secret: *derive_secret("shardnote 4 claim code", &parts),
        };
        let secret = code.derive_wallet_secret();
        let (key, _) = secret.derive_keys(self.shard);
        (code, create_account(key, &secret, self.committees.clone()))
    }

    /// Returns the request that funds the code of `reference`.
    pub fn derive_request(&self, reference: &Memo) -> PaymentUri {
        let (_, account) = self.derive_account(reference);
        let diversifier = derive_claim_diversifier(Head::derive_first(&account).nullifier);
        PaymentUri {
            tag_key: Some(FUNDING_KEY.derive_tag_key(&account)),
            ..account.derive_address(diversifier).into()
        }
    }

    /// Returns the code of `reference`, and the one of `days` on which the tag with `lookup_key` has funded
    /// it. The history has no ledger time, but the tag depends on its day.
    pub fn find_code(
        &self,
        reference: &Memo,
        lookup_key: LookupKey,
        mut days: impl Iterator<Item = u64>,
    ) -> Option<(ClaimCode, u64)> {
        let (code, account) = self.derive_account(reference);
        let (key, counter) = (FUNDING_KEY, 0);
        let day = days
            .find(|&day| TagId { day, key, counter }.derive_lookup_key(&account) == lookup_key)?;
        let first_day = u16::try_from(day.saturating_sub(1)).ok()?;
        Some((ClaimCode { first_day, ..code }, day))
    }
}

/// Applies `transform` to consecutive slices of `items` on all cores, and concatenates the results.
pub(super) async fn transform_in_parallel<T: Clone + Send + 'static, U: Send + 'static>(
    wallet: &Wallet,
    deriver: &CodeDeriver,
    items: &[T],
    transform: impl Fn(&CodeDeriver, &[T]) -> Result<Vec<U>> + Copy + Send + 'static,
) -> Result<Vec<U>> {
    let slice_length = items.len().div_ceil(wallet.parallelism()).max(1);
    let tasks = items.chunks(slice_length).map(|slice| {
        let (deriver, slice) = (deriver.clone(), slice.to_vec());
        (wallet.context().executor).run_blocking(move || transform(&deriver, &slice))
    });
    let results = futures::future::try_join_all(tasks).await?;
    Ok(results.into_iter().flatten().collect())
}
