//! Mutates valid inputs of every decoder. None may panic or allocate out of proportion.
//!
//! `SHARDNOTE_FUZZ_SCALE` multiplies the input counts, and `SHARDNOTE_FUZZ_SEED` changes the inputs.
//! `fuzz/` runs the targets of `formats` under libFuzzer.

mod allocator;
mod formats;
mod mutator;
mod pairing;
mod retrieval;
mod services;
mod store;
mod wallet;

use std::panic::{AssertUnwindSafe, catch_unwind};

use formats::{Fixture, Target};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const INPUT_COUNT: u64 = 2000;
/// Decoding may allocate this much, plus [`MAX_EXPANSION`] times the size of its input.
const BASE_ALLOCATION_SIZE: usize = 4 << 20;
const MAX_EXPANSION: usize = 64;

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

/// Returns whether `input` is valid, or how decoding it has failed.
fn run_input(target: &Target, input: &[u8]) -> Result<bool, String> {
    let decode = AssertUnwindSafe(|| (target.decode)(input));
    let (result, peak_size) = allocator::measure_peak_size(|| catch_unwind(decode));
    let is_valid = result.map_err(|_| "panicked")?;
    if peak_size > BASE_ALLOCATION_SIZE + MAX_EXPANSION * input.len() {
        return Err(format!("allocated peak_size={peak_size}"));
    }
    Ok(is_valid)
}

/// Returns the first failure of `target`, whose input it saves.
fn find_failure(target: &Target) -> Option<String> {
    let name = &target.name;
    let seed = read_variable("SHARDNOTE_FUZZ_SEED", 0);
    let input_count = INPUT_COUNT * read_variable("SHARDNOTE_FUZZ_SCALE", 1) / target.cost;
    for (index, input) in target.seeds.iter().enumerate() {
        assert!(
            (target.decode)(input),
            "target={name} rejects seed index={index}"
        );
    }
    let (rng, mut accepted_count) = (&mut ChaCha20Rng::seed_from_u64(seed), 0);
    for _ in 0..input_count {
        let input = mutator::mutate_seed(&target.seeds, rng);
        match run_input(target, &input) {
            Ok(is_accepted) => accepted_count += u64::from(is_accepted),
            Err(cause) => {
                let path = format!("{}/fuzz-{name}", env!("CARGO_TARGET_TMPDIR"));
                std::fs::write(&path, input).unwrap();
                return Some(format!("target={name} {cause} on the input in {path}"));
            }
        }
    }
    println!("target={name} input_count={input_count} accepted_count={accepted_count}");
    None
}

fn assert_no_failure(targets: Vec<Target>) {
    let failures: Vec<_> = targets.iter().filter_map(find_failure).collect();
    assert_eq!(failures, Vec::<String>::new());
}

#[test]
fn protocol_decoders_survive_mutations() {
    assert_no_failure(Fixture::get().list_protocol_targets());
}

#[test]
fn text_and_payroll_decoders_survive_mutations() {
    assert_no_failure(Fixture::get().list_text_targets());
}

#[test]
fn key_and_transcript_decoders_survive_mutations() {
    assert_no_failure(Fixture::get().list_proof_targets());
}

#[test]
fn message_and_file_decoders_survive_mutations() {
    assert_no_failure(services::list_targets(Fixture::get()));
}

#[test]
fn store_decoders_survive_mutations() {
    assert_no_failure(store::list_targets(Fixture::get()));
}

#[test]
fn wallet_database_decoders_survive_mutations() {
    assert_no_failure(wallet::list_targets(Fixture::get()));
}

#[test]
fn point_decoders_of_all_backends_agree_on_mutations() {
    assert_no_failure(vec![pairing::create_target(Fixture::get())]);
}

#[test]
fn retrieval_decoders_survive_mutations() {
    assert_no_failure(retrieval::list_targets());
}

#[test]
fn stored_retrieval_records_survive_mutations() {
    assert_no_failure(retrieval::list_record_targets());
}

#[test]
fn fuzzer_finds_planted_bugs() {
    let seeds = || vec![vec![2, 0, 0, 0, 7, 7]];
    let read_length = |bytes: &[u8]| {
        bytes
            .first_chunk()
            .map_or(0, |length| u32::from_le_bytes(*length))
    };
    let unchecked_index = Target::new("planted_index", seeds(), move |bytes| {
        bytes.len() > 4 && bytes[3 + read_length(bytes) as usize] == 7
    });
    assert!(find_failure(&unchecked_index).unwrap().contains("panicked"));
    let trusted_length = Target::new("planted_allocation", seeds(), move |bytes| {
        let capacity = read_length(bytes).min(1 << 26) as usize;
        std::hint::black_box(Vec::<u8>::with_capacity(capacity)).is_empty()
    });
    assert!(find_failure(&trusted_length).unwrap().contains("allocated"));
}

#[test]
fn nested_shared_strings_allocate_in_proportion() {
    let targets = Fixture::get().list_text_targets();
    let target = targets
        .iter()
        .find(|target| target.name == "payroll_xlsx_parts");
    let target = target.unwrap();
    let nested = [
        &"<si>".repeat(1000),
        "<t>",
        &"a".repeat(50_000),
        "</t>",
        &"</si>".repeat(1000),
        "</s>",
    ];
    let input = String::from_utf8_lossy(&target.seeds[0]).replace("</s>", &nested.concat());
    assert_eq!(run_input(target, input.as_bytes()), Ok(true));
}
