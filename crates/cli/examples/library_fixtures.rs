//! Writes small files of the formats whose real files are too large to keep as fixtures.
//! `tests/fixtures/generate` runs it.

use std::{error::Error, fs, path::PathBuf};

use shardnote_proof::{ceremony::Ceremony, testing::create_small_circuits, write_key_files};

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
    Ok(())
}
