//! The splits of a payroll, which show its run to other copies before it has paid a wage.
//!
//! What a split shows is in its payment id, because every release keeps that in the history.

use shardnote_protocol::{digest::Digest, text::PaymentId};

use super::{Store, sql::Blob};
use crate::{
    error::Result,
    payment::{Payment, derive_opening_id},
    status::PaymentKind,
};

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

fn derive_split_prefix(payroll_id: &PaymentId) -> String {
    hex::encode(&Digest::from_value("shardnote 2 payroll split id", payroll_id).0[..6])
}

/// A saved split of a payroll.
pub(crate) struct Split {
    pub payment: Payment,
    /// That of the run that made it. An opening and a registration have none.
    pub wage_count: Option<usize>,
}

impl Store<'_> {
    /// Rule LOCK-6: draws an id that holds a digest of `payroll_id` and the wage count of its run.
    pub(crate) fn generate_split_id(&self, payroll_id: &PaymentId) -> Result<PaymentId> {
        let wage_count = self.read_accepted_wage_count(payroll_id)?.unwrap_or(0);
        let nonce = hex::encode(rand::random::<[u8; 6]>());
        let id = format!("{}{wage_count:08x}{nonce}", derive_split_prefix(payroll_id));
        Ok(id.parse().expect("32 hexadecimal digits are a payment id"))
    }

    /// Returns the saved splits of `payroll_id`. Those with a wage count are last, oldest first.
    pub(crate) fn list_splits(&self, payroll_id: &PaymentId) -> Result<Vec<Split>> {
        let prefixes = (derive_registration_id(payroll_id).into_iter())
            .chain([derive_opening_id(payroll_id)])
            .map(|id| id.to_string())
            .chain([derive_split_prefix(payroll_id)]);
        let mut splits = Vec::new();
        for prefix in prefixes {
            for payment in self.list_saved_sweeps(&prefix)? {
                let wage_count = (payment.id.to_string().get(prefix.len()..prefix.len() + 8))
                    .and_then(|digits| usize::from_str_radix(digits, 16).ok())
                    .filter(|&wage_count| wage_count > 0);
                splits.push(Split {
                    payment,
                    wage_count,
                });
            }
        }
        Ok(splits)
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

    /// Returns the saved sweeps whose id starts with `prefix`, oldest first.
    fn list_saved_sweeps(&self, prefix: &str) -> Result<Vec<Payment>> {
        let [first_id, last_id] = [0, u8::MAX].map(|padding| {
            let get_byte = |index| prefix.as_bytes().get(index).copied().unwrap_or(padding);
            Blob(PaymentId::from_bytes(std::array::from_fn(get_byte)))
        });
        let mut sweeps: Vec<Payment> = self.sql.query_rows(
            "SELECT payment FROM payments WHERE id IS NOT NULL AND id >= ?1 AND id <= ?2",
            &[&first_id, &last_id],
            |row| row.get_blob(0),
        )?;
        sweeps.retain(|sweep| sweep.kind == PaymentKind::Sweep && sweep.height.is_some());
        sweeps.sort_by_key(|sweep| sweep.height);
        Ok(sweeps)
    }
}
