//! Gives a generated network a certificate authority, and its wallets' gateways TLS.

use std::{fs, path::Path};

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair,
    PKCS_ECDSA_P256_SHA256,
};
use shardnote_api::TlsFiles;
use shardnote_command::files::{edit_toml, read_network, write_secret, write_toml};
use shardnote_devnet::{CA_CERTIFICATE_FILE_NAME, MANIFEST_FILE_NAME, Manifest, NETWORK_FILE_NAME};
use shardnote_gateway::GatewayConfig;
use shardnote_node::NodeConfig;

const CERTIFICATE_FILE_NAME: &str = "tls-certificate.pem";
const KEY_FILE_NAME: &str = "tls-key.pem";

fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn build_authority_parameters(name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters
}

/// Moves every gateway that the network file in `directory` lists to `https`. As on the web, a client
/// verifies two P-256 certificates: the gateway's and that of an intermediate authority.
pub(super) fn enable_tls(directory: &Path) -> Result<()> {
    let root_parameters = build_authority_parameters("benchmark root");
    let root = CertifiedIssuer::self_signed(root_parameters, generate_key()?)?;
    let issuer_parameters = build_authority_parameters("benchmark issuer");
    let issuer = CertifiedIssuer::signed_by(issuer_parameters, generate_key()?, &root)?;
    fs::write(directory.join(CA_CERTIFICATE_FILE_NAME), root.pem())?;
    let network_path = directory.join(NETWORK_FILE_NAME);
    let (mut manifest, mut network) = (Manifest::read(directory)?, read_network(&network_path)?);
    let ca_certificate_file = Some(Path::new("../..").join(CA_CERTIFICATE_FILE_NAME));
    for node in (manifest.processes.iter()).filter(|process| !process.is_gateway()) {
        edit_toml(
            &node.get_config_path(directory),
            |config: &mut NodeConfig| {
                config.ca_certificate_file = ca_certificate_file.clone();
            },
        )?;
    }
    for process in (manifest.processes.iter_mut()).filter(|process| process.is_gateway()) {
        let plaintext_url = process.api_url();
        process.has_tls = network.gateways.contains(&plaintext_url);
        if process.has_tls {
            let (key, process_directory) = (generate_key()?, process.get_directory(directory));
            let certificate =
                CertificateParams::new([process.host.clone()])?.signed_by(&key, &issuer)?;
            fs::write(
                process_directory.join(CERTIFICATE_FILE_NAME),
                certificate.pem() + &issuer.pem(),
            )?;
            write_secret(&process_directory.join(KEY_FILE_NAME), &key.serialize_pem())?;
        }
        edit_toml(
            &process.get_config_path(directory),
            |config: &mut GatewayConfig| {
                config.ca_certificate_file = ca_certificate_file.clone();
                config.behind_tls_proxy &= !process.has_tls;
                config.tls = process.has_tls.then(|| TlsFiles {
                    certificate_file: CERTIFICATE_FILE_NAME.into(),
                    key_file: KEY_FILE_NAME.into(),
                });
            },
        )?;
        let operator_urls = (network.operators.iter_mut()).flat_map(|operator| &mut operator.urls);
        for url in network.gateways.iter_mut().chain(operator_urls) {
            if *url == plaintext_url {
                *url = process.api_url();
            }
        }
    }
    write_toml(&network_path, &network)?;
    write_toml(&directory.join(MANIFEST_FILE_NAME), &manifest)
}
