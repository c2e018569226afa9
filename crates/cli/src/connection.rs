//! The options of every command that talks to gateways.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use shardnote_api::ClientOptions;
use shardnote_protocol::network::Network;

/// How a command reaches the network.
#[derive(Args, Default)]
pub(crate) struct Connection {
    /// Use this gateway instead of those of the network file; may be repeated
    #[arg(
        long = "gateway",
        value_name = "URL",
        global = true,
        help_heading = "Connection"
    )]
    pub gateways: Vec<String>,
    /// Connect through this SOCKS5 proxy, so that gateways do not see your IP address
    #[arg(
        long,
        value_name = "HOST:PORT",
        env = "SHARDNOTE_PROXY",
        global = true,
        help_heading = "Connection"
    )]
    proxy: Option<String>,
    /// Trust only the certificate authorities in this PEM file for https gateways
    #[arg(
        long,
        value_name = "FILE",
        env = "SHARDNOTE_CA_CERTIFICATE",
        global = true,
        help_heading = "Connection"
    )]
    ca_certificate: Option<PathBuf>,
}

impl Connection {
    pub fn build_client_options(&self) -> Result<ClientOptions> {
        Ok(ClientOptions {
            socks5_proxy: self.proxy.clone(),
            ..ClientOptions::from_ca_certificate_file(self.ca_certificate.as_deref())?
        })
    }

    pub fn list_gateways<'a>(&'a self, network: &'a Network) -> &'a [String] {
        if self.gateways.is_empty() {
            &network.gateways
        } else {
            &self.gateways
        }
    }
}
