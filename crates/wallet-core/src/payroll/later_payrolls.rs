//! Compares the file of a payroll that has run before with the payrolls that have followed it.
//!
//! That file is older than those payrolls, so it does not show that an address is still current. A later
//! wage counts as the employee's unless a name or a number shows that it is not. Between files
//! without either, only the addresses identify the employees.

use std::collections::{HashMap, HashSet};

use shardnote_protocol::{address::Address, text::PaymentId};

use super::{
    comparison::EmployeeWage,
    earlier::{EarlierPayroll, EarlierWage},
};
use crate::store::EmployeeKey;

/// The other payrolls with a wage after some height.
pub(super) struct LaterPayrolls<'a> {
    /// Newest first.
    payrolls: Vec<LaterPayroll<'a>>,
    /// The employees under which this directory knows the addresses of the file's own payroll.
    stored_keys: HashMap<&'a Address, HashSet<&'a EmployeeKey>>,
}

#[derive(Default)]
struct LaterPayroll<'a> {
    /// Whether its file names nobody, and has none of the addresses of the compared file.
    is_other_unnamed_group: bool,
    employees: EmployeeSet<'a>,
    /// It lacks the withdrawn wages.
    by_address: HashMap<&'a Address, EmployeeSet<'a>>,
}

#[derive(Default)]
struct EmployeeSet<'a> {
    numbers: HashSet<&'a String>,
    names: HashSet<&'a String>,
    /// One key for each combination of known fields.
    sample_keys: HashMap<(bool, bool), &'a EmployeeKey>,
}

impl<'a> EmployeeSet<'a> {
    fn insert_key(&mut self, key: &'a EmployeeKey) {
        self.numbers.extend(&key.number);
        self.names.extend(&key.name);
        (self.sample_keys).insert((key.number.is_some(), key.name.is_some()), key);
    }

    /// Tells whether a member shares a field with one of the `keys` of an employee, or is comparable with none.
    fn may_contain(&self, keys: &[&EmployeeKey]) -> bool {
        let has_shared_field = |key: &&EmployeeKey| {
            (key.number.iter()).any(|number| self.numbers.contains(number))
                || key.name.iter().any(|name| self.names.contains(name))
        };
        keys.iter().any(has_shared_field)
            || (self.sample_keys.values())
                .any(|sample| !keys.iter().any(|key| key.is_comparable(sample)))
    }
}

impl<'a> LaterPayroll<'a> {
    fn new(later: &'a EarlierPayroll, file_addresses: &HashSet<&Address>) -> Self {
        let is_unrelated =
            |wage: &EarlierWage| wage.key.is_unknown() && !file_addresses.contains(&wage.address);
        let mut payroll = Self {
            is_other_unnamed_group: later.is_file_known && later.wages.iter().all(is_unrelated),
            ..Self::default()
        };
        for wage in &later.wages {
            payroll.employees.insert_key(&wage.key);
            if !wage.is_withdrawn {
                (payroll.by_address.entry(&wage.address).or_default()).insert_key(&wage.key);
            }
        }
        payroll
    }

    fn has_wage_at(&self, address: &Address, keys: &[&EmployeeKey]) -> bool {
        (self.by_address.get(address)).is_some_and(|employees| employees.may_contain(keys))
    }
}

/// Returns the `payrolls` besides `id` that have first attempted a wage after `height`, oldest first.
pub(super) fn list_later_payrolls<'a>(
    payrolls: &'a [EarlierPayroll],
    id: &PaymentId,
    height: Option<u64>,
) -> Vec<&'a EarlierPayroll> {
    let is_later = |wage: &EarlierWage| height.is_some_and(|height| wage.height > height);
    (payrolls.iter())
        .filter(|payroll| payroll.id != *id && payroll.wages.iter().any(is_later))
        .collect()
}

impl<'a> LaterPayrolls<'a> {
    /// `first_height` is that of the first run of `id`, or `None` if it has had none. `wages` are those of its file.
    pub fn new(
        payrolls: &'a [EarlierPayroll],
        id: &PaymentId,
        first_height: Option<u64>,
        wages: &[EmployeeWage],
    ) -> Self {
        let addresses = HashSet::from_iter(wages.iter().map(|wage| &wage.address));
        let mut stored_keys = HashMap::<_, HashSet<_>>::new();
        let own_payroll = payrolls.iter().find(|payroll| payroll.id == *id);
        for wage in own_payroll.iter().flat_map(|payroll| &payroll.wages) {
            (stored_keys.entry(&wage.address).or_default()).insert(&wage.key);
        }
        let later_payrolls = list_later_payrolls(payrolls, id, first_height).into_iter();
        Self {
            payrolls: Vec::from_iter(
                (later_payrolls.rev()).map(|payroll| LaterPayroll::new(payroll, &addresses)),
            ),
            stored_keys,
        }
    }

    /// Tells whether the newest payroll that may have the employee of `wage` has not paid its address.
    pub fn may_have_replaced_address(&self, wage: &EmployeeWage) -> bool {
        // No digest covers the names, so the file can have other ones than at its first run.
        let keys = match self.stored_keys.get(&wage.address) {
            Some(stored_keys) if !stored_keys.contains(&wage.key) => {
                Vec::from_iter(stored_keys.iter().copied().chain([&wage.key]))
            }
            _ => vec![&wage.key],
        };
        let is_unnamed = keys.iter().all(|key| key.is_unknown());
        (self.payrolls.iter())
            .filter(|payroll| !(is_unnamed && payroll.is_other_unnamed_group))
            .find(|payroll| payroll.employees.may_contain(&keys))
            .is_some_and(|payroll| !payroll.has_wage_at(&wage.address, &keys))
    }
}
