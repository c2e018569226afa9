//! Reads passphrases, mnemonics and viewing keys without echoing them.

use std::{
    env::{self, VarError},
    io::{self, IsTerminal, Read},
};

use anyhow::{Context, Result, bail, ensure};
use shardnote_command::output::print_progress;
use shardnote_protocol::keys::Mnemonic;
use zeroize::Zeroizing;

use super::terminal::HiddenInput;

const PASSPHRASE_VARIABLE: &str = "SHARDNOTE_PASSPHRASE";
/// A mnemonic needs at most 216 bytes, and a viewing key about 340.
const MAX_SECRET_BYTE_COUNT: usize = 4096;
const MAX_WORD_COUNT: usize = 24;

/// Returns the passphrase of an existing wallet.
pub(crate) fn read_passphrase() -> Result<Zeroizing<String>> {
    read_passphrase_variable()?.map_or_else(|| prompt_passphrase("Passphrase: "), Ok)
}

/// Returns the passphrase of the wallet that a move pays, if that of the old wallet does not open it.
pub(super) fn read_successor_passphrase() -> Result<Zeroizing<String>> {
    ensure!(
        read_passphrase_variable()?.is_none(),
        "{PASSPHRASE_VARIABLE} does not open the new wallet; unset it to enter both passphrases"
    );
    prompt_passphrase("Passphrase of the new wallet: ")
}

/// Returns the passphrase of a new wallet, which a person must type twice.
pub(crate) fn read_new_passphrase() -> Result<Zeroizing<String>> {
    let variable = read_passphrase_variable()?;
    let is_typed = variable.is_none();
    let passphrase = variable.map_or_else(|| prompt_passphrase("New passphrase: "), Ok)?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    if is_typed && prompt_passphrase("Repeat the passphrase: ")? != passphrase {
        bail!("the two passphrases differ");
    }
    Ok(passphrase)
}

pub(super) fn read_mnemonic() -> Result<Mnemonic> {
    // The first 12 of 24 words have a valid checksum in 1 mnemonic of 16.
    let is_complete = |text: &str| Mnemonic::split_words(text).count() >= MAX_WORD_COUNT;
    Ok(Mnemonic::parse(&read_secret("mnemonic", is_complete)?)?)
}

/// Reads the secret `name` from stdin. A terminal is read until the text `is_complete` or a line is
/// empty, and any other input to its end.
pub(super) fn read_secret(
    name: &str,
    is_complete: impl Fn(&str) -> bool,
) -> Result<Zeroizing<String>> {
    let read_text = || -> Result<_> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_SECRET_BYTE_COUNT));
        if io::stdin().is_terminal() {
            let input = HiddenInput::open()?;
            print_progress(&format!(
                "Enter the {name} on one or more lines. It is not shown, and an empty line ends it."
            ));
            bytes = input.read_lines(MAX_SECRET_BYTE_COUNT, is_complete)?;
        } else {
            io::stdin()
                .take(MAX_SECRET_BYTE_COUNT as u64)
                .read_to_end(&mut bytes)?;
        }
        Ok(Zeroizing::new(str::from_utf8(&bytes)?.to_owned()))
    };
    read_text().with_context(|| format!("cannot read the {name} from stdin"))
}

fn read_passphrase_variable() -> Result<Option<Zeroizing<String>>> {
    match env::var(PASSPHRASE_VARIABLE) {
        Ok(passphrase) => Ok(Some(Zeroizing::new(passphrase))),
        Err(VarError::NotPresent) => Ok(None),
        Err(VarError::NotUnicode(_)) => bail!("{PASSPHRASE_VARIABLE} is not UTF-8"),
    }
}

fn prompt_passphrase(prompt: &str) -> Result<Zeroizing<String>> {
    rpassword::prompt_password(prompt)
        .map(Zeroizing::new)
        .with_context(|| {
            format!(
                "cannot prompt for the passphrase; without a terminal, set {PASSPHRASE_VARIABLE}"
            )
        })
}
