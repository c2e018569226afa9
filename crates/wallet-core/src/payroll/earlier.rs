//! Reads the wallet's payrolls for a review, with the employees that this directory knows.

use std::collections::{HashMap, HashSet};

use shardnote_protocol::{
    address::Address,
    text::{Memo, PaymentId},
};

use super::comparison::{EmployeeWage, merge_wages};
use crate::{
    error::Result,
    store::{Attempt, Employee, EmployeeKey, Store},
};

/// A payroll with at least one attempted wage.
pub(super) struct EarlierPayroll {
    pub id: PaymentId,
    /// The lowest height of `wages`.
    pub height: u64,
    /// Whether this directory has read the file of the newest revision.
    pub is_file_known: bool,
    pub wages: Vec<EarlierWage>,
}

/// A wage whose attempt has not failed.
pub(super) struct EarlierWage {
    pub employee: Employee,
    pub key: EmployeeKey,
    pub address: Address,
    pub amount: u64,
    pub memo: Memo,
    /// That of the first attempt, because a repayment or a mark does not confirm an address again.
    /// It is `u64::MAX` while no block has the wage.
    pub height: u64,
    pub timestamp_ms: u64,
    pub is_paid: bool,
    /// Whether it was refunded, and an amendment or a cancellation has withdrawn it.
    pub is_withdrawn: bool,
}

impl EarlierWage {
    pub fn to_employee_wage(&self) -> EmployeeWage {
        EmployeeWage {
            line_number: None,
            employee: self.employee.clone(),
            key: self.key.clone(),
            address: self.address.clone(),
            amount: self.amount,
            is_due: false,
        }
    }
}

impl EarlierPayroll {
    /// Returns what the payroll has paid or owes to each employee at each address.
    pub fn sum_wages(&self) -> Vec<EmployeeWage> {
        let wages = self.wages.iter().filter(|wage| !wage.is_withdrawn);
        merge_wages(wages.map(EarlierWage::to_employee_wage))
    }
}

/// Returns all payrolls but the pages of claim codes, oldest first.
pub(super) fn list_earlier_payrolls(store: &Store) -> Result<Vec<EarlierPayroll>> {
    let mut payrolls = Vec::new();
    for id in store.list_wage_payroll_ids()? {
        payrolls.extend(read_payroll(store, id)?);
    }
    payrolls.sort_by_key(|payroll| payroll.height);
    Ok(payrolls)
}

fn read_payroll(store: &Store, id: PaymentId) -> Result<Option<EarlierPayroll>> {
    let history = store.read_payroll_history(&id)?;
    let mut owed_indexes = HashSet::new();
    if history.wages.iter().any(Attempt::is_refunded) {
        let owed_wages = store.list_owed_refunds(&history)?;
        owed_indexes.extend(owed_wages.iter().map(|wage| wage.payment.part_index));
    }
    let mut first_heights = HashMap::new();
    for attempt in store.list_attempts(&id)? {
        if let Some(height) = attempt.height {
            first_heights.entry(attempt.part_index).or_insert(height);
        }
    }
    let employees = store.read_employees(&id, &history.wages)?;
    let convert_wage = |(wage, employee): (&Attempt, Employee)| {
        let payment = Some(&wage.payment).filter(|payment| payment.is_wage())?;
        Some(EarlierWage {
            key: employee.to_key(),
            employee,
            address: payment.address()?.clone(),
            amount: wage.amount,
            memo: wage.memo.clone(),
            height: *first_heights.get(&payment.part_index).unwrap_or(&u64::MAX),
            timestamp_ms: payment.timestamp_ms,
            is_paid: wage.is_paid(),
            is_withdrawn: !wage.is_paid() && !owed_indexes.contains(&payment.part_index),
        })
    };
    let wages = Vec::from_iter(history.wages.iter().zip(employees).filter_map(convert_wage));
    let Some(height) = wages.iter().map(|wage| wage.height).min() else {
        return Ok(None);
    };
    Ok(Some(EarlierPayroll {
        id,
        height,
        is_file_known: store.read_newest_file(&history)?.is_some(),
        wages,
    }))
}
