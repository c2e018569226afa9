//! Writes the systemd unit of one process.

use std::{
    ffi::OsStr,
    fmt,
    path::{Component, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

const MAX_ACCOUNT_NAME_SIZE: usize = 31;
/// Binding a lower port needs a capability.
const MIN_UNPRIVILEGED_PORT: u16 = 1024;

/// One argument of the program.
pub(crate) enum Argument {
    /// Has no character that systemd would expand or split at.
    Word(String),
    Path(PathBuf),
}

impl fmt::Display for Argument {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Word(word) => word.fmt(formatter),
            Self::Path(path) => path.display().fmt(formatter),
        }
    }
}

/// A service that can write only to `directory`, which also names it.
pub(crate) struct Unit<'a> {
    pub user: &'a str,
    pub executable: &'a Path,
    pub arguments: &'a [Argument],
    pub directory: &'a Path,
    pub lowest_port: u16,
}

impl Unit<'_> {
    pub fn get_file_name(&self) -> Result<String> {
        Ok(format!("shardnote-{}.service", self.get_name()?))
    }

    pub fn format_text(&self) -> Result<String> {
        let Self {
            user, directory, ..
        } = self;
        ensure!(
            is_account_name(user),
            "user={user:?} is not a system account name"
        );
        // systemd would ignore it in `ReadWritePaths`, and the process could then write nothing.
        ensure!(
            !(directory.components()).any(|component| component == Component::ParentDir),
            "directory={directory:?} has a \"..\" component, which a systemd unit cannot hold"
        );
        let name = self.get_name()?;
        let arguments = self.arguments.iter().map(|argument| match argument {
            Argument::Word(word) => Ok(word.clone()),
            Argument::Path(path) => quote_path(path),
        });
        Ok(format!(
            include_str!("unit.service.template"),
            name = name,
            user = user,
            executable = quote_path(self.executable)?,
            arguments = arguments.collect::<Result<Vec<_>>>()?.join(" "),
            capabilities = match self.lowest_port < MIN_UNPRIVILEGED_PORT {
                true => "CAP_NET_BIND_SERVICE",
                false => "",
            },
            directory = quote_path(directory)?,
        ))
    }

    /// One machine can hold several seats of a chain, so the chain does not identify a unit.
    fn get_name(&self) -> Result<&str> {
        let directory = self.directory;
        let name = directory.file_name().and_then(OsStr::to_str);
        name.filter(|name| is_systemd_name(name)).with_context(|| {
            format!("directory={directory:?} names the systemd unit, so its last component may hold only ASCII letters, digits, '_', '-' and '.'")
        })
    }
}

fn is_systemd_name(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    !name.is_empty() && name.bytes().all(is_allowed)
}

/// Tells whether systemd accepts `name` for `User` without a warning.
fn is_account_name(name: &str) -> bool {
    is_systemd_name(name)
        && name.len() <= MAX_ACCOUNT_NAME_SIZE
        && name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_')
        && !name.contains('.')
        && name != "nobody"
}

/// Quotes a path for a unit file. Characters that systemd would expand or refuse are refused.
fn quote_path(path: &Path) -> Result<String> {
    let is_special = |character: char| character.is_control() || "\"'\\%$".contains(character);
    let text = path.to_str().filter(|text| !text.contains(is_special));
    Ok(format!(
        "\"{}\"",
        text.with_context(|| format!(
            "path={path:?} has a character that a systemd unit cannot hold"
        ))?
    ))
}
