//! The outcome of an invoice across a correction of the root's clock (rules REQ-2 and MASK-5).

use shardnote_protocol::{
    amount::Amount,
    chain::{ChainId, ShardId, ZoneId},
    request::{PaymentUri, RequestKind},
};
use shardnote_wallet::{Lifetime, Operation, Outcome, PaymentRequest, RequestTerms, Wallet};

use crate::harness::*;

const PRICE: u64 = 50;

/// Returns a shop and a payment of its invoice, which expires after one epoch.
async fn create_sale(harness: &Harness) -> (Wallet, PaymentRequest) {
    let (shop, _) = harness.create_wallet("shop", 1).await;
    shop.sync().await.unwrap();
    let expires_at_ms = harness.lock_chains().ledger.now_ms + 1000;
    let terms = RequestTerms {
        id: "order".parse().unwrap(),
        kind: RequestKind::Invoice,
        amount: Some(Amount(PRICE)),
        memo: None,
        lifetime: Some(Lifetime::Absolute { expires_at_ms }),
    };
    let entry = shop.create_request(terms).await.unwrap();
    let invoice = PaymentUri::parse_payee(&entry.uri, shop.genesis().id()).unwrap();
    let payment = PaymentRequest::new(Operation::Private(vec![invoice.plan_output(PRICE)]));
    (shop, payment)
}

async fn fetch_outcome(shop: &Wallet) -> Outcome {
    shop.sync().await.unwrap();
    let entry = shop.get_request("order".parse().unwrap()).await.unwrap();
    entry.outcome.unwrap()
}

/// Finalizes a seal of all new zone blocks that is dated `offset_ms` after the shards' clock.
fn seal_with_offset(harness: &Harness, offset_ms: i64) {
    let ledger = &mut harness.lock_chains().ledger;
    let now_ms = ledger.now_ms;
    ledger.now_ms = now_ms.strict_add_signed(offset_ms);
    let reported_height = ledger.chains[&ChainId::Root].state.children()[0].height;
    let blocks = &ledger.chains[&ChainId::Zone(ZoneId(0))].blocks[reported_height as usize + 1..];
    let seal = ledger.build_block(ChainId::Root, |builder| {
        (blocks.iter()).try_for_each(|block| builder.add_zone_report(&ledger.certify_block(block)))
    });
    ledger.finalize_block(seal.unwrap());
    ledger.now_ms = now_ms;
}

/// Makes each shard mint the newest seal.
fn mint_newest_seal(harness: &Harness) {
    let ledger = &mut harness.lock_chains().ledger;
    let mint = ledger.certify_block(ledger.chains[&ChainId::Root].blocks.last().unwrap());
    for chain in Vec::from_iter(ledger.network.genesis.list_shards().map(ChainId::Shard)) {
        ledger.finalize_block(
            ledger
                .build_block(chain, |builder| builder.set_mint(&mint))
                .unwrap(),
        );
    }
}

#[tokio::test]
async fn unpaid_invoice_stays_unpaid_after_a_correction_of_the_root() {
    let harness = Harness::start().await;
    let customer = harness.create_founder(1000).await;
    let (shop, payment) = create_sale(&harness).await;
    submit_request(&customer, &payment).await;
    {
        let mut chains = harness.lock_chains();
        assert!(chains.save_mempool());
        chains.cut_off_chains = vec![ChainId::Shard(ShardId(0))];
        chains.advance_epochs(135);
    }
    assert_eq!(fetch_outcome(&shop).await, Outcome::Unpaid);

    seal_with_offset(&harness, -130_000);
    harness.lock_chains().ledger.advance_epoch(&[ChainId::Root]);
    seal_with_offset(&harness, -130_000);
    mint_newest_seal(&harness);
    customer.sync().await.unwrap();
    let payment_outcome = customer
        .read_payment(&payment.id)
        .await
        .unwrap()
        .0
        .outcome();
    assert_eq!(
        [fetch_outcome(&shop).await, payment_outcome],
        [Outcome::Unpaid; 2]
    );
}

/// A customer's shard whose clock is slightly behind can still save the payment.
#[tokio::test]
async fn root_that_is_ahead_does_not_make_an_invoice_unpaid_early() {
    let harness = Harness::start().await;
    let (shop, _) = create_sale(&harness).await;
    for (epoch_count, expected) in [
        (ANCHOR_WINDOW_EPOCH_COUNT + 3, Outcome::Wait),
        (10, Outcome::Unpaid),
    ] {
        harness.lock_chains().advance_epochs(epoch_count);
        seal_with_offset(&harness, 30_000);
        mint_newest_seal(&harness);
        assert_eq!(fetch_outcome(&shop).await, expected);
    }
}

#[tokio::test]
async fn expiry_in_the_past_is_refused_and_blocks_no_order() {
    let harness = Harness::start().await;
    let (shop, _) = harness.create_wallet("shop", 1).await;
    harness.lock_chains().advance_epochs(5);
    let now_ms = shop.sync().await.unwrap().timestamp_ms;
    let create_invoice = |expires_at_ms| {
        shop.create_request(RequestTerms {
            id: "order".parse().unwrap(),
            kind: RequestKind::Invoice,
            amount: Some(Amount(PRICE)),
            memo: None,
            lifetime: Some(Lifetime::Absolute { expires_at_ms }),
        })
    };
    for expires_at_ms in [0, now_ms / 1000 + 600, now_ms - 1] {
        let error = create_invoice(expires_at_ms).await.unwrap_err();
        assert_eq!(error.code(), "past_expiry");
    }
    create_invoice(now_ms + 600_000).await.unwrap();
}
