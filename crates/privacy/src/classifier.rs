//! A conditional logit model that picks one of several candidates from categorical features.
//!
//! Training adds only features that are significant, so that thousands of ciphertext bytes do not
//! drown a weak signal.

use std::hash::{DefaultHasher, Hash, Hasher};

use rayon::prelude::*;

const TABLE_SIZE: usize = 1 << 22;
const MAX_ROUND_COUNT: usize = 40;
/// The Poisson deviance that one of 100,000 meaningless features reaches with probability 0.05.
const MIN_DEVIANCE: f64 = 25.0;

/// One value of one property of a candidate.
#[derive(Clone, Copy)]
pub(crate) struct Feature {
    /// The values of one property are trained together.
    property: u16,
    index: u32,
}

/// The features of each candidate.
pub(crate) type Candidates = Vec<Vec<Feature>>;

pub(crate) struct Classifier {
    weights: Vec<f64>,
}

/// Turns the values of consecutive properties into features.
pub(crate) fn list_features(values: impl IntoIterator<Item = impl Hash>) -> Vec<Feature> {
    let features = values.into_iter().zip(0..).map(|(value, property)| {
        let mut hasher = DefaultHasher::new();
        (property, value).hash(&mut hasher);
        Feature {
            property,
            index: (hasher.finish() % TABLE_SIZE as u64) as u32,
        }
    });
    features.collect()
}

/// How often a feature was on a true candidate, and how often the model expected that.
#[derive(Clone, Copy, Default)]
struct Counts {
    property: u16,
    observed: f64,
    expected: f64,
}

impl Counts {
    fn compute_deviance(&self) -> f64 {
        let log_ratio =
            (self.observed.max(f64::MIN_POSITIVE) / self.expected.max(f64::MIN_POSITIVE)).ln();
        2.0 * (self.observed * log_ratio - (self.observed - self.expected))
    }
}

impl Classifier {
    /// Each example has the index of its true candidate. Property 0 is the prior, which is always
    /// trained; each later round trains the property with the most significant value.
    pub fn train(examples: &[(Candidates, usize)]) -> Self {
        let mut classifier = Self {
            weights: vec![0.0; TABLE_SIZE],
        };
        for round in 0..MAX_ROUND_COUNT {
            let table = classifier.count_features(examples);
            let seen = table.iter().filter(|counts| counts.expected > 0.0);
            let deviances = seen.map(|counts| (counts.compute_deviance(), counts.property));
            let property = match deviances.max_by(|first, second| first.0.total_cmp(&second.0)) {
                _ if round == 0 => 0,
                Some((deviance, property)) if deviance >= MIN_DEVIANCE => property,
                _ => break,
            };
            for (weight, counts) in classifier.weights.iter_mut().zip(table) {
                if counts.property == property {
                    *weight += ((counts.observed + 1.0) / (counts.expected + 1.0)).ln();
                }
            }
        }
        classifier
    }

    /// Returns the index of the first candidate with the highest score.
    pub fn pick_candidate(&self, candidates: &Candidates) -> Option<usize> {
        let scores = candidates
            .iter()
            .map(|features| self.compute_score(features));
        let best = scores
            .enumerate()
            .min_by(|first, second| second.1.total_cmp(&first.1));
        best.map(|(index, _)| index)
    }

    fn compute_score(&self, features: &[Feature]) -> f64 {
        features
            .iter()
            .map(|feature| self.weights[feature.index as usize])
            .sum()
    }

    fn count_features(&self, examples: &[(Candidates, usize)]) -> Vec<Counts> {
        let list_odds = |(candidates, _): &(Candidates, usize)| -> Vec<f64> {
            candidates
                .iter()
                .map(|features| self.compute_score(features).exp())
                .collect()
        };
        let odds: Vec<_> = examples.par_iter().map(list_odds).collect();
        let mut table = vec![Counts::default(); TABLE_SIZE];
        for ((candidates, true_index), odds) in examples.iter().zip(odds) {
            let total: f64 = odds.iter().sum();
            for (index, (features, odds)) in candidates.iter().zip(odds).enumerate() {
                for feature in features {
                    let counts = &mut table[feature.index as usize];
                    counts.property = feature.property;
                    counts.observed += f64::from(index == *true_index);
                    counts.expected += odds / total;
                }
            }
        }
        table
    }
}
