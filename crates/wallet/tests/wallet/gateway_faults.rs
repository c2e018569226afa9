//! Rule WALLET-2: a lying, stale or dead gateway costs time, never a wrong balance.

use std::{fs, time::Duration};

use shardnote_proof::KEY_DIRECTORY_NAME;
use shardnote_protocol::{
    chain::{ChainId, ShardId},
    genesis::Timing,
    network::Network,
};
use shardnote_wallet::{PaymentOptions, Wallet, WalletOptions};

use crate::{harness::*, mock_gateway::Fault};

#[tokio::test]
async fn lying_gateway_is_detected_and_replaced() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (member, mnemonic) = harness.create_wallet("member", 1).await;
    pay_and_settle(&founder, &build_request("wage", member.address(), 300)).await;
    pay_and_settle(&member, &build_request("rent", founder.address(), 100)).await;
    let history = fetch_history(&member).await;
    let liar = harness.start_gateway().await;
    for (fault, expected_cause) in [
        (Fault::OmitTransactions, "BLOCK-1"),
        (Fault::OmitReceipts, "BLOCK-1"),
        (Fault::ReorderBlocks, "CERT-4"),
        (Fault::SkipBlock, "CERT-4"),
        (Fault::SignWithSixNodes, "CERT-2"),
        (Fault::ForgeSignature, "CERT-3"),
        (Fault::WithholdEpochs, "does not serve the epoch"),
        (Fault::ClaimFalseTip, "does not serve the block"),
        (Fault::ForgeStatus, "BLOCK-1"),
        (Fault::Unavailable, "unreachable"),
    ] {
        liar.set_fault(Some(fault));
        let name = format!("{fault:?}");
        harness.restore_wallet(&name, 1, &mnemonic).await;
        let error = harness
            .open_wallet(&name, &[&liar])
            .await
            .sync()
            .await
            .unwrap_err();
        assert!(
            error.to_string().contains(expected_cause),
            "{fault:?}: {error}"
        );

        let wallet = harness.open_wallet(&name, &[&liar, &harness.gateway]).await;
        assert_eq!(
            fetch_balances(&wallet).await,
            [200 - FEE, 0, 0],
            "{fault:?}"
        );
        assert_eq!(fetch_history(&wallet).await, history, "{fault:?}");
    }
}

#[tokio::test]
async fn stale_gateway_hides_and_reverts_nothing() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let stale_gateway = harness.start_stale_gateway().await;
    pay_and_settle(&founder, &build_request("wage", payee.address(), 300)).await;

    let payee = harness
        .open_wallet("payee", &[&stale_gateway, &harness.gateway])
        .await;
    assert_eq!(fetch_private_balance(&payee).await, 300);
    let founder = harness.open_wallet("founder", &[&stale_gateway]).await;
    assert_eq!(fetch_private_balance(&founder).await, 700 - FEE);
    assert_eq!(
        fetch_history(&founder).await[1],
        "outgoing private 300 settled"
    );
}

/// By this machine's clock, the first genesis is decades old, and the second is in the future.
#[tokio::test]
async fn only_a_fence_decides_whether_a_wallet_is_stale() {
    for (timestamp_ms, is_old) in [(1_000_000_000_000, true), (9_000_000_000_000, false)] {
        let harness = Harness::start_with(|genesis| genesis.timestamp_ms = timestamp_ms).await;
        let founder = harness.create_founder(1000).await;
        let request = build_request("rent", founder.address(), 1);
        assert!(!founder.sync().await.unwrap().is_stale);
        let stale_gateway = harness.start_stale_gateway().await;
        harness.lock_chains().advance_epochs(1);
        let founder = harness.open_wallet("founder", &[&stale_gateway]).await;
        assert!(founder.sync().await.unwrap().is_stale);
        let options = PaymentOptions::default();
        let result = founder.prove_transaction(&request, &options).await;
        assert_eq!(
            result.err().map(|error| error.code()),
            is_old.then_some("stale")
        );
    }
}

#[tokio::test]
async fn dropped_or_falsely_rejected_submission_is_paid_once() {
    let harness = Harness::start().await;
    harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let liar = harness.start_gateway().await;
    let founder = harness
        .open_wallet("founder", &[&liar, &harness.gateway])
        .await;
    for fault in [Fault::DropSubmissions, Fault::RejectSubmissions] {
        liar.set_fault(Some(fault));
        pay_and_settle(
            &founder,
            &build_request(&format!("{fault:?}"), payee.address(), 100),
        )
        .await;
        assert!(
            liar.take_requests()
                .iter()
                .any(|request| request.starts_with("submit"))
        );
    }
    assert_eq!(fetch_private_balance(&payee).await, 200);
    assert_eq!(fetch_private_balance(&founder).await, 800 - 2 * FEE);
}

#[tokio::test]
async fn forged_checkpoint_is_refused() {
    let harness = Harness::start().await;
    let liar = harness.start_gateway().await;
    liar.set_fault(Some(Fault::ForgeCheckpoint));
    let setup = harness.build_setup("member", 0);
    let options = harness.build_options(&[&liar]);
    let error = Wallet::create(&setup, PASSPHRASE, options)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("BLOCK-1"), "{error}");
    assert!(!Wallet::exists(&setup.directory));

    let options = harness.build_options(&[&liar, &harness.gateway]);
    let (wallet, _) = Wallet::create(&setup, PASSPHRASE, options).await.unwrap();
    harness.lock_chains().advance_epochs(1);
    assert_eq!(fetch_balances(&wallet).await, [0; 3]);
}

#[tokio::test]
async fn proving_key_is_downloaded_once_and_checked() {
    let harness = Harness::start().await;
    let address = harness.create_founder(1000).await.address();
    fs::remove_file(harness.get_path(KEY_DIRECTORY_NAME)).unwrap();
    let open_wallet = || {
        Wallet::open(
            harness.get_path("founder"),
            PASSPHRASE,
            WalletOptions::default(),
        )
    };
    harness.gateway.set_fault(Some(Fault::CorruptProvingKey));
    let request = build_request("first", address.clone(), 1);
    let result = open_wallet()
        .await
        .unwrap()
        .pay(&request, &PaymentOptions::default())
        .await;
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("does not match its digest")
    );

    harness.gateway.set_fault(None);
    pay_and_settle(&open_wallet().await.unwrap(), &request).await;
    harness.gateway.set_fault(Some(Fault::CorruptProvingKey));
    pay_and_settle(
        &open_wallet().await.unwrap(),
        &build_request("second", address, 1),
    )
    .await;
}

/// The client's own timeout is a day, so only the wallet's failover can end the download.
#[tokio::test]
async fn hanging_gateway_is_replaced() {
    let harness = Harness::start_with(|genesis| genesis.timing = Timing::from_epoch_ms(500)).await;
    harness.lock_chains().advance_epochs(10);
    harness
        .restore_wallet("member", 0, &harness.founder_mnemonic)
        .await;
    let hanging_gateway = harness.start_gateway().await;
    hanging_gateway.set_fault(Some(Fault::HangOnSegments));
    let mut options = harness.build_options(&[&hanging_gateway, &harness.gateway]);
    options.client.request_timeout = Duration::from_secs(24 * 3600);
    let wallet = Wallet::open(harness.get_path("member"), PASSPHRASE, options)
        .await
        .unwrap();
    let state = tokio::time::timeout(Duration::from_secs(300), wallet.sync()).await;
    assert!(state.unwrap().unwrap().height >= 10);
}

/// Rule SEAT-5: the wallet fetches two pages of key changes, and another process refuses replaced keys.
#[tokio::test]
async fn replaced_key_is_refused_after_reopening() {
    let harness = Harness::start().await;
    let (wallet, _) = harness.create_wallet("member", 1).await;
    let old_signers = harness.lock_chains().ledger.network.clone();
    let chain = ChainId::Shard(wallet.shard());
    harness.lock_chains().advance_epochs(70);
    wallet.sync().await.unwrap();
    for _ in 0..2 {
        harness.lock_chains().ledger.replace_keys(chain, 35);
        harness.lock_chains().advance_epochs(1);
    }
    wallet.sync().await.unwrap();

    harness.lock_chains().ledger.network = old_signers;
    (harness
        .lock_chains()
        .ledger
        .save_transactions(wallet.shard(), &[]))
    .unwrap();
    let wallet = harness.open_wallet("member", &[]).await;
    let error = wallet.sync().await.unwrap_err();
    assert!(error.to_string().contains("SEAT-5"), "{error}");
}

/// A captured shard certifies copies of outputs that other transactions have created.
#[tokio::test]
async fn repeated_output_counts_once() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, mnemonic) = harness.create_wallet("payee", 1).await;
    for id in ["first", "second"] {
        pay_and_settle(&founder, &build_request(id, payee.address(), 300)).await;
    }
    {
        let mut chains = harness.lock_chains();
        let blocks = chains.get_blocks(ChainId::Shard(founder.shard())).iter();
        // Its payment is unspent, and its change is spent.
        let mut repetition = (**blocks
            .flat_map(|block| block.body.transactions())
            .nth(1)
            .unwrap())
        .clone();
        let header = &chains
            .get_blocks(ChainId::Shard(ShardId(2)))
            .last()
            .unwrap()
            .header;
        let (effects, opening) = (&mut repetition.effects, header.anchor_opening().unwrap());
        (effects.shard, effects.anchor_height, effects.anchor) =
            (opening.shard, opening.height, opening.compute_anchor());
        chains.mempool.push(repetition);
        assert!(chains.save_mempool());
        chains.advance_epochs(2);
    }
    assert_eq!(fetch_private_balance(&founder).await, 400 - 2 * FEE);
    for wallet in [
        payee,
        harness.restore_wallet("restored", 1, &mnemonic).await,
    ] {
        assert_eq!(fetch_private_balance(&wallet).await, 600);
        assert_eq!(fetch_history(&wallet).await.len(), 2);
    }
}

#[tokio::test]
async fn replaced_history_is_reported_whether_shorter_or_longer() {
    let harness = Harness::start().await;
    let other_history = harness.start_fork_gateway().await;
    harness.create_founder(1000).await;
    harness.lock_chains().advance_epochs(5);
    other_history.lock_chains().ledger.now_ms = harness.lock_chains().ledger.now_ms;
    for epoch_count in [1, 20] {
        let name = format!("copy-{epoch_count}");
        let wallet = (harness.restore_wallet(&name, 0, &harness.founder_mnemonic)).await;
        assert_eq!(fetch_private_balance(&wallet).await, 1000);
        other_history.lock_chains().advance_epochs(epoch_count);
        let wallet = harness.open_wallet(&name, &[&other_history]).await;
        assert_eq!(wallet.sync().await.unwrap_err().code(), "history_conflict");
        let error = harness.open_wallet(&name, &[]).await.get_balance().await;
        assert_eq!(error.err().unwrap().code(), "history_conflict");
    }
}

/// Rule FENCE-4. Both restores use the same first view, and the undone branch is longer.
#[tokio::test]
async fn fence_of_a_second_restore_does_not_pass_on_the_undone_branch() {
    let harness = Harness::start().await;
    harness.lock_chains().advance_epochs(2);
    let undone = harness.start_stale_gateway().await;
    for (nonce, gateway) in [(1, &harness.gateway), (2, &undone)] {
        let mut chains = gateway.lock_chains();
        let mut record = (chains.ledger.create_record(ChainId::Shard(ShardId(0)), 1)).record;
        record.nonces[0] = nonce;
        chains.ledger.apply_record(&record).unwrap();
    }
    undone.lock_chains().advance_epochs(5);
    drop((harness.restore_wallet("shop", 0, &harness.founder_mnemonic)).await);
    let wallet = harness.open_wallet("shop", &[&undone]).await;
    wallet.sync().await.unwrap();
    assert!(wallet.read_sync_state().await.unwrap().is_stale);

    let wallet = (harness.open_wallet("shop", &[&undone, &harness.gateway])).await;
    let error = wallet.sync().await.expect_err("the sync has succeeded");
    assert_eq!(error.code(), "history_conflict");
}

#[tokio::test]
async fn url_with_unsupported_part_is_refused_without_printing_it() {
    let harness = Harness::start().await;
    harness.create_wallet("member", 0).await;
    let url = &harness.gateway.url;
    for url in [
        format!("{url}/secret"),
        format!("{url}?secret"),
        url.replace("://", "://user:secret@"),
    ] {
        let options = WalletOptions {
            gateways: vec![url],
            ..WalletOptions::default()
        };
        let error = Wallet::open(harness.get_path("member"), PASSPHRASE, options)
            .await
            .unwrap_err();
        assert!(
            error.code() == "invalid_gateway" && !error.to_string().contains("secret"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn unusable_url_in_the_network_file_is_skipped() {
    let harness = Harness::start().await;
    drop(harness.create_wallet("member", 0).await);
    let path = harness.get_path("network.toml");
    let mut network = Network::from_toml(&fs::read_to_string(&path).unwrap()).unwrap();
    network
        .gateways
        .push(format!("{}/path", harness.gateway.url));
    fs::write(path, network.to_toml()).unwrap();
    let wallet = Wallet::open(
        harness.get_path("member"),
        PASSPHRASE,
        WalletOptions::default(),
    )
    .await
    .unwrap();
    wallet.sync().await.unwrap();
}
