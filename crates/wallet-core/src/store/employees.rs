//! The name and number of each wage's employee. They are not on the ledger.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use shardnote_protocol::{digest::Digest, text::PaymentId};
use utoipa::ToSchema;

use super::{Store, sql::Blob};
use crate::{
    error::Result, payment::Payment, revision::compute_wage_digest, spreadsheet::escape_text,
};

/// A spreadsheet displays a longer integer with an exponent.
const MAX_PLAIN_DIGIT_COUNT: usize = 11;

/// The payee of a wage, as the employer's file has it. An unknown field is empty, and JSON omits it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize, ToSchema)]
pub struct Employee {
    #[serde(
        rename = "employee_name",
        default,
        skip_serializing_if = "String::is_empty"
    )]
    pub name: String,
    #[serde(
        rename = "employee_number",
        default,
        skip_serializing_if = "String::is_empty"
    )]
    pub number: String,
}

shardnote_protocol::impl_redacted_debug!(Employee);

impl Employee {
    pub fn is_unknown(&self) -> bool {
        self.name.is_empty() && self.number.is_empty()
    }

    /// Returns `number` as a cell. An integer that a spreadsheet keeps unchanged gets no apostrophe,
    /// so that it can be joined with the payroll's file.
    pub(crate) fn format_number_cell(&self) -> String {
        let is_plain = self.number.len() <= MAX_PLAIN_DIGIT_COUNT
            && (self.number.parse::<u64>()).is_ok_and(|number| number.to_string() == self.number);
        match is_plain {
            true => self.number.clone(),
            false => escape_text(&self.number),
        }
    }
}

impl Store<'_> {
    /// Stores the employee of each wage digest of the payroll `id`. It replaces a stored one only if
    /// `replaces_stored`, and never with an unknown one.
    pub(crate) fn record_employees<'a>(
        &self,
        id: &PaymentId,
        wages: impl Iterator<Item = (&'a Digest, &'a Employee)>,
        replaces_stored: bool,
    ) -> Result<()> {
        let mut groups = HashMap::<_, Vec<_>>::new();
        wages.for_each(|(digest, employee)| groups.entry(digest).or_default().push(employee));
        groups.retain(|_, employees| !employees.iter().all(|employee| employee.is_unknown()));
        let sql = match replaces_stored {
            true => "INSERT OR REPLACE INTO wage_employees VALUES (?1, ?2, ?3)",
            false => "INSERT OR IGNORE INTO wage_employees VALUES (?1, ?2, ?3)",
        };
        groups.into_iter().try_for_each(|(digest, employees)| {
            (self.sql).execute_statement(sql, &[&Blob(id), &Blob(digest), &Blob(employees)])
        })
    }

    /// Returns the employee of `payment`, which is unknown unless that is a wage of a file that this
    /// directory has read. Equal wages match in the order of their part indexes.
    pub(crate) fn read_employee(&self, payment: &Payment) -> Result<Employee> {
        let Some(address) = payment.address().filter(|_| payment.is_wage()) else {
            return Ok(Employee::default());
        };
        let mut wage = (payment.amount, payment.memo.clone());
        let list_attempts = || -> Result<Vec<Payment>> {
            let mut attempts = self.list_wages_to_address(address)?;
            attempts.retain(|attempt| attempt.id == payment.id && !attempt.is_paid_otherwise());
            Ok(attempts)
        };
        if payment.is_paid_otherwise()
            && let Some(refunded) =
                (list_attempts()?.into_iter()).rfind(|other| other.part_index == payment.part_index)
        {
            wage = (refunded.amount, refunded.memo);
        }
        let employees: Option<Vec<Employee>> = self.sql.query_first_row(
            "SELECT employees FROM wage_employees WHERE id = ?1 AND wage_digest = ?2",
            &[
                &Blob(&payment.id),
                &Blob(compute_wage_digest(address, wage.0, &wage.1)),
            ],
            |row| row.get_blob(0),
        )?;
        let (employees, mut earlier_indexes) = (employees.unwrap_or_default(), Vec::new());
        if employees.len() > 1 {
            let equal_wages = (list_attempts()?.into_iter())
                .filter(|other| (other.amount, &other.memo) == (wage.0, &wage.1));
            earlier_indexes.extend(equal_wages.map(|other| other.part_index));
            earlier_indexes.retain(|&part_index| part_index < payment.part_index);
            earlier_indexes.sort_unstable();
            earlier_indexes.dedup();
        }
        Ok(employees
            .into_iter()
            .nth(earlier_indexes.len())
            .unwrap_or_default())
    }
}
