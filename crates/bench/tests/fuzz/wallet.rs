//! The encoded values in a wallet's database.

use std::{collections::BTreeMap, fs, sync::Mutex};

use shardnote_protocol::{encoding::encode, keys::Mnemonic};
use shardnote_wallet::{KeyDerivation, Schedule, Wallet, WalletOptions, WalletSetup};

use crate::{
    formats::{Fixture, SHARD, Target},
    retrieval::generate_backlog,
    services::list_known_changes,
};

pub fn list_targets(fixture: &Fixture) -> Vec<Target> {
    vec![
        create_wallet_target(fixture, "wallet", "identity", false),
        create_wallet_target(fixture, "sync_state", "cursor", false),
        create_wallet_target(fixture, "retrieval_state", "state", true),
        create_wallet_target(fixture, "key_changes", "changes", true),
    ]
}

/// Inserts the rows that a light wallet has after it has synced.
fn insert_synced_rows(fixture: &Fixture, connection: &rusqlite::Connection) {
    let applied_outputs = BTreeMap::from([(vec![1u8; 33], 3u64), (vec![2; 33], 4)]);
    let backlog = Some(generate_backlog());
    let state = encode(&(Schedule::default(), 1u64, backlog, applied_outputs));
    (connection.execute("INSERT INTO retrieval_state VALUES (?1)", [state])).unwrap();
    let changes = encode(&list_known_changes(fixture));
    let statement = "CREATE TABLE key_changes AS SELECT ?1 AS changes";
    connection.execute(statement, [changes]).unwrap();
}

/// An input replaces one value in a wallet's database. `identity` holds the encrypted seed.
fn create_wallet_target(
    fixture: &Fixture,
    table: &'static str,
    column: &'static str,
    is_light: bool,
) -> Target {
    let directory = tempfile::tempdir().unwrap();
    let network_file = directory.path().join("network.toml");
    let mut network = fixture.create_network();
    if is_light {
        network.gateways = Vec::from_iter((1..=4).map(|port| format!("http://127.0.0.1:{port}")));
    }
    fs::write(&network_file, network.to_toml()).unwrap();
    let setup = WalletSetup {
        key_derivation: KeyDerivation::Minimal,
        is_light,
        ..WalletSetup::new(directory.path().join("wallet"), network_file, SHARD)
    };
    let mnemonic = Mnemonic::parse(&format!("{}about", "abandon ".repeat(11))).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    // Neither restoring nor opening contacts a gateway.
    runtime
        .block_on(Wallet::restore(
            &setup,
            &mnemonic,
            "a",
            WalletOptions::default(),
        ))
        .unwrap();
    let connection = rusqlite::Connection::open(setup.directory.join("wallet.sqlite")).unwrap();
    connection
        .pragma_update(None, "synchronous", "off")
        .unwrap();
    if is_light {
        insert_synced_rows(fixture, &connection);
    }
    let seed = connection.query_row(&format!("SELECT {column} FROM {table}"), [], |row| {
        row.get(0)
    });
    let (seeds, connection) = (vec![seed.unwrap()], Mutex::new(connection));
    let target = Target::new(&format!("wallet_table_{table}"), seeds, move |bytes| {
        let statement = format!("UPDATE {table} SET {column} = ?1");
        connection
            .lock()
            .unwrap()
            .execute(&statement, [bytes])
            .unwrap();
        runtime
            .block_on(async {
                let wallet = Wallet::open(
                    directory.path().join("wallet"),
                    "a",
                    WalletOptions::default(),
                )
                .await?;
                wallet.read_sync_state().await?;
                if is_light {
                    // This rewrites `retrieval_state`, and merges `key_changes` as every write does.
                    wallet.set_schedule(wallet.get_schedule().await?).await?;
                }
                wallet.get_balance().await
            })
            .is_ok()
    });
    target.with_cost(10)
}
