//! Prints one payment of the demo: its timeline, and what a node saw beside what the payee saw.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use serde_json::{Value, json};
use shardnote_command::output::print_partial_result;
use shardnote_command::probe::connect_to_gateway;
use shardnote_devnet::{Devnet, PaymentTimeline, trace_payment};
use shardnote_protocol::{
    amount::Amount,
    block::{Block, Body},
    chain::{ChainId, ShardId},
    encoding::get_encoded_size,
    field::FieldElement,
    genesis::COMMITTEE_SIZE,
    settlement::BatchHeader,
};
use tokio::{sync::mpsc, task::JoinSet};

use super::Member;

const OBSERVATION_QUEUE_SIZE: usize = 4096;
const OBSERVATION_TIMEOUT: Duration = Duration::from_secs(60);
const LEFT_COLUMN_WIDTH: usize = 52;

/// A batch in a final block of a zone or the root.
struct Observation {
    time: Instant,
    height: u64,
    signer_count: usize,
    batch: BatchHeader,
}

/// Follows one parent chain in the background.
struct ChainObserver {
    observations: mpsc::Receiver<Observation>,
    _task: JoinSet<Result<()>>,
}

pub(super) fn print_step(number: u8, title: &str) {
    let separator = if number > 1 { "\n" } else { "" };
    print_partial_result(&format!("{separator}{number}. {title}"));
}

/// Makes a cross-shard payment, prints it and returns its JSON form.
pub(super) async fn narrate_payment(
    devnet: &Devnet,
    payer: &Member,
    payee: &Member,
    amount: Amount,
    memo: &str,
) -> Result<Value> {
    let (source, destination) = (payer.wallet.shard(), payee.wallet.shard());
    let zone = (devnet.network().genesis.get_parent(ChainId::Shard(source)))
        .context("the shard has no zone")?;
    let zone_observer = ChainObserver::start(devnet, zone)?;
    let root_observer = ChainObserver::start(devnet, ChainId::Root)?;
    let timeline = trace_payment(&payer.wallet, &payee.wallet, amount.0, memo.parse()?).await?;
    let (receipt, saved_height) = (&timeline.receipt, timeline.saved_height);
    ensure!(
        receipt.amount == amount.0,
        "the payee received another amount than was paid"
    );
    let certified = zone_observer.find_batch(source, saved_height).await?;
    let sealed = root_observer.find_batch(source, saved_height).await?;

    let minted_height = receipt.height.context("a settled payment has a height")?;
    let steps = [
        (
            "proved",
            timeline.submitted_at,
            format!(
                "the {}'s wallet made a Groth16 proof and submitted it",
                payer.name
            ),
        ),
        (
            "saved",
            timeline.saved_at,
            format!("shard-{source} finalized block {saved_height}, which burns the note"),
        ),
        (
            "certified",
            certified.time,
            format!(
                "{zone} finalized that batch in block {}, signed by {} of {COMMITTEE_SIZE}",
                certified.height, certified.signer_count
            ),
        ),
        (
            "sealed",
            sealed.time,
            format!("the root decided all batches of epoch {}", sealed.height),
        ),
        (
            "minted",
            timeline.received_at,
            format!(
                "shard-{destination} adopted the epoch in block {minted_height}; the {} can spend",
                payee.name
            ),
        ),
    ];
    let mut json = json!({
        "from": payer.name,
        "to": payee.name,
        "amount": amount,
        "status": receipt.status,
    });
    for (name, time, description) in steps {
        let elapsed = time - timeline.started_at;
        let seconds = elapsed.as_secs_f64();
        print_partial_result(&format!("   {seconds:>6.2} s  {name:<10} {description}"));
        json[format!("{name}_ms")] = json!(elapsed.as_millis());
    }
    print_views(payee, &timeline).await?;
    Ok(json)
}

async fn print_views(payee: &Member, timeline: &PaymentTimeline) -> Result<()> {
    let (transaction, receipt) = (&timeline.transaction, &timeline.receipt);
    let effects = &transaction.effects;
    let nullifiers = effects.nullifiers.iter().map(|nullifier| nullifier.0);
    let commitments = effects
        .outputs
        .iter()
        .map(|output| output.compact.commitment);
    let (own_commitment, _) = receipt.output.context("a private payment has an output")?;
    let rows = [
        (
            "What every node saw".to_owned(),
            format!("What the {} saw", payee.name),
        ),
        (
            format!(
                "  {} bytes submitted on shard {}",
                get_encoded_size(transaction),
                effects.shard
            ),
            format!("  amount   {}", Amount(receipt.amount)),
        ),
        (
            format!("  nullifiers   {}", abbreviate_elements(nullifiers)),
            format!("  memo     {}", receipt.memo),
        ),
        (
            format!("  commitments  {}", abbreviate_elements(commitments)),
            format!(
                "  note     {}",
                abbreviate_elements([own_commitment].into_iter())
            ),
        ),
        (
            "  no amount, payer, payee or destination shard".to_owned(),
            format!("  balance  {}", payee.fetch_balance().await?),
        ),
    ];
    print_partial_result("");
    for (left, right) in rows {
        print_partial_result(&format!("   {left:<LEFT_COLUMN_WIDTH$}{right}"));
    }
    Ok(())
}

fn abbreviate_elements(elements: impl Iterator<Item = FieldElement>) -> String {
    let texts = elements.map(|element| format!("{}..", hex::encode(&element.to_bytes()[..6])));
    texts.collect::<Vec<_>>().join(" ")
}

impl ChainObserver {
    fn start(devnet: &Devnet, chain: ChainId) -> Result<Self> {
        let network = devnet.network();
        let gateway = connect_to_gateway(network, &network.gateways[0], &Default::default())?;
        let genesis = network.genesis.clone();
        let (sender, observations) = mpsc::channel(OBSERVATION_QUEUE_SIZE);
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut next_height = 1;
            let mut segments = gateway.stream_blocks(chain, next_height).await?;
            while let Some(segment) = segments.next().await {
                let segment = segment?.verify(&genesis, chain, next_height)?;
                next_height += segment.blocks.len() as u64;
                for block in &segment.blocks {
                    for batch in list_batches(block) {
                        let observation = Observation {
                            time: Instant::now(),
                            height: block.header.height,
                            signer_count: segment.certificate.signatures.len(),
                            batch,
                        };
                        sender.send(observation).await?;
                    }
                }
            }
            Ok(())
        });
        Ok(Self {
            observations,
            _task: task,
        })
    }

    async fn find_batch(mut self, shard: ShardId, height: u64) -> Result<Observation> {
        loop {
            let next = tokio::time::timeout(OBSERVATION_TIMEOUT, self.observations.recv()).await;
            let observation = next.ok().flatten().with_context(|| {
                format!("the gateway served no parent block for height={height} of shard={shard}")
            })?;
            if (observation.batch.source_shard, observation.batch.height) == (shard, height) {
                return Ok(observation);
            }
        }
    }
}

fn list_batches(block: &Block) -> Vec<BatchHeader> {
    match (&block.body, block.header.zone_summary()) {
        (Body::Root(body), _) => body
            .decisions
            .iter()
            .map(|decision| decision.batch)
            .collect(),
        (_, summary) => summary.map_or_else(Vec::new, |summary| summary.batches.clone()),
    }
}
