//! `shardnote demo`: private payments, node failures, a refund and an audit on a temporary devnet.

mod narration;

use std::time::Instant;

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use shardnote_command::{
    block_on, cancel_on_signal, get_unix_time_ms,
    output::{Report, print_partial_result},
    probe::fetch_network_status,
};
use shardnote_devnet::{Devnet, NetworkPlan, Signal, generate_network, pay_address};
use shardnote_proof::setup::generate_keys;
use shardnote_protocol::{
    amount::Amount,
    chain::{ChainId, ShardId},
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
    text::Memo,
};
use shardnote_wallet::{
    Operation, PaymentOptions, PaymentRequest, PaymentStatus, Wallet, WalletError, WalletOptions,
};

use self::narration::{narrate_payment, print_step};
use crate::audit::{AuditSettings, describe_report, run_audit};

const EMPLOYER_SHARD: ShardId = ShardId(0);
const WORKER_SHARD: ShardId = ShardId(1);
const SHOP_SHARD: ShardId = ShardId(0);
const EMPLOYER_FUNDS: Amount = Amount(5_000_000);
const WAGE: Amount = Amount(320_000);
const FIRST_PURCHASE: Amount = Amount(4250);
const SECOND_PURCHASE: Amount = Amount(1890);
const REFUNDED_PURCHASE: Amount = Amount(9900);

struct Member {
    name: &'static str,
    wallet: Wallet,
}

/// Runs the demo. Its processes and files are removed however it ends.
pub fn run_demo() -> Result<Report> {
    block_on(cancel_on_signal(async {
        let start_time = Instant::now();
        print_step(
            1,
            "Start 2 shards, a zone and the root, each a committee of 10 node processes",
        );
        let keys = tokio::task::spawn_blocking(|| generate_keys(&mut rand::rng())).await?;
        let directory = tempfile::TempDir::with_prefix("shardnote-demo-")?;
        generate_network(directory.path(), &NetworkPlan::new(2, 1), &keys)?;
        let mut devnet = Devnet::open(directory.path())?;
        let guard = devnet.create_stop_guard(true)?;
        devnet.start().await?;
        let json = run_scenario(&devnet).await?;
        drop(guard);
        let seconds = start_time.elapsed().as_secs_f64();
        let text =
            format!("\nDone in {seconds:.0} s. All processes are stopped and all files removed.");
        Ok(Report::new(json, text))
    }))
}

async fn run_scenario(devnet: &Devnet) -> Result<Value> {
    let network = devnet.network();
    print_partial_result(&format!(
        "   {} nodes and a gateway are running. An epoch is {:?}. Status page: {}",
        network.nodes.len(),
        devnet.epoch(),
        network.gateways[0]
    ));
    let options = WalletOptions::default();
    let create_member = async |name, shard| -> Result<Member> {
        let wallet = devnet.create_wallet(name, shard, options.clone()).await?;
        Ok(Member { name, wallet })
    };
    let employer = create_member("employer", EMPLOYER_SHARD).await?;
    let worker = create_member("worker", WORKER_SHARD).await?;
    let shop = create_member("shop", SHOP_SHARD).await?;
    let treasury = devnet.open_treasury(options.clone()).await?;
    pay_address(&treasury, employer.wallet.address(), EMPLOYER_FUNDS.0).await?;
    print_partial_result(&format!(
        "   The treasury has paid the employer {EMPLOYER_FUNDS}."
    ));

    print_step(
        2,
        "The employer on shard 0 pays a wage to a worker on shard 1",
    );
    let wage = narrate_payment(devnet, &employer, &worker, WAGE, "January wage").await?;

    print_step(3, "The worker spends the wage at a shop on shard 0");
    let purchase = narrate_payment(devnet, &worker, &shop, FIRST_PURCHASE, "Groceries").await?;

    print_step(
        4,
        "Kill 3 of the 10 nodes of shard 1, and pay the shop again",
    );
    let worker_nodes = devnet.list_nodes(ChainId::Shard(WORKER_SHARD));
    let killed: Vec<_> = worker_nodes.take(COMMITTEE_SIZE - QUORUM_SIZE).collect();
    devnet.kill_processes(killed.iter().copied())?;
    let names: Vec<_> = killed.iter().map(|node| node.name.as_str()).collect();
    print_partial_result(&format!("   Sent SIGKILL to {}.", names.join(", ")));
    let later_purchase = narrate_payment(devnet, &worker, &shop, SECOND_PURCHASE, "Tea").await?;

    print_step(
        5,
        "Pause the shop's shard beyond refund_timeout, and pay the shop once more",
    );
    let refund = show_refund(devnet, &worker, &shop).await?;

    print_step(
        6,
        "Audit every certificate, proof, nullifier, tree and mask, without any key",
    );
    let audit = run_audit(network.clone(), AuditSettings::default()).await?;
    for line in describe_report(&audit).lines() {
        print_partial_result(&format!("   {line}"));
    }
    ensure!(audit.is_ok(), "the audit failed");
    Ok(json!({
        "ok": audit.is_ok(),
        "epoch_ms": network.genesis.timing.epoch_ms,
        "payments": [wage, purchase, later_purchase, refund],
        "supply": audit.supply,
        "transaction_count": audit.transaction_count,
    }))
}

async fn show_refund(devnet: &Devnet, payer: &Member, payee: &Member) -> Result<Value> {
    let shard = payee.wallet.shard();
    let signal_shard = |signal| {
        (devnet.list_nodes(ChainId::Shard(shard)))
            .try_for_each(|node| devnet.signal_process(node, signal))
    };
    let (payer_before, payee_before) = (payer.fetch_balance().await?, payee.fetch_balance().await?);
    signal_shard(Signal::SIGSTOP)?;
    let genesis = &devnet.network().genesis;
    print_partial_result(&format!(
        "   Sent SIGSTOP to all nodes of shard {shard}. Waiting {} s.",
        genesis.timing.refund_timeout_ms / 1000
    ));
    wait_for_mint_lag(devnet, shard).await?;

    let address = payee.wallet.generate_address();
    let operation = Operation::from_payee(address, REFUNDED_PURCHASE.0, Memo::default());
    let request = PaymentRequest::new(operation);
    match payer.wallet.pay(&request, &PaymentOptions::default()).await {
        Err(WalletError::ChainBehind { chain, lag_ms }) => print_partial_result(&format!(
            "   The wallet refuses, because {chain} is {} s behind. Paying {REFUNDED_PURCHASE} with --allow-delay.",
            lag_ms / 1000
        )),
        other => bail!("expected a refusal under rule WALLET-3, but got {other:?}"),
    }
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    let status = payer.wallet.pay(&request, &options).await?.status;
    ensure!(
        status == PaymentStatus::Refunded,
        "the payment has status={status}; expected refunded"
    );
    print_partial_result(&format!(
        "   The root cleared the bit of shard {shard} in the batch's accept mask, so the payment is refunded."
    ));

    signal_shard(Signal::SIGCONT)?;
    devnet.wait_until_ready(&[], get_unix_time_ms()).await?;
    let (payer_after, payee_after) = (payer.fetch_balance().await?, payee.fetch_balance().await?);
    print_partial_result(&format!(
        "   Shard {shard} has resumed. The {} went from {payer_before} to {payer_after} (the fee), and the {} from {payee_before} to {payee_after}.",
        payer.name, payee.name
    ));
    ensure!(
        payer_after.0 + genesis.fee.0 == payer_before.0 && payee_after == payee_before,
        "the refund changed a balance by more than the fee"
    );
    Ok(
        json!({ "from": payer.name, "to": payee.name, "amount": REFUNDED_PURCHASE, "status": status }),
    )
}

/// Waits until rule MASK-1 clears the bit of `shard`.
async fn wait_for_mint_lag(devnet: &Devnet, shard: ShardId) -> Result<()> {
    let network = devnet.network();
    let refund_timeout_ms = network.genesis.timing.refund_timeout_ms;
    let deadline_ms = get_unix_time_ms() + 10 * refund_timeout_ms;
    loop {
        let status =
            fetch_network_status(network, &network.gateways[0], Default::default()).await?;
        let active_time_ms = status
            .proof
            .header
            .seal()
            .map_or(0, |seal| seal.active_time_ms);
        if status.shards[usize::from(shard.0)].get_mint_lag_ms(active_time_ms) > refund_timeout_ms {
            return Ok(());
        }
        ensure!(
            get_unix_time_ms() < deadline_ms,
            "the root has stopped sealing epochs"
        );
        tokio::time::sleep(devnet.epoch() / 4).await;
    }
}

impl Member {
    async fn fetch_balance(&self) -> Result<Amount> {
        self.wallet.sync().await?;
        Ok(self.wallet.get_balance().await?.private)
    }
}
