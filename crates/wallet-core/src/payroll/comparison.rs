//! Pairs the employees of a payroll with those of an earlier one.

use std::collections::HashMap;

use serde::Serialize;
use shardnote_protocol::{address::Address, amount::Amount, chain::NetworkId};
use utoipa::ToSchema;

use crate::{
    payment::Payee,
    store::{Employee, EmployeeKey},
};

/// A shifted decimal mark changes a wage by a factor of at least 10, and a raise by far less than this.
const MIN_OUTLIER_RATIO: u64 = 5;

/// What one payroll pays to one employee at one address. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct ReviewedWage {
    /// The first line with the employee. A leaver has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<u64>,
    #[serde(flatten)]
    pub employee: Employee,
    /// The abbreviated address.
    pub to: String,
    pub amount: Amount,
}

/// A wage for a known name or number at another address than that of the employee's newest wage.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct ChangedAddress {
    #[serde(flatten)]
    pub wage: ReviewedWage,
    pub previous_to: String,
}

/// A wage that is far from the employee's recent ones, or far above every wage if the employee is new.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct Outlier {
    #[serde(flatten)]
    pub wage: ReviewedWage,
    /// The employee's previous wage, or for a new employee the highest one of the earlier payroll.
    pub previous_amount: Amount,
}

shardnote_protocol::impl_redacted_debug!(ReviewedWage, ChangedAddress, Outlier);

/// The sum of one payroll's wages with one employee and address.
pub(super) struct EmployeeWage {
    pub line_number: Option<u64>,
    pub employee: Employee,
    pub key: EmployeeKey,
    pub address: Address,
    pub amount: u64,
    pub is_due: bool,
}

/// The fields that identify an employee, folded. An unknown one is `None`.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Key<'a> {
    number: Option<&'a str>,
    name: Option<&'a str>,
    address: Option<&'a Address>,
}

impl EmployeeWage {
    fn build_key(&self) -> Key<'_> {
        Key {
            number: self.key.number.as_deref(),
            name: self.key.name.as_deref(),
            address: Some(&self.address),
        }
    }

    pub fn describe(&self, network_id: &NetworkId) -> ReviewedWage {
        ReviewedWage {
            line: self.line_number,
            employee: self.employee.clone(),
            to: Payee::Private(self.address.clone()).to_text(network_id, true),
            amount: Amount(self.amount),
        }
    }
}

/// Adds up the `wages` that have one employee and address, and keeps their order.
pub(super) fn merge_wages(wages: impl IntoIterator<Item = EmployeeWage>) -> Vec<EmployeeWage> {
    let (mut merged, mut indexes) = (Vec::<EmployeeWage>::new(), HashMap::new());
    for wage in wages {
        let index = *indexes
            .entry((wage.key.clone(), wage.address.clone()))
            .or_insert(merged.len());
        match merged.get_mut(index) {
            Some(first) => {
                first.amount = first.amount.saturating_add(wage.amount);
                first.is_due |= wage.is_due;
            }
            None => merged.push(wage),
        }
    }
    merged
}

/// Returns, for each of `wages`, the index of the same employee in `previous_wages`.
///
/// The stronger evidence pairs first, so namesakes who keep their addresses pair correctly, and two
/// employees who swap addresses both show a change. An employee with a further address pairs again.
pub(super) fn pair_employees(
    wages: &[EmployeeWage],
    previous_wages: &[EmployeeWage],
) -> Vec<Option<usize>> {
    // Which of the number, the name and the address must be equal, and whether a paired wage pairs again.
    const PASSES: [([bool; 3], bool); 7] = [
        ([true, false, true], false),
        ([true, false, false], false),
        ([false, true, true], false),
        ([false, true, false], false),
        ([false, false, true], false),
        ([true, false, false], true),
        ([false, true, false], true),
    ];
    let [keys, previous_keys] = [wages, previous_wages]
        .map(|wages| Vec::from_iter(wages.iter().map(EmployeeWage::build_key)));
    let (mut pairs, mut is_paired) = (vec![None; wages.len()], vec![false; previous_wages.len()]);
    for (fields, pairs_again) in PASSES {
        let mut candidates = HashMap::<_, Vec<_>>::new();
        for (index, key) in previous_keys.iter().enumerate().rev() {
            if (pairs_again || !is_paired[index])
                && let Some(key) = key.select_fields(fields)
            {
                candidates.entry(key).or_default().push(index);
            }
        }
        for (key, pair) in keys
            .iter()
            .zip(&mut pairs)
            .filter(|(_, pair)| pair.is_none())
        {
            let Some(indexes) = key
                .select_fields(fields)
                .and_then(|key| candidates.get_mut(&key))
            else {
                continue;
            };
            // Another number shows a namesake of an employee who stays, or a successor at one address.
            let is_compatible = |index: usize| {
                fields[0] || key.number.is_none() || previous_keys[index].number.is_none()
            };
            *pair = match pairs_again {
                true => indexes
                    .last()
                    .copied()
                    .filter(|&index| is_compatible(index)),
                false => indexes.pop_if(|index| fields[1] || is_compatible(*index)),
            };
            pair.iter().for_each(|&index| is_paired[index] = true);
        }
    }
    pairs
}

impl Key<'_> {
    /// Returns `None` if a selected field is unknown.
    fn select_fields(&self, [has_number, has_name, has_address]: [bool; 3]) -> Option<Self> {
        let select = |field: Option<_>, is_selected| match is_selected {
            true => field.map(Some),
            false => Some(None),
        };
        Some(Self {
            number: select(self.number, has_number)?,
            name: select(self.name, has_name)?,
            address: self.address.filter(|_| has_address),
        })
    }
}

pub(super) fn is_far_above(amount: u64, other_amount: u64) -> bool {
    amount / MIN_OUTLIER_RATIO >= other_amount
}
