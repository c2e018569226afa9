//! Rule GEN-4, on small circuits.

use std::sync::LazyLock;

use blstrs::{G1Affine, Scalar};
use ff::Field;
use group::{Curve, CurveAffine};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::points::Points;
use super::*;
use crate::{
    curve::Point,
    setup::{self, GeneratorTables, derive_key},
    testing::create_small_circuits,
};

const NAMES: [&str; 3] = ["Ai", "Bo", "Chen"];

static CEREMONY: LazyLock<Ceremony> = LazyLock::new(|| Ceremony::new(create_small_circuits()));
static COMPLETE: LazyLock<Contents> = LazyLock::new(|| run_ceremony(0).contents);

fn create_rng(seed: u64, phase: u8, index: usize) -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(100 * seed + 10 * u64::from(phase) + index as u64)
}

/// Each contributor verifies the encoded transcript first, as the command does.
fn run_ceremony(seed: u64) -> Transcript<'static> {
    let mut transcript = CEREMONY.create_transcript();
    for phase in [1, 2] {
        if phase == 2 {
            transcript.start_phase_two().unwrap();
        }
        for (index, name) in NAMES.into_iter().enumerate() {
            transcript = CEREMONY.verify_transcript(&transcript.to_bytes()).unwrap();
            transcript
                .contribute(name, &mut create_rng(seed, phase, index))
                .unwrap();
        }
    }
    transcript
}

fn verify_edited(edit: impl FnOnce(&mut Contents)) -> Option<CeremonyError> {
    let mut contents = COMPLETE.clone();
    edit(&mut contents);
    CEREMONY.verify_transcript(&encode(&contents)).err()
}

fn get_queries(contents: &mut Contents, shape: Shape) -> &mut Queries {
    &mut contents.queries.as_mut().unwrap()[shape as usize]
}

/// Changes the first two, the middle and the last point, and the length, one at a time.
fn assert_list_is_checked<P: Point>(
    get_points: impl Fn(&mut Contents) -> &mut Points<P>,
    expected: &CeremonyError,
) {
    let count = get_points(&mut COMPLETE.clone()).len();
    for index in [0, 1 % count, count / 2, count - 1] {
        let error = verify_edited(|contents| {
            let point = &mut get_points(contents).0[index];
            *point = (point.to_curve() + P::generator()).to_affine();
        });
        assert_eq!(error.as_ref(), Some(expected), "index={index}");
    }
    for new_count in [0, count - 1, count + 1] {
        let error =
            verify_edited(|contents| get_points(contents).0.resize(new_count, P::identity()));
        assert_eq!(error.as_ref(), Some(expected), "new_count={new_count}");
    }
}

#[test]
fn keys_equal_single_party_keys_for_the_product_of_all_secrets() {
    let [[tau, alpha, beta], deltas] = [1, 2].map(|phase| {
        let secrets =
            (0..NAMES.len()).map(|index| generate_secrets(&mut create_rng(0, phase, index)));
        secrets.fold([Scalar::ONE; 3], |product, secrets| {
            std::array::from_fn(|index| product[index] * secrets[index])
        })
    });
    let transcript = CEREMONY.verify_transcript(&encode(&*COMPLETE)).unwrap();
    let tables = GeneratorTables::generate();
    for (index, key) in transcript.extract_keys().unwrap().iter().enumerate() {
        let (gamma, delta) = (Scalar::ONE, deltas[index]);
        let secrets = setup::Secrets {
            alpha,
            beta,
            gamma,
            delta,
            tau,
        };
        let (expected, _) = derive_key(
            Shape::ALL[index],
            &CEREMONY.systems[index],
            &secrets,
            &tables,
        );
        assert_eq!(*key, expected);
    }
    let receipts = transcript.receipts();
    assert!(
        receipts
            .iter()
            .map(|receipt| &receipt.name)
            .eq(NAMES.iter().chain(&NAMES))
    );
    assert_eq!(receipts[5].digest, transcript.digest());
}

#[test]
fn rejects_tampered_powers() {
    let expected = &CeremonyError::InvalidPowers;
    assert_list_is_checked(|contents| &mut contents.powers.tau_g1, expected);
    assert_list_is_checked(|contents| &mut contents.powers.tau_g2, expected);
    assert_list_is_checked(|contents| &mut contents.powers.alpha_tau_g1, expected);
    assert_list_is_checked(|contents| &mut contents.powers.beta_tau_g1, expected);
    assert_list_is_checked(|contents| &mut contents.powers.beta_g2, expected);
}

#[test]
fn rejects_tampered_keys() {
    for shape in Shape::ALL {
        let expected = &CeremonyError::InvalidKey { shape };
        assert_list_is_checked(|contents| &mut get_queries(contents, shape).delta, expected);
        assert_list_is_checked(
            |contents| &mut get_queries(contents, shape).input_query,
            expected,
        );
        assert_list_is_checked(
            |contents| &mut get_queries(contents, shape).a_query,
            expected,
        );
        assert_list_is_checked(
            |contents| &mut get_queries(contents, shape).b_query,
            expected,
        );
        assert_list_is_checked(
            |contents| &mut get_queries(contents, shape).c_query,
            expected,
        );
    }
}

/// The parameters stay well formed, but one secret differs from what the records prove.
#[test]
fn rejects_secret_without_record() {
    for (index, shape) in Shape::ALL.into_iter().enumerate() {
        let mut secrets = Zeroizing::new([Scalar::ONE; 3]);
        secrets[index] = Scalar::from(2);
        let error = verify_edited(|contents| contents.powers.apply_secrets(&secrets));
        assert_eq!(error, Some(CeremonyError::InvalidPowers));
        let error =
            verify_edited(|contents| get_queries(contents, shape).apply_secret(&secrets[index]));
        assert_eq!(error, Some(CeremonyError::InvalidKey { shape }));
    }
}

#[test]
fn rejects_tampered_reordered_dropped_and_replayed_contributions() {
    let other = run_ceremony(1).contents;
    for (phase_index, phase) in [1, 2].into_iter().enumerate() {
        let foreign = &other.contributions[phase_index][1];
        type Edit<'a> = &'a dyn Fn(&mut Vec<Contribution>);
        // Each edit, and the number of the first contribution that it invalidates.
        let cases: [(Edit, usize); 11] = [
            (&|records| records[1].name.push('x'), 2),
            (&|records| records[1].challenge.0 += Scalar::ONE, 2),
            (&|records| records[2].responses[2].0 += Scalar::ONE, 3),
            (&|records| records[0].points.0[1] = G1Affine::generator(), 1),
            (&|records| records[0].points.0.truncate(2), 1),
            (&|records| records.swap(0, 1), 1),
            (&|records| records.swap(1, 2), 2),
            (&|records| drop(records.remove(0)), 1),
            (&|records| drop(records.remove(1)), 2),
            (&|records| records.push(records[2].clone()), 4),
            (&|records| records[1] = foreign.clone(), 2),
        ];
        for (edit, number) in cases {
            let error = verify_edited(|contents| edit(&mut contents.contributions[phase_index]));
            assert_eq!(
                error,
                Some(CeremonyError::InvalidContribution { phase, number })
            );
        }
    }
    let error = verify_edited(|contents| contents.contributions[0].truncate(2));
    assert_eq!(error, Some(CeremonyError::InvalidPowers));
    let error = verify_edited(|contents| contents.contributions[1].truncate(2));
    assert_eq!(error, Some(CeremonyError::InvalidKey { shape: Shape::Pay }));

    let expected = Some(CeremonyError::InvalidContribution {
        phase: 2,
        number: 1,
    });
    assert_eq!(verify_edited(|contents| contents.queries = None), expected);
    let error =
        verify_edited(|contents| contents.contributions[1] = other.contributions[1].clone());
    assert_eq!(error, expected);
}

/// A secret of 0, or a restart from the generator, would erase the honest contributors' secrets.
#[test]
fn rejects_contribution_that_erases_earlier_secrets() {
    let rng = &mut create_rng(2, 1, 0);
    let mut transcript = CEREMONY.create_transcript();
    transcript.contribute("honest", rng).unwrap();
    let head = transcript.head;
    let restarted = ChainHead {
        points: [G1Affine::generator(); 3],
        ..head
    };
    let zero_secrets = Zeroizing::new([Scalar::ONE, Scalar::ZERO, Scalar::ONE]);
    for contribution in [
        head.create_contribution("zero", &zero_secrets, rng),
        restarted.create_contribution("restart", &generate_secrets(rng), rng),
        head.create_contribution("line\nbreak", &generate_secrets(rng), rng),
    ] {
        let expected = CeremonyError::InvalidContribution {
            phase: 1,
            number: 2,
        };
        assert_eq!(transcript.append(contribution), Err(expected));
    }
}

#[test]
fn rejects_transcript_of_other_circuits() {
    let mut systems = create_small_circuits();
    systems[2].constraints[0].terms[0][0].1 += Scalar::ONE;
    let other = Ceremony::new(systems);
    let error = other.verify_transcript(&encode(&*COMPLETE)).err();
    assert_eq!(error, Some(CeremonyError::OtherCircuits));

    // A coordinator derives a key from a weakened circuit, under the genuine digest.
    let other = Ceremony {
        circuits_digest: CEREMONY.circuits_digest,
        ..other
    };
    let mut transcript = other.create_transcript();
    for (index, name) in NAMES.into_iter().enumerate() {
        transcript
            .contribute(name, &mut create_rng(3, 1, index))
            .unwrap();
    }
    transcript.start_phase_two().unwrap();
    let error = CEREMONY.verify_transcript(&transcript.to_bytes()).err();
    assert_eq!(
        error,
        Some(CeremonyError::InvalidKey {
            shape: Shape::Sweep
        })
    );
}

#[test]
fn rejects_malformed_bytes() {
    let bytes = encode(&*COMPLETE);
    let verify = |bytes: &[u8]| CEREMONY.verify_transcript(bytes).err().unwrap().to_string();
    assert!(verify(&bytes[..bytes.len() - 1]).contains("malformed"));
    assert!(verify(&vec![0; MAX_TRANSCRIPT_SIZE + 1]).contains("larger"));

    // The point with x = 4 is on the curve and outside the subgroup.
    let mut encoding = [0; 48];
    (encoding[0], encoding[47]) = (0x80, 4);
    assert!(bool::from(
        G1Affine::from_compressed_unchecked(&encoding).is_some()
    ));
    assert!(verify(&[&bytes[..bytes.len() - 48], &encoding].concat()).contains("subgroup"));
}

#[test]
fn each_phase_needs_two_contributions() {
    let rng = &mut create_rng(4, 1, 0);
    let too_few = |phase| CeremonyError::TooFewContributions {
        phase,
        contribution_count: 1,
    };
    let wrong_phase = |expected_phase| CeremonyError::WrongPhase { expected_phase };
    let mut transcript = CEREMONY.create_transcript();
    assert_eq!(
        transcript.contribute("", rng),
        Err(CeremonyError::InvalidName)
    );
    transcript.contribute("Ai", rng).unwrap();
    assert_eq!(transcript.start_phase_two(), Err(too_few(1)));

    let mut skipped = transcript.contents.clone();
    skipped.queries = COMPLETE.queries.clone();
    assert_eq!(
        CEREMONY.verify_transcript(&encode(&skipped)).err(),
        Some(too_few(1))
    );

    transcript.contribute("Bo", rng).unwrap();
    assert_eq!(transcript.extract_keys(), Err(wrong_phase(2)));
    transcript.start_phase_two().unwrap();
    assert_eq!(transcript.start_phase_two(), Err(wrong_phase(1)));
    transcript.contribute("Ai", rng).unwrap();
    assert_eq!(transcript.extract_keys(), Err(too_few(2)));
}
