//! The name and number of each wage's employee. They are not on the ledger.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use shardnote_protocol::{address::Address, digest::Digest, text::PaymentId};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};
use utoipa::ToSchema;

use super::{Attempt, Store, sql::Blob};
use crate::{error::Result, payment::Payment, revision::compute_wage_digest};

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

/// The fields of an [`Employee`] after [`fold_text`].
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct EmployeeKey {
    pub number: Option<String>,
    pub name: Option<String>,
}

shardnote_protocol::impl_redacted_debug!(Employee);

/// Ignores letter case, accents, punctuation, the order of words, and the leading zeros that a spreadsheet removes.
pub(crate) fn fold_text(text: &str) -> Option<String> {
    let text = text
        .nfkd()
        .filter(|&character| !is_combining_mark(character))
        .flat_map(char::to_lowercase)
        .collect::<String>();
    let mut words: Vec<_> = (text.split(|character: char| !character.is_alphanumeric()))
        .filter(|word| !word.is_empty())
        .map(|word| word.trim_start_matches('0'))
        .collect();
    if !text.contains(char::is_numeric) {
        words.sort_unstable();
    }
    (!words.is_empty()).then(|| words.join(" "))
}

impl Employee {
    pub fn is_unknown(&self) -> bool {
        self.name.is_empty() && self.number.is_empty()
    }

    pub(crate) fn to_key(&self) -> EmployeeKey {
        EmployeeKey {
            number: fold_text(&self.number),
            name: fold_text(&self.name),
        }
    }
}

impl EmployeeKey {
    pub fn is_unknown(&self) -> bool {
        self.select_identifier().is_none()
    }

    /// Returns the number, or else the name.
    pub fn select_identifier(&self) -> Option<&String> {
        self.number.as_ref().or(self.name.as_ref())
    }

    /// Tells whether both have a number or both have a name, so that two persons would differ.
    pub fn is_comparable(&self, other: &Self) -> bool {
        self.number.is_some() && other.number.is_some()
            || self.name.is_some() && other.name.is_some()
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

    /// Records that a file has listed `employee` at `address`.
    pub(crate) fn index_employee(&self, employee: &Employee, address: &Address) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO employee_addresses VALUES (?1, ?2)";
        let EmployeeKey { number, name } = employee.to_key();
        (number.into_iter().chain(name)).try_for_each(|identifier| {
            self.sql
                .execute_statement(sql, &[&identifier, &Blob(address)])
        })
    }

    /// Tells whether any file has listed the folded number or name `identifier` at another address.
    pub(crate) fn has_other_listed_address(
        &self,
        identifier: &String,
        address: &Address,
    ) -> Result<bool> {
        let sql = "SELECT 1 FROM employee_addresses WHERE identifier = ?1 AND address != ?2";
        self.sql.has_row(sql, &[identifier, &Blob(address)])
    }

    /// Returns the employees of the wages of the payroll `id` with `wage_digest`, in the order of their file.
    pub(crate) fn read_digest_employees(
        &self,
        id: &PaymentId,
        wage_digest: &Digest,
    ) -> Result<Vec<Employee>> {
        let employees = self.sql.query_first_row(
            "SELECT employees FROM wage_employees WHERE id = ?1 AND wage_digest = ?2",
            &[&Blob(id), &Blob(wage_digest)],
            |row| row.get_blob(0),
        )?;
        Ok(employees.unwrap_or_default())
    }

    /// Like [`Self::read_employee`], for all `wages` of the payroll `id` in the order of their part indexes.
    pub(crate) fn read_employees(
        &self,
        id: &PaymentId,
        wages: &[Attempt],
    ) -> Result<Vec<Employee>> {
        let groups = self.sql.query_rows(
            "SELECT wage_digest, employees FROM wage_employees WHERE id = ?1",
            &[&Blob(id)],
            |row| {
                Ok((
                    row.get_blob(0)?,
                    row.get_blob::<Vec<Employee>>(1)?.into_iter(),
                ))
            },
        )?;
        let mut groups = HashMap::<Digest, _>::from_iter(groups);
        let mut take_employee = |wage: &Attempt| groups.get_mut(&wage.compute_digest()?)?.next();
        Ok((wages
            .iter()
            .map(|wage| take_employee(wage).unwrap_or_default()))
        .collect())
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
        let wage_digest = compute_wage_digest(address, wage.0, &wage.1);
        let employees = self.read_digest_employees(&payment.id, &wage_digest)?;
        let mut earlier_indexes = Vec::new();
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
