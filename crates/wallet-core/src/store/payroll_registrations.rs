//! Rule LOCK-10: the ids of the payrolls without a chosen one, and their registrations.

use std::collections::BTreeSet;

use shardnote_protocol::{digest::Digest, text::PaymentId};

use super::{Store, sql::Blob};
use crate::{error::Result, payment::Payment, status::PaymentKind};

const DERIVED_ID_PREFIX: &str = "payroll-";
/// The number of bytes of the rows' digest in a derived payroll id.
const DERIVED_ID_LENGTH: usize = 12;
const REGISTRATION_PREFIX: &str = "start-";

/// Returns the id of a payroll that has no chosen one. `digest` is that of its rows.
pub(crate) fn format_payroll_id(digest: Digest) -> PaymentId {
    let digits = hex::encode(&digest.0[..DERIVED_ID_LENGTH]);
    let id = format!("{DERIVED_ID_PREFIX}{digits}");
    id.parse().expect("32 ASCII characters are a payment id")
}

/// Rule LOCK-10: returns the id of the registration of `payroll_id`, if that is a derived id.
pub(crate) fn derive_registration_id(payroll_id: &PaymentId) -> Option<PaymentId> {
    let text = payroll_id.to_string();
    let digest = hex::decode(text.strip_prefix(DERIVED_ID_PREFIX)?).ok()?;
    let id = format!("{REGISTRATION_PREFIX}{text}").parse().ok();
    id.filter(|_| digest.len() == DERIVED_ID_LENGTH)
}

/// Returns the lowest and the highest id with `prefix`.
pub(super) fn get_id_range(prefix: &str) -> [Blob<PaymentId>; 2] {
    [0, u8::MAX].map(|padding| {
        let get_byte = |index| prefix.as_bytes().get(index).copied().unwrap_or(padding);
        Blob(PaymentId::from_bytes(std::array::from_fn(get_byte)))
    })
}

impl Store<'_> {
    /// Returns the height of the block that saved the registration of `payroll_id`.
    pub(super) fn read_registration_height(&self, payroll_id: &PaymentId) -> Result<Option<u64>> {
        let Some(id) = derive_registration_id(payroll_id) else {
            return Ok(None);
        };
        let sweeps = self.list_saved_sweeps(&id.to_string())?;
        Ok(sweeps.first().and_then(|sweep| sweep.height))
    }

    /// Rule LOCK-10: returns the ids of the payrolls with a saved registration, oldest first.
    pub(crate) fn list_registered_payrolls(&self) -> Result<Vec<PaymentId>> {
        let registrations = self.list_saved_sweeps(REGISTRATION_PREFIX)?.into_iter();
        let ids = registrations.filter_map(|Payment { id, .. }| {
            let payroll_id = id.to_string()[REGISTRATION_PREFIX.len()..].parse().ok()?;
            (derive_registration_id(&payroll_id) == Some(id)).then_some(payroll_id)
        });
        Ok(ids.collect())
    }

    /// Returns the ids of the payrolls of which the ledger has a registration, a revision or a wage.
    pub(crate) fn list_started_payrolls(&self) -> Result<BTreeSet<PaymentId>> {
        let ids = self.sql.query_rows(
            "SELECT id FROM payroll_revisions UNION
             SELECT id FROM payments WHERE id IS NOT NULL AND part_index > 0 AND status != 'failed'",
            &[],
            |row| row.get_blob(0),
        )?;
        Ok(ids
            .into_iter()
            .chain(self.list_registered_payrolls()?)
            .collect())
    }

    /// Returns the saved sweeps whose id starts with `prefix`, oldest first.
    pub(super) fn list_saved_sweeps(&self, prefix: &str) -> Result<Vec<Payment>> {
        let mut sweeps = self.list_saved_by_prefix(prefix)?;
        sweeps.retain(|sweep| sweep.kind == PaymentKind::Sweep);
        Ok(sweeps)
    }

    /// Returns the wallet's own saved payments whose id starts with `prefix`, oldest first.
    pub(super) fn list_saved_by_prefix(&self, prefix: &str) -> Result<Vec<Payment>> {
        let [first_id, last_id] = get_id_range(prefix);
        let mut payments: Vec<Payment> = self.sql.query_rows(
            "SELECT payment FROM payments WHERE id IS NOT NULL AND id >= ?1 AND id <= ?2",
            &[&first_id, &last_id],
            |row| row.get_blob(0),
        )?;
        payments.retain(|payment| payment.height.is_some());
        payments.sort_by_key(|payment| payment.height);
        Ok(payments)
    }
}
