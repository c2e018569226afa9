//! A proving key arrives over an unstable link, and its download delays no other payment.

use std::{
    fs,
    os::unix::fs::symlink,
    sync::{Arc, Mutex},
    time::Duration,
};

use shardnote_proof::{KEY_DIRECTORY_NAME, get_key_path};
use shardnote_protocol::transaction::Shape;
use shardnote_wallet::{PaymentEvent, PaymentOptions, Wallet, WalletError, WalletOptions};

use crate::{
    harness::*,
    mock_gateway::{Fault, MockGateway},
};

/// Returns a network whose wallet `founder` has funds and no proving key.
async fn start_without_keys() -> Harness {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    fs::remove_file(harness.get_path(KEY_DIRECTORY_NAME)).unwrap();
    harness
}

/// Opens the wallet as a new process would, with no key in memory.
async fn open_founder(harness: &Harness, gateways: &[&MockGateway]) -> Wallet {
    let options = WalletOptions {
        proving_keys: Default::default(),
        ..harness.build_options(gateways)
    };
    Wallet::open(harness.get_path("founder"), PASSPHRASE, options)
        .await
        .unwrap()
}

/// Returns options that record the downloaded byte count after each chunk.
fn record_progress() -> (PaymentOptions, Arc<Mutex<Vec<u64>>>) {
    let byte_counts = Arc::new(Mutex::new(Vec::new()));
    let recorded_counts = Arc::clone(&byte_counts);
    let options = PaymentOptions {
        on_event: Some(Arc::new(move |event| {
            if let PaymentEvent::DownloadingKey { byte_count, .. } = event {
                recorded_counts.lock().unwrap().push(byte_count);
            }
        })),
        ..PaymentOptions::default()
    };
    (options, byte_counts)
}

#[tokio::test]
async fn a_download_continues_after_lost_connections() {
    let harness = start_without_keys().await;
    harness
        .gateway
        .set_fault(Some(Fault::FailEverySixthRequestForKey));
    let (wallet, (options, byte_counts)) = (open_founder(&harness, &[]).await, record_progress());
    wallet
        .pay(&build_request("first", wallet.address(), 1), &options)
        .await
        .unwrap();
    let byte_counts = byte_counts.lock().unwrap();
    assert!(
        byte_counts.len() > 6 && byte_counts.is_sorted(),
        "{byte_counts:?}"
    );
}

#[tokio::test]
async fn a_download_ends_at_the_timeout_and_continues_in_another_process_from_another_gateway() {
    let harness = start_without_keys().await;
    harness
        .gateway
        .set_fault(Some(Fault::HangAfterFirstKeyChunk));
    let (mut options, byte_counts) = record_progress();
    options.timeout = Some(Duration::from_millis(200));
    while byte_counts.lock().unwrap().is_empty() {
        let wallet = open_founder(&harness, &[]).await;
        let result = wallet.load_proving_key(Shape::Pay, &options).await;
        assert!(
            matches!(result, Err(WalletError::KeyDownloadTimeout { .. })),
            "{result:?}"
        );
    }
    let wallet = open_founder(&harness, &[&harness.start_gateway().await]).await;
    options.timeout = None;
    wallet
        .pay(&build_request("first", wallet.address(), 1), &options)
        .await
        .unwrap();
    let byte_counts = byte_counts.lock().unwrap();
    assert!(byte_counts[0] < byte_counts[1], "{byte_counts:?}");
    let key_files = fs::read_dir(harness.get_path("founder").join(KEY_DIRECTORY_NAME));
    assert_eq!(key_files.unwrap().count(), 1);
}

#[tokio::test]
async fn wrong_bytes_of_an_earlier_download_or_of_one_gateway_are_replaced() {
    let harness = start_without_keys().await;
    let key_directory = harness.get_path("founder").join(KEY_DIRECTORY_NAME);
    fs::create_dir_all(&key_directory).unwrap();
    fs::write(key_directory.join("pay.key.partial"), [7; 1000]).unwrap();
    let liar = harness.start_gateway().await;
    liar.set_fault(Some(Fault::CorruptProvingKey));
    let wallet = open_founder(&harness, &[&liar, &harness.gateway]).await;
    pay_and_settle(&wallet, &build_request("first", wallet.address(), 1)).await;
}

#[tokio::test]
async fn a_download_delays_no_payment_with_another_key() {
    let harness = start_without_keys().await;
    let key_directory = harness.get_path(KEY_DIRECTORY_NAME);
    fs::create_dir(&key_directory).unwrap();
    let [source, target] = [&load_test_keys().key_directory, &key_directory]
        .map(|directory| get_key_path(directory, Shape::Pay));
    symlink(source, target).unwrap();
    harness
        .gateway
        .set_fault(Some(Fault::HangAfterFirstKeyChunk));
    let (wallet, (options, byte_counts)) = (open_founder(&harness, &[]).await, record_progress());
    let payment = async {
        while byte_counts.lock().unwrap().is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        pay_and_settle(&wallet, &build_request("first", wallet.address(), 1)).await
    };
    tokio::select! {
        result = wallet.load_proving_key(Shape::Sweep, &options) => panic!("the download ended: {result:?}"),
        _ = payment => {}
    }
}
