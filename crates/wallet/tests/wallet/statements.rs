//! A statement sums to the balance, also for a genesis account and a treasury.

use rand::{SeedableRng, rngs::StdRng};
use shardnote_protocol::keys::{Mnemonic, SpendingKey};
use shardnote_wallet::{Direction, Operation, PaymentRequest, SalesScope, Wallet};

use crate::harness::*;

/// Returns the kind and amount of each income.
async fn check_statement(wallet: &Wallet) -> Vec<String> {
    wallet.sync().await.unwrap();
    let (entries, balance) = (
        wallet.list_statement().await.unwrap(),
        wallet.get_balance().await.unwrap(),
    );
    let sum_amounts = |direction| -> u64 {
        let entries = entries.iter().filter(|entry| entry.direction == direction);
        entries.map(|entry| entry.amount.0).sum()
    };
    let fees: u64 = entries.iter().map(|entry| entry.fee.0).sum();
    assert_eq!(
        sum_amounts(Direction::Incoming) - sum_amounts(Direction::Outgoing) - fees,
        balance.private.0 + balance.clear.0
    );
    let statement = wallet.sales().build_statement(SalesScope::default()).await;
    let closing_balance = statement.unwrap().closing_balance.unwrap();
    assert_eq!(closing_balance.0, balance.private.0 + balance.clear.0);
    let incomes = entries
        .iter()
        .filter(|entry| entry.direction == Direction::Incoming);
    incomes
        .map(|entry| format!("{} {}", entry.kind, entry.amount.0))
        .collect()
}

#[tokio::test]
async fn a_treasury_lists_its_fees_also_from_before_an_upgrade() {
    let mnemonic = Mnemonic::generate(&mut StdRng::seed_from_u64(9));
    let account = SpendingKey::from_seed(&mnemonic.to_seed())
        .derive_clear_key()
        .public_key();
    let harness = Harness::start_with(|parameters| parameters.shards[0].treasury = account).await;
    let founder = harness.create_founder(1000).await;
    for id in ["first", "second"] {
        pay_and_settle(&founder, &build_request(id, founder.address(), 1)).await;
    }
    assert_eq!(
        check_statement(&founder).await[0],
        format!("opening {OPENING_BALANCE}")
    );

    let treasury = harness.restore_wallet("treasury", 0, &mnemonic).await;
    pay_and_settle(
        &treasury,
        &PaymentRequest::new(Operation::Shield { amount: 2 * FEE }),
    )
    .await;
    pay_and_settle(
        &treasury,
        &build_request("collection", founder.address(), FEE),
    )
    .await;
    let expected_incomes = [format!("fees {}", 5 * FEE)];
    assert_eq!(check_statement(&treasury).await, expected_incomes);
    assert_ne!(
        treasury.list_statement().await.unwrap()[0].id,
        "fees-before-upgrade"
    );

    let database = rusqlite::Connection::open(harness.get_path("treasury/wallet.sqlite")).unwrap();
    database.execute_batch("DELETE FROM fee_income").unwrap();
    assert_eq!(check_statement(&treasury).await, expected_incomes);
    assert_eq!(
        treasury.list_statement().await.unwrap()[0].id,
        "fees-before-upgrade"
    );
}
