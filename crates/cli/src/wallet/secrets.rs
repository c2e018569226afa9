//! Reads passphrases and mnemonics without echoing them.

use std::{
    env::{self, VarError},
    io::{self, IsTerminal, Read},
};

use anyhow::{Context, Result, bail, ensure};
use shardnote_protocol::keys::Mnemonic;
use zeroize::Zeroizing;

const PASSPHRASE_VARIABLE: &str = "SHARDNOTE_PASSPHRASE";
/// 24 words need at most 216 bytes.
const MAX_MNEMONIC_BYTE_COUNT: usize = 4096;

/// Returns the passphrase of an existing wallet.
pub(super) fn read_passphrase() -> Result<Zeroizing<String>> {
    read_passphrase_variable()?.map_or_else(|| prompt_passphrase("Passphrase: "), Ok)
}

/// Returns the passphrase of a new wallet, which a person must type twice.
pub(super) fn read_new_passphrase() -> Result<Zeroizing<String>> {
    let variable = read_passphrase_variable()?;
    let is_typed = variable.is_none();
    let passphrase = variable.map_or_else(|| prompt_passphrase("New passphrase: "), Ok)?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    if is_typed && prompt_passphrase("Repeat the passphrase: ")? != passphrase {
        bail!("the two passphrases differ");
    }
    Ok(passphrase)
}

/// Reads the mnemonic from stdin: one line from a terminal, otherwise all input.
pub(super) fn read_mnemonic() -> Result<Mnemonic> {
    let mut phrase = Zeroizing::new(String::with_capacity(MAX_MNEMONIC_BYTE_COUNT));
    if io::stdin().is_terminal() {
        *phrase = rpassword::prompt_password("Mnemonic: ").context("cannot read the mnemonic")?;
    } else {
        let mut input = io::stdin().take(MAX_MNEMONIC_BYTE_COUNT as u64);
        input
            .read_to_string(&mut phrase)
            .context("cannot read the mnemonic from stdin")?;
    }
    Ok(Mnemonic::parse(&phrase)?)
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
