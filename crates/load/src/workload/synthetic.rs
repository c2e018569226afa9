//! The default traffic: skewed payers, Zipf payees, and probes that the ledger must reject.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha20Rng;
use rand_distr::Zipf;
use shardnote_protocol::{
    builder::PlannedOutput, chain::ShardId, field::FieldElement, genesis::Genesis,
    keys::Diversifier, note::Note, transaction::Shape,
};

use super::{
    Members,
    holdings::{HeldNote, Holdings},
    job::{Job, Payee, Payment, Purpose},
};
use crate::member_path::CONFIRMATION_MS;

/// The rate of the busiest shard relative to the mean. Rates fall linearly with the shard index.
const BUSIEST_SHARD_FACTOR: f64 = 1.25;
/// The shard that can have its own rate.
pub const HOT_SHARD: ShardId = ShardId(0);
const OPENING_NOTE_VALUE: u64 = 100_000_000;
const MIN_AMOUNT: u64 = 100;
const MAX_AMOUNT: u64 = 10_000;
/// Opening notes last for the proving delay and this many epochs in which nothing is saved.
const STALL_EPOCH_COUNT: u64 = 4;
const MIN_OPENING_NOTE_COUNT: usize = 12;

/// Random transfers at a constant rate.
#[derive(Clone, Copy, Debug)]
pub struct SyntheticTraffic {
    /// Of the whole network. A workload makes the share of its owned shards.
    pub transfers_per_second: f64,
    /// Gives shard 0 this rate instead. The others then share `transfers_per_second` equally.
    pub hot_shard_transfers_per_second: Option<f64>,
    /// The part of the total rate that light wallets make during `duration_ms`, which a workload
    /// therefore leaves out. A workload applies the same proportion to its own shards.
    pub member_transfers_per_second: f64,
    /// The part of the member payments that production wallets make. Storeless wallets make the rest,
    /// with the workload's notes.
    pub production_share: f64,
    /// Unmeasured traffic at the total rate, before and after `duration_ms`.
    pub lead_in_ms: u64,
    pub lead_out_ms: u64,
    pub duration_ms: u64,
    /// At least the shard count.
    pub member_count: u64,
    pub cross_shard_share: f64,
    /// Double spends and forged proofs, of the whole network.
    pub probes_per_second: f64,
}

/// A job, or the route of a transfer whose payer had no note.
pub(super) enum Arrival {
    Job(Job),
    Unfunded(ShardId, ShardId),
}

struct PayerPool {
    /// One entry for each note that arrived, so that members who receive more also pay more.
    payers: Vec<u64>,
    opening_note_count: usize,
}

pub(super) struct SyntheticSource {
    traffic: SyntheticTraffic,
    members: Members,
    fee: u64,
    epoch_ms: u64,
    shard_count: usize,
    rng: ChaCha20Rng,
    pools: BTreeMap<ShardId, PayerPool>,
    owned_shards: Vec<ShardId>,
    source_index: WeightedIndex<f64>,
    payee_rank: Zipf<f64>,
    /// The part of the network's traffic that starts on the owned shards.
    share: f64,
    total_rate: f64,
    transfer_count: u64,
    probe_count: u64,
}

impl SyntheticTraffic {
    /// Returns the default traffic: 40 million members and 40% cross-shard transfers.
    pub fn new(transfers_per_second: f64, duration_ms: u64) -> Self {
        Self {
            transfers_per_second,
            hot_shard_transfers_per_second: None,
            member_transfers_per_second: 0.0,
            production_share: 1.0,
            lead_in_ms: 0,
            lead_out_ms: 0,
            duration_ms,
            member_count: 40_000_000,
            cross_shard_share: 0.4,
            probes_per_second: 4.0,
        }
    }

    /// Returns the transfers per second of all `shard_count` shards.
    pub fn compute_total_rate(&self, shard_count: usize) -> f64 {
        let shards = (0..shard_count).map(|index| ShardId(index as u8));
        shards
            .map(|shard| self.compute_shard_rate(shard, shard_count))
            .sum()
    }

    /// Returns the traffic for the generator `part_index`, which owns the shards that equal it modulo
    /// `part_count`. Light wallets dominate a generator's CPU, so all generators get equally many member
    /// payments, except those whose shards have fewer transfers.
    pub(crate) fn balance_member_rate(
        self,
        part_index: usize,
        part_count: usize,
        shard_count: usize,
    ) -> Self {
        let compute_part_rate = |index: usize| -> f64 {
            let shards = (index..shard_count).step_by(part_count);
            shards
                .map(|shard| self.compute_shard_rate(ShardId(shard as u8), shard_count))
                .sum()
        };
        let mut part_rates = Vec::from_iter((0..part_count).map(compute_part_rate));
        part_rates.sort_by(f64::total_cmp);
        let (mut remaining_rate, mut max_rate) = (self.member_transfers_per_second, 0.0);
        for (part_rate, remaining_count) in part_rates.into_iter().zip((1..=part_count).rev()) {
            max_rate = part_rate.min(remaining_rate / remaining_count as f64);
            remaining_rate -= max_rate;
        }
        let member_share = (max_rate / compute_part_rate(part_index)).min(1.0);
        Self {
            member_transfers_per_second: member_share * self.compute_total_rate(shard_count),
            ..self
        }
    }

    /// Returns each of `shards` with `share` of its member payments per second.
    pub(crate) fn list_member_rates(
        &self,
        shards: &[ShardId],
        shard_count: usize,
        share: f64,
    ) -> impl Iterator<Item = (ShardId, f64)> {
        let factor =
            share * self.member_transfers_per_second / self.compute_total_rate(shard_count);
        (shards.iter())
            .map(move |&shard| (shard, self.compute_shard_rate(shard, shard_count) * factor))
    }

    /// Returns the traffic of one of `sharer_count` generators that own the same shards.
    pub(crate) fn divide_rates(self, sharer_count: usize) -> Self {
        let divide = |rate: f64| rate / sharer_count as f64;
        Self {
            transfers_per_second: divide(self.transfers_per_second),
            hot_shard_transfers_per_second: self.hot_shard_transfers_per_second.map(divide),
            member_transfers_per_second: divide(self.member_transfers_per_second),
            probes_per_second: divide(self.probes_per_second),
            ..self
        }
    }

    /// Tells whether a light wallet makes the transfer with `index`, which is due at `offset_ms`.
    fn is_member_transfer(&self, index: u64, offset_ms: u64, total_rate: f64) -> bool {
        let count_before =
            |index: u64| (index as f64 * self.member_transfers_per_second / total_rate) as u64;
        (self.lead_in_ms..self.lead_in_ms + self.duration_ms).contains(&offset_ms)
            && count_before(index + 1) > count_before(index)
    }

    pub(crate) fn compute_shard_rate(&self, shard: ShardId, shard_count: usize) -> f64 {
        let (rate, last_index) = (self.transfers_per_second, (shard_count - 1) as f64);
        match self.hot_shard_transfers_per_second {
            Some(hot_rate) if shard == HOT_SHARD => hot_rate,
            Some(_) => rate / last_index,
            None if shard_count == 1 => rate,
            None => {
                let skew =
                    (BUSIEST_SHARD_FACTOR - 1.0) * (1.0 - 2.0 * f64::from(shard.0) / last_index);
                (1.0 + skew) * rate / shard_count as f64
            }
        }
    }
}

impl SyntheticSource {
    pub fn new(
        traffic: SyntheticTraffic,
        genesis: &Genesis,
        members: Members,
        owned_shards: Vec<ShardId>,
        proving_delay_ms: u64,
        seed: [u8; 32],
    ) -> Self {
        let shard_count = genesis.shards.len();
        let total_rate = traffic.compute_total_rate(shard_count);
        let get_share =
            |shard: &ShardId| traffic.compute_shard_rate(*shard, shard_count) / total_rate;
        let epoch_ms = genesis.timing.epoch_ms;
        let reservation_ms = match traffic.production_share < 1.0 {
            true => proving_delay_ms.max(CONFIRMATION_MS),
            false => proving_delay_ms,
        };
        let busy_seconds = (reservation_ms + STALL_EPOCH_COUNT * epoch_ms) as f64 / 1000.0;
        let pools = owned_shards.iter().map(|shard| {
            let rate = (total_rate + traffic.probes_per_second) * get_share(shard);
            let pool = PayerPool {
                payers: Vec::new(),
                opening_note_count: MIN_OPENING_NOTE_COUNT + (rate * busy_seconds) as usize,
            };
            (*shard, pool)
        });
        Self {
            traffic,
            members,
            fee: genesis.fee.0,
            epoch_ms,
            shard_count,
            rng: ChaCha20Rng::from_seed(seed),
            pools: pools.collect(),
            source_index: WeightedIndex::new(owned_shards.iter().map(get_share))
                .expect("a workload owns a shard"),
            payee_rank: Zipf::new(traffic.member_count as f64, 1.0).expect("there is a member"),
            share: owned_shards.iter().map(get_share).sum(),
            total_rate,
            owned_shards,
            transfer_count: 0,
            probe_count: 0,
        }
    }

    /// Draws the members who get an opening note.
    pub fn list_opening_payments(&mut self, shard: ShardId) -> Vec<Payment> {
        let rank_count = self.traffic.member_count / self.shard_count as u64;
        let payments = (0..self.pools[&shard].opening_note_count).map(|_| {
            let rank = self.rng.random_range(0..rank_count);
            Payment::to_member(self.members.get_member(shard, rank), OPENING_NOTE_VALUE)
        });
        payments.collect()
    }

    /// Draws a payroll with uniformly chosen payees.
    pub fn list_wages(&mut self, row_count: usize) -> Vec<Payment> {
        let payments = (0..row_count).map(|_| {
            let member = self.rng.random_range(0..self.traffic.member_count);
            Payment::to_member(member, self.rng.random_range(MAX_AMOUNT..100 * MAX_AMOUNT))
        });
        payments.collect()
    }

    /// Returns whether `member` will spend a new note. Once a shard has enough payers, only the
    /// change of opening notes is taken, and the other notes stay unspent.
    pub fn admit_note(&mut self, member: u64, value: u64) -> bool {
        let pool = (self.pools.get_mut(&self.members.get_shard(member)))
            .expect("the member is on an owned shard");
        let is_admitted = value >= MIN_AMOUNT + self.fee
            && (pool.payers.len() < 2 * pool.opening_note_count || value > OPENING_NOTE_VALUE / 16);
        if is_admitted {
            pool.payers.push(member);
        }
        is_admitted
    }

    pub fn is_finished(&self) -> bool {
        self.transfer_offset_ms().is_none()
    }

    /// Returns what is due by `elapsed_ms`, each with its offset from the start. A transfer is
    /// left out if `repeat_refused`, given its source and offset, has made it from a refused one.
    pub fn take_arrivals(
        &mut self,
        elapsed_ms: u64,
        holdings: &mut Holdings,
        mut repeat_refused: impl FnMut(ShardId, u64) -> bool,
    ) -> Vec<(u64, Arrival)> {
        let mut arrivals = Vec::new();
        let is_due = |offset_ms: &u64| *offset_ms <= elapsed_ms;
        while let Some(offset_ms) = self.transfer_offset_ms().filter(is_due) {
            self.transfer_count += 1;
            if (self.traffic).is_member_transfer(self.transfer_count, offset_ms, self.total_rate) {
                continue;
            }
            let source = self.draw_source();
            if !repeat_refused(source, offset_ms) {
                arrivals.push((
                    offset_ms,
                    self.draw_transfer(source, holdings, Purpose::Retail),
                ));
            }
        }
        while let Some(offset_ms) = self
            .get_offset_ms(self.probe_count, self.traffic.probes_per_second)
            .filter(is_due)
        {
            self.probe_count += 1;
            let jobs = self.draw_probe(holdings).into_iter();
            arrivals.extend(jobs.map(|(delay_ms, job)| (offset_ms + delay_ms, Arrival::Job(job))));
        }
        arrivals
    }

    fn transfer_offset_ms(&self) -> Option<u64> {
        self.get_offset_ms(self.transfer_count, self.total_rate)
    }

    /// Arrivals are evenly spaced, and each goes to a random shard.
    fn get_offset_ms(&self, index: u64, network_rate: f64) -> Option<u64> {
        let offset_ms = (index as f64 + 0.5) * 1000.0 / (network_rate * self.share);
        let end_ms = self.traffic.lead_in_ms + self.traffic.duration_ms + self.traffic.lead_out_ms;
        (offset_ms < end_ms as f64).then_some(offset_ms as u64)
    }

    fn draw_source(&mut self) -> ShardId {
        self.owned_shards[self.rng.sample(&self.source_index)]
    }

    fn draw_payee(&mut self, source: ShardId) -> u64 {
        let is_cross_shard =
            self.shard_count > 1 && self.rng.random_bool(self.traffic.cross_shard_share);
        loop {
            let member = self.rng.sample(self.payee_rank) as u64 - 1;
            if (self.members.get_shard(member) != source) == is_cross_shard {
                return member;
            }
        }
    }

    fn draw_transfer(
        &mut self,
        source: ShardId,
        holdings: &mut Holdings,
        purpose: Purpose,
    ) -> Arrival {
        let payee = self.draw_payee(source);
        match self.draw_payer(source, holdings) {
            Some((payer, inputs, amount)) => {
                let payments = vec![Payment::to_member(payee, amount)];
                Arrival::Job(Job::new(payer, inputs, payments, purpose))
            }
            None => Arrival::Unfunded(source, self.members.get_shard(payee)),
        }
    }

    /// Returns a job that pays `output` a random value, unless no member of `source` has a note.
    pub fn draw_member_payment(
        &mut self,
        source: ShardId,
        output: PlannedOutput,
        holdings: &mut Holdings,
    ) -> Option<Job> {
        let (payer, inputs, amount) = self.draw_payer(source, holdings)?;
        let payee = Payee::External(Box::new(PlannedOutput {
            value: amount,
            ..output
        }));
        let payments = vec![Payment { payee, amount }];
        Some(Job::new(payer, inputs, payments, Purpose::Member))
    }

    /// Returns a member of `source`, the notes that it spends, and the amount that it pays.
    fn draw_payer(
        &mut self,
        source: ShardId,
        holdings: &mut Holdings,
    ) -> Option<(u64, Vec<HeldNote>, u64)> {
        let payers = &mut self.pools.get_mut(&source).expect("it is owned").payers;
        while !payers.is_empty() {
            let payer = payers.swap_remove(self.rng.random_range(0..payers.len()));
            let inputs = holdings.take_largest(payer, Shape::Pay.input_count());
            // A transfer with two inputs leaves one entry of `payers` without a note.
            if inputs.is_empty() {
                continue;
            }
            let value: u64 = inputs.iter().map(|held| held.note.value).sum();
            let amount = (self.rng).random_range(MIN_AMOUNT..=MAX_AMOUNT.min(value - self.fee));
            return Some((payer, inputs, amount));
        }
        None
    }

    /// Returns the jobs of the next probe, each with a delay. In turn, a second spend of a note
    /// races the first in the mempool, meets it in an unfinalized block, and follows it after it
    /// is saved; then comes a forged proof.
    fn draw_probe(&mut self, holdings: &mut Holdings) -> Vec<(u64, Job)> {
        let delays_ms = [0, self.epoch_ms / 10, 2 * self.epoch_ms];
        let Some(&delay_ms) = delays_ms.get(self.probe_count as usize % (delays_ms.len() + 1))
        else {
            return vec![(0, self.draw_forgery())];
        };
        let source = self.draw_source();
        match self.draw_transfer(source, holdings, Purpose::DoubleSpend) {
            Arrival::Job(job) => vec![(0, job.clone()), (delay_ms, job)],
            Arrival::Unfunded(..) => Vec::new(),
        }
    }

    fn draw_forgery(&mut self) -> Job {
        let shard = self.draw_source();
        let [owner, rho, blinding] = [(); 3].map(|()| FieldElement::generate(&mut self.rng));
        let note = Note {
            value: MAX_AMOUNT + self.fee,
            shard,
            owner,
            refund_owner: owner,
            rho,
            blinding,
        };
        let input = HeldNote {
            commitment: note.compute_commitment(),
            note,
            diversifier: Diversifier(self.rng.random()),
            location: None,
            is_received: false,
        };
        let payer = self.members.get_member(shard, 0);
        Job::new(payer, vec![input], Vec::new(), Purpose::Forgery)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The 3 shards have 500, 400 and 300 transfers per second, and part 0 owns the first and the last.
    #[test]
    fn generators_get_equal_member_rates_up_to_the_rates_of_their_shards() {
        for (member_rate, expected) in [
            (200.0, [100.0, 100.0]),
            (1000.0, [600.0, 400.0]),
            (1200.0, [800.0, 400.0]),
        ] {
            let traffic = SyntheticTraffic {
                member_transfers_per_second: member_rate,
                ..SyntheticTraffic::new(1200.0, 1000)
            };
            let rates = [(0, 800.0), (1, 400.0)].map(|(part_index, part_rate)| {
                let traffic = traffic.balance_member_rate(part_index, 2, 3);
                (traffic.member_transfers_per_second / 1200.0 * part_rate).round()
            });
            assert_eq!(rates, expected);
        }
    }
}
