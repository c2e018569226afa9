//! Decides for each due wage whether its address is current, has changed, or cannot be checked.

use std::collections::{HashMap, HashSet};

use serde::Serialize;
use shardnote_protocol::address::Address;
use utoipa::ToSchema;

use super::{
    comparison::EmployeeWage,
    earlier::{EarlierPayroll, EarlierWage},
    inheritance::EmployeeAddresses,
    later_payrolls::LaterPayrolls,
    matching::{Matching, PayrollFile},
    wage_index::WageIndex,
};
use crate::{
    error::{Result, UncheckedCause},
    store::{EmployeeKey, Store},
};

/// The due wages whose addresses may have changed unnoticed, for one cause.
#[derive(Clone, PartialEq, Eq, Serialize, ToSchema)]
pub struct UncheckedWages {
    pub cause: UncheckedCause,
    pub lines: Vec<u64>,
}

/// The result for one due wage.
pub(super) enum AddressCheck<'a> {
    /// The address is the employee's newest one, or the employee is new.
    Current,
    /// It has the employee's newest wage.
    Changed(&'a EarlierWage),
    Unchecked(UncheckedCause),
}

/// The wages of a file beside those of the payroll that it is compared with.
pub(super) struct PairedWages<'a> {
    pub wages: &'a [EmployeeWage],
    /// For each of `wages`, the wage of the same employee in the previous payroll.
    pub previous_wages: Vec<Option<&'a EmployeeWage>>,
    /// The wages of the previous payroll without a pair, and the refunded ones that the file withdraws.
    pub missing_wages: Vec<&'a EmployeeWage>,
    /// Whether [`list_unread_payrolls`] has any.
    pub has_unknown_leaver: bool,
}

/// What is known of the whole file before its rows are checked.
struct AddressChecker<'a> {
    index: &'a WageIndex<'a>,
    has_unread_names: bool,
    /// The previous and the present amount of each wage for which they differ.
    amount_changes: HashSet<(u64, u64)>,
    missing_amounts: HashSet<u64>,
    /// One key of a missing wage for each combination of known fields.
    missing_keys: Vec<&'a EmployeeKey>,
    /// Whether the previous payroll has at least half of the wages.
    is_same_staff: bool,
    /// The number of due wages whose address has another employee in its newest wage.
    renamed_count: usize,
    /// The result of [`find_unread_height`].
    unread_height: Option<u64>,
    has_unknown_leaver: bool,
    is_history_inherited: bool,
    inherited_addresses: EmployeeAddresses,
}

/// Returns the result of each of `paired.wages`, or `None` if it is not due.
pub(super) fn check_addresses<'a>(
    store: &Store,
    (file, matching): (&PayrollFile, &Matching),
    (payrolls, index): (&'a [EarlierPayroll], &'a WageIndex<'a>),
    paired: &PairedWages<'a>,
) -> Result<Vec<Option<AddressCheck<'a>>>> {
    let pairs = || (paired.wages.iter()).zip(paired.previous_wages.iter().copied());
    let has_other_payroll = payrolls.iter().any(|payroll| payroll.id != file.id);
    let mut is_history_inherited = store.has_predecessor()?;
    if is_history_inherited && has_other_payroll {
        is_history_inherited = false;
        for wage in (paired.wages.iter()).filter(|wage| index.list_wages(&wage.address).is_empty())
        {
            is_history_inherited |= store.is_payee_inherited(&wage.address)?;
        }
    }
    let missing_keys = (paired.missing_wages.iter()).map(|wage| {
        (
            (wage.key.number.is_some(), wage.key.name.is_some()),
            &wage.key,
        )
    });
    let checker = AddressChecker {
        index,
        has_unread_names: file.has_unread_names
            && (has_other_payroll || !paired.missing_wages.is_empty()),
        amount_changes: pairs()
            .filter_map(|(wage, previous)| Some((previous?.amount, wage.amount)))
            .filter(|(previous_amount, amount)| previous_amount != amount)
            .collect(),
        missing_amounts: (paired.missing_wages.iter().map(|wage| wage.amount)).collect(),
        missing_keys: HashMap::<_, _>::from_iter(missing_keys)
            .into_values()
            .collect(),
        is_same_staff: 2 * paired.previous_wages.iter().flatten().count() >= paired.wages.len(),
        renamed_count: pairs()
            .filter(|&(wage, previous)| {
                wage.is_due
                    && index
                        .find_newest_wages(select_key(wage, previous))
                        .is_none()
                    && (index.list_wages(&wage.address).last())
                        .is_some_and(|(_, newest)| newest.key.is_comparable(&wage.key))
            })
            .count(),
        unread_height: find_unread_height(payrolls, index, paired.wages),
        has_unknown_leaver: paired.has_unknown_leaver,
        is_history_inherited,
        inherited_addresses: EmployeeAddresses::read_inherited(store)?,
    };
    let unsent_wages = UnsentWages::read(store, file, matching)?;
    // The run of a predecessor precedes every payroll of this wallet.
    let first_height = match store.is_payroll_inherited(&file.id)? {
        true => Some(0),
        false => store.read_run_height(&file.id)?,
    };
    let later_payrolls = LaterPayrolls::new(payrolls, &file.id, first_height, paired.wages);
    let mut checks = Vec::new();
    for (wage, previous) in pairs() {
        checks.push(
            match wage.is_due.then(|| checker.check_wage(wage, previous)) {
                Some(AddressCheck::Current) if unsent_wages.may_replace(store, index, wage)? => {
                    Some(AddressCheck::Unchecked(UncheckedCause::UnsentWage))
                }
                Some(AddressCheck::Current) if later_payrolls.may_have_replaced_address(wage) => {
                    Some(AddressCheck::Unchecked(UncheckedCause::LaterPayroll))
                }
                check => check,
            },
        );
    }
    Ok(checks)
}

/// An employee who has a new number is looked up under the previous one.
fn select_key<'a>(wage: &'a EmployeeWage, previous: Option<&'a EmployeeWage>) -> &'a EmployeeKey {
    let is_renumbered = |previous: &&EmployeeWage| {
        let (key, previous_key) = (&wage.key, &previous.key);
        key.name.is_some()
            && key.name == previous_key.name
            && (key.number.as_ref().zip(previous_key.number.as_ref()))
                .is_some_and(|(number, previous_number)| number != previous_number)
    };
    &previous.filter(is_renumbered).unwrap_or(wage).key
}

/// Returns the height of the newest payroll whose file this directory has not read, and which was the
/// first to pay an address that `wages` lack. That can be the new address of any employee whom it has
/// not paid at the old one.
fn find_unread_height(
    payrolls: &[EarlierPayroll],
    index: &WageIndex,
    wages: &[EmployeeWage],
) -> Option<u64> {
    let addresses: HashSet<&Address> = wages.iter().map(|wage| &wage.address).collect();
    let (_, payroll) = payrolls
        .iter()
        .enumerate()
        .rfind(|(payroll_index, payroll)| {
            !payroll.is_file_known
                && payroll.wages.iter().any(|wage| {
                    wage.key.is_unknown()
                        && !addresses.contains(&wage.address)
                        && index.list_wages(&wage.address)[0].0 == *payroll_index
                })
        })?;
    Some(payroll.height)
}

/// Returns the last payroll of each address that `wages` lack, and that no file which this directory has
/// read has paid. Any joiner can be the employee of that address.
pub(super) fn list_unread_payrolls<'a>(
    payrolls: &'a [EarlierPayroll],
    index: &WageIndex,
    wages: &[EmployeeWage],
) -> Vec<&'a EarlierPayroll> {
    let mut checked_addresses: HashSet<&Address> = wages.iter().map(|wage| &wage.address).collect();
    let is_unread = |&(payroll_index, wage): &(usize, &EarlierWage)| {
        !payrolls[payroll_index].is_file_known && wage.key.is_unknown()
    };
    let mut unread_payrolls = Vec::new();
    for payroll in (payrolls.iter().rev()).filter(|payroll| !payroll.is_file_known) {
        let addresses = payroll.wages.iter().map(|wage| &wage.address);
        let unknown_addresses = addresses.filter(|address| {
            checked_addresses.insert(address) && index.list_wages(address).iter().all(is_unread)
        });
        if unknown_addresses.count() > 0 {
            unread_payrolls.push(payroll);
        }
    }
    unread_payrolls
}

impl<'a> AddressChecker<'a> {
    fn check_wage(
        &self,
        wage: &'a EmployeeWage,
        previous: Option<&'a EmployeeWage>,
    ) -> AddressCheck<'a> {
        let at_address = (self.index.list_wages(&wage.address).last()).map(|&(_, wage)| wage);
        let cause = match self.index.find_newest_wages(select_key(wage, previous)) {
            Some(wages) if !wages.by_address.contains_key(&wage.address) => {
                return AddressCheck::Changed(wages.newest);
            }
            Some(_) if self.unread_height > at_address.map(|wage| wage.height) => {
                Some(UncheckedCause::EarlierNamesUnknown)
            }
            // Only their addresses tell namesakes apart.
            Some(wages) if wages.by_address.len() > 1 && wage.key.number.is_none() => {
                self.check_amount(wage, previous)
            }
            Some(wages) if wages.by_address.len() > 1 && wages.newest.key.number.is_none() => {
                Some(UncheckedCause::EarlierNamesUnknown)
            }
            Some(_) => None,
            None if self.is_history_inherited && at_address.is_none()
                || (self.inherited_addresses).has_other_address(&wage.key, &wage.address) =>
            {
                Some(UncheckedCause::WalletMoved)
            }
            None if wage.key.is_unknown() => self.check_unnamed_wage(wage, previous, at_address),
            None => self.check_new_employee(wage, at_address),
        };
        cause.map_or(AddressCheck::Current, AddressCheck::Unchecked)
    }

    /// Checks a named employee of whom no wage is known. `at_address` is the newest wage of the address.
    fn check_new_employee(
        &self,
        wage: &EmployeeWage,
        at_address: Option<&EarlierWage>,
    ) -> Option<UncheckedCause> {
        let is_unchecked = match at_address {
            Some(newest) if newest.key.is_comparable(&wage.key) => {
                // One such wage is a new name or a successor. Two can be a swap.
                return (self.renamed_count > 1).then_some(UncheckedCause::NamesDiffer);
            }
            Some(_) => true,
            None => {
                self.has_unknown_leaver
                    || (self.missing_keys.iter()).any(|key| !key.is_comparable(&wage.key))
            }
        };
        is_unchecked.then_some(UncheckedCause::EarlierNamesUnknown)
    }

    /// Checks a row without a name and a number, whose address is its only identity.
    fn check_unnamed_wage(
        &self,
        wage: &EmployeeWage,
        previous: Option<&EmployeeWage>,
        at_address: Option<&EarlierWage>,
    ) -> Option<UncheckedCause> {
        let is_unchecked = match at_address {
            Some(newest) => !newest.key.is_unknown(),
            None => (self.missing_keys.iter()).any(|key| self.is_same_staff || !key.is_unknown()),
        };
        (self.check_amount(wage, previous)).or(is_unchecked.then_some(UncheckedCause::NoNames))
    }

    /// Finds a wage that seems to have moved from another address: two wages have exchanged their
    /// amounts, or a joiner has that of a leaver.
    fn check_amount(
        &self,
        wage: &EmployeeWage,
        previous: Option<&EmployeeWage>,
    ) -> Option<UncheckedCause> {
        if self.has_unread_names {
            return Some(UncheckedCause::UnreadColumn);
        }
        let has_moved = match previous {
            Some(previous) => (self.amount_changes).contains(&(wage.amount, previous.amount)),
            None => self.missing_amounts.contains(&wage.amount),
        };
        has_moved.then_some(UncheckedCause::NoNames)
    }
}

/// The wages of the newest revision that have no attempt, and that the file withdraws. The wallet has
/// only their digests, and so not their addresses.
enum UnsentWages {
    /// The numbers and the names of their employees.
    Known(HashSet<String>),
    /// This directory has not read that revision's file.
    Unknown,
}

impl UnsentWages {
    fn read(store: &Store, file: &PayrollFile, matching: &Matching) -> Result<Self> {
        let history = &matching.history;
        let is_revised = (history.version.plan_digest())
            .is_some_and(|digest| digest != file.digests.plan_digest);
        let mut identifiers = HashSet::new();
        if is_revised && history.has_unsent_wage() {
            let Some(wage_digests) = store.read_newest_file(history)? else {
                return Ok(Self::Unknown);
            };
            let mut kept_digests = HashSet::<_>::from_iter(history.list_digests(|_| true));
            kept_digests.extend(&file.digests.wage_digests);
            for digest in (wage_digests.iter()).filter(|digest| !kept_digests.contains(digest)) {
                for employee in store.read_digest_employees(&file.id, digest)? {
                    identifiers.extend(employee.to_key().select_identifier().cloned());
                }
            }
        }
        Ok(Self::Known(identifiers))
    }

    /// Tells whether `wage` may replace one of them at another address.
    fn may_replace(&self, store: &Store, index: &WageIndex, wage: &EmployeeWage) -> Result<bool> {
        let Some(identifier) = wage.key.select_identifier() else {
            return Ok(false);
        };
        match self {
            Self::Known(identifiers) => Ok(identifiers.contains(identifier)
                && store.has_other_listed_address(identifier, &wage.address)?),
            Self::Unknown => Ok(index.list_wages(&wage.address).is_empty()),
        }
    }
}
