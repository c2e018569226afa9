//! The daily background sync of light wallets against real tables.
//!
//! The tables, queries and checks are those of the gateway and the wallet. One copy of the tables
//! answers for each of the 4 operators in turn.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::time::ClockId;
use serde::Serialize;
use shardnote_command::output::print_progress;
use shardnote_ledger::testing::TestLedger;
use shardnote_pir::{
    Call, Capacity, Exchange, Lookup, Manifest, ManifestExchange, Method, Scope,
    messages::{PeerRequest, PeerTask, QueryRequest},
    operator::{MAX_BATCH_JOB_COUNT, combine_answers},
    testing::MemoryOperators,
};
use shardnote_protocol::{
    block::Body,
    chain::{ChainId, ShardId},
    compact::{Checkpoint, NetworkStatus},
    encoding::{decode, encode, get_encoded_size},
    encryption::PAYEE_CIPHERTEXT_SIZE,
    request::{TAG_PERIOD_MS, TagKey},
    tag::SIGNED_TAG_SIZE,
    testing::TestNetwork,
    tree::Frontier,
};

use super::day::{Day, PAYMENT_COUNT};

const MEMBER_COUNT: f64 = 40e6;
/// A commitment, an ephemeral key, a tag and a ciphertext.
const COMPACT_OUTPUT_SIZE: usize = 32 + 32 + SIGNED_TAG_SIZE + PAYEE_CIPHERTEXT_SIZE;

/// The cost of one wallet that is paid twice and syncs once a day.
#[derive(Serialize)]
pub(super) struct DayReport {
    output_count: u64,
    /// Requests and responses, without TLS and HTTP/2 framing.
    light_bytes_per_day: u64,
    /// The compact outputs alone.
    scan_bytes_per_day: u64,
    scan_to_light_ratio: u64,
    /// Of all 4 operators, when full batches of queries share each pass over the tables.
    gateway_cpu_seconds_per_wallet_day: f64,
    /// The same for operators that have only one query at a time.
    unbatched_gateway_cpu_seconds_per_wallet_day: f64,
    gateway_cores_for_40_million_wallets: f64,
    /// Of one operator, together with generating the outputs, and without recovering their tags.
    table_build_cpu_seconds: f64,
}

/// Runs the exchanges of several wallets in lockstep, and adds up their costs.
struct Session<'a> {
    operators: &'a MemoryOperators,
    byte_count: usize,
    gateway_seconds: f64,
}

fn read_cpu_seconds(clock: ClockId) -> f64 {
    Duration::from(clock.now().expect("Linux has CPU clocks")).as_secs_f64()
}

impl Session<'_> {
    fn run_exchanges<E: Exchange>(
        &mut self,
        exchanges: impl Iterator<Item = E>,
    ) -> Result<Vec<E::Output>> {
        let (mut exchanges, peers) = (Vec::from_iter(exchanges), self.operators.select_peers(0));
        loop {
            let (mut callers, mut calls) = (Vec::new(), Vec::new());
            for exchange in &mut exchanges {
                if let Some(call) = exchange.create_call(&peers, &mut rand::rng())? {
                    callers.push(exchange);
                    calls.push(call);
                }
            }
            if calls.is_empty() {
                return exchanges
                    .into_iter()
                    .map(|exchange| Ok(exchange.finish()?))
                    .collect();
            }
            let start_seconds = read_cpu_seconds(ClockId::CLOCK_THREAD_CPUTIME_ID);
            let replies = self.answer_calls(&calls)?;
            self.gateway_seconds +=
                read_cpu_seconds(ClockId::CLOCK_THREAD_CPUTIME_ID) - start_seconds;
            for ((exchange, call), reply) in callers.into_iter().zip(calls).zip(replies) {
                self.byte_count += call.request.len() + reply.len();
                exchange.accept_reply(&reply)?;
            }
        }
    }

    /// All `calls` have one method. Each operator answers all queries in one batch.
    fn answer_calls(&self, calls: &[Call]) -> Result<Vec<Vec<u8>>> {
        let operators = self.operators;
        if calls[0].method == Method::GetManifest {
            return calls
                .iter()
                .map(|call| Ok(operators.handle_call(0, call.method, &call.request)?))
                .collect();
        }
        let requests = calls
            .iter()
            .map(|call| Ok(decode::<QueryRequest>(&call.request)?.split()));
        let (own_jobs, peer_requests): (Vec<_>, Vec<_>) = requests.collect::<Result<_>>()?;
        let mut peer_answers = vec![Vec::new(); calls.len()];
        for (peer_index, identity) in operators.identities()[1..].iter().enumerate() {
            let (mut jobs, mut receivers) = (Vec::new(), Vec::new());
            for (requests, answers) in peer_requests.iter().zip(&mut peer_answers) {
                if let Some(&PeerRequest {
                    key,
                    task: PeerTask::Answer(span, shape),
                }) = requests.get(peer_index)
                {
                    jobs.push(identity.open_job(&key, span, shape)?);
                    receivers.push(answers);
                }
            }
            for (answers, answer) in receivers
                .into_iter()
                .zip(operators.tables.answer_jobs(jobs))
            {
                answers.push(Some(answer?));
            }
        }
        let answers = operators
            .tables
            .answer_jobs(own_jobs)
            .into_iter()
            .zip(peer_answers);
        answers
            .map(|(own_answer, answers)| Ok(encode(&combine_answers(own_answer?, answers))))
            .collect()
    }

    /// Looks up counter 0 of all tag keys, and then counter 1 of those that matched. Returns each
    /// wallet's note rows.
    fn find_rows(&mut self, day: &Day, manifests: &[Manifest]) -> Result<Vec<Vec<u64>>> {
        let table_index = (manifests[0]
            .tag_tables()
            .iter()
            .position(|table| table.days == [day.day]))
        .context("the day has no closed tag table")?;
        let mut wallets: Vec<_> = day
            .tag_keys
            .iter()
            .map(|keys| (keys.clone(), Vec::new()))
            .collect();
        for counter in [0, 1] {
            let create_lookup = |key: &TagKey| Lookup {
                day: day.day,
                key: key.derive_lookup_key(&day.network_id, day.day, counter),
                group: 0,
            };
            let exchanges = manifests.iter().zip(&wallets).map(|(manifest, (keys, _))| {
                let lookups: Vec<_> = keys.iter().map(create_lookup).collect();
                manifest.look_up_tags(table_index, &lookups, Capacity::Batch(128))
            });
            for (results, (keys, row_indexes)) in
                self.run_exchanges(exchanges)?.into_iter().zip(&mut wallets)
            {
                let matched_keys = keys
                    .iter()
                    .zip(&results)
                    .filter(|(_, matches)| !matches.row_indexes.is_empty());
                *keys = matched_keys.map(|(&key, _)| key).collect();
                row_indexes.extend(results.into_iter().flat_map(|matches| matches.row_indexes));
            }
        }
        Ok(wallets
            .into_iter()
            .map(|(_, row_indexes)| row_indexes)
            .collect())
    }
}

/// Syncs the first `wallet_count` wallets in lockstep, and checks that each finds its payments.
fn sync_wallets(day: &Day, wallet_count: usize) -> Result<Session<'_>> {
    let mut session = Session {
        operators: &day.ledger.operators,
        byte_count: 0,
        gateway_seconds: 0.0,
    };
    let create_exchange = |_| {
        ManifestExchange::new(
            Scope::ClosedDays(day.cursor),
            ShardId(0),
            &day.ledger.frontier,
        )
    };
    let manifests = session.run_exchanges((0..wallet_count).map(create_exchange))?;
    let exchanges = (manifests.iter().zip(session.find_rows(day, &manifests)?))
        .map(|(manifest, row_indexes)| manifest.fetch_note_rows(&row_indexes, Capacity::Batch(16)));
    for (rows, keys) in session.run_exchanges(exchanges)?.iter().zip(&day.tag_keys) {
        let outputs = rows.values().flatten().flat_map(|slice| &slice.outputs);
        let found_keys: Vec<_> = outputs
            .filter_map(|output| output.recover_lookup_key())
            .collect();
        let own_keys = keys
            .iter()
            .map(|key| key.derive_lookup_key(&day.network_id, day.day, 0));
        let found_count = own_keys.filter(|key| found_keys.contains(key)).count();
        ensure!(
            found_count == PAYMENT_COUNT,
            "a wallet has found_count={found_count} of {PAYMENT_COUNT} payments"
        );
    }
    Ok(session)
}

/// Returns the size of a spend context: a checkpoint, and two statuses of all shards.
fn measure_certified_bytes(network: TestNetwork, frontier: &Frontier) -> Result<usize> {
    let mut ledger = TestLedger::new(network);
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
    Ok(2 * get_encoded_size(&status) + get_encoded_size(&checkpoint))
}

pub(super) fn measure_day(output_count: u64) -> Result<DayReport> {
    print_progress(&format!("Building the tables of {output_count} outputs"));
    let network = TestNetwork::new(1, 64, 8);
    let start_seconds = read_cpu_seconds(ClockId::CLOCK_PROCESS_CPUTIME_ID);
    let day = Day::generate(&network.genesis, output_count, MAX_BATCH_JOB_COUNT)?;
    let table_build_cpu_seconds =
        read_cpu_seconds(ClockId::CLOCK_PROCESS_CPUTIME_ID) - start_seconds;
    print_progress("Syncing light wallets");
    let (single, batched) = (
        sync_wallets(&day, 1)?,
        sync_wallets(&day, MAX_BATCH_JOB_COUNT)?,
    );
    let certified_bytes = measure_certified_bytes(network, &day.ledger.frontier)?;
    let light_bytes_per_day = (batched.byte_count / MAX_BATCH_JOB_COUNT + certified_bytes) as u64;
    let scan_bytes_per_day = day.output_count * COMPACT_OUTPUT_SIZE as u64;
    let gateway_seconds = batched.gateway_seconds / MAX_BATCH_JOB_COUNT as f64;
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
