//! The name and number of each wage's employee. They are not on the ledger.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use shardnote_protocol::{address::Address, digest::Digest, text::PaymentId};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};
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

    fn list_identifiers(&self) -> impl Iterator<Item = String> {
        [&self.number, &self.name]
            .into_iter()
            .filter_map(|text| fold_text(text))
    }

    /// The numbers decide if both are known, and otherwise the names.
    fn is_same_person(&self, other: &Self) -> bool {
        match (fold_text(&self.number), fold_text(&other.number)) {
            (Some(number), Some(other_number)) => number == other_number,
            _ => fold_text(&self.name).is_some_and(|name| Some(name) == fold_text(&other.name)),
        }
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

    /// Lets [`Self::list_employee_wages`] find the wages of `employee` at `address`.
    pub(crate) fn index_employee(&self, employee: &Employee, address: &Address) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO employee_addresses VALUES (?1, ?2)";
        (employee.list_identifiers()).try_for_each(|identifier| {
            self.sql
                .execute_statement(sql, &[&identifier, &Blob(address)])
        })
    }

    /// Returns the paid wages of `employee` in all payrolls, oldest first. One may appear twice.
    pub(crate) fn list_employee_wages(&self, employee: &Employee) -> Result<Vec<Payment>> {
        let mut wages = Vec::new();
        for identifier in employee.list_identifiers() {
            let sql = "SELECT address FROM employee_addresses WHERE identifier = ?1";
            for address in self
                .sql
                .query_rows(sql, &[&identifier], |row| row.get_blob::<Address>(0))?
            {
                for wage in self.list_wages_to_address(&address)? {
                    if wage.status.is_live()
                        && wage.amount > 0
                        && self.read_employee(&wage)?.is_same_person(employee)
                    {
                        wages.push(wage);
                    }
                }
            }
        }
        wages.sort_by_key(|wage| wage.height.unwrap_or(u64::MAX));
        Ok(wages)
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
