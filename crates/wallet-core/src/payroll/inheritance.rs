//! The employees that a move passes on, so that the successor's review notices a changed address.

use std::collections::BTreeMap;

use shardnote_protocol::address::Address;

use super::earlier::list_earlier_payrolls;
use crate::{
    error::Result,
    store::{EmployeeKey, Store, sql::Blob},
};

/// By folded number and name, the addresses in the newest payroll that has it.
#[derive(Default)]
pub(crate) struct EmployeeAddresses(BTreeMap<String, Vec<Address>>);

fn list_identifiers(key: &EmployeeKey) -> impl Iterator<Item = &String> {
    key.number.iter().chain(&key.name)
}

impl EmployeeAddresses {
    /// Returns what the predecessors of the wallet have passed on.
    pub(super) fn read_inherited(store: &Store) -> Result<Self> {
        let (sql, mut addresses) = (
            "SELECT identifier, address FROM inherited_employees",
            Self::default(),
        );
        for (identifier, address) in
            (store.sql).query_rows(sql, &[], |row| Ok((row.get_blob(0)?, row.get_blob(1)?)))?
        {
            addresses.0.entry(identifier).or_default().push(address);
        }
        Ok(addresses)
    }

    /// Returns what the wallet passes on.
    pub fn read_newest(store: &Store) -> Result<Self> {
        let mut newest = Self::read_inherited(store)?;
        for payroll in list_earlier_payrolls(store)? {
            let mut addresses = BTreeMap::<_, Vec<_>>::new();
            for wage in payroll.wages.iter().filter(|wage| !wage.is_withdrawn) {
                for identifier in list_identifiers(&wage.key) {
                    (addresses.entry(identifier.clone()).or_default()).push(wage.address.clone());
                }
            }
            newest.0.extend(addresses);
        }
        Ok(newest)
    }

    /// Replaces the inherited addresses of these employees in the successor's `store`.
    pub fn write_inherited(&self, store: &Store) -> Result<()> {
        for (identifier, addresses) in &self.0 {
            let sql = "DELETE FROM inherited_employees WHERE identifier = ?1";
            store.sql.execute_statement(sql, &[&Blob(identifier)])?;
            for address in addresses {
                let sql = "INSERT OR IGNORE INTO inherited_employees VALUES (?1, ?2)";
                store
                    .sql
                    .execute_statement(sql, &[&Blob(identifier), &Blob(address)])?;
            }
        }
        Ok(())
    }

    /// Tells whether the number of `key`, or else its name, is known, and not at `address`.
    pub(super) fn has_other_address(&self, key: &EmployeeKey, address: &Address) -> bool {
        (list_identifiers(key).find_map(|identifier| self.0.get(identifier)))
            .is_some_and(|addresses| !addresses.contains(address))
    }
}
