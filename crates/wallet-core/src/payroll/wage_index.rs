//! Finds the newest wages of an employee or of an address among all payrolls.

use std::{
    cell::RefCell,
    collections::{HashMap, HashSet},
};

use shardnote_protocol::address::Address;

use super::earlier::{EarlierPayroll, EarlierWage};
use crate::store::EmployeeKey;

/// The wages of one employee in the payroll that has the employee's newest wage.
pub(super) struct NewestWages<'a> {
    payroll_index: usize,
    pub newest: &'a EarlierWage,
    /// The addresses that are current. A later wage replaces a withdrawn one.
    pub by_address: HashMap<&'a Address, &'a EarlierWage>,
}

#[derive(PartialEq, Eq, Hash)]
enum IndexKey<'a> {
    Exact(&'a EmployeeKey),
    Number(&'a str),
    Name(&'a str),
    NameWithoutNumber(&'a str),
}

/// An index of the wages of all payrolls.
pub(super) struct WageIndex<'a> {
    by_employee: HashMap<IndexKey<'a>, NewestWages<'a>>,
    /// The wages of each address with the indexes of their payrolls, oldest first.
    by_address: HashMap<&'a Address, Vec<(usize, &'a EarlierWage)>>,
    payrolls: &'a [EarlierPayroll],
    /// Caches [`Self::has_same_staff`].
    is_same_staff: RefCell<HashMap<[usize; 2], bool>>,
}

fn list_index_keys(key: &EmployeeKey) -> Vec<IndexKey<'_>> {
    use IndexKey::{Exact, Name, NameWithoutNumber, Number};
    match (key.number.as_deref(), key.name.as_deref()) {
        (Some(number), Some(name)) => vec![Exact(key), Number(number), Name(name)],
        (Some(number), None) => vec![Number(number)],
        (None, Some(name)) => vec![Name(name), NameWithoutNumber(name)],
        (None, None) => Vec::new(),
    }
}

/// Tells whether both have a name, and the names have no word in common.
fn has_unrelated_name(key: &EmployeeKey, other_key: &EmployeeKey) -> bool {
    (key.name.as_ref().zip(other_key.name.as_ref())).is_some_and(|(name, other_name)| {
        !(name.split(' ')).any(|word| other_name.split(' ').any(|other_word| other_word == word))
    })
}

impl<'a> WageIndex<'a> {
    pub fn new(payrolls: &'a [EarlierPayroll]) -> Self {
        let mut wages = Vec::new();
        for (payroll_index, payroll) in payrolls.iter().enumerate() {
            wages.extend(payroll.wages.iter().map(|wage| (payroll_index, wage)));
        }
        wages.sort_by_key(|&(index, wage)| (wage.height, index, !wage.is_withdrawn));
        let (mut by_employee, mut by_address) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for (payroll_index, wage) in wages {
            (by_address.entry(&wage.address).or_default()).push((payroll_index, wage));
            for key in list_index_keys(&wage.key) {
                let entry = by_employee.entry(key).or_insert_with(|| NewestWages {
                    payroll_index,
                    newest: wage,
                    by_address: HashMap::new(),
                });
                if entry.payroll_index != payroll_index {
                    entry.by_address.clear();
                } else if entry.newest.is_withdrawn && !wage.is_withdrawn {
                    entry.by_address.retain(|_, other| !other.is_withdrawn);
                } else if wage.is_withdrawn && !entry.newest.is_withdrawn {
                    continue;
                }
                (entry.payroll_index, entry.newest) = (payroll_index, wage);
                entry.by_address.insert(&wage.address, wage);
            }
        }
        Self {
            by_employee,
            by_address,
            payrolls,
            is_same_staff: RefCell::default(),
        }
    }

    /// Tells whether two payrolls share at least half of the addresses of the smaller one.
    fn has_same_staff(&self, payroll_indexes: [usize; 2]) -> bool {
        *(self.is_same_staff.borrow_mut().entry(payroll_indexes)).or_insert_with(|| {
            let [left, right] = payroll_indexes.map(|index| {
                HashSet::<_>::from_iter(self.payrolls[index].wages.iter().map(|wage| &wage.address))
            });
            2 * left.intersection(&right).count() >= left.len().min(right.len())
        })
    }

    /// The numbers identify an employee if both wages have one, and otherwise the names do.
    pub fn find_newest_wages(&self, key: &'a EmployeeKey) -> Option<&NewestWages<'a>> {
        let find = |index_key| self.by_employee.get(&index_key);
        let name = key.name.as_deref();
        let Some(number) = key.number.as_deref() else {
            return find(IndexKey::Name(name?));
        };
        let by_number = match (find(IndexKey::Exact(key)), find(IndexKey::Number(number))) {
            // Two departments, or two rows of one file, can give one number to different persons.
            (Some(exact), Some(other))
                if exact.payroll_index == other.payroll_index
                    || has_unrelated_name(key, &other.newest.key)
                        && !self.has_same_staff([exact.payroll_index, other.payroll_index]) =>
            {
                Some(exact)
            }
            (_, by_number) => by_number,
        };
        let by_name = name.and_then(|name| find(IndexKey::NameWithoutNumber(name)));
        (by_name.into_iter().chain(by_number)).max_by_key(|wages| wages.newest.height)
    }

    /// Returns the wages of `address` with the indexes of their payrolls, oldest first.
    pub fn list_wages(&self, address: &Address) -> &[(usize, &'a EarlierWage)] {
        self.by_address.get(address).map_or(&[], Vec::as_slice)
    }
}
