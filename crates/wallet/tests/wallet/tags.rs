//! How a scan wallet pays the requests of a light wallet.

use shardnote_protocol::{
    address::TextForm,
    builder::PlannedOutput,
    chain::{ChainId, ShardId},
    request::{PaymentUri, TagKey, get_tag_period},
};
use shardnote_wallet::{
    HistoryQuery, Operation, PaymentOptions, PaymentRequest, Wallet, WalletError,
};

use crate::{harness::*, mock_gateway::Fault};

const TAG_KEY: TagKey = TagKey([7; 16]);

fn build_tagged_request(payee: &Wallet) -> PaymentUri {
    PaymentUri {
        tag_key: Some(TAG_KEY),
        ..payee.address().into()
    }
}

fn build_payment(payee: &PaymentUri, amounts: &[u64]) -> PaymentRequest {
    let outputs = (0..)
        .zip(amounts)
        .map(|(part_index, &amount)| PlannedOutput {
            part_index,
            ..payee.plan_output(amount)
        });
    PaymentRequest::new(Operation::Private(outputs.collect()))
}

/// Returns the counters of `TAG_KEY` that the outputs of shard 0 use today, sorted.
fn list_used_counters(harness: &Harness) -> Vec<u64> {
    let chains = harness.lock_chains();
    let (network_id, day) = (
        chains.ledger.network.genesis.id(),
        get_tag_period(chains.ledger.now_ms),
    );
    let lookup_keys: Vec<_> = (0..10)
        .map(|counter| TAG_KEY.derive_lookup_key(network_id, day, counter))
        .collect();
    let mut counters: Vec<_> = chains
        .get_blocks(ChainId::Shard(ShardId(0)))
        .iter()
        .flat_map(|block| block.body.transactions())
        .flat_map(|transaction| &transaction.effects.outputs)
        .filter_map(|output| output.compact.recover_lookup_key())
        .filter_map(|key| Some(lookup_keys.iter().position(|other| *other == key)? as u64))
        .collect();
    counters.sort_unstable();
    counters
}

/// Rule TAG-2.
#[tokio::test]
async fn counters_have_no_gap_after_failure_restore_or_received_tag() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(10_000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let request = build_tagged_request(&payee);
    pay_and_settle(&founder, &build_payment(&request, &[100])).await;

    // A holder of the request pays the payer under the counter that the payer needs next.
    let day = get_tag_period(harness.lock_chains().ledger.now_ms);
    let output = PlannedOutput {
        tag: Some(TAG_KEY.derive_signing_key(founder.genesis().id(), day, 1)),
        ..PaymentUri::from(founder.address()).plan_output(1)
    };
    pay_and_settle(
        &payee,
        &PaymentRequest::new(Operation::Private(vec![output])),
    )
    .await;

    harness.gateway.set_fault(Some(Fault::DropSubmissions));
    submit_request(&founder, &build_payment(&request, &[1000])).await;
    harness
        .lock_chains()
        .advance_epochs(ANCHOR_WINDOW_EPOCH_COUNT + 1);
    assert_eq!(
        fetch_history(&founder).await[2..],
        ["incoming private 1 settled", "outgoing private 1000 failed"]
    );
    harness.gateway.set_fault(None);
    pay_and_settle(&founder, &build_payment(&request, &[10])).await;

    let restored = harness
        .restore_wallet("restored", 0, &harness.founder_mnemonic)
        .await;
    pay_and_settle(&restored, &build_payment(&request, &[100, 200])).await;
    assert_eq!(list_used_counters(&harness), [0, 1, 2, 3]);
}

/// Rule TAG-3.
#[tokio::test]
async fn refuses_expired_request() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(100).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let request = PaymentUri {
        expires_at_ms: Some(harness.lock_chains().ledger.now_ms + 1000),
        ..build_tagged_request(&payee)
    };
    pay_and_settle(&founder, &build_payment(&request, &[5])).await;
    let result = founder
        .pay(&build_payment(&request, &[5]), &PaymentOptions::default())
        .await;
    assert!(
        matches!(result, Err(WalletError::RequestExpired { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn history_and_wage_results_show_no_payable_address_of_light_payee() {
    let harness = Harness::start().await;
    let (payer, options) = (harness.create_founder(100).await, PaymentOptions::default());
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let network_id = payer.genesis().id();
    let mut wages = build_wages(&payee, [7, 8]);
    wages[0].payee = build_tagged_request(&payee);
    let plan = payer
        .plan_payroll(None, wages.clone(), &options)
        .await
        .unwrap();
    payer.run_payroll(&plan, &options).await.unwrap();
    assert_eq!(list_used_counters(&harness), [0]);

    let results = payer.list_wage_results(&plan).await.unwrap();
    assert_eq!(results[1].to, wages[1].payee.address.to_text(network_id));
    let (abbreviation, address) = (&results[0].to, payee.address().to_text(network_id));
    assert!(PaymentUri::parse_payee(abbreviation, network_id).is_err());
    assert_eq!(
        abbreviation.split_once("..."),
        Some((&address[..16], &address[address.len() - 16..]))
    );
    let restored = harness
        .restore_wallet("restored", 0, &harness.founder_mnemonic)
        .await;
    for wallet in [&payer, &restored, &payee] {
        wallet.sync().await.unwrap();
        let history = wallet.list_history(HistoryQuery::default()).await.unwrap();
        let entry = history.iter().find(|entry| entry.amount.0 == 7).unwrap();
        assert_eq!(entry.to.as_ref(), Some(abbreviation));
    }
}

/// Runs `statement` on the wallet `name`, and sets `needs_rescan`, the last byte of its cursor.
fn request_rescan(harness: &Harness, name: &str, statement: &str) {
    let path = harness.get_path(name).join("wallet.sqlite");
    let script = format!(
        "{statement};
         UPDATE sync_state SET cursor = unhex(hex(substr(cursor, 1, length(cursor) - 1)) || '01')"
    );
    rusqlite::Connection::open(path)
        .unwrap()
        .execute_batch(&script)
        .unwrap();
}

/// The fixtures have real directories of light wallets, but no proving keys to pay with.
#[tokio::test]
async fn former_light_wallet_rescans_around_pending_payment_and_is_paid_by_old_request() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (phone, _) = harness.create_wallet("phone", 1).await;
    let request = PaymentUri {
        unsigned_tag_key: Some(TAG_KEY),
        ..phone.address().into()
    };
    let network_id = phone.genesis().id();
    let request = PaymentUri::parse_payee(&request.to_uri(network_id), network_id).unwrap();
    pay_and_settle(&founder, &build_payment(&request, &[100, 100])).await;
    pay_and_settle(&phone, &build_request("settled", founder.address(), 10)).await;
    let pending_request = build_request("pending", founder.address(), 20);
    submit_request(&phone, &pending_request).await;
    let history = phone.list_history(HistoryQuery::default()).await.unwrap();

    // The notes stand for those that it had missed.
    request_rescan(&harness, "phone", "DELETE FROM notes");
    assert_eq!(fetch_balances(&phone).await, [170 - 2 * FEE, 0, 20]);
    assert_eq!(
        phone.list_history(HistoryQuery::default()).await.unwrap(),
        history
    );

    pay_and_settle(&phone, &pending_request).await;
    pay_and_settle(&founder, &build_payment(&request, &[30])).await;
    pay_and_settle(
        &phone,
        &build_request("all", founder.address(), 200 - 3 * FEE),
    )
    .await;
    assert_eq!(fetch_balances(&phone).await, [0; 3]);
}

/// The deleted entry stands for the refunded attempt of another device.
#[tokio::test]
async fn rescan_keeps_missed_refund_before_its_settled_retry() {
    let harness = Harness::start().await;
    let founder = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let request = build_request("rent", payee.address(), 100);
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    harness.cut_off_shard(1);
    harness.lock_chains().advance_epochs(12);
    founder.pay(&request, &options).await.unwrap();
    harness.lock_chains().cut_off_chains.clear();
    harness.lock_chains().advance_epochs(2);
    pay_and_settle(&founder, &request).await;

    request_rescan(
        &harness,
        "founder",
        "DELETE FROM payments WHERE status = 'refunded'",
    );
    pay_and_settle(&founder, &request).await;
    assert_eq!(
        fetch_history(&founder).await[1..],
        [
            "outgoing private 100 refunded",
            "outgoing private 100 settled"
        ]
    );
}
