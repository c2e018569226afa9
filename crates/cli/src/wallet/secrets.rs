//! Reads passphrases, mnemonics and viewing keys without echoing them.

use std::{
    env::{self, VarError},
    io::{self, IsTerminal, Read},
};

use anyhow::{Context, Result, bail, ensure};
use shardnote_protocol::keys::Mnemonic;
use zeroize::Zeroizing;

const PASSPHRASE_VARIABLE: &str = "SHARDNOTE_PASSPHRASE";
/// A mnemonic needs at most 216 bytes, and a viewing key about 340.
const MAX_SECRET_BYTE_COUNT: usize = 4096;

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

pub(super) fn read_mnemonic() -> Result<Mnemonic> {
    Ok(Mnemonic::parse(&read_secret("mnemonic")?)?)
}

/// Reads the secret `name` from stdin: one line from a terminal, otherwise all input.
pub(super) fn read_secret(name: &str) -> Result<Zeroizing<String>> {
    let mut secret = Zeroizing::new(String::with_capacity(MAX_SECRET_BYTE_COUNT));
    let result = if io::stdin().is_terminal() {
        rpassword::prompt_password(format!("Enter the {name}: ")).map(|line| *secret = line)
    } else {
        let mut input = io::stdin().take(MAX_SECRET_BYTE_COUNT as u64);
        input.read_to_string(&mut secret).map(drop)
    };
    result.with_context(|| format!("cannot read the {name} from stdin"))?;
    Ok(secret)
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
