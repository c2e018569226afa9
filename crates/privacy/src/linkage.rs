//! An observer of all chains guesses the destination of each burn and the transaction that spends it.
//!
//! It trains on half of the burns, whose answers it is told, and is scored on the other half.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use serde::Serialize;
use shardnote_protocol::chain::ShardId;

use super::classifier::{Candidates, Classifier, Feature, list_features};

const MAX_TRAINING_COUNT: usize = 3000;
/// The candidates for a spend are this many next transactions, and those that share bytes with it.
const NEXT_CANDIDATE_COUNT: usize = 2048;
/// Two transactions share bytes if they, and no others, hold one string of this size.
const SHARED_STRING_SIZE: usize = 8;
const WINDOWS_MS: [u64; 5] = [500, 1000, 2000, 4000, 8000];

/// What is public of one transaction. Features are computed from nothing else.
pub(crate) struct Observation {
    pub shard: ShardId,
    pub submitted_ms: u64,
    pub height: u64,
    pub anchor_height: u64,
    /// The whole encoding, with ciphertexts and proof.
    pub bytes: Vec<u8>,
    /// For each shard, the first block whose anchor covers the transaction's outputs.
    pub mint_heights: BTreeMap<ShardId, u64>,
}

/// An observation with its answers.
pub(crate) struct Burn {
    pub observation: Observation,
    pub destination: ShardId,
    pub spender_index: Option<usize>,
}

/// One run.
pub(crate) struct Recording {
    /// In the order in which they were saved.
    pub burns: Vec<Burn>,
    /// For each shard by time: the size of its blocks and of the messages to its nodes.
    byte_counts: Vec<BTreeMap<u64, usize>>,
    /// For each shard, the first burn that it has not minted.
    unminted_indexes: Vec<usize>,
}

/// How often the classifier and the prior were right on the same burns.
#[derive(Debug, Serialize)]
pub struct Score {
    pub burn_count: usize,
    pub classifier_accuracy: f64,
    /// Of the best guess from the traffic model: the source shard, and its next transaction.
    pub prior_accuracy: f64,
    /// Of a uniform guess among all shards, or among all later transactions.
    pub uniform_accuracy: f64,
    /// Of the difference between the first two.
    pub standard_error: f64,
}

impl Score {
    /// Each row tells whether the classifier and the prior were right, and the candidate count.
    fn new(rows: &[(bool, bool, usize)]) -> Self {
        let count = rows.len().max(1) as f64;
        let compute_mean =
            |get: fn(&(bool, bool, usize)) -> f64| rows.iter().map(get).sum::<f64>() / count;
        let round = |value: f64| (value.abs() * 1e5).round() / 1e5;
        let (classifier, prior) = (
            compute_mean(|row| row.0.into()),
            compute_mean(|row| row.1.into()),
        );
        let variance = compute_mean(|row| (row.0 != row.1).into()) - (classifier - prior).powi(2);
        Self {
            burn_count: rows.len(),
            classifier_accuracy: round(classifier),
            prior_accuracy: round(prior),
            uniform_accuracy: round(compute_mean(|row| 1.0 / row.2 as f64)),
            standard_error: round((variance / count).sqrt()),
        }
    }

    /// Tells whether the classifier beats the prior by more than 3 standard errors.
    pub fn has_advantage(&self) -> bool {
        self.classifier_accuracy - self.prior_accuracy > 3.0 * self.standard_error
    }
}

/// Returns a logarithmic bucket with two steps for each doubling.
fn to_bucket(value: u64) -> u64 {
    (2.0 * (value as f64).ln_1p() / std::f64::consts::LN_2) as u64
}

impl Recording {
    pub fn new(shard_count: usize) -> Self {
        Self {
            burns: Vec::new(),
            byte_counts: vec![BTreeMap::new(); shard_count],
            unminted_indexes: vec![0; shard_count],
        }
    }

    pub fn add_bytes(&mut self, shard: ShardId, now_ms: u64, byte_count: usize) {
        *self.byte_counts[usize::from(shard.0)]
            .entry(now_ms)
            .or_default() += byte_count;
    }

    /// Records that the block at `height` of `shard` covers each shard up to its `decided_heights`.
    pub fn observe_mint(&mut self, shard: ShardId, height: u64, decided_heights: &[u64]) {
        let first_index = &mut self.unminted_indexes[usize::from(shard.0)];
        for Burn { observation, .. } in &mut self.burns[*first_index..] {
            if observation.height <= decided_heights[usize::from(observation.shard.0)] {
                observation.mint_heights.entry(shard).or_insert(height);
            }
        }
        let burns = self.burns[*first_index..].iter();
        *first_index += burns
            .take_while(|burn| burn.observation.mint_heights.contains_key(&shard))
            .count();
    }

    /// Scores the guesses of destination shards.
    pub fn score_destinations(&self) -> Score {
        let shard_count = self.byte_counts.len();
        let get_answer = |index: usize| Some(usize::from(self.burns[index].destination.0));
        self.score_guesses(get_answer, |index| Question {
            choices: (0..shard_count).collect(),
            candidates: (0..shard_count)
                .map(|shard| self.describe_shard(index, ShardId(shard as u8)))
                .collect(),
            prior_choice: Some(self.get_observation(index).shard.0.into()),
            uniform_count: shard_count,
        })
    }

    /// Scores the guesses of spenders, for the burns that are spent within the run.
    pub fn score_spenders(&self) -> Score {
        let shared_pairs = self.list_shared_pairs();
        self.score_guesses(
            |index| self.burns[index].spender_index,
            |index| {
                let burn = self.get_observation(index);
                let next_indexes = (index + 1..self.burns.len())
                    .filter(|later| self.get_anchor_age(index, *later).is_some());
                let mut choices: BTreeSet<_> = next_indexes.take(NEXT_CANDIDATE_COUNT).collect();
                choices.extend(
                    shared_pairs
                        .range((index, 0)..(index + 1, 0))
                        .map(|pair| pair.1),
                );
                let mut ranks = BTreeMap::<_, u64>::new();
                let candidates = choices.iter().map(|&later_index| {
                    let later = self.get_observation(later_index);
                    let is_source = later.shard == burn.shard;
                    let rank = ranks
                        .entry(later.shard)
                        .and_modify(|rank| *rank += 1)
                        .or_default();
                    let values = [
                        0,
                        to_bucket(*rank),
                        to_bucket((later_index - index) as u64),
                        to_bucket(later.submitted_ms.saturating_sub(burn.submitted_ms) / 100),
                        self.get_anchor_age(index, later_index)
                            .map_or(u64::MAX, to_bucket),
                        later.height - later.anchor_height,
                        shared_pairs.contains(&(index, later_index)).into(),
                    ];
                    list_features(values.map(|value| (is_source, value)))
                });
                Question {
                    candidates: candidates.collect(),
                    prior_choice: choices
                        .iter()
                        .copied()
                        .find(|later| self.get_observation(*later).shard == burn.shard),
                    choices: choices.into_iter().collect(),
                    uniform_count: self.burns.len() - index - 1,
                }
            },
        )
    }

    fn get_observation(&self, index: usize) -> &Observation {
        &self.burns[index].observation
    }

    /// Returns by how many blocks the later anchor follows the first that covers the burn, if it does.
    fn get_anchor_age(&self, index: usize, later_index: usize) -> Option<u64> {
        let later = self.get_observation(later_index);
        later
            .anchor_height
            .checked_sub(*self.get_observation(index).mint_heights.get(&later.shard)?)
    }

    fn describe_shard(&self, index: usize, shard: ShardId) -> Vec<Feature> {
        let burn = self.get_observation(index);
        let is_source = u64::from(shard == burn.shard);
        let is_on_shard = |other: &usize| self.get_observation(*other).shard == shard;
        let get_distance_ms = |other| {
            self.get_observation(other)
                .submitted_ms
                .abs_diff(burn.submitted_ms)
        };
        let later_indexes = (index + 1..self.burns.len()).filter(is_on_shard);
        let later_indexes =
            later_indexes.filter(|later| self.get_anchor_age(index, *later).is_some());
        let earlier_indexes = (0..index).rev().filter(is_on_shard);
        let mut values = vec![0, burn.bytes.len() as u64, burn.height - burn.anchor_height];
        for nearest_index in [later_indexes.clone().next(), earlier_indexes.clone().next()] {
            values.push(
                nearest_index.map_or(u64::MAX, |other| to_bucket(get_distance_ms(other) / 100)),
            );
            values.push(
                nearest_index.map_or(u64::MAX, |other| to_bucket(other.abs_diff(index) as u64)),
            );
        }
        for window_ms in WINDOWS_MS {
            let is_in_window = |other: &usize| get_distance_ms(*other) < window_ms;
            let later_count = later_indexes.clone().take_while(is_in_window).count() as u64;
            let earlier_count = earlier_indexes.clone().take_while(is_in_window).count() as u64;
            let window = burn.submitted_ms + 1..burn.submitted_ms + window_ms;
            let byte_counts = self.byte_counts[usize::from(shard.0)].range(window);
            let byte_count: usize = byte_counts.map(|(_, count)| count).sum();
            values.push(to_bucket(later_count));
            values.push(
                to_bucket(later_count.abs_diff(earlier_count)) * 2
                    + u64::from(later_count < earlier_count),
            );
            values.push(to_bucket(byte_count as u64));
        }
        // Each half of each byte may name the shard, or tell whether the payment crosses shards.
        let nibbles = burn
            .bytes
            .iter()
            .flat_map(|byte| [byte & 15, byte >> 4])
            .map(u64::from);
        let contents = nibbles.flat_map(|nibble| [(shard.0.into(), nibble), (is_source, nibble)]);
        list_features(
            values
                .into_iter()
                .map(|value| (is_source, value))
                .chain(contents),
        )
    }

    /// Returns the pairs of an earlier and a later transaction that share bytes.
    fn list_shared_pairs(&self) -> BTreeSet<(usize, usize)> {
        let strings = self.burns.iter().zip(0u32..).flat_map(|(burn, index)| {
            let windows = burn.observation.bytes.array_windows::<SHARED_STRING_SIZE>();
            // The zeros of counters and heights repeat by chance.
            windows
                .filter(|string| string.iter().filter(|byte| **byte == 0).count() < 2)
                .map(move |string| (*string, index))
        });
        let mut strings: Vec<_> = strings.collect();
        strings.par_sort_unstable();
        strings.dedup();
        let groups = strings.chunk_by(|first, second| first.0 == second.0);
        let pairs = groups.filter_map(|group| match group {
            [(_, earlier), (_, later)] => Some((*earlier as usize, *later as usize)),
            _ => None,
        });
        pairs.collect()
    }

    fn score_guesses(
        &self,
        get_answer: impl Fn(usize) -> Option<usize>,
        build_question: impl Fn(usize) -> Question + Sync,
    ) -> Score {
        let answers = (0..self.burns.len()).filter_map(|index| Some((index, get_answer(index)?)));
        let (training, test): (Vec<_>, Vec<_>) = answers.partition(|(index, _)| index % 2 == 0);
        let step = training.len().div_ceil(MAX_TRAINING_COUNT).max(1);
        let examples = training
            .into_par_iter()
            .step_by(step)
            .filter_map(|(index, answer)| {
                let question = build_question(index);
                let true_index = question
                    .choices
                    .iter()
                    .position(|choice| *choice == answer)?;
                Some((question.candidates, true_index))
            });
        let classifier = Classifier::train(&examples.collect::<Vec<_>>());
        let rows = test.into_par_iter().map(|(index, answer)| {
            let question = build_question(index);
            let guess = classifier
                .pick_candidate(&question.candidates)
                .map(|index| question.choices[index]);
            (
                guess == Some(answer),
                question.prior_choice == Some(answer),
                question.uniform_count,
            )
        });
        Score::new(&rows.collect::<Vec<_>>())
    }
}

/// The possible answers for one burn, with the features of each.
struct Question {
    choices: Vec<usize>,
    candidates: Candidates,
    prior_choice: Option<usize>,
    uniform_count: usize,
}
