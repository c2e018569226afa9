//! Converts between Rust values and the parameters and columns of statements.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::encoding::{decode, encode};

use crate::{
    error::{Result, WalletError},
    storage::{SqlTransaction, SqlValue},
};

const UNEXPECTED_COLUMN: WalletError = WalletError::Corrupt {
    detail: "a column has an unexpected value",
};

/// A parameter of a statement.
pub trait ToSql {
    fn to_sql(&self) -> Result<SqlValue>;
}

/// A column of a result.
pub trait FromSql: Sized {
    /// Returns `None` if `value` has another type or encoding.
    fn from_sql(value: &SqlValue) -> Option<Self>;
}

/// A BLOB that holds a value in the protocol's versioned encoding.
pub struct Blob<T>(pub T);

/// One row of a result.
pub struct Row(Vec<SqlValue>);

macro_rules! impl_integer_conversions {
    ($($integer:ty),+) => {$(
        impl ToSql for $integer {
            fn to_sql(&self) -> Result<SqlValue> {
                let integer = i64::try_from(*self);
                integer.map(SqlValue::Integer).map_err(|error| WalletError::Database(error.into()))
            }
        }

        impl FromSql for $integer {
            fn from_sql(value: &SqlValue) -> Option<Self> {
                match value {
                    SqlValue::Integer(integer) => Self::try_from(*integer).ok(),
                    _ => None,
                }
            }
        }
    )+};
}

impl_integer_conversions!(u8, u32, u64, i64, usize);

impl ToSql for String {
    fn to_sql(&self) -> Result<SqlValue> {
        Ok(SqlValue::Text(self.clone()))
    }
}

impl ToSql for Vec<u8> {
    fn to_sql(&self) -> Result<SqlValue> {
        Ok(SqlValue::Blob(self.clone()))
    }
}

impl FromSql for Vec<u8> {
    fn from_sql(value: &SqlValue) -> Option<Self> {
        match value {
            SqlValue::Blob(bytes) => Some(bytes.clone()),
            _ => None,
        }
    }
}

impl<T: BorshSerialize> ToSql for Blob<T> {
    fn to_sql(&self) -> Result<SqlValue> {
        Ok(SqlValue::Blob(encode(&self.0)))
    }
}

impl<T: BorshDeserialize> FromSql for Blob<T> {
    fn from_sql(value: &SqlValue) -> Option<Self> {
        match value {
            SqlValue::Blob(bytes) => decode(bytes).ok().map(Self),
            _ => None,
        }
    }
}

impl<T: ToSql> ToSql for Option<T> {
    fn to_sql(&self) -> Result<SqlValue> {
        self.as_ref().map_or(Ok(SqlValue::Null), T::to_sql)
    }
}

impl<T: FromSql> FromSql for Option<T> {
    fn from_sql(value: &SqlValue) -> Option<Self> {
        match value {
            SqlValue::Null => Some(None),
            _ => T::from_sql(value).map(Some),
        }
    }
}

impl Row {
    pub fn get<T: FromSql>(&self, column_index: usize) -> Result<T> {
        self.0
            .get(column_index)
            .and_then(T::from_sql)
            .ok_or(UNEXPECTED_COLUMN)
    }

    pub fn get_blob<T: BorshDeserialize>(&self, column_index: usize) -> Result<T> {
        self.get(column_index).map(|Blob(value)| value)
    }
}

impl dyn SqlTransaction + '_ {
    pub fn execute_statement(&self, sql: &str, parameters: &[&dyn ToSql]) -> Result<()> {
        self.fetch_rows(sql, parameters, usize::MAX).map(drop)
    }

    pub fn query_rows<T>(
        &self,
        sql: &str,
        parameters: &[&dyn ToSql],
        parse_row: impl FnMut(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.fetch_rows(sql, parameters, usize::MAX)?
            .iter()
            .map(parse_row)
            .collect()
    }

    pub fn query_first_row<T>(
        &self,
        sql: &str,
        parameters: &[&dyn ToSql],
        parse_row: impl FnOnce(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        self.fetch_rows(sql, parameters, 1)?
            .first()
            .map(parse_row)
            .transpose()
    }

    /// Tells whether the query has a result.
    pub fn has_row(&self, sql: &str, parameters: &[&dyn ToSql]) -> Result<bool> {
        Ok(!self.fetch_rows(sql, parameters, 1)?.is_empty())
    }

    /// Returns the result of an aggregate query, or 0 if it is NULL.
    pub fn query_total(&self, sql: &str) -> Result<u64> {
        let total = self.query_first_row(sql, &[], |row| row.get::<Option<u64>>(0))?;
        Ok(total.flatten().unwrap_or(0))
    }

    fn fetch_rows(
        &self,
        sql: &str,
        parameters: &[&dyn ToSql],
        max_row_count: usize,
    ) -> Result<Vec<Row>> {
        let values = parameters.iter().map(|parameter| parameter.to_sql());
        let rows = self.run_statement(sql, &values.collect::<Result<Vec<_>>>()?, max_row_count)?;
        Ok(rows.into_iter().map(Row).collect())
    }
}
