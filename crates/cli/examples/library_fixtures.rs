//! Writes small files of the formats whose real files are too large to keep as fixtures.
//! `tests/fixtures/generate` runs it.

use std::{error::Error, fs, path::PathBuf};

use shardnote_pir::{
    DirectoryStorage, Geometry, Tables,
    testing::{Commitments, SyntheticLedger},
};
use shardnote_proof::{ceremony::Ceremony, testing::create_small_circuits, write_key_files};
use shardnote_protocol::{encoding::encode, request::TagKey};

/// 16 leaves to a page and 32 to a generation.
const GEOMETRY: Geometry = Geometry {
    page_depth: 2,
    generation_page_count: 2,
};
/// A generation and one more page.
const LEAF_COUNT: u64 = 48;
/// The leaves that pay the tag key: one in each page.
const PAID_LEAF_INDEXES: [u64; 3] = [3, 20, 40];

fn main() -> Result<(), Box<dyn Error>> {
    let argument = std::env::args().nth(1);
    let directory = PathBuf::from(argument.ok_or("usage: library_fixtures OUTPUT_DIRECTORY")?);
    fs::create_dir(&directory)?;
    let rng = &mut rand::rng();

    let ceremony = Ceremony::new(create_small_circuits());
    let mut transcript = ceremony.create_transcript();
    for phase in [1, 2] {
        if phase == 2 {
            transcript.start_phase_two()?;
        }
        transcript.contribute("Ai", rng)?;
        transcript.contribute("Bo", rng)?;
        let path = directory.join(format!("phase-{phase}.transcript"));
        fs::write(path, transcript.to_bytes())?;
    }
    let digest = transcript.digest().to_string();
    fs::write(directory.join("transcript.digest"), digest)?;
    write_key_files(&directory.join("parameters"), &transcript.extract_keys()?)?;

    let storage = DirectoryStorage::open(directory.join("tables"), 1 << 20)?;
    let mut ledger = SyntheticLedger::new(Tables::open(GEOMETRY, storage)?);
    let tag_key = TagKey([7; 16]);
    for leaf_index in 0..LEAF_COUNT {
        let counter = PAID_LEAF_INDEXES
            .iter()
            .position(|&paid| paid == leaf_index);
        let tag = counter
            .map(|counter| tag_key.derive_lookup_key(&Default::default(), 0, counter as u64));
        let commitments = Commitments::generate(2, rng);
        let batch = commitments.create_batch(1000 * leaf_index, tag.as_slice(), rng);
        ledger.append_batches(vec![batch]);
    }
    let description = encode(&(GEOMETRY, ledger.frontier, tag_key));
    Ok(fs::write(
        directory.join("tables.description"),
        description,
    )?)
}
