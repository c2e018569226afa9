//! The interface to a wallet's database. The schema and the statements, which are in SQLite's
//! dialect, belong to [`crate::store`]; the host supplies only the engine.

use crate::{error::Result, platform::MaybeSendSync};

/// A parameter or a column of a statement.
#[derive(Clone, PartialEq, Eq)]
pub enum SqlValue {
    Null,
    Integer(i64),
    Text(String),
    Blob(Vec<u8>),
}

/// What a database transaction may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Reads one snapshot.
    Read,
    /// Excludes other writers from its start, so what it reads cannot change before it commits.
    Write,
}

/// What at most one task may own, among all processes that share a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LeaseName {
    /// The reservation with this id, until its transaction is stored, or the payment call with it.
    Reservation(i64),
    Payroll,
}

/// Ownership that ends when the value is dropped or its process dies.
pub type Lease = Box<dyn MaybeSendSync>;

/// One wallet's database, with foreign keys enforced. Its methods may block.
pub trait Storage: MaybeSendSync {
    /// Starts a transaction. Dropping it rolls it back.
    fn begin_transaction(&self, access: Access) -> Result<Box<dyn SqlTransaction + '_>>;

    /// Copies the committed writes from a write-ahead log, if there is one, into the database file.
    /// It leaves them in the log while another program keeps a read transaction open.
    fn checkpoint_log(&self) -> Result<()> {
        Ok(())
    }

    /// Returns `None` while another [`Lease`] of `name` exists.
    fn try_acquire_lease(&self, name: LeaseName) -> Result<Option<Lease>>;
}

/// An open database transaction.
pub trait SqlTransaction {
    /// Runs one statement, and returns its first `max_row_count` rows, which is at least 1.
    fn run_statement(
        &self,
        sql: &str,
        parameters: &[SqlValue],
        max_row_count: usize,
    ) -> Result<Vec<Vec<SqlValue>>>;

    /// Runs statements that have no parameters and are separated by semicolons.
    fn run_script(&self, sql: &str) -> Result<()>;

    /// Returns once the writes are durable. After an error they may or may not be.
    fn commit(self: Box<Self>) -> Result<()>;
}
