//! `shardnote ceremony`.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use rand::{rand_core::UnwrapErr, rngs::SysRng};
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_command::{
    files::{create_file, read_network, write_toml},
    output::{Report, print_progress},
};
use shardnote_proof::{
    KEY_DIRECTORY_NAME, ProvingKey,
    ceremony::{Ceremony, MAX_TRANSCRIPT_SIZE, Transcript, check_name},
    circuit::ConstraintSystem,
    write_key_files,
};
use shardnote_protocol::{
    digest::Digest,
    genesis::{CircuitKeys, NetworkKind},
    transaction::Shape,
};

/// The name of the [`CeremonyResult`] in the output directory of `finalize`.
pub const RESULT_FILE_NAME: &str = "ceremony.toml";
const RESULT_FORMAT_VERSION: u32 = 1;

/// The steps of the multi-party setup. Each verifies the whole transcript first.
#[derive(Subcommand)]
pub enum CeremonyCommand {
    /// Write the empty transcript of phase 1
    Init {
        #[command(flatten)]
        output: OutputFile,
    },
    /// Add fresh secrets to the current phase and print the receipt
    Contribute {
        #[command(flatten)]
        input: InputFile,
        /// The public name of the contributor
        #[arg(long)]
        name: String,
        #[command(flatten)]
        output: OutputFile,
    },
    /// End phase 1 and derive the keys of the circuits; needs no secret
    #[command(name = "start-phase-2")]
    StartPhaseTwo {
        #[command(flatten)]
        input: InputFile,
        #[command(flatten)]
        output: OutputFile,
    },
    /// Check a transcript against the circuits and list its contributions
    Verify {
        #[command(flatten)]
        input: InputFile,
        /// Also check that this network's genesis pins the transcript and its keys
        #[arg(long = "network", value_name = "FILE")]
        network_file: Option<PathBuf>,
    },
    /// End phase 2 and write the proving keys and ceremony.toml for `shardnote genesis`
    Finalize {
        #[command(flatten)]
        input: InputFile,
        /// The directory for the results
        #[arg(long = "output-dir", value_name = "DIRECTORY")]
        output_directory: PathBuf,
    },
}

/// The transcript that a step reads.
#[derive(Args)]
pub struct InputFile {
    /// The transcript file
    transcript: PathBuf,
    /// Fail unless the transcript holds the contribution with this receipt; repeatable
    #[arg(long = "receipt", value_name = "DIGEST", value_parser = parse_digest)]
    receipts: Vec<Digest>,
}

/// The transcript that a step writes.
#[derive(Args)]
pub struct OutputFile {
    /// The new transcript file, which must not exist
    #[arg(long = "output", value_name = "FILE")]
    path: PathBuf,
}

/// What a production genesis takes from a finished ceremony.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CeremonyResult {
    pub format_version: u32,
    pub transcript_digest: Digest,
    /// In the order of [`Shape::ALL`].
    pub circuits: [CircuitKeys; 3],
}

impl CeremonyResult {
    /// Reads the result in the output directory of `finalize`.
    pub(crate) fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(RESULT_FILE_NAME);
        let result: Self = shardnote_command::files::read_toml(&path)?;
        let format_version = result.format_version;
        ensure!(
            format_version == RESULT_FORMAT_VERSION,
            "{path:?} has format_version={format_version}; expected {RESULT_FORMAT_VERSION}"
        );
        Ok(result)
    }
}

impl CeremonyCommand {
    /// Runs the command.
    pub fn run(self) -> Result<Report> {
        self.run_for(&Ceremony::new(Shape::ALL.map(ConstraintSystem::new)))
    }

    fn run_for(self, ceremony: &Ceremony) -> Result<Report> {
        match self {
            Self::Init { output } => {
                let transcript = output.save(|| Ok(ceremony.create_transcript()))?;
                Ok(describe_transcript(&transcript, "Phase 1 is open."))
            }
            Self::Contribute {
                input,
                name,
                output,
            } => {
                check_name(&name)?;
                let transcript = output.save(|| {
                    let mut transcript = input.load(ceremony)?;
                    print_progress("contributing");
                    transcript.contribute(&name, &mut UnwrapErr(SysRng))?;
                    Ok(transcript)
                })?;
                let receipt = transcript.digest();
                let summary = format!("Your receipt is {receipt}. Keep it and publish it.");
                Ok(describe_transcript(&transcript, &summary))
            }
            Self::StartPhaseTwo { input, output } => {
                let transcript = output.save(|| {
                    let mut transcript = input.load(ceremony)?;
                    print_progress("deriving the keys of the circuits");
                    transcript.start_phase_two()?;
                    Ok(transcript)
                })?;
                Ok(describe_transcript(&transcript, "Phase 2 is open."))
            }
            Self::Verify {
                input,
                network_file,
            } => verify(ceremony, &input, network_file.as_deref()),
            Self::Finalize {
                input,
                output_directory,
            } => finalize(ceremony, &input, &output_directory),
        }
    }
}

fn verify(ceremony: &Ceremony, input: &InputFile, network_file: Option<&Path>) -> Result<Report> {
    let network = network_file.map(read_network).transpose()?;
    let transcript = input.load(ceremony)?;
    let Some(network) = network else {
        return Ok(describe_transcript(&transcript, "The transcript is valid."));
    };
    let transcript_digest = transcript.digest();
    ensure!(
        network.genesis.kind == NetworkKind::Production { transcript_digest },
        "GEN-4: the genesis has kind={:?}, which does not pin transcript_digest={transcript_digest}",
        network.genesis.kind
    );
    ensure!(
        network.genesis.circuits
            == transcript
                .extract_keys()?
                .each_ref()
                .map(ProvingKey::to_circuit_keys),
        "GEN-4: the circuit keys of the genesis are not those of the transcript"
    );
    Ok(describe_transcript(
        &transcript,
        "The transcript is valid, and the genesis has its keys.",
    ))
}

fn finalize(ceremony: &Ceremony, input: &InputFile, output_directory: &Path) -> Result<Report> {
    let result_path = output_directory.join(RESULT_FILE_NAME);
    let key_directory = output_directory.join(KEY_DIRECTORY_NAME);
    check_absent(&result_path)?;
    check_absent(&key_directory)?;
    let transcript = input.load(ceremony)?;
    let keys = transcript.extract_keys()?;
    write_key_files(&key_directory, &keys)?;
    let result = CeremonyResult {
        format_version: RESULT_FORMAT_VERSION,
        transcript_digest: transcript.digest(),
        circuits: keys.each_ref().map(ProvingKey::to_circuit_keys),
    };
    write_toml(&result_path, &result)?;
    Ok(describe_transcript(
        &transcript,
        &format!("Wrote {result_path:?} and {key_directory:?}."),
    ))
}

impl InputFile {
    fn load<'a>(&self, ceremony: &'a Ceremony) -> Result<Transcript<'a>> {
        let path = &self.transcript;
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| {
                file.take(MAX_TRANSCRIPT_SIZE as u64 + 1)
                    .read_to_end(&mut bytes)
            })
            .with_context(|| format!("cannot read {path:?}"))?;
        print_progress(&format!("verifying {path:?}"));
        let transcript = ceremony.verify_transcript(&bytes);
        let transcript =
            transcript.with_context(|| format!("{path:?} is not a valid transcript"))?;
        for digest in &self.receipts {
            ensure!(
                (transcript.receipts().iter()).any(|receipt| receipt.digest == *digest),
                "GEN-4: {path:?} does not hold the contribution with receipt={digest}"
            );
        }
        Ok(transcript)
    }
}

impl OutputFile {
    /// Checks the path before `create` runs, because that can take minutes.
    fn save<'a>(&self, create: impl FnOnce() -> Result<Transcript<'a>>) -> Result<Transcript<'a>> {
        check_absent(&self.path)?;
        let path = std::path::absolute(&self.path)?;
        let has_directory = path.parent().is_some_and(Path::is_dir);
        ensure!(has_directory, "the directory of {path:?} does not exist");
        let transcript = create()?;
        create_file(&path, &transcript.to_bytes())?;
        Ok(transcript)
    }
}

fn check_absent(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{path:?} exists already");
    Ok(())
}

fn parse_digest(text: &str) -> Result<Digest> {
    let bytes = hex::FromHex::from_hex(text).context("a receipt has 64 hexadecimal digits")?;
    Ok(Digest(bytes))
}

fn describe_transcript(transcript: &Transcript<'_>, summary: &str) -> Report {
    let receipts = transcript.receipts().iter();
    let contributions = (receipts.clone())
        .map(|receipt| json!({ "phase": receipt.phase, "name": receipt.name, "receipt": receipt.digest }));
    let json = json!({
        "phase": transcript.phase(),
        "transcript_digest": transcript.digest(),
        "contributions": contributions.collect::<Vec<_>>(),
    });
    let lines = receipts.map(|receipt| {
        format!(
            "phase {}  {}  {}\n",
            receipt.phase, receipt.digest, receipt.name
        )
    });
    Report::new(json, lines.collect::<String>() + summary)
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use shardnote_proof::{read_key_file, testing::create_small_circuits};
    use shardnote_protocol::{
        genesis::GenesisParameters,
        network::{NETWORK_FILE_VERSION, Network, NodeEndpoint},
        testing::TestNetwork,
    };

    use super::*;
    use crate::Command;
    use shardnote_command::{files::read_toml, output::describe_error};

    /// Runs `line` on small circuits; `@` stands for `directory`. Returns the error message.
    fn run_line(directory: &Path, line: &str) -> Result<(), String> {
        let words = ["shardnote", "ceremony"].into_iter().chain(line.split(' '));
        let words = words.map(|word| word.replace('@', &format!("{}/", directory.display())));
        let Command::Ceremony(command) =
            Command::try_parse_from(words).map_err(|error| error.to_string())?
        else {
            unreachable!("the first word is `ceremony`");
        };
        let result = command.run_for(&Ceremony::new(create_small_circuits()));
        result.map(drop).map_err(|error| describe_error(&error))
    }

    fn write_network(path: &Path, customize: impl FnOnce(&mut GenesisParameters)) -> Network {
        let genesis = TestNetwork::with_parameters(1, 1, 1, customize).genesis;
        let committees = genesis
            .list_chains()
            .filter_map(|chain| genesis.get_committee(chain));
        let keys = committees.flat_map(|committee| &committee.members);
        let nodes = keys.zip(1..).map(|(key, port)| NodeEndpoint {
            public_key: *key,
            peer_address: format!("127.0.0.1:{port}"),
            api_url: format!("http://127.0.0.1:{}", 100 + port),
        });
        let network = Network {
            format_version: NETWORK_FILE_VERSION,
            operators: Vec::new(),
            key_changes: Vec::new(),
            gateways: vec!["http://127.0.0.1:200".into()],
            nodes: nodes.collect(),
            genesis: genesis.clone(),
        };
        write_toml(path, &network).unwrap();
        network
    }

    #[test]
    fn a_file_that_appears_while_a_command_runs_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let output = OutputFile {
            path: directory.path().join("transcript"),
        };
        let ceremony = Ceremony::new(create_small_circuits());
        let result = output.save(|| {
            std::fs::write(&output.path, "other")?;
            Ok(ceremony.create_transcript())
        });
        assert!(result.is_err());
        assert_eq!(std::fs::read(&output.path).unwrap(), b"other");
    }

    #[test]
    fn commands_run_a_ceremony_and_check_it_against_a_genesis() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        for line in [
            "init --output @0",
            "contribute @0 --name Ai --output @1",
            "contribute @1 --name Bo --output @2",
            "start-phase-2 @2 --output @3",
            "contribute @3 --name Ai --output @4",
            "contribute @4 --name Bo --output @5",
            "contribute @5 --name Chen --output @6",
            "finalize @6 --output-dir @result",
        ] {
            assert_eq!(run_line(directory, line), Ok(()), "{line}");
        }
        let result: CeremonyResult = read_toml(&directory.join("result/ceremony.toml")).unwrap();
        let transcript_digest = result.transcript_digest;
        let kind = NetworkKind::Production { transcript_digest };
        write_network(&directory.join("other-keys"), |parameters| {
            parameters.kind = kind
        });
        let network = write_network(&directory.join("network"), |parameters| {
            (parameters.kind, parameters.circuits) = (kind, result.circuits);
        });
        read_key_file(
            &directory.join("result/parameters"),
            &network.genesis,
            Shape::Sweep,
        )
        .unwrap();
        let line = format!("verify @6 --network @network --receipt {transcript_digest}");
        assert_eq!(run_line(directory, &line), Ok(()));

        for (line, expected_message) in [
            // The last contribution is dropped together with its effect.
            (
                &*format!("verify @5 --receipt {transcript_digest}"),
                "does not hold the contribution",
            ),
            ("verify @5 --network @network", "does not pin"),
            (
                "verify @6 --network @other-keys",
                "are not those of the transcript",
            ),
            ("verify @6 --receipt 12", "64 hexadecimal digits"),
            ("verify @network", "is not a valid transcript"),
            ("verify @missing", "cannot read"),
            ("contribute @1 --name Di --output @2", "exists already"),
            (
                "contribute @1 --name Di --output @missing/2",
                "does not exist",
            ),
            ("contribute @1 --name é --output @7", "printable ASCII"),
            ("finalize @2 --output-dir @early", "in phase 2"),
            ("finalize @4 --output-dir @early", "at least 2"),
            ("finalize @6 --output-dir @result", "exists already"),
        ] {
            let message = run_line(directory, line).unwrap_err();
            assert!(message.contains(expected_message), "{line}: {message}");
        }
    }
}
