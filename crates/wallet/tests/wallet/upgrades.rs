//! A directory of release 0.2.0 after its migration. No test here sends a request.

use std::{process::Command, sync::Arc};

use shardnote_wallet::{DirectoryStorage, SalesScope, Wallet, WalletOptions};
use shardnote_wallet_core::{context::Context, setup::UnlockedWallet, store::needs_migration};
use tempfile::TempDir;

const ARCHIVE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../cli/tests/fixtures/v4/payroll-wallet.tar.xz"
);
const PASSPHRASE: &str = "devnet";

fn extract_employer() -> TempDir {
    let root = tempfile::tempdir().unwrap();
    let status = Command::new("tar")
        .args([
            "--extract",
            "--xz",
            "--no-same-owner",
            "--file",
            ARCHIVE_PATH,
        ])
        .current_dir(root.path())
        .status();
    assert!(status.unwrap().success(), "tar and xz must be installed");
    root
}

async fn open_employer() -> (TempDir, Wallet, Context) {
    let root = extract_employer();
    let (directory, options) = (root.path().join("employer"), WalletOptions::default());
    let storage = Arc::new(DirectoryStorage::open(&directory).unwrap());
    let unlocked = UnlockedWallet::open(storage, PASSPHRASE, (&options).into(), |_| None);
    let wallet = Wallet::open(directory, PASSPHRASE, options).await.unwrap();
    (root, wallet, unlocked.unwrap().context)
}

#[tokio::test]
async fn interrupted_payroll_of_schema_version_8_is_incomplete() {
    let (_root, wallet, _) = open_employer().await;
    let id = "interrupted".parse().unwrap();
    let (state, parts) = wallet.read_payment(&id).await.unwrap();
    assert_eq!((state.to_string(), parts.len()), ("incomplete".into(), 30));
}

/// Rule LOCK-12. With a count of 1, a mark of the refunded wage would stand for the other one.
#[tokio::test]
async fn migrated_wage_count_includes_a_refunded_wage_without_a_row() {
    let (_root, wallet, _) = open_employer().await;
    let id = "readdressed".parse().unwrap();
    let revision = wallet.read_payroll_revision(&id).await.unwrap().unwrap();
    assert_eq!((revision.revision, revision.wage_count), (0, Some(2)));
}

/// That release did not record which calls were killed, so each payment must refuse an equal one.
#[tokio::test]
async fn no_migrated_payment_counts_as_delivered() {
    let (_root, _, context) = open_employer().await;
    let sql = "SELECT COUNT(*) FROM intents WHERE is_shown";
    let delivered_count = context.read_store(|store| store.sql.query_total(sql));
    assert_eq!(delivered_count.await.unwrap(), 0);
}

#[tokio::test]
async fn feed_lists_the_refunds_of_an_earlier_release_after_its_entries() {
    let (_root, wallet, _) = open_employer().await;
    let feed = wallet.create_history_feed();
    let entries = feed.read_page(0, false).await.unwrap();
    let refunded_ids: Vec<_> = (entries.iter())
        .filter(|(_, entry)| entry.status == shardnote_wallet::PaymentStatus::Refunded)
        .map(|(_, entry)| (entry.id.clone(), true))
        .collect();
    let events = feed.read_events(entries.last().unwrap().0).await.unwrap();
    let events = events
        .into_iter()
        .map(|(_, event)| (event.entry.id, event.is_refund));
    assert!(!refunded_ids.is_empty() && events.eq(refunded_ids));
}

#[tokio::test]
async fn statement_of_a_migrated_history_ends_with_the_balance() {
    let (_root, wallet, _) = open_employer().await;
    let statement = wallet.sales().build_statement(SalesScope::default()).await;
    let (statement, balance) = (statement.unwrap(), wallet.get_balance().await.unwrap());
    assert!(statement.totals.payments.0 > 0);
    assert_eq!(statement.closing_balance, Some(balance.private));
}

/// The connection stands for a running server of the earlier release.
#[tokio::test]
async fn wallet_that_another_process_has_open_is_not_converted() {
    let root = extract_employer();
    let directory = root.path().join("employer");
    let open_wallet = || Wallet::open(&directory, PASSPHRASE, WalletOptions::default());
    let old_server = DirectoryStorage::open(&directory).unwrap();
    let error = open_wallet().await.unwrap_err();
    assert!(error.to_string().contains("stop that process"), "{error}");
    assert!(needs_migration(&old_server).unwrap());
    drop(old_server);
    let (first, second) = tokio::join!(open_wallet(), open_wallet());
    assert_eq!(
        first.unwrap().get_balance().await.unwrap().private,
        second.unwrap().get_balance().await.unwrap().private
    );
}
