//! The two-phase multi-party setup (rule GEN-4), described in `docs/ceremony.md`.
//!
//! A transcript holds a short record of every contribution and only the latest parameters. The
//! records fix the secrets, and the secrets fix the parameters, so nothing else is needed to verify.

mod contribution;
mod phase_one;
mod phase_two;
mod points;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use shardnote_protocol::{
    digest::Digest,
    encoding::{DecodeError, decode, encode},
    transaction::Shape,
};

pub use contribution::MAX_NAME_SIZE;
use contribution::{ChainHead, Contribution, generate_secrets, is_valid_name};
use phase_one::Powers;
use phase_two::{LagrangeBases, Queries};

use crate::{circuit::ConstraintSystem, domain::EvaluationDomain, keys::ProvingKey};

/// The fewest contributions with which a phase can end.
pub const MIN_CONTRIBUTION_COUNT: usize = 2;
/// The most contributions of one phase.
pub const MAX_CONTRIBUTION_COUNT: usize = 1024;
/// No valid transcript has more bytes.
pub const MAX_TRANSCRIPT_SIZE: usize = 80 << 20;

/// The circuits for which keys are made, in the order of [`Shape::ALL`].
pub struct Ceremony {
    systems: [ConstraintSystem; 3],
    circuits_digest: Digest,
}

/// A transcript that has been verified.
pub struct Transcript<'a> {
    ceremony: &'a Ceremony,
    contents: Contents,
    head: ChainHead,
    receipts: Vec<Receipt>,
}

/// Identifies a contribution together with everything before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub phase: u8,
    /// Chosen by the contributor and not authenticated.
    pub name: String,
    pub digest: Digest,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Contents {
    circuits_digest: Digest,
    /// Of phase 1 and of phase 2.
    contributions: [Vec<Contribution>; 2],
    powers: Powers,
    /// Present in phase 2.
    queries: Option<[Queries; 3]>,
}

/// Why a transcript or a step of the ceremony is rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CeremonyError {
    #[error("the transcript is larger than {MAX_TRANSCRIPT_SIZE} bytes")]
    TooLarge,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("GEN-4: the transcript is for other circuits than those of this build")]
    OtherCircuits,
    #[error(
        "GEN-4: contribution {number} of phase {phase} is invalid or does not follow the previous one"
    )]
    InvalidContribution { phase: u8, number: usize },
    #[error("GEN-4: the powers of tau are not the result of the contributions of phase 1")]
    InvalidPowers,
    #[error(
        "GEN-4: the key of shape={shape} is not the result of its circuit and the contributions"
    )]
    InvalidKey { shape: Shape },
    #[error(
        "GEN-4: phase {phase} has contribution_count={contribution_count}; it needs at least {MIN_CONTRIBUTION_COUNT}"
    )]
    TooFewContributions {
        phase: u8,
        contribution_count: usize,
    },
    #[error("phase {phase} cannot have more than {MAX_CONTRIBUTION_COUNT} contributions")]
    TooManyContributions { phase: u8 },
    #[error("this step needs a transcript in phase {expected_phase}")]
    WrongPhase { expected_phase: u8 },
    #[error("a contributor name must have 1 to {MAX_NAME_SIZE} printable ASCII characters")]
    InvalidName,
}

/// Checks a contributor name, so that a caller can refuse it before verifying a transcript.
pub fn check_name(name: &str) -> Result<(), CeremonyError> {
    is_valid_name(name)
        .then_some(())
        .ok_or(CeremonyError::InvalidName)
}

impl Ceremony {
    /// A network needs `Shape::ALL.map(ConstraintSystem::new)`; tests use smaller circuits.
    pub fn new(systems: [ConstraintSystem; 3]) -> Self {
        let digests = systems.each_ref().map(ConstraintSystem::compute_digest);
        Self {
            systems,
            circuits_digest: Digest::from_value("shardnote 1 ceremony circuits", &digests),
        }
    }

    /// Returns the transcript without contributions, which has no secrets.
    pub fn create_transcript(&self) -> Transcript<'_> {
        self.open_transcript(Contents {
            circuits_digest: self.circuits_digest,
            contributions: Default::default(),
            powers: Powers::new(self.max_domain_size()),
            queries: None,
        })
    }

    /// Checks every point, contribution and parameter of `bytes`, on all threads of the pool.
    pub fn verify_transcript(&self, bytes: &[u8]) -> Result<Transcript<'_>, CeremonyError> {
        if bytes.len() > MAX_TRANSCRIPT_SIZE {
            return Err(CeremonyError::TooLarge);
        }
        let mut contents: Contents = decode(bytes)?;
        if contents.circuits_digest != self.circuits_digest {
            return Err(CeremonyError::OtherCircuits);
        }
        // Replay the steps that built the transcript.
        let [phase_one, phase_two] = std::mem::take(&mut contents.contributions);
        let queries = contents.queries.take();
        let mut transcript = self.open_transcript(contents);
        phase_one
            .into_iter()
            .try_for_each(|record| transcript.append(record))?;
        if !(transcript.contents.powers).is_valid(self.max_domain_size(), &transcript.head.points) {
            return Err(CeremonyError::InvalidPowers);
        }
        let Some(queries) = queries else {
            return match phase_two.is_empty() {
                true => Ok(transcript),
                false => Err(CeremonyError::InvalidContribution {
                    phase: 2,
                    number: 1,
                }),
            };
        };
        transcript.check_phase_complete(1)?;
        transcript.enter_phase_two(queries);
        phase_two
            .into_iter()
            .try_for_each(|record| transcript.append(record))?;
        let Transcript { contents, head, .. } = &transcript;
        for (index, queries) in contents.queries.iter().flatten().enumerate() {
            if !queries.is_valid(&self.systems[index], &contents.powers, head.points[index]) {
                return Err(CeremonyError::InvalidKey {
                    shape: Shape::ALL[index],
                });
            }
        }
        Ok(transcript)
    }

    fn open_transcript(&self, contents: Contents) -> Transcript<'_> {
        Transcript {
            ceremony: self,
            contents,
            head: ChainHead::new(1, self.circuits_digest),
            receipts: Vec::new(),
        }
    }

    fn max_domain_size(&self) -> usize {
        let counts = self.systems.iter().map(|system| system.constraints.len());
        EvaluationDomain::new(counts.fold(2, usize::max)).size
    }
}

impl Transcript<'_> {
    /// Multiplies the parameters of the current phase by fresh secrets, and zeroizes those.
    pub fn contribute(
        &mut self,
        name: &str,
        rng: &mut impl CryptoRng,
    ) -> Result<(), CeremonyError> {
        check_name(name)?;
        let secrets = generate_secrets(rng);
        self.append(self.head.create_contribution(name, &secrets, rng))?;
        match &mut self.contents.queries {
            None => self.contents.powers.apply_secrets(&secrets),
            Some(queries) => (queries.iter_mut().zip(secrets.iter()))
                .for_each(|(queries, delta)| queries.apply_secret(delta)),
        }
        Ok(())
    }

    /// Ends phase 1 and derives the keys of the circuits. It is deterministic and has no secrets.
    pub fn start_phase_two(&mut self) -> Result<(), CeremonyError> {
        self.check_phase_complete(1)?;
        let powers = &self.contents.powers;
        let mut bases_by_size = BTreeMap::new();
        let queries = self.ceremony.systems.each_ref().map(|system| {
            let domain = EvaluationDomain::new(system.constraints.len());
            let bases = bases_by_size.entry(domain.size);
            Queries::new(
                system,
                powers,
                bases.or_insert_with(|| LagrangeBases::new(powers, &domain)),
            )
        });
        self.enter_phase_two(queries);
        Ok(())
    }

    /// Returns the keys, in the order of [`Shape::ALL`], if both phases are complete.
    pub fn extract_keys(&self) -> Result<[ProvingKey; 3], CeremonyError> {
        self.check_phase_complete(2)?;
        let queries = self.contents.queries.as_ref().expect("phase 2 has queries");
        Ok(Shape::ALL
            .map(|shape| queries[shape as usize].to_proving_key(shape, &self.contents.powers)))
    }

    /// Returns 1 or 2.
    pub fn phase(&self) -> u8 {
        1 + u8::from(self.contents.queries.is_some())
    }

    /// Returns the digest that a genesis pins. It determines the whole transcript.
    pub fn digest(&self) -> Digest {
        self.head.digest
    }

    /// Returns the contributions of both phases, in order.
    pub fn receipts(&self) -> &[Receipt] {
        &self.receipts
    }

    /// Encodes the transcript, with compressed points.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&self.contents)
    }

    fn append(&mut self, contribution: Contribution) -> Result<(), CeremonyError> {
        let phase = self.phase();
        let contributions = &mut self.contents.contributions[usize::from(phase) - 1];
        let number = contributions.len() + 1;
        if number > MAX_CONTRIBUTION_COUNT {
            return Err(CeremonyError::TooManyContributions { phase });
        }
        self.head = (self.head.append(&contribution))
            .ok_or(CeremonyError::InvalidContribution { phase, number })?;
        self.receipts.push(Receipt {
            phase,
            name: contribution.name.clone(),
            digest: self.head.digest,
        });
        contributions.push(contribution);
        Ok(())
    }

    fn enter_phase_two(&mut self, queries: [Queries; 3]) {
        self.contents.queries = Some(queries);
        self.head = ChainHead::new(2, self.head.digest);
    }

    fn check_phase_complete(&self, phase: u8) -> Result<(), CeremonyError> {
        if self.phase() != phase {
            return Err(CeremonyError::WrongPhase {
                expected_phase: phase,
            });
        }
        match self.contents.contributions[usize::from(phase) - 1].len() {
            MIN_CONTRIBUTION_COUNT.. => Ok(()),
            contribution_count => Err(CeremonyError::TooFewContributions {
                phase,
                contribution_count,
            }),
        }
    }
}
