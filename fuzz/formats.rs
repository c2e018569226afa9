//! Runs the targets of the mutation test under libFuzzer. An input starts with a target's index.
//!
//! It first writes their valid inputs to `corpus/formats`. `fuzz/run` builds and starts it.
#![no_main]

#[path = "../crates/bench/tests/fuzz/formats.rs"]
mod formats;

use std::{fs, path::Path, sync::LazyLock};

use formats::{Fixture, Target};

static TARGETS: LazyLock<Vec<Target>> = LazyLock::new(|| {
    let fixture = Fixture::get();
    let lists = [
        fixture.list_protocol_targets(),
        fixture.list_text_targets(),
        fixture.list_proof_targets(),
    ];
    // The slowest target would take most of the time.
    let is_fast = |target: &Target| target.cost < 10;
    lists.into_iter().flatten().filter(is_fast).collect()
});

fn write_seeds() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus/formats");
    fs::create_dir_all(&directory).unwrap();
    for (target, target_index) in TARGETS.iter().zip(0..) {
        for (seed_index, seed) in target.seeds.iter().enumerate() {
            let path = directory.join(format!("{}-{seed_index}", target.name));
            fs::write(path, [&[target_index], &seed[..]].concat()).unwrap();
        }
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    if let Some((index, bytes)) = input.split_first()
        && let Some(target) = TARGETS.get(usize::from(*index))
    {
        (target.decode)(bytes);
    }
});
