//! `reserve keygen`, and the officer's directory.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use clap::Args;
use serde_json::json;
use shardnote_command::{
    files::{create_directory, write_secret},
    output::Report,
};
use shardnote_protocol::encoding::encode;
use shardnote_reserve::{KeyGeneration, OfficerKey};
use shardnote_wallet::{EncryptedSecret, KeyDerivation};

use super::exchange::{PUBLIC_KEY_NAME, format_officer_path, read_message, write_message};
use crate::wallet::secrets::{read_new_passphrase, read_passphrase};

/// The only file of an officer's directory.
const STATE_NAME: &str = "officer.key";

#[derive(Args)]
pub(super) struct KeygenArguments {
    /// This officer's number, from 1
    #[arg(long)]
    officer: u16,
    /// The number of officers
    #[arg(long = "officers", value_name = "COUNT")]
    officer_count: u16,
    /// The number of officers that a signature needs
    #[arg(long)]
    threshold: u16,
    /// The directory that travels between the officers
    #[arg(long = "exchange", value_name = "DIRECTORY")]
    exchange_directory: PathBuf,
}

/// The plaintext of [`STATE_NAME`].
#[derive(BorshSerialize, BorshDeserialize)]
enum OfficerState {
    Generating(KeyGeneration),
    Complete(OfficerKey),
}

/// Fails while another command uses `directory`. The lock lasts until the file is dropped.
pub(super) fn lock_directory(directory: &Path) -> Result<File> {
    let file = File::open(directory).with_context(|| format!("cannot open {directory:?}"))?;
    (file.try_lock()).with_context(|| format!("another command is using {directory:?}"))?;
    Ok(file)
}

pub(super) fn read_officer_key(directory: &Path) -> Result<OfficerKey> {
    let secret: EncryptedSecret = read_message(&directory.join(STATE_NAME))?
        .with_context(|| format!("{directory:?} holds no officer's key; run `reserve keygen`"))?;
    match secret.decrypt_value(&read_passphrase()?)? {
        OfficerState::Complete(key) => Ok(key),
        OfficerState::Generating(_) => {
            bail!("the key generation in {directory:?} has not ended; repeat `reserve keygen`")
        }
    }
}

impl KeygenArguments {
    /// Takes every step that the files of the exchange directory allow.
    pub fn take_step(self, directory: &Path) -> Result<Report> {
        let new_generation = KeyGeneration::new(
            self.officer,
            self.threshold,
            self.officer_count,
            &mut rand::rng(),
        )?;
        create_directory(directory)?;
        create_directory(&self.exchange_directory)?;
        let (_lock, path) = (lock_directory(directory)?, directory.join(STATE_NAME));
        let secret: Option<EncryptedSecret> = read_message(&path)?;
        let passphrase = if secret.is_some() {
            read_passphrase()
        } else {
            read_new_passphrase()
        }?;
        let write_state = |state: &OfficerState| {
            write_secret(
                &path,
                &encode(&EncryptedSecret::encrypt(
                    state,
                    &passphrase,
                    KeyDerivation::Standard,
                )),
            )
        };
        let mut state = match secret {
            Some(secret) => secret.decrypt_value(&passphrase)?,
            None => {
                let state = OfficerState::Generating(new_generation);
                write_state(&state)?;
                state
            }
        };
        let (officer, threshold, officer_count) = match &state {
            OfficerState::Generating(state) => {
                (state.officer, state.threshold, state.officer_count)
            }
            OfficerState::Complete(key) => (
                key.officer,
                key.reserve.threshold,
                key.reserve.officer_count(),
            ),
        };
        ensure!(
            (officer, threshold, officer_count)
                == (self.officer, self.threshold, self.officer_count),
            "{directory:?} belongs to --officer {officer} with --threshold {threshold} and --officers {officer_count}"
        );
        let generation = match &mut state {
            OfficerState::Generating(generation) => generation,
            OfficerState::Complete(key) => return self.report_key(key),
        };
        self.publish_message("announcement", &generation.build_announcement()?)?;
        let announcements = match self.read_messages("announcement")? {
            Ok(announcements) => announcements,
            Err(report) => return Ok(report),
        };
        let own_shares = generation.seal_shares(&announcements)?;
        write_state(&OfficerState::Generating(generation.clone()))?;
        self.publish_message("shares", &own_shares)?;
        let key = match self.read_messages("shares")? {
            Ok(shares) => generation.compute_key(&announcements, &shares)?,
            Err(report) => return Ok(report),
        };
        let report = self.report_key(&key)?;
        write_state(&OfficerState::Complete(key))?;
        Ok(report)
    }

    /// Never replaces another message, which would belong to a second officer with this number or to
    /// an earlier key generation.
    fn publish_message<T: BorshSerialize + BorshDeserialize + PartialEq>(
        &self,
        kind: &str,
        message: &T,
    ) -> Result<()> {
        self.publish_file(
            &format_officer_path(&self.exchange_directory, self.officer, kind),
            message,
        )
    }

    fn publish_file<T: BorshSerialize + BorshDeserialize + PartialEq>(
        &self,
        path: &Path,
        message: &T,
    ) -> Result<()> {
        ensure!(
            read_message::<T>(path)?.is_none_or(|stored| stored == *message),
            "{path:?} was written by another officer or for another key; each key generation needs an empty --exchange"
        );
        write_message(path, message)
    }

    /// Returns the messages of all officers, or the report of those that are missing.
    fn read_messages<T: BorshDeserialize>(&self, kind: &str) -> Result<Result<Vec<T>, Report>> {
        let (mut messages, mut missing_officers) = (Vec::new(), Vec::new());
        for officer in 1..=self.officer_count {
            match read_message(&format_officer_path(
                &self.exchange_directory,
                officer,
                kind,
            ))? {
                Some(message) => messages.push(message),
                None => missing_officers.push(officer),
            }
        }
        if missing_officers.is_empty() {
            return Ok(Ok(messages));
        }
        let text = format!(
            "Waiting for the {kind} of officers {missing_officers:?}. Take {:?} to them, and then repeat this command.",
            self.exchange_directory
        );
        Ok(Err(Report::new(
            json!({ "status": "waiting", "missing_officers": missing_officers }),
            text,
        )))
    }

    fn report_key(&self, key: &OfficerKey) -> Result<Report> {
        let reserve = &key.reserve;
        self.publish_file(&self.exchange_directory.join(PUBLIC_KEY_NAME), reserve)?;
        let (account, fingerprint) = (reserve.account, reserve.compute_fingerprint());
        let text = format!(
            "Account:     {account:?}\nFingerprint: {fingerprint}\n\
             Put no money into the account until all {} officers have read this fingerprint to each other.",
            self.officer_count
        );
        Ok(Report::new(
            json!({ "status": "complete", "account": account, "fingerprint": fingerprint }),
            text,
        ))
    }
}
