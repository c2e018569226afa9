//! The real wallets of a fault run. Their commands are killed and repeated, and each payment must
//! arrive exactly once.

mod command;
mod devices;
mod flows;
mod group;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_devnet::Devnet;
use shardnote_protocol::operator::QUERY_OPERATOR_COUNT;
use shardnote_protocol::{builder::PlannedOutput, chain::ShardId, encryption::OutputRole};
use shardnote_wallet::{
    Operation, PaymentOptions, PaymentRequest, PaymentStatus, Wallet, WalletOptions,
};
use tokio::time::sleep;

use self::{
    flows::Flow,
    group::{GroupReport, PAYER_FUNDS, PAYER_INDEX, WalletGroup},
};

/// Each worker is on another shard, and scans the whole run.
const MAX_WORKER_COUNT: usize = 4;
/// How long after its payer a payee may take to see a payment.
const CHECK_ATTEMPT_COUNT: usize = 10;

pub(super) struct FaultWallets {
    treasury: Wallet,
    /// Pays when the schedule has `kill_wallet`.
    send: WalletGroup,
    payroll: WalletGroup,
    shop: WalletGroup,
    scan: WalletGroup,
    /// `None` if the network has too few gateways.
    light: Option<WalletGroup>,
}

impl FaultWallets {
    /// Creates the wallets and funds the payers.
    pub async fn create(devnet: &Devnet) -> Result<Self> {
        let network = devnet.network();
        let shards: Vec<_> = network.genesis.list_shards().collect();
        let (first_shard, last_shard) = (ShardId(0), shards[shards.len() - 1]);
        let pair =
            |payer_shard, payee_shard, is_light| [(payer_shard, false), (payee_shard, is_light)];
        let workers = shards.iter().take(MAX_WORKER_COUNT);
        let employer_and_workers = [&first_shard].into_iter().chain(workers);
        let wallets = Self {
            treasury: devnet.open_treasury(WalletOptions::default()).await?,
            send: WalletGroup::create(devnet, "send", pair(first_shard, last_shard, false)).await?,
            payroll: WalletGroup::create(
                devnet,
                "payroll",
                employer_and_workers.map(|&shard| (shard, false)),
            )
            .await?,
            shop: WalletGroup::create(devnet, "shop", pair(last_shard, first_shard, false)).await?,
            scan: WalletGroup::create(devnet, "scan", pair(last_shard, first_shard, false)).await?,
            light: match network.gateways.len() >= QUERY_OPERATOR_COUNT {
                true => {
                    let members = pair(first_shard, shards[shards.len() / 2], true);
                    Some(WalletGroup::create(devnet, "light", members).await?)
                }
                false => None,
            },
        };
        let outputs = (wallets.list_groups().zip(0..)).map(|(group, part_index)| PlannedOutput {
            part_index,
            ..PlannedOutput::new(
                group.wallets[PAYER_INDEX].address(),
                PAYER_FUNDS,
                OutputRole::Payment,
            )
        });
        let request = PaymentRequest::new(Operation::Private(outputs.collect()));
        let options = PaymentOptions {
            allow_delay: true,
            ..PaymentOptions::default()
        };
        let status = wallets.treasury.pay(&request, &options).await?.status;
        ensure!(
            status == PaymentStatus::Settled,
            "funding the wallets ended with status={status}"
        );
        Ok(wallets)
    }

    /// Returns every wallet that makes or receives a transaction.
    pub fn list_wallets(&self) -> impl Iterator<Item = &Wallet> {
        (self.list_groups().flat_map(|group| &group.wallets)).chain([&self.treasury])
    }

    /// Starts a payment, kills it and runs it again until it is settled.
    /// Returns a description, or `None` if the process ended before it could be killed.
    pub async fn interrupt_payment(
        &self,
        devnet: &Devnet,
        end_ms: u64,
        rng: &mut impl Rng,
    ) -> Result<Option<String>> {
        let payee_index = self.send.wallets.len() - 1;
        let payee = self.send.wallets[payee_index]
            .read_default_request()
            .await?;
        let payer_name = self.send.get_wallet_name(PAYER_INDEX);
        let payment = (&*payer_name, &payee, self.send.expect_payment(payee_index));
        (self.send.interrupt_payment(devnet, payment, end_ms, rng)).await
    }

    /// Runs the flows of the employer, the shop and the members until `end_ms`.
    pub async fn run_flows(&self, devnet: &Devnet, seed: u64, end_ms: u64) -> Result<()> {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let mut create_flow = |group| Flow {
            devnet,
            group,
            end_ms,
            rng: ChaCha20Rng::from_rng(&mut rng),
        };
        let (payroll, shop) = (create_flow(&self.payroll), create_flow(&self.shop));
        let scan = create_flow(&self.scan);
        let light = self.light.as_ref().map(create_flow);
        let run_light_wallet = async {
            match light {
                Some(flow) => flow.run_member().await,
                None => Ok(()),
            }
        };
        tokio::try_join!(
            payroll.run_payrolls(),
            shop.run_shop(),
            scan.run_member(),
            run_light_wallet
        )
        .map(drop)
    }

    /// Returns the report of each group by its name.
    pub async fn check_groups(
        &self,
        devnet: &Devnet,
    ) -> Result<BTreeMap<&'static str, GroupReport>> {
        let mut reports = BTreeMap::new();
        for group in self.list_groups() {
            let mut report = group.check_wallets().await?;
            for _ in 1..CHECK_ATTEMPT_COUNT {
                if !report.violations.is_empty() {
                    sleep(devnet.epoch()).await;
                    report = group.check_wallets().await?;
                }
            }
            reports.insert(group.name, report);
        }
        Ok(reports)
    }

    fn list_groups(&self) -> impl Iterator<Item = &WalletGroup> {
        ([&self.send, &self.payroll, &self.shop, &self.scan].into_iter()).chain(&self.light)
    }
}
