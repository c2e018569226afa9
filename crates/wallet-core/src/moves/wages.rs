//! Tells which refunded wages of a moved wallet its successor has paid.

use std::collections::HashSet;

use serde::Serialize;

use crate::{
    error::Result,
    payroll::{UnpaidWage, list_unpaid_wages},
    spend::Payer,
    status::Direction,
    store::Store,
};

/// The wages that a moved wallet owed at its move.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RefundedWages {
    /// The successor has not paid the amount of these to their address.
    pub unpaid: Vec<UnpaidWage>,
    pub repaid: Vec<RepaidWage>,
}

/// A refunded wage whose amount the successor has paid to its address. The fields are the keys of its
/// JSON form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RepaidWage {
    #[serde(flatten)]
    pub wage: UnpaidWage,
    /// The id of the successor's payment, which can also be a later wage of the same amount.
    pub new_id: String,
}

/// Each payment of `successor` counts for one wage.
pub(super) async fn list_refunded_wages(payer: &Payer, successor: &Payer) -> Result<RefundedWages> {
    let read = |store: &Store| Ok((store.list_unpaid_wages()?, list_unpaid_wages(store)?));
    let (payments, wages) = payer.context.read_store(read).await?;
    let match_wages = move |store: &Store| {
        let (mut result, mut matched_parts) = (RefundedWages::default(), HashSet::new());
        for ((refunded, _), wage) in payments.into_iter().zip(wages) {
            let candidates = match refunded.address() {
                Some(address) => store.list_live_payments(address, Direction::Outgoing)?,
                None => Vec::new(),
            };
            let repayment = candidates.into_iter().find(|payment| {
                payment.amount == refunded.amount
                    && matched_parts.insert((payment.id.clone(), payment.part_index))
            });
            match repayment.map(|payment| payment.id.to_string()) {
                Some(new_id) => result.repaid.push(RepaidWage { wage, new_id }),
                None => result.unpaid.push(wage),
            }
        }
        Ok(result)
    };
    successor.context.read_store(match_wages).await
}
