//! One day of light wallets against real tables.
//!
//! The tables, queries and checks are those of the gateway and the wallet. The outputs have random
//! ciphertexts, and one copy of the tables answers for each of the 4 gateways in turn.

use std::{collections::HashMap, ops::Range, time::Duration};

use anyhow::{Context, Result, ensure};
use nix::time::ClockId;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::Serialize;
use shardnote_command::output::print_progress;
use shardnote_ledger::testing::TestLedger;
use shardnote_pir::{
    GATEWAY_COUNT, Geometry, MAX_BATCH_QUERY_COUNT, MemoryStorage, Retrieval, Tables, WatchList,
    WatchedKey,
    testing::{Commitments, SyntheticLedger},
};
use shardnote_protocol::{
    block::Body,
    chain::{ChainId, ShardId},
    compact::{Checkpoint, NetworkStatus},
    encoding::{decode, encode, get_encoded_size},
    encryption::PAYEE_CIPHERTEXT_SIZE,
    request::{TAG_PERIOD_MS, TagKey, get_tag_period},
    tag::LookupKey,
    testing::TestNetwork,
    tree::Frontier,
};

use super::NORMAL_OUTPUT_COUNT;

const MEMBER_COUNT: f64 = 40e6;
/// A commitment, an ephemeral key, a tag and a ciphertext.
const COMPACT_OUTPUT_SIZE: usize = 32 + 32 + size_of::<LookupKey>() + PAYEE_CIPHERTEXT_SIZE;
/// The sizes of ordinary batches with their percentages: a shard has 0.5 transactions a second.
const BATCH_SIZES: [(usize, u32); 3] = [(2, 85), (4, 13), (16, 2)];
const MEAN_BATCH_SIZE: f64 = 2.54;
/// The batches that carry the outputs beyond a normal day's: 11 payout transactions.
const PAYROLL_BATCH_SIZE: usize = 176;
const REQUEST_COUNT: usize = 4;
const PAYMENT_COUNT: usize = 2;
/// The day starts at noon, so that it spans two periods.
const START_MS: u64 = TAG_PERIOD_MS + TAG_PERIOD_MS / 2;
const APPEND_BATCH_COUNT: usize = 1 << 16;

/// The cost of one wallet that has 4 standing requests, is paid twice and syncs once a day.
#[derive(Serialize)]
pub(super) struct DayReport {
    output_count: u64,
    /// Requests and responses, without TLS and HTTP/2 framing.
    light_bytes_per_day: u64,
    /// The compact outputs alone.
    scan_bytes_per_day: u64,
    scan_to_light_ratio: u64,
    /// Of all 4 gateways, when full batches of queries share each pass over the tables.
    gateway_cpu_seconds_per_wallet_day: f64,
    /// The same for a gateway that has only one query at a time.
    unbatched_gateway_cpu_seconds_per_wallet_day: f64,
    gateway_cores_for_40_million_wallets: f64,
    /// Of one gateway, together with generating the outputs.
    table_build_cpu_seconds: f64,
}

struct Day {
    ledger: SyntheticLedger,
    start_frontier: Frontier,
    /// Each wallet's requests, and the tags that it is paid with.
    wallets: Vec<(WatchList, Vec<LookupKey>)>,
    output_count: u64,
}

/// The totals of some wallets that sync at once.
struct SyncCost {
    byte_count: usize,
    gateway_seconds: f64,
}

fn read_cpu_seconds(clock: ClockId) -> f64 {
    Duration::from(clock.now().expect("Linux has CPU clocks")).as_secs_f64()
}

/// Runs `work` and adds its CPU time to `total_seconds`.
fn measure_cpu<T>(total_seconds: &mut f64, work: impl FnOnce() -> T) -> T {
    let start_seconds = read_cpu_seconds(ClockId::CLOCK_THREAD_CPUTIME_ID);
    let value = work();
    *total_seconds += read_cpu_seconds(ClockId::CLOCK_THREAD_CPUTIME_ID) - start_seconds;
    value
}

impl Day {
    fn generate(output_count: u64) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(output_count);
        let batch_count = (output_count.min(NORMAL_OUTPUT_COUNT) as f64 / MEAN_BATCH_SIZE) as u64;
        let payroll_share = (output_count as f64 / batch_count as f64 - MEAN_BATCH_SIZE)
            / (PAYROLL_BATCH_SIZE as f64 - MEAN_BATCH_SIZE);
        // On average a day starts in the middle of a generation.
        let first_position = (Geometry::STANDARD.generation_size() / 2).min(batch_count / 4) + 1;
        let get_timestamp_ms = |position: u64| {
            START_MS + position * TAG_PERIOD_MS / batch_count
                - first_position * TAG_PERIOD_MS / batch_count
        };
        let positions = first_position..first_position + batch_count;

        let mut tags_by_position = HashMap::<_, Vec<_>>::new();
        let wallets = (0..MAX_BATCH_QUERY_COUNT).map(|_| {
            let keys: [_; REQUEST_COUNT] = std::array::from_fn(|_| TagKey(rng.random()));
            let tags = keys[..PAYMENT_COUNT].iter().map(|key| {
                let position = rng.random_range(positions.clone());
                let tag = key.derive_lookup_key(
                    &Default::default(),
                    get_tag_period(get_timestamp_ms(position)),
                    0,
                );
                tags_by_position.entry(position).or_default().push(tag);
                tag
            });
            let last_period = u64::MAX;
            let watch_list = WatchList {
                keys: keys.map(|key| WatchedKey { key, last_period }).into(),
                anchor_window_ms: 120_000,
                periods: 0..last_period,
                ..WatchList::default()
            };
            (watch_list, tags.collect())
        });
        let wallets = wallets.collect();

        let sizes = BATCH_SIZES
            .iter()
            .map(|&(size, _)| size)
            .chain([PAYROLL_BATCH_SIZE]);
        let commitments: HashMap<_, _> = sizes
            .map(|size| (size, Commitments::generate(size, &mut rng)))
            .collect();
        let mut ledger =
            SyntheticLedger::new(Tables::open(Geometry::STANDARD, MemoryStorage::default())?);
        let append_range = |ledger: &mut SyntheticLedger,
                            positions: Range<u64>,
                            payroll_share: f64| {
            let mut output_count = 0;
            for start in positions.clone().step_by(APPEND_BATCH_COUNT) {
                let chunk = start..positions.end.min(start + APPEND_BATCH_COUNT as u64);
                let batches = chunk.into_par_iter().map(|position| {
                    let mut rng = ChaCha8Rng::seed_from_u64(position);
                    let size = match rng.random::<f64>() < payroll_share {
                        true => PAYROLL_BATCH_SIZE,
                        false => {
                            BATCH_SIZES
                                .choose_weighted(&mut rng, |size| size.1)
                                .expect("the weights are positive")
                                .0
                        }
                    };
                    let tags = tags_by_position
                        .get(&position)
                        .map_or(&[][..], Vec::as_slice);
                    (
                        size as u64,
                        commitments[&size].create_batch(get_timestamp_ms(position), tags, &mut rng),
                    )
                });
                let (sizes, batches): (Vec<_>, Vec<_>) = batches.unzip();
                output_count += sizes.iter().sum::<u64>();
                ledger.append_batches(batches);
            }
            output_count
        };
        append_range(&mut ledger, 0..first_position, 0.0);
        let start_frontier = ledger.frontier.clone();
        let output_count = append_range(&mut ledger, positions, payroll_share);
        Ok(Self {
            ledger,
            start_frontier,
            wallets,
            output_count,
        })
    }

    /// Syncs the first `wallet_count` wallets in lockstep, and checks that each finds its payments.
    fn sync_wallets(&self, wallet_count: usize) -> Result<SyncCost> {
        let (tables, range) = (
            &self.ledger.tables,
            self.ledger.get_range(&self.start_frontier),
        );
        let (mut byte_count, mut gateway_seconds) = (0, 0.0);
        let mut retrievals = Vec::new();
        for (watch_list, _) in &self.wallets[..wallet_count] {
            let manifest = measure_cpu(&mut gateway_seconds, || tables.build_manifest(range))?;
            byte_count += GATEWAY_COUNT * get_encoded_size(&range) + get_encoded_size(&manifest);
            for _ in 1..GATEWAY_COUNT {
                let compute_digest = || {
                    tables
                        .build_manifest(range)
                        .map(|manifest| manifest.compute_digest())
                };
                byte_count += get_encoded_size(&measure_cpu(&mut gateway_seconds, compute_digest)?);
            }
            retrievals.push(Retrieval::new(
                manifest,
                &self.start_frontier,
                &self.ledger.frontier,
                watch_list.clone(),
            )?);
        }
        loop {
            let rounds = retrievals
                .iter_mut()
                .map(|retrieval| retrieval.create_queries(&mut rand::rng()));
            let Some(rounds) = rounds.collect::<Option<Vec<_>>>() else {
                break;
            };
            let mut answers = vec![[const { Vec::new() }; GATEWAY_COUNT]; wallet_count];
            for gateway_index in 0..GATEWAY_COUNT {
                let requests: Vec<_> = rounds
                    .iter()
                    .map(|queries| encode(&queries[gateway_index]))
                    .collect();
                let responses = measure_cpu(&mut gateway_seconds, || -> Result<Vec<_>> {
                    let queries = requests.iter().map(|request| decode(request));
                    let answers = tables.answer_queries(&queries.collect::<Result<Vec<_>, _>>()?);
                    answers
                        .into_iter()
                        .map(|answer| Ok(encode(&answer?)))
                        .collect()
                })?;
                byte_count += requests
                    .iter()
                    .chain(&responses)
                    .map(Vec::len)
                    .sum::<usize>();
                for (answers, response) in answers.iter_mut().zip(responses) {
                    answers[gateway_index] = decode(&response)?;
                }
            }
            for (retrieval, answers) in retrievals.iter_mut().zip(&answers) {
                retrieval.apply_answers(answers)?;
            }
        }
        for (retrieval, (_, tags)) in retrievals.into_iter().zip(&self.wallets) {
            let retrieved = retrieval.finish()?;
            let outputs = retrieved.slices.iter().flat_map(|slice| &slice.outputs);
            let found_count = outputs
                .filter(|output| tags.iter().any(|tag| tag == output.tag.as_bytes()))
                .count();
            ensure!(
                found_count == tags.len() && retrieved.backlog.is_none(),
                "a wallet has found_count={found_count} of {} payments and has_backlog={}",
                tags.len(),
                retrieved.backlog.is_some()
            );
        }
        Ok(SyncCost {
            byte_count,
            gateway_seconds,
        })
    }
}

/// Returns the size of the 4 checkpoints and the status of 64 shards that a sync reads.
fn measure_certified_bytes(frontier: &Frontier) -> Result<usize> {
    let mut ledger = TestLedger::new(TestNetwork::new(1, 64, 8));
    ledger.advance_epoch(&[]);
    let get_block = |chain| &ledger.chains[&chain].blocks[1];
    let certify_block = |chain| ledger.network.certify_header(&get_block(chain).header);
    let root_body = match &get_block(ChainId::Root).body {
        Body::Root(body) => Some(body),
        _ => None,
    };
    let status = NetworkStatus::new(
        certify_block(ChainId::Root),
        root_body.context("not a root block")?,
    );
    let checkpoint = Checkpoint {
        proof: certify_block(ChainId::Shard(ShardId(0))),
        local_frontier: frontier.clone(),
        receipt_frontier: frontier.clone(),
    };
    Ok(get_encoded_size(&status) + GATEWAY_COUNT * get_encoded_size(&checkpoint))
}

pub(super) fn measure_day(output_count: u64) -> Result<DayReport> {
    print_progress(&format!("Building the tables of {output_count} outputs"));
    let start_seconds = read_cpu_seconds(ClockId::CLOCK_PROCESS_CPUTIME_ID);
    let day = Day::generate(output_count)?;
    // Builds the temporary tables, which all wallets of the moment share.
    (day.ledger.tables).build_manifest(day.ledger.get_range(&day.start_frontier))?;
    let table_build_cpu_seconds =
        read_cpu_seconds(ClockId::CLOCK_PROCESS_CPUTIME_ID) - start_seconds;
    print_progress("Syncing light wallets");
    let (single, batched) = (
        day.sync_wallets(1)?,
        day.sync_wallets(MAX_BATCH_QUERY_COUNT)?,
    );
    let light_bytes_per_day =
        (single.byte_count + measure_certified_bytes(&day.ledger.frontier)?) as u64;
    let scan_bytes_per_day = day.output_count * COMPACT_OUTPUT_SIZE as u64;
    let gateway_seconds = batched.gateway_seconds / MAX_BATCH_QUERY_COUNT as f64;
    Ok(DayReport {
        output_count: day.output_count,
        light_bytes_per_day,
        scan_bytes_per_day,
        scan_to_light_ratio: scan_bytes_per_day / light_bytes_per_day,
        gateway_cpu_seconds_per_wallet_day: gateway_seconds,
        unbatched_gateway_cpu_seconds_per_wallet_day: single.gateway_seconds,
        gateway_cores_for_40_million_wallets: (MEMBER_COUNT * gateway_seconds * 1000.0
            / TAG_PERIOD_MS as f64)
            .ceil(),
        table_build_cpu_seconds,
    })
}
