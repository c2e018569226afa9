//! Creates, opens and migrates the database.

use borsh::{BorshDeserialize, BorshSerialize};
use shardnote_protocol::{
    chain::ShardId, committee_tracker::KnownChange, configuration::Configuration,
};

use super::{
    Cursor, Store,
    configurations::{read_configurations, save_configurations},
    key_changes::{read_key_changes, write_key_changes},
    legacy_payrolls::fill_payroll_plans,
    notes::fill_received_outputs,
    payments::clear_failed_fees,
    sql::Blob,
};
use crate::{
    account::Account,
    error::{Result, WalletError},
    keystore::EncryptedSecret,
    storage::{Access, SqlTransaction, Storage},
};

/// The steps from each schema version to the next, starting at version 0, an empty database.
const MIGRATIONS: &[Migration] = &[
    |sql| sql.run_script(include_str!("schema.sql")),
    |sql| sql.run_script(include_str!("schema_2.sql")),
    |sql| sql.run_script(include_str!("schema_3.sql")),
    |sql| {
        sql.run_script(include_str!("schema_4.sql"))?;
        truncate_cursor(sql)
    },
    |sql| sql.run_script(include_str!("schema_locks.sql")),
    |sql| sql.run_script(include_str!("schema_light.sql")),
    |sql| sql.run_script(include_str!("schema_tills.sql")),
    |sql| {
        sql.run_script(include_str!("schema_received.sql"))?;
        fill_received_outputs(sql)
    },
    |sql| {
        sql.run_script(include_str!("schema_payments.sql"))?;
        sql.run_script(include_str!("schema_payroll.sql"))?;
        fill_payroll_plans(sql)
    },
    |sql| {
        sql.run_script(include_str!("schema_wages.sql"))?;
        sql.run_script(include_str!("schema_orders.sql"))?;
        clear_failed_fees(sql)
    },
    |sql| {
        sql.run_script(include_str!("schema_calls.sql"))?;
        sql.run_script(include_str!("schema_recoveries.sql"))
    },
    |sql| {
        sql.run_script(include_str!("schema_intents.sql"))?;
        sql.run_script(include_str!("schema_ledger_time.sql"))?;
        sql.run_script(include_str!("schema_save_times.sql"))?;
        sql.run_script(include_str!("schema_conflict.sql"))?;
        sql.run_script(include_str!("schema_deferred.sql"))?;
        sql.run_script(include_str!("schema_fees.sql"))?;
        sql.run_script(include_str!("schema_moves.sql"))?;
        sql.run_script(include_str!("schema_credits.sql"))?;
        sql.run_script(include_str!("schema_claims.sql"))?;
        sql.run_script(include_str!("schema_revisions.sql"))?;
        sql.run_script(include_str!("schema_employees.sql"))?;
        sql.run_script(include_str!("schema_payers.sql"))?;
        sql.run_script(include_str!("schema_sales.sql"))
    },
    |sql| {
        sql.run_script(include_str!("schema_refund_notices.sql"))?;
        sql.run_script(include_str!("schema_undecided.sql"))?;
        sql.run_script(include_str!("schema_server.sql"))?;
        Ok(())
    },
];
const SCHEMA_VERSION: u32 = MIGRATIONS.len() as u32;

type Migration = fn(&dyn SqlTransaction) -> Result<()>;

/// What never changes after a wallet is created.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub shard: ShardId,
    /// Whether it was a light wallet before schema version 4. It is a scan wallet now.
    pub was_light: bool,
    pub network_text: String,
    /// Where the host finds a newer `network_text`, such as the absolute path of a file.
    pub network_location: Vec<u8>,
    pub encrypted_secret: EncryptedSecret,
}

fn read_schema_version(sql: &dyn SqlTransaction) -> Result<u32> {
    let version = sql.query_first_row("PRAGMA user_version", &[], |row| row.get(0))?;
    Ok(version.unwrap_or(0))
}

/// Tells whether `storage` holds a wallet of an earlier schema version.
pub fn needs_migration(storage: &dyn Storage) -> Result<bool> {
    let schema_version = read_schema_version(&*storage.begin_transaction(Access::Read)?)?;
    Ok((1..SCHEMA_VERSION).contains(&schema_version))
}

/// Applies the migrations that the database lacks, unless another process has.
pub fn migrate_schema(sql: &dyn SqlTransaction) -> Result<()> {
    let schema_version = read_schema_version(sql)?;
    let migrations =
        MIGRATIONS
            .get(schema_version as usize..)
            .ok_or(WalletError::UnsupportedSchema {
                schema_version,
                expected_version: SCHEMA_VERSION,
            })?;
    migrations.iter().try_for_each(|migrate| migrate(sql))?;
    sql.run_script(&format!("PRAGMA user_version = {SCHEMA_VERSION}"))
}

/// Before version 4, a cursor ended with the optional state of a light wallet. The presence byte
/// of that option is now [`Cursor::needs_rescan`].
fn truncate_cursor(sql: &dyn SqlTransaction) -> Result<()> {
    for bytes in sql.query_rows("SELECT cursor FROM sync_state", &[], |row| {
        row.get::<Vec<u8>>(0)
    })? {
        let (_format_version, cursor) = <(u8, Cursor)>::deserialize(&mut bytes.as_slice())
            .map_err(|_| WalletError::Corrupt {
                detail: "the sync cursor has an unknown format",
            })?;
        sql.execute_statement("UPDATE sync_state SET cursor = ?1", &[&Blob(cursor)])?;
    }
    Ok(())
}

/// Tells whether the creation of a wallet in `storage` has completed.
pub fn has_wallet(storage: &dyn Storage) -> Result<bool> {
    Ok(read_schema_version(&*storage.begin_transaction(Access::Read)?)? != 0)
}

/// Creates the wallet in one transaction, so that it exists either completely or not at all.
/// Returns false, and changes nothing, if `storage` already holds a wallet.
pub fn create_database(
    storage: &dyn Storage,
    identity: &Identity,
    cursor: &Cursor,
    account: &Account,
    initialize: impl FnOnce(&Store) -> Result<()>,
) -> Result<bool> {
    let sql = storage.begin_transaction(Access::Write)?;
    if read_schema_version(&*sql)? != 0 {
        return Ok(false);
    }
    migrate_schema(&*sql)?;
    insert_wallet(storage, sql, identity, cursor, account, initialize).map(|()| true)
}

/// Completes [`create_database`] in `sql`, which has applied [`migrate_schema`] to an empty database,
/// and commits. A load generator migrates once, and copies that database for each wallet.
pub fn insert_wallet(
    storage: &dyn Storage,
    sql: Box<dyn SqlTransaction + '_>,
    identity: &Identity,
    cursor: &Cursor,
    account: &Account,
    initialize: impl FnOnce(&Store) -> Result<()>,
) -> Result<()> {
    sql.execute_statement("INSERT INTO wallet VALUES (?1)", &[&Blob(identity)])?;
    sql.execute_statement(
        "INSERT INTO sync_state (cursor) VALUES (?1)",
        &[&Blob(cursor)],
    )?;
    write_key_changes(&*sql, &account.committees.list_changes())?;
    save_configurations(&*sql, &account.genesis)?;
    initialize(&Store {
        sql: &*sql,
        storage,
        account,
        now_ms: cursor.timestamp_ms(),
        fence_height: None,
    })?;
    sql.commit()
}

/// Migrates the wallet that `storage` holds, and returns its identity and the key changes and
/// configurations that it knows.
pub fn open_database(
    storage: &dyn Storage,
) -> Result<(Identity, Vec<KnownChange>, Vec<Configuration>)> {
    let schema_version = read_schema_version(&*storage.begin_transaction(Access::Read)?)?;
    if ![0, SCHEMA_VERSION].contains(&schema_version) {
        let sql = storage.begin_transaction(Access::Write)?;
        migrate_schema(&*sql)?;
        sql.commit()?;
    }
    let sql = storage.begin_transaction(Access::Read)?;
    let identity =
        sql.query_first_row("SELECT identity FROM wallet", &[], |row| row.get_blob(0))?;
    let identity = identity.ok_or(WalletError::Corrupt {
        detail: "its keys are missing",
    })?;
    Ok((
        identity,
        read_key_changes(&*sql)?,
        read_configurations(&*sql)?,
    ))
}
