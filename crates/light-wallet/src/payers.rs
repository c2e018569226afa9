//! Rule HEAD-8: the wallet's standing requests as its mnemonic recovers them, with their payers' names.
//!
//! The address of a payment shows its tag key, and so its request. A name is in no payment, so the
//! wallet's next heads carry it in the unused bytes of their memos.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    address::Address,
    note::Nullifier,
    request::{PaymentUri, RequestKind},
    text::PaymentId,
};
use shardnote_wallet_core::{
    account::Account,
    error::{Result, WalletError},
    order_tag::get_order_tag,
    orders::derive_order_diversifier,
    store::{Store, sql::Blob},
};

use crate::{
    head::NameRecords,
    keys::{KeyId, Series},
    plan::Holdings,
    state::{MAX_USED_DAY, read_unused_index},
};

/// Identifies a standing request on every device.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct PayerId {
    index: u16,
    /// The start of the order tag, which distinguishes the requests that share a tag key.
    tag_prefix: [u8; 2],
}

/// A standing request.
#[derive(Clone, PartialEq, Eq)]
pub struct Payer {
    /// The index of its tag key.
    pub index: u16,
    pub name: Option<PaymentId>,
    /// Whether a restore recovers `name`.
    pub is_name_saved: bool,
    pub request: PaymentUri,
}

shardnote_protocol::impl_redacted_debug!(Payer);

/// A snapshot of the names, and of the tag keys that may have been issued.
pub struct PayerDirectory<'a> {
    account: &'a Account,
    max_index: u16,
    names: BTreeMap<PayerId, (PaymentId, bool)>,
}

impl PayerId {
    fn key(self) -> KeyId {
        KeyId {
            series: Series::Standing,
            index: self.index.into(),
        }
    }
}

impl<'a> PayerDirectory<'a> {
    pub fn read(store: &Store<'a>) -> Result<Self> {
        let gap_start = read_unused_index(store, Series::Standing, MAX_USED_DAY)?;
        let names = store.sql.query_rows(
            "SELECT payer_id, name, is_saved FROM light_payer_names",
            &[],
            |row| {
                Ok((
                    row.get_blob(0)?,
                    (row.get_blob(1)?, row.get::<u64>(2)? != 0),
                ))
            },
        )?;
        Ok(Self {
            account: store.account,
            max_index: u16::try_from(gap_start + Series::Standing.gap_limit()).unwrap_or(u16::MAX),
            names: names.into_iter().collect(),
        })
    }

    /// Returns `None` unless `address` is that of one of the wallet's standing requests.
    pub fn find_payer(&self, address: &Address) -> Option<Payer> {
        Some(self.build_payer(self.find_id(address)?, address.clone()))
    }

    /// Returns the requests that have a name or a payment, in the order of their tag keys.
    pub fn list_payers(&self, store: &Store) -> Result<Vec<Payer>> {
        let mut addresses = BTreeMap::new();
        for (&id, (name, _)) in &self.names {
            let request = self.build_request(id, self.account.derive_default_address());
            let nonce = get_order_tag(&derive_order_diversifier(self.account, name, &request));
            // Otherwise the request has been renamed, and a payment has its address.
            if nonce.starts_with(&id.tag_prefix) {
                addresses.insert(id, id.key().derive_address(self.account, nonce));
            }
        }
        let paid_addresses: Vec<Address> = store.sql.query_rows(
            "SELECT DISTINCT address FROM payments WHERE id IS NULL AND address IS NOT NULL",
            &[],
            |row| row.get_blob(0),
        )?;
        addresses.extend(
            (paid_addresses.into_iter())
                .filter_map(|address| Some((self.find_id(&address)?, address))),
        );
        Ok((addresses.into_iter())
            .map(|(id, address)| self.build_payer(id, address))
            .collect())
    }

    /// Returns the number of names that a restore would lack.
    pub fn count_unsaved_names(&self) -> usize {
        self.names
            .values()
            .filter(|(_, is_saved)| !is_saved)
            .count()
    }

    /// Names the standing request with `address`. Unless it has been paid, `name` must be its id.
    pub fn write_name(&self, store: &Store, address: &Address, name: &PaymentId) -> Result<()> {
        if *name == PaymentId::default() {
            return Err(WalletError::EmptyPaymentId);
        }
        let id = self.find_id(address).ok_or(WalletError::UnknownRequest)?;
        store.sql.execute_statement(
            "INSERT INTO light_payer_names VALUES (?1, ?2, FALSE)
             ON CONFLICT DO UPDATE SET name = ?2, is_saved = FALSE WHERE name != ?2",
            &[&Blob(id), &Blob(name)],
        )
    }

    fn find_id(&self, address: &Address) -> Option<PayerId> {
        let [first, second, ..] = get_order_tag(&address.diversifier);
        let ids = (0..=self.max_index).map(|index| PayerId {
            index,
            tag_prefix: [first, second],
        });
        ids.into_iter().find(|id| {
            id.key()
                .matches_diversifier(self.account, address.diversifier)
        })
    }

    fn build_request(&self, id: PayerId, address: Address) -> PaymentUri {
        PaymentUri {
            kind: RequestKind::Standing,
            tag_key: Some(id.key().derive_tag_key(self.account)),
            ..PaymentUri::from_address(address)
        }
    }

    fn build_payer(&self, id: PayerId, address: Address) -> Payer {
        let name = self.names.get(&id);
        Payer {
            index: id.index,
            name: name.map(|(name, _)| name.clone()),
            is_name_saved: name.is_some_and(|&(_, is_saved)| is_saved),
            request: self.build_request(id, address),
        }
    }
}

/// Returns the inputs besides the head of a merge that has room for names: the largest note, if any.
pub fn select_name_inputs(store: &Store) -> Result<Vec<Nullifier>> {
    Ok(Holdings::read(store, Some(1))?.nullifiers)
}

/// Returns as many unsaved names as fit, oldest first, or `None` if there are none.
pub(crate) fn encode_unsaved_names(store: &Store) -> Result<Option<NameRecords>> {
    let names: Vec<(PayerId, PaymentId)> = store.sql.query_rows(
        "SELECT payer_id, name FROM light_payer_names WHERE NOT is_saved ORDER BY rowid",
        &[],
        |row| Ok((row.get_blob(0)?, row.get_blob(1)?)),
    )?;
    let mut records: NameRecords = [0; _];
    let mut free_bytes = records.as_mut_slice();
    for (id, name) in &names {
        let text = name
            .as_bytes()
            .split(|&byte| byte == 0)
            .next()
            .unwrap_or_default();
        let mut record =
            borsh::to_vec(&(text.len() as u8, id)).expect("a vector accepts every write");
        record.extend(text);
        if let Some(bytes) = free_bytes.split_off_mut(..record.len()) {
            bytes.copy_from_slice(&record);
        }
    }
    Ok((!names.is_empty()).then_some(records))
}

/// Stores the names of a head. A name that this device has changed since stays unsaved.
pub(crate) fn apply_name_records(store: &Store, mut records: &[u8]) -> Result<()> {
    while let Ok((length @ 1.., id)) = <(u8, PayerId)>::deserialize(&mut records)
        && let Some(text) = records.split_off(..usize::from(length))
    {
        let name = PaymentId::from_bytes(std::array::from_fn(|index| {
            text.get(index).copied().unwrap_or(0)
        }));
        store.sql.execute_statement(
            "INSERT INTO light_payer_names VALUES (?1, ?2, TRUE)
             ON CONFLICT DO UPDATE SET name = ?2, is_saved = TRUE WHERE is_saved OR name = ?2",
            &[&Blob(id), &Blob(name)],
        )?;
    }
    Ok(())
}
