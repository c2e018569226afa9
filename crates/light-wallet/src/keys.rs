//! The tag keys and addresses that a light wallet derives from its viewing key.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    address::Address,
    digest::derive_secret,
    encoding::encode,
    keys::Diversifier,
    request::{MAX_INVOICE_DAY_COUNT, TagKey, get_expiry_interval},
    tag::{LookupKey, TagSigningKey},
};
use shardnote_wallet_core::account::Account;

/// Makes two requests with one tag key have different addresses.
pub(crate) type AddressNonce = [u8; 6];

/// A sequence of tag keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Series {
    /// Has only index 0.
    Head,
    Standing,
    /// The invoices that expire in one interval of 8 days.
    Invoice {
        interval: u64,
    },
    /// A till's short invoices that expire in this hour of ledger time.
    Sale {
        hour: u64,
    },
    /// Its index 0 shows a till its retirement.
    Retirement,
    /// Its index 0 is the key of one return address (rule RETURN-2).
    Return {
        tag_key: TagKey,
    },
}

/// Names one of the wallet's tag keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyId {
    pub series: Series,
    pub index: u64,
}

/// Names one of the wallet's tags (rule TAG-1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct TagId {
    pub day: u64,
    pub key: KeyId,
    pub counter: u64,
}

impl Series {
    /// Returns the series of the invoices that expire on `expiry_day`.
    pub fn from_expiry_day(expiry_day: u64) -> Self {
        Self::Invoice {
            interval: get_expiry_interval(expiry_day),
        }
    }

    /// Returns the series of all requests that a payer may pay with the tags of `day`.
    pub fn list_payable(day: u64) -> [Self; 3] {
        [
            Self::Standing,
            Self::from_expiry_day(day),
            Self::from_expiry_day(day.saturating_add(MAX_INVOICE_DAY_COUNT + 1)),
        ]
    }

    /// Rule TAG-4: returns how many indexes after the highest used one every device looks up.
    pub fn gap_limit(self) -> u64 {
        match self {
            Self::Head | Self::Return { .. } => 0,
            Self::Standing => 16,
            Self::Invoice { .. } | Self::Sale { .. } => 32,
            Self::Retirement => 1,
        }
    }
}

impl KeyId {
    pub const HEAD: Self = Self {
        series: Series::Head,
        index: 0,
    };

    pub const RETIREMENT: Self = Self {
        series: Series::Retirement,
        index: 0,
    };

    pub fn from_return_key(tag_key: TagKey) -> Self {
        Self {
            series: Series::Return { tag_key },
            index: 0,
        }
    }

    /// Tells whether the key belongs to a series with further indexes.
    pub fn is_request(self) -> bool {
        self.series.gap_limit() > 0
    }

    pub fn derive_tag_key(self, account: &Account) -> TagKey {
        if let Series::Return { tag_key } = self.series {
            return tag_key;
        }
        if let (Self::RETIREMENT, Some(key)) = (self, &account.till_key) {
            return key.secret.derive_retirement_tag_key();
        }
        let parts = [&account.viewing_key.diversifier_key[..], &encode(&self)];
        TagKey(*derive_secret("shardnote 2 light tag key", &parts))
    }

    /// Returns an address whose diversifier is `nonce` and a MAC of `nonce` and this key id.
    pub fn derive_address(self, account: &Account, nonce: AddressNonce) -> Address {
        let diversifier = self.derive_diversifier(account, nonce);
        account
            .viewing_key
            .derive_address(account.shard, diversifier)
    }

    /// Rule TAG-5: tells whether `diversifier` is that of a request with this tag key.
    pub fn matches_diversifier(self, account: &Account, diversifier: Diversifier) -> bool {
        let nonce = diversifier
            .0
            .last_chunk()
            .expect("a diversifier is longer than its nonce");
        self.derive_diversifier(account, *nonce) == diversifier
    }

    pub fn derive_diversifier(self, account: &Account, nonce: AddressNonce) -> Diversifier {
        let parts = [
            &account.viewing_key.diversifier_key[..],
            &nonce,
            &encode(&self),
        ];
        let mut suffix = *derive_secret::<10>("shardnote 2 light diversifier", &parts);
        *suffix
            .last_chunk_mut()
            .expect("a suffix is longer than its nonce") = nonce;
        Diversifier::from_light_suffix(suffix)
    }
}

impl TagId {
    pub fn derive_signing_key(self, account: &Account) -> TagSigningKey {
        let tag_key = self.key.derive_tag_key(account);
        tag_key.derive_signing_key(account.genesis.id(), self.day, self.counter)
    }

    pub fn derive_lookup_key(self, account: &Account) -> LookupKey {
        self.derive_signing_key(account).compute_lookup_key()
    }
}
