//! One member's `shardnote wallet` processes, and the bytes that they exchange with the gateway.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use shardnote_command::files::write_toml;
use shardnote_protocol::{
    amount::Amount,
    builder::{ClearLeg, PlannedOutput, TransactionPlan},
    chain::ShardId,
    encryption::CompactOutput,
    field::FieldElement,
    genesis::Genesis,
    keys::{Diversifier, SpendingKey},
    network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
    operator::OperatorKey,
    request::PaymentUri,
    settlement::AnchorOpening,
};
use tempfile::TempDir;
use tokio::{runtime::Runtime, sync::watch, task::JoinSet};

use super::day::DayLedger;
use crate::{proxy::Proxy, wallet_process::run_wallet};

const OPERATOR_COUNT: u8 = 5;
const AMOUNT: u64 = 10_000;
/// The directory of the device that syncs every day.
const DAILY_DEVICE: &str = "daily";

pub(super) struct Member {
    genesis: Arc<Genesis>,
    directory: TempDir,
    mnemonic: String,
    request: PaymentUri,
    balance: u64,
    byte_count: Arc<AtomicU64>,
    _server: JoinSet<Infallible>,
    _runtime: Runtime,
}

fn get_text(object: &Value, key: &str) -> Result<String> {
    Ok(object[key]
        .as_str()
        .with_context(|| format!("the wallet printed no {key}"))?
        .into())
}

/// Returns a network with one operator for each of `urls`, under the keys of a synthetic ledger.
fn build_network(genesis: &Arc<Genesis>, urls: Vec<String>) -> Result<Network> {
    let committees = genesis
        .list_chains()
        .filter_map(|chain| genesis.get_committee(chain));
    let nodes = committees
        .flat_map(|committee| &committee.members)
        .map(|&public_key| NodeEndpoint {
            public_key,
            peer_address: String::new(),
            api_url: String::new(),
        });
    let mut network = Network {
        operator_approval: Default::default(),
        format_version: NETWORK_FILE_VERSION,
        operators: Vec::new(),
        key_changes: Vec::new(),
        gateways: Vec::new(),
        nodes: nodes.collect(),
        genesis: Arc::clone(genesis),
    };
    let operators = urls.into_iter().zip(0..).map(|(url, index)| {
        OperatorKey::from_seed(&[index; 32]).to_operator(format!("operator-{index}"), vec![url])
    });
    network.set_operators(operators.collect())?;
    Ok(network)
}

impl Member {
    /// Starts to serve `ledger`, and creates a light wallet at its current block.
    pub fn create(ledger: &DayLedger) -> Result<Self> {
        let (runtime, mut server, byte_count) = (Runtime::new()?, JoinSet::new(), Arc::default());
        let proxy = Proxy {
            target: runtime.block_on(ledger.gateway.start(&mut server))?,
            fault: watch::channel(None).1,
            byte_count: Arc::clone(&byte_count),
            injected_fault_count: Arc::default(),
        };
        let urls = (0..OPERATOR_COUNT).map(|_| runtime.block_on(proxy.clone().start()));
        let directory = tempfile::tempdir()?;
        write_toml(
            &directory.path().join("network.toml"),
            &build_network(&ledger.genesis, urls.collect::<Result<_, _>>()?)?,
        )?;
        let run_command =
            |command| run_wallet(directory.path(), &format!("{DAILY_DEVICE} {command}"), "");
        let mnemonic = get_text(
            &run_command("create --light --network network.toml --shard 1")?,
            "mnemonic",
        )?;
        let uri = get_text(&run_command("request --standing")?, "uri")?;
        Ok(Self {
            genesis: Arc::clone(&ledger.genesis),
            request: PaymentUri::parse_payee(&uri, ledger.genesis.id())?,
            directory,
            mnemonic,
            balance: 0,
            byte_count,
            _server: server,
            _runtime: runtime,
        })
    }

    /// Returns the output of the member's payment with `counter` on `day`, which must then be sealed.
    pub fn create_payment(&mut self, day: u64, counter: u64) -> Result<CompactOutput> {
        let tag_key = self.request.tag_key.context("the request has no tag key")?;
        let tag = tag_key.derive_signing_key(self.genesis.id(), day, counter);
        let (lookup_key, payer, shard) = (
            tag.compute_lookup_key(),
            SpendingKey::from_seed(&[0; _]),
            ShardId(0),
        );
        let plan = TransactionPlan {
            anchor_opening: AnchorOpening {
                local_root: FieldElement::ZERO,
                receipt_root: FieldElement::ZERO,
                shard,
                height: 1,
            },
            payment_id: Default::default(),
            inputs: Vec::new(),
            clear_leg: Some(ClearLeg::Shield {
                nonce: 0,
                debit_amount: AMOUNT + self.genesis.fee.0,
            }),
            outputs: vec![PlannedOutput {
                tag: Some(tag),
                ..self.request.plan_output(AMOUNT)
            }],
            change_address: payer
                .viewing_key()
                .derive_address(shard, Diversifier([0; _])),
            change_tag: None,
        };
        self.balance += AMOUNT;
        let outputs = plan
            .build(&self.genesis, &payer, &mut rand::rng())?
            .effects
            .outputs;
        let mut outputs = outputs.into_iter().map(|output| output.compact);
        outputs
            .find(|output| output.recover_lookup_key() == Some(lookup_key))
            .context("no output has the tag")
    }

    /// Returns the bytes of a background sync.
    pub fn sync_closed_days(&self) -> Result<u64> {
        Ok(self
            .measure_command(DAILY_DEVICE, "sync --background", "")?
            .1)
    }

    /// Returns the bytes of the complete sync that follows the background syncs.
    pub fn check_daily_balance(&self) -> Result<u64> {
        self.check_balance(DAILY_DEVICE)
    }

    /// Returns the bytes of a restore, and of its first `balance`.
    pub fn restore_wallet(&self) -> Result<u64> {
        let (_, byte_count) =
            self.measure_command("restored", "restore --network network.toml", &self.mnemonic)?;
        Ok(byte_count + self.check_balance("restored")?)
    }

    fn check_balance(&self, device: &str) -> Result<u64> {
        let ((balance, byte_count), expected) = (
            self.measure_command(device, "balance", "")?,
            Amount(self.balance).to_string(),
        );
        ensure!(
            balance["private"] == expected,
            "the {device} wallet shows {balance}; expected private={expected}"
        );
        Ok(byte_count)
    }

    fn measure_command(&self, device: &str, command: &str, input: &str) -> Result<(Value, u64)> {
        self.byte_count.store(0, Ordering::Relaxed);
        let result = run_wallet(self.directory.path(), &format!("{device} {command}"), input)?;
        Ok((result, self.byte_count.load(Ordering::Relaxed)))
    }
}
