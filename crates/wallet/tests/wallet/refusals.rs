//! Requests that fail before any proving, and the protection of the wallet's files.

use std::{fs, os::unix::fs::PermissionsExt, sync::Arc};

use shardnote_protocol::{
    address::Address,
    builder::PlannedOutput,
    chain::{ChainId, ShardId, ZoneId},
    encryption::OutputRole,
    genesis::NetworkKind,
};
use shardnote_wallet::{Operation, PaymentOptions, PaymentRequest, Wallet, WalletOptions};

use crate::{harness::*, mock_gateway::Fault};

/// Returns the error of a payment that must report no step, such as proving.
async fn fetch_refusal(wallet: &Wallet, request: &PaymentRequest) -> String {
    let options = PaymentOptions {
        on_event: Some(Arc::new(|event| panic!("unexpected {event:?}"))),
        ..PaymentOptions::default()
    };
    wallet.pay(request, &options).await.unwrap_err().to_string()
}

#[tokio::test]
async fn invalid_requests_lock_nothing() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let address = payee.address();
    let create_request = |amount| build_request("id", address.clone(), amount);
    let create_outputs = |role, count| {
        PaymentRequest::new(Operation::Private(vec![
            PlannedOutput::new(
                address.clone(),
                1,
                role
            );
            count
        ]))
    };
    let unknown_address = Address {
        shard: ShardId(3),
        ..address.clone()
    };
    let cross_shard_transfer = Operation::Clear {
        payee: payee.clear_address(),
        amount: 1,
    };
    for (request, expected_cause) in [
        (create_request(0), "the amount is zero"),
        (create_request(1000), "the private balance does not cover"),
        (
            create_request(u64::MAX),
            "the private balance does not cover",
        ),
        (
            build_request("", address.clone(), 1),
            "the payment id is empty",
        ),
        (
            build_request("id", unknown_address, 1),
            "shard=3 does not exist",
        ),
        (build_payout("id", &address, 1, 0..16), "output_count=16"),
        (
            create_outputs(OutputRole::Payment, 2),
            "part_index=0 appears twice",
        ),
        (
            create_outputs(OutputRole::Change, 1),
            "an address of this wallet",
        ),
        (
            PaymentRequest::new(Operation::Unshield { amount: 1000 }),
            "the private balance does not cover",
        ),
        (
            PaymentRequest::new(Operation::Shield { amount: u64::MAX }),
            "the clear balance does not cover",
        ),
        (
            PaymentRequest::new(cross_shard_transfer),
            "stays within one shard",
        ),
    ] {
        let error = fetch_refusal(&founder, &request).await;
        assert!(error.contains(expected_cause), "{error}");
    }
    harness.gateway.set_fault(Some(Fault::Unavailable));
    let error = fetch_refusal(&founder, &create_request(1)).await;
    assert!(
        error.contains("unreachable") && error.contains(&harness.gateway.url),
        "{error}"
    );
    harness.gateway.set_fault(None);
    pay_and_settle(&founder, &create_request(1000 - FEE)).await;
}

/// Rule WALLET-3.
#[tokio::test]
async fn cross_shard_payment_is_refused_while_a_chain_is_behind() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let request = build_request("wage", payee.address(), 10);
    for (cut_off_chain, expected_chain) in [
        (ChainId::Shard(ShardId(1)), "shard-1"),
        (ChainId::Shard(ShardId(0)), "shard-0"),
        (ChainId::Zone(ZoneId(0)), "zone-0"),
        (ChainId::Root, "root"),
    ] {
        harness.lock_chains().cut_off_chains = vec![cut_off_chain];
        harness.lock_chains().advance_epochs(4);
        let error = fetch_refusal(&founder, &request).await;
        assert!(
            error.contains(&format!("chain={expected_chain} ")),
            "{error}"
        );
        harness.lock_chains().cut_off_chains.clear();
        harness.lock_chains().advance_epochs(2);
    }
    harness.cut_off_shard(2);
    harness.lock_chains().advance_epochs(4);
    pay_and_settle(&founder, &request).await;
}

/// Rule GEN-2.
#[tokio::test]
async fn benchmark_network_needs_a_flag() {
    let harness = Harness::start_with(|genesis| genesis.kind = NetworkKind::Benchmark).await;
    let mut setup = harness.build_setup("member", 0);
    let error = Wallet::create(&setup, PASSPHRASE, WalletOptions::default())
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("--allow-benchmark-network"),
        "{error}"
    );
    setup.allow_benchmark_network = true;
    Wallet::create(&setup, PASSPHRASE, WalletOptions::default())
        .await
        .unwrap();
}

#[tokio::test]
async fn keys_are_encrypted_private_and_never_overwritten() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let setup = harness.build_setup("founder", 0);
    let open_wallet =
        |passphrase| Wallet::open(&setup.directory, passphrase, WalletOptions::default());
    let error = open_wallet("wrong").await.unwrap_err();
    assert!(error.to_string().contains("wrong passphrase"), "{error}");
    let error = Wallet::create(&setup, PASSPHRASE, WalletOptions::default())
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("already holds a wallet"),
        "{error}"
    );
    assert_eq!(
        open_wallet(PASSPHRASE).await.unwrap().address(),
        founder.address()
    );

    let entries = fs::read_dir(&setup.directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let paths: Vec<_> = entries.chain([setup.directory.clone()]).collect();
    assert!(paths.len() > 3);
    let seed = harness.founder_mnemonic.to_seed();
    for path in paths {
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o077,
            0,
            "{path:?}"
        );
        let contents = fs::read(&path).unwrap_or_default();
        assert!(
            !contents.windows(16).any(|window| window == &seed[..16]),
            "{path:?}"
        );
    }
}
