//! Payments across shards, and what survives a restart of every process.

use std::{
    net::{Ipv4Addr, TcpListener},
    sync::{Arc, OnceLock},
    thread,
};

use shardnote_api::{ClientOptions, GatewayClient, SubmitErrorCode};
use shardnote_devnet::{WALLET_PASSPHRASE, pay_address};
use shardnote_protocol::{chain::ShardId, request::PaymentUri, text::Memo};
use shardnote_wallet::{
    Operation, PaymentEvent, PaymentOptions, PaymentRequest, PaymentStatus, Wallet, WalletOptions,
};

use crate::support::{TestDevnet, assert_error, run_command};

#[test]
fn a_disclosure_of_less_than_the_requested_amount_is_refused() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    let [customer, _] = ["customer", "shop"].map(|name| devnet.create_wallet(name, 0));
    devnet.run(&format!(
        "devnet fund --dir net --to {customer} --amount 100"
    ));
    let invoice = devnet.run("wallet --dir shop request --id order-1 --amount 12.50");
    let (invoice, network_id) = (
        invoice["uri"].as_str().unwrap(),
        *devnet.open().network().genesis.id(),
    );
    let mut request = PaymentUri::parse_payee(invoice, &network_id).unwrap();
    request.amount = Some(1);
    let lowered_invoice = request.to_uri(&network_id);
    devnet.run(&format!(
        "wallet --dir customer send --id order-1 --to {lowered_invoice}"
    ));
    let disclosure = devnet.run("wallet --dir customer disclose --id order-1");
    let disclosure = disclosure["disclosure"].as_str().unwrap();
    let command = format!("verify-disclosure --network net/network.toml {disclosure} --to");
    devnet.run(&format!("{command} {lowered_invoice}"));
    let expected = "amount=0.01, but --to requests 12.50";
    assert_error(
        devnet.root.path(),
        &format!("{command} {invoice}"),
        expected,
    );
}

#[test]
fn money_crosses_shards_is_spent_again_and_survives_a_restart() {
    let devnet = TestDevnet::start();
    let [employer, worker, shop] = [("employer", 0), ("worker", 1), ("shop", 0)]
        .map(|(name, shard)| devnet.create_wallet(name, shard));
    thread::scope(|scope| {
        for (address, amount) in [
            (&employer, "1000"),
            (&employer, "500.50"),
            (&worker, "0.25"),
        ] {
            let root = devnet.root.path();
            let arguments = format!("devnet fund --dir net --to {address} --amount {amount}");
            scope.spawn(move || run_command(root, &arguments, true));
        }
    });
    let fund = format!("devnet fund --dir net --to {shop} --amount");
    assert_error(devnet.root.path(), &format!("{fund} 0"), "zero");
    assert_error(
        devnet.root.path(),
        &format!("{fund} 99000000000"),
        "insufficient funds",
    );
    devnet.run(&format!(
        "wallet --dir employer send --to {worker} --amount 1200"
    ));
    devnet.run(&format!(
        "wallet --dir worker send --to {shop} --amount 700"
    ));
    let fetch_balances = || ["employer", "worker", "shop"].map(|name| devnet.fetch_balance(name));
    assert_eq!(fetch_balances(), ["300.49", "500.24", "700.00"]);

    let before = devnet.list_processes();
    devnet.run("devnet down --dir net");
    // Other programs now hold the ports of a node and of the gateway.
    let _listeners = ["shard-1-4", "gateway-0"].map(|name| {
        let port = devnet.open().find_process(name).unwrap().port;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap()
    });
    devnet.run("devnet up --dir net");
    for (before, after) in before.iter().zip(devnet.list_processes()) {
        assert!(
            after["height"].as_u64() >= before["height"].as_u64(),
            "{before} {after}"
        );
    }
    assert_eq!(fetch_balances(), ["300.49", "500.24", "700.00"]);
    devnet.run(&format!(
        "wallet --dir shop send --to {worker} --amount 699.99"
    ));
    assert_eq!(fetch_balances(), ["300.49", "1200.23", "0.00"]);

    let audit = devnet.run("audit --network net/network.toml");
    assert_eq!(audit["supply"], "10000000000.00");
    assert_eq!(audit["transaction_count"], 7);
    let audit = devnet.run("audit --network net/network.toml --shard 1");
    assert_eq!(audit["transaction_count"], 1);
    crate::audit::assert_follower_resumes(&devnet, 7);
}

/// Rule NULL-2.
#[test]
fn a_note_spent_before_a_restart_cannot_be_spent_after_it() {
    let test_devnet = TestDevnet::start();
    let mut devnet = test_devnet.open();
    let scenario = async {
        let options = WalletOptions::default();
        let payer = devnet
            .create_wallet("payer", ShardId(1), options.clone())
            .await?;
        let treasury = devnet.open_treasury(options.clone()).await?;
        pay_address(&treasury, payer.address(), 500).await?;
        drop(payer);

        let [original, copy] = ["payer", "copy"].map(|name| devnet.get_wallet_directory(name));
        let copy_status = std::process::Command::new("cp")
            .arg("-R")
            .args([&original, &copy])
            .status()?;
        assert!(copy_status.success());
        let payer = Wallet::open(original, WALLET_PASSPHRASE, options.clone()).await?;
        let copy = Wallet::open(copy, WALLET_PASSPHRASE, options).await?;
        let submitted = Arc::new(OnceLock::new());
        let recorder = Arc::clone(&submitted);
        let payment_options = PaymentOptions {
            on_event: Some(Arc::new(move |event| {
                if let PaymentEvent::Submitted(transaction) = event {
                    recorder.get_or_init(|| transaction);
                }
            })),
            ..PaymentOptions::default()
        };
        let operation = Operation::from_payee(treasury.address(), 400, Memo::default());
        let second_spend = (copy
            .prove_transaction(&PaymentRequest::new(operation), &payment_options))
        .await?
        .expect("the payment is new");
        pay_address(&payer, treasury.address(), 300).await?;

        devnet.stop()?;
        devnet.start().await?;
        let id = copy
            .submit_transaction(second_spend, &payment_options)
            .await?;
        let network = devnet.network();
        let gateway = GatewayClient::new(
            &network.gateways[0],
            network.genesis.id(),
            &ClientOptions::default(),
        )?;
        let transactions = [submitted.get().unwrap().as_ref().clone()];
        let error = gateway
            .submit_transactions(&transactions)
            .await?
            .remove(0)
            .unwrap_err();
        assert_eq!(error.code, SubmitErrorCode::Conflict, "{error}");
        assert!(error.detail.contains("NULL-2"), "{error}");
        assert_eq!(
            copy.wait_for_payment(&id, &payment_options).await?,
            PaymentStatus::Failed
        );
        assert_eq!(copy.get_balance().await?.private.0, 199);
        Ok(())
    };
    shardnote_command::block_on(scenario).unwrap();
    assert_eq!(
        test_devnet.run("audit --network net/network.toml")["transaction_count"],
        3
    );
}
