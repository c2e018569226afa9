//! The encoded values in a wallet's database.

use std::{fs, sync::Mutex};

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    encoding::encode,
    keys::{Mnemonic, WalletKind, WalletProfile},
};
use shardnote_wallet::{
    KeyDerivation, ReadMethod, Wallet, WalletError, WalletOptions, WalletSetup,
};

use crate::{
    formats::{Fixture, SHARD, Target},
    services::list_known_changes,
};

pub fn list_targets(fixture: &Fixture) -> Vec<Target> {
    vec![
        create_wallet_target(fixture, "wallet", "identity"),
        create_wallet_target(fixture, "sync_state", "cursor"),
        create_wallet_target(fixture, "key_changes", "changes"),
        create_wallet_target(fixture, "light_state", "state"),
    ]
}

fn insert_key_changes(fixture: &Fixture, connection: &rusqlite::Connection) {
    let changes = encode(&list_known_changes(fixture));
    let statement = "CREATE TABLE key_changes AS SELECT ?1 AS changes";
    connection.execute(statement, [changes]).unwrap();
}

/// An input replaces one value in a wallet's database. `identity` holds the encrypted seed.
fn create_wallet_target(fixture: &Fixture, table: &'static str, column: &'static str) -> Target {
    let directory = tempfile::tempdir().unwrap();
    let network_file = directory.path().join("network.toml");
    let network = fixture.create_network();
    fs::write(&network_file, network.to_toml()).unwrap();
    let setup = WalletSetup {
        key_derivation: KeyDerivation::Minimal,
        read_method: ReadMethod::Scan,
        ..WalletSetup::new(directory.path().join("wallet"), network_file, SHARD)
    };
    let mnemonic = if table == "light_state" {
        let profile = WalletProfile {
            kind: WalletKind::Light,
            shard: SHARD,
            first_day: 0,
        };
        Mnemonic::generate_with_profile(profile, &mut ChaCha20Rng::seed_from_u64(0))
    } else {
        Mnemonic::parse(&format!("{}about", "abandon ".repeat(11))).unwrap()
    };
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
    insert_key_changes(fixture, &connection);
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
                // This merges `key_changes`, as every write does.
                wallet.sweeper().count_notes().await?;
                match wallet.get_balance().await {
                    Err(WalletError::RestoreIncomplete) => Ok(()),
                    result => result.map(drop),
                }
            })
            .is_ok()
    });
    target.with_cost(10)
}
