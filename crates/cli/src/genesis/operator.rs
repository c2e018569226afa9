//! Creates gateway operators, and adds them to or removes them from a network file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shardnote_api::{check_url, key_file::read_key_file};
use shardnote_command::{
    files::{create_missing_key_file, read_network, read_toml, write_toml},
    output::Report,
};
use shardnote_protocol::{
    encoding::encode,
    operator::{Operator, OperatorKey, validate_operators},
    signature::Signature,
};

/// Ends the file name of an operator's descriptor.
pub(super) const DESCRIPTOR_SUFFIX: &str = ".operator.toml";
const FORMAT_VERSION: u32 = 1;
const SIGNATURE_NAMESPACE: &[u8] = b"shardnote 1 operator descriptor";

/// An operator's entry, signed by its key so that nobody else can edit it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperatorDescriptor {
    format_version: u32,
    signature: Signature,
    operator: Operator,
}

/// The arguments of `shardnote genesis init-operator`.
#[derive(Args)]
pub struct InitOperator {
    /// The key file that all gateways of the operator use. It is created unless it exists
    #[arg(long)]
    key_file: PathBuf,
    /// The operator's name in logs and metrics: ASCII letters, digits, '-', '_' and '.'
    #[arg(long)]
    name: String,
    /// The URL of a gateway for wallets; repeat it for several, and omit it for a private gateway
    #[arg(long = "url", value_name = "URL")]
    urls: Vec<String>,
}

/// The arguments of `shardnote genesis add-operator`.
#[derive(Args)]
pub struct AddOperator {
    /// The network file to edit
    #[arg(long = "network")]
    network_file: PathBuf,
    /// Files that `init-operator` wrote. Each replaces an entry with the same key
    #[arg(value_name = "DESCRIPTOR", required = true)]
    descriptor_paths: Vec<PathBuf>,
}

/// The arguments of `shardnote genesis remove-operator`.
#[derive(Args)]
pub struct RemoveOperator {
    /// The network file to edit
    #[arg(long = "network")]
    network_file: PathBuf,
    /// The operator's name
    name: String,
}

impl InitOperator {
    pub(super) fn run(self) -> Result<Report> {
        let create_operator = |key: &OperatorKey| key.to_operator(&self.name, self.urls.clone());
        // Invalid arguments must not leave a key file behind.
        validate_operator(&create_operator(&OperatorKey::from_seed(&[0; 32])))?;
        create_missing_key_file(&self.key_file)?;
        let key = OperatorKey::from_seed(&*read_key_file(&self.key_file)?);
        let operator = create_operator(&key);
        let descriptor = OperatorDescriptor {
            format_version: FORMAT_VERSION,
            signature: key
                .signing_key()
                .sign(SIGNATURE_NAMESPACE, &encode(&operator)),
            operator,
        };
        let path = self.key_file.with_file_name(self.name + DESCRIPTOR_SUFFIX);
        ensure!(
            path != self.key_file,
            "key_file={path:?} is also the descriptor's path"
        );
        write_toml(&path, &descriptor)?;
        Ok(Report::new(
            json!({ "public_key": key.public_key(), "descriptor": path }),
            format!(
                "Share {path:?}. Keep {:?} secret, and back it up.",
                self.key_file
            ),
        ))
    }
}

impl AddOperator {
    pub(super) fn run(self) -> Result<Report> {
        edit_operators(&self.network_file, |operators| {
            for path in &self.descriptor_paths {
                let operator = read_operator(path)?;
                match operators
                    .iter_mut()
                    .find(|entry| entry.public_key == operator.public_key)
                {
                    Some(entry) => *entry = operator,
                    None => operators.push(operator),
                }
            }
            Ok(())
        })
    }
}

impl RemoveOperator {
    pub(super) fn run(self) -> Result<Report> {
        edit_operators(&self.network_file, |operators| {
            let index = (operators.iter().position(|entry| entry.name == self.name))
                .with_context(|| format!("no operator has name={:?}", self.name))?;
            operators.remove(index);
            Ok(())
        })
    }
}

fn edit_operators(
    path: &Path,
    edit: impl FnOnce(&mut Vec<Operator>) -> Result<()>,
) -> Result<Report> {
    let mut network = read_network(path)?;
    let mut operators = network.operators.clone();
    edit(&mut operators)?;
    network.set_operators(operators)?;
    write_toml(path, &network)?;
    let names: Vec<_> = network
        .operators
        .iter()
        .map(|entry| entry.name.as_str())
        .collect();
    Ok(Report::new(
        json!({ "network_id": network.genesis.id(), "operators": names }),
        format!(
            "{path:?} lists the operators {names:?}.\nNodes and gateways read it when they start."
        ),
    ))
}

/// Reads an operator's descriptor, and checks its fields and its signature.
pub fn read_operator(path: &Path) -> Result<Operator> {
    let OperatorDescriptor {
        format_version,
        signature,
        operator,
    } = read_toml(path)?;
    let validate = || {
        ensure!(
            format_version == FORMAT_VERSION,
            "format_version={format_version} is not supported; expected {FORMAT_VERSION}"
        );
        ensure!(
            operator
                .public_key
                .verify(SIGNATURE_NAMESPACE, &encode(&operator), &signature),
            "its signature is invalid: it was edited after `shardnote genesis init-operator` wrote it"
        );
        validate_operator(&operator)
    };
    validate().with_context(|| format!("cannot use the descriptor {path:?}"))?;
    Ok(operator)
}

fn validate_operator(operator: &Operator) -> Result<()> {
    operator.urls.iter().try_for_each(|url| check_url(url))?;
    Ok(validate_operators(std::slice::from_ref(operator))?)
}
