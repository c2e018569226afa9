//! Tells which refunded wages of a moved wallet its successor has paid.

use std::collections::HashSet;

use serde::Serialize;

use crate::{
    error::Result,
    payment::Payment,
    payroll::{UnpaidWage, list_unpaid_wages},
    spend::Payer,
    status::Direction,
    store::Store,
};

/// The wages that a moved wallet owed at its move.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RefundedWages {
    /// Neither wallet has paid the amount of these to their address.
    pub unpaid: Vec<UnpaidWage>,
    pub repaid: Vec<RepaidWage>,
}

/// A refunded wage whose amount either wallet has since paid to its address. The fields are the keys of its
/// JSON form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RepaidWage {
    #[serde(flatten)]
    pub wage: UnpaidWage,
    /// The id of that payment, which can also be a later wage of the same amount.
    pub new_id: String,
}

fn list_payments_to_payee(store: &Store, wage: &Payment) -> Result<Vec<Payment>> {
    (wage.address()).map_or(Ok(Vec::new()), |address| {
        store.list_live_payments(address, Direction::Outgoing)
    })
}

/// Each later payment of either wallet counts for one wage.
pub(super) async fn list_refunded_wages(payer: &Payer, successor: &Payer) -> Result<RefundedWages> {
    let read = |store: &Store| {
        let mut payments = Vec::new();
        for (refunded, _) in store.list_unpaid_wages()? {
            let mut later = list_payments_to_payee(store, &refunded)?;
            later.retain(|payment| payment.id != refunded.id && payment.height > refunded.height);
            payments.push((refunded, later));
        }
        Ok((payments, list_unpaid_wages(store)?))
    };
    let (payments, wages) = payer.context.read_store(read).await?;
    let match_wages = move |store: &Store| {
        let (mut result, mut matched_parts) = (RefundedWages::default(), HashSet::new());
        for ((refunded, mut candidates), wage) in payments.into_iter().zip(wages) {
            candidates.extend(list_payments_to_payee(store, &refunded)?);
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
