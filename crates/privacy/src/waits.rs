//! Rule PRIV-3: compares what gateways see of paid and of unpaid waits.
//!
//! All wallets wait at once, in random order, each behind proxies of its own. Real processes never
//! repeat a transcript exactly, so a feature *differs* if one threshold separates two groups.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::seq::SliceRandom;
use serde::Serialize;
use shardnote_command::{files::write_toml, output::print_progress};
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE};
use shardnote_protocol::{
    builder::PlannedOutput, chain::ShardId, request::PaymentUri, text::PaymentId,
};
use shardnote_wallet::{
    Operation, PaymentOptions, PaymentRequest, RequestEntry, RequestStatus, Wallet, WalletOptions,
    WalletSetup,
};
use tokio::sync::Notify;

use super::{
    messages::record_operators,
    recorder::{Message, MessageLog},
    wallets::{build_setup, issue_invoice},
};

const WAIT_EPOCH_COUNT: u32 = 12;
const AMOUNT: u64 = 500;
/// Noise separates 6 from 16 waits in 1 of 37,000 features. One payout pays all 15 paid invoices.
const GROUPS: [(ShardId, Behaviour, usize); 5] = [
    (ShardId(0), Behaviour::Paid, 6),
    (ShardId(0), Behaviour::Unpaid, 16),
    (ShardId(1), Behaviour::Paid, 6),
    (ShardId(1), Behaviour::Unpaid, 16),
    (ShardId(1), Behaviour::ClosesWhenPaid, 3),
];

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Behaviour {
    Unpaid,
    Paid,
    /// The control.
    ClosesWhenPaid,
}

/// How the paid waits of one group differ from the unpaid waits of their shard.
#[derive(Serialize)]
pub(crate) struct WaitComparison {
    behaviour: Behaviour,
    is_cross_shard: bool,
    feature_count: usize,
    differences: Vec<String>,
}

/// The result of [`compare_waits`].
pub(crate) struct WaitResult {
    pub comparisons: Vec<WaitComparison>,
    /// The median time for which gateways saw an unpaid wait, divided by its requested duration.
    pub visible_share: f64,
}

/// The values of one wait by name. A missing one is zero.
type Features = BTreeMap<String, u64>;

struct Payee {
    wallet: Wallet,
    behaviour: Behaviour,
    log: MessageLog,
    invoice: (PaymentId, PaymentUri),
}

impl WaitComparison {
    /// Returns a violation if a production wait differs, or if the control does not.
    pub fn find_violation(&self) -> Option<String> {
        match (self.behaviour, self.differences.is_empty()) {
            (Behaviour::ClosesWhenPaid, true) => {
                Some("control: a wait that closes when it is paid looks like an unpaid one".into())
            }
            (Behaviour::Paid, false) => Some(format!(
                "traffic: paid and unpaid waits with is_cross_shard={} differ in {}",
                self.is_cross_shard,
                self.differences.join("; ")
            )),
            _ => None,
        }
    }
}

impl Payee {
    async fn create(
        devnet: &Devnet,
        index: usize,
        shard: ShardId,
        behaviour: Behaviour,
    ) -> Result<Self> {
        let (name, log) = (format!("waiting-{index}"), MessageLog::default());
        let network_file = devnet.directory().join(format!("{name}-network.toml"));
        write_toml(
            &network_file,
            &record_operators(devnet.network(), &log).await?,
        )?;
        let setup = WalletSetup {
            is_light: true,
            network_file,
            ..build_setup(devnet, &name, shard)
        };
        let (wallet, _) =
            Wallet::create(&setup, WALLET_PASSPHRASE, WalletOptions::default()).await?;
        Ok(Self {
            invoice: issue_invoice(&wallet).await?,
            wallet,
            behaviour,
            log,
        })
    }

    /// Waits, closes the wallet, and returns its log.
    async fn wait_for_invoice(
        self,
        duration: Duration,
    ) -> Result<(ShardId, Behaviour, MessageLog)> {
        let (close_signal, mut is_paid) = (Notify::new(), false);
        let on_change = |entry: &RequestEntry| {
            is_paid |= entry.status == RequestStatus::Paid;
            if is_paid && self.behaviour == Behaviour::ClosesWhenPaid {
                close_signal.notify_one();
            }
        };
        tokio::select! {
            result = self.wallet.wait_for_request(self.invoice.0.clone(), duration, on_change) => drop(result?),
            () = close_signal.notified() => {}
        }
        ensure!(
            is_paid == (self.behaviour != Behaviour::Unpaid),
            "a wait ended with is_paid={is_paid}, against the payments of the test"
        );
        Ok((self.wallet.shard(), self.behaviour, self.log))
    }
}

/// Returns the counts, sizes and times of the `messages` that begin after `start`, by method.
fn extract_features(messages: &[Message], start: Instant) -> Features {
    let mut features = Features::new();
    for message in messages
        .iter()
        .filter(|message| message.received_at >= start)
    {
        let side = if message.is_request {
            "request"
        } else {
            "response"
        };
        let to_ms = |time: Instant| (time - start).as_millis() as u64;
        let (size, end_ms) = (
            message.body.len() as u64,
            message.ended_at.map_or(u64::MAX, to_ms),
        );
        let mut update = |name: &str, value, combine: fn(u64, u64) -> u64| {
            let entry = features.entry(format!("{} {side} {name}", message.path));
            entry
                .and_modify(|total| *total = combine(*total, value))
                .or_insert(value);
        };
        update("count", 1, u64::saturating_add);
        update("total_bytes", size, u64::saturating_add);
        update("max_bytes", size, u64::max);
        update("last_end_ms", end_ms, u64::max);
        if message.is_request {
            update(
                "total_start_ms",
                to_ms(message.received_at),
                u64::saturating_add,
            );
        }
    }
    features
}

/// Returns the number of features, and a description of each that a threshold separates.
fn compare_features(paid: &[&Features], unpaid: &[&Features]) -> (usize, Vec<String>) {
    let names: BTreeSet<_> = paid
        .iter()
        .chain(unpaid)
        .flat_map(|wait| wait.keys())
        .collect();
    let differences = names.iter().filter_map(|&name| {
        let [paid, unpaid] = [paid, unpaid].map(|waits| {
            let values = waits
                .iter()
                .map(|wait| wait.get(name).copied().unwrap_or(0));
            values.clone().min().unwrap_or(0)..=values.max().unwrap_or(0)
        });
        (paid.end() < unpaid.start() || unpaid.end() < paid.start())
            .then(|| format!("{name}: paid={paid:?}, unpaid={unpaid:?}"))
    });
    (names.len(), differences.collect())
}

/// Lets `payer` pay some of the waiting wallets.
pub(crate) async fn compare_waits(devnet: &Devnet, payer: &Wallet) -> Result<WaitResult> {
    print_progress("Comparing paid and unpaid waits");
    let mut kinds: Vec<_> = (GROUPS.iter())
        .flat_map(|&(shard, behaviour, count)| std::iter::repeat_n((shard, behaviour), count))
        .collect();
    kinds.shuffle(&mut rand::rng());
    let mut payees = Vec::new();
    for (index, (shard, behaviour)) in kinds.into_iter().enumerate() {
        payees.push(Payee::create(devnet, index, shard, behaviour).await?);
    }
    let paid_payees = payees
        .iter()
        .filter(|payee| payee.behaviour != Behaviour::Unpaid);
    // A payee cannot tell this output from one that was planned as its invoice's only payment.
    let outputs = paid_payees
        .zip(1..)
        .map(|(payee, part_index)| PlannedOutput {
            part_index,
            is_invoice: false,
            ..payee.invoice.1.plan_output(AMOUNT)
        });
    let request = PaymentRequest::new(Operation::Private(outputs.collect()));
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    let proven = payer.prove_transaction(&request, &options).await?;
    let (start, duration) = (Instant::now(), devnet.epoch() * WAIT_EPOCH_COUNT);
    let payment = async {
        tokio::time::sleep(devnet.epoch()).await;
        let id = payer
            .submit_transaction(proven.expect("the payment is new"), &options)
            .await?;
        anyhow::Ok(payer.wait_for_payment(&id, &options).await?)
    };
    let waits = payees
        .into_iter()
        .map(|payee| async move { tokio::spawn(payee.wait_for_invoice(duration)).await? });
    let (_, waits) = tokio::try_join!(payment, try_join_all(waits))?;
    // The proxies notice a closed connection a moment later.
    tokio::time::sleep(devnet.epoch() / 4).await;
    let waits: Vec<_> = (waits.into_iter())
        .map(|(shard, behaviour, log)| {
            (
                shard,
                behaviour,
                extract_features(&log.list_messages(), start),
            )
        })
        .collect();
    let select_waits = |shard, behaviour| -> Vec<_> {
        let group = waits
            .iter()
            .filter(|wait| (wait.0, wait.1) == (shard, behaviour));
        group.map(|wait| &wait.2).collect()
    };
    let paid_groups = GROUPS
        .into_iter()
        .filter(|group| group.1 != Behaviour::Unpaid);
    let comparisons = paid_groups.map(|(shard, behaviour, _)| {
        let (feature_count, differences) = compare_features(
            &select_waits(shard, behaviour),
            &select_waits(shard, Behaviour::Unpaid),
        );
        WaitComparison {
            behaviour,
            is_cross_shard: shard != payer.shard(),
            feature_count,
            differences,
        }
    });
    let mut ends_ms: Vec<_> = (select_waits(payer.shard(), Behaviour::Unpaid).into_iter())
        .map(|wait| {
            wait.iter()
                .filter(|(name, _)| name.ends_with("last_end_ms"))
                .fold(0, |end_ms, (_, value)| end_ms.max(*value))
        })
        .collect();
    ends_ms.sort_unstable();
    Ok(WaitResult {
        comparisons: comparisons.collect(),
        visible_share: ends_ms[ends_ms.len() / 2] as f64 / duration.as_millis() as f64,
    })
}
