//! Rule TAG-4: which requests share a tag key.

use std::collections::BTreeSet;

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    keys::WalletKind,
    request::{
        PaymentUri,
        RequestKind::{Invoice, Standing},
    },
};
use shardnote_wallet_core::{RequestTerms, setup::KeySource};

use crate::harness::{HOME_SHARD, World};

#[tokio::test(start_paused = true)]
async fn request_is_linkable_only_while_no_index_is_free() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    for _ in 0..32 {
        assert!(!phone.issue_entry(Invoice, None).await.unwrap().0.linkable);
    }
    let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
    assert!(entry.linkable);
    world.pay_request(&invoice, 5).await;
    for expected in [false, true] {
        let (entry, invoice) = phone.issue_entry(Invoice, None).await.unwrap();
        assert_eq!(entry.linkable, expected);
        if expected {
            world.pay_request(&invoice, 5).await;
        }
    }
    phone.verify_restore(10).await;
}

/// Devices share only the ledger, which shows no unpaid request.
///
/// Trigger: Two devices of a light wallet issue requests.
/// Effect: Two requests can share a tag key, which makes their payments linkable.
/// Severity: Leak.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "two devices share a tag key")]
async fn restored_devices_issue_distinct_tag_keys() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let mut tag_keys = BTreeSet::new();
    for _ in 0..9 {
        let device = phone.restore_mnemonic(ReadMethod::Query).await;
        let (entry, request) = device.issue_entry(Standing, None).await.unwrap();
        assert!(
            tag_keys.insert(request.tag_key) || entry.linkable,
            "two devices share a tag key"
        );
    }
}

/// It fails by chance with a probability of 8^-15.
#[tokio::test(start_paused = true)]
async fn restored_devices_start_at_different_indexes() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let mut tag_keys = BTreeSet::new();
    for _ in 0..16 {
        let device = phone.restore_mnemonic(ReadMethod::Query).await;
        tag_keys.insert(device.issue_request(Standing).await.tag_key);
    }
    assert!(tag_keys.len() > 1);
}

#[tokio::test(start_paused = true)]
async fn generated_request_has_a_new_tag_key_or_is_linkable() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let mut tag_keys = BTreeSet::from([phone.read_default_request().await.unwrap().tag_key]);
    world.take_calls();
    for _ in 0..20 {
        let (request, is_linkable) = phone.generate_request().await.unwrap();
        assert_eq!(tag_keys.insert(request.tag_key), !is_linkable);
        world.save_income(HOME_SHARD, &request, 1);
    }
    assert_eq!((tag_keys.len(), world.take_calls().len()), (16, 0));
    phone.verify_restore(20).await;
}

/// Known issue: each printed request may have a payer, and every device looks up only 16 unpaid ones.
///
/// Trigger: A light wallet has 16 unpaid standing requests.
/// Effect: The payments to a further one can be linkable.
/// Severity: Leak.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the standing request is linkable")]
async fn standing_request_is_not_linkable_after_16_generated_ones() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    for _ in 0..16 {
        phone.generate_request().await.unwrap();
    }
    let (entry, _) = phone.issue_entry(Standing, None).await.unwrap();
    assert!(!entry.linkable, "the standing request is linkable");
}

#[tokio::test(start_paused = true)]
async fn short_invoices_use_both_intervals_before_they_repeat_a_tag_key() {
    let world = World::start().await;
    let (phone, lifetime) = (
        world.create_wallet().await,
        Some(std::time::Duration::from_secs(600)),
    );
    let mut invoices = Vec::new();
    for index in 0..=64 {
        let (entry, invoice) = phone.issue_entry(Invoice, lifetime).await.unwrap();
        assert_eq!(entry.linkable, index == 64, "index={index}");
        invoices.push(invoice);
    }
    world.pay_request(&invoices[63], 7).await;
    phone.verify_restore(7).await;
}

/// Rule LIGHT-1.
#[tokio::test(start_paused = true)]
async fn new_wallet_connects_only_to_its_entry_gateway() {
    let world = World::start().await;
    let kind = WalletKind::Light;
    let mut entry_indexes = BTreeSet::new();
    for shard in [Some(HOME_SHARD), None].repeat(10) {
        let keys = match shard {
            Some(shard) => KeySource::New { kind, shard },
            None => KeySource::NewOnRandomShard { kind },
        };
        world.take_calls();
        let device = world.create_device(keys, ReadMethod::Query, None).await;
        device.issue_request(Invoice).await;
        let restored = device.restore_mnemonic(ReadMethod::Query).await;
        restored.sync().await.unwrap();
        let operators =
            BTreeSet::from_iter(world.take_calls().iter().map(|call| call.operator_index));
        assert_eq!(operators.len(), 1, "two operators got a connection");
        entry_indexes.extend(operators);
    }
    assert!(entry_indexes.len() > 1);
}

/// The employer's `confirm-payments` finds the payments only for their address.
#[tokio::test(start_paused = true)]
async fn restored_wallet_repeats_a_paid_standing_request() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let terms = RequestTerms {
        kind: Standing,
        amount: None,
        ..crate::orders::build_terms(1)
    };
    let uri = phone.create_request(terms.clone()).await.unwrap().uri;
    let request = PaymentUri::parse_payee(&uri, phone.genesis().id()).unwrap();
    world.pay_request(&request, 5).await;
    let restored = phone.restore_mnemonic(ReadMethod::Query).await;
    let repeated_uri = restored.create_request(terms).await.unwrap().uri;
    assert!(repeated_uri == uri, "the id has another request");
}

#[tokio::test(start_paused = true)]
async fn unsynced_device_repeats_a_paid_standing_request() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let laptop = phone.restore_mnemonic(ReadMethod::Query).await;
    laptop.sync().await.unwrap();
    // The repeated request must not have the first free index.
    phone.issue_request(Standing).await;
    let terms = RequestTerms {
        kind: Standing,
        amount: None,
        ..crate::orders::build_terms(1)
    };
    let uri = phone.create_request(terms.clone()).await.unwrap().uri;
    let request = PaymentUri::parse_payee(&uri, phone.genesis().id()).unwrap();
    world.pay_request(&request, 5).await;
    let repeated = laptop.create_request(terms).await.unwrap();
    assert!(repeated.uri == uri, "the id has another request");
    assert_eq!(repeated.received.0, 5);
}
