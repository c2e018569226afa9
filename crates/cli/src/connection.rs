//! The options of every command that talks to gateways.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::Args;
use shardnote_api::{ApiError, ClientOptions};
use shardnote_command::output::print_progress;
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

    /// Like [`Self::build_client_options`], but a silent gateway fails after `timeout`, except through a proxy.
    pub fn build_options_with_timeout(&self, timeout: Duration) -> Result<ClientOptions> {
        let mut options = self.build_client_options()?;
        if options.socks5_proxy.is_none() {
            (options.connect_timeout, options.request_timeout) = (timeout, timeout);
        }
        Ok(options)
    }

    /// Calls `connect` with each gateway's URL. An unusable one of the network file is skipped with a warning.
    pub fn connect_to_gateways<T>(
        &self,
        network: &Network,
        connect: impl Fn(&str) -> Result<T, ApiError>,
    ) -> Result<Vec<T>> {
        let mut gateways = Vec::new();
        for url in self.list_gateways(network) {
            match connect(url) {
                Ok(gateway) => gateways.push(gateway),
                Err(error) if !self.gateways.is_empty() => return Err(error.into()),
                Err(error) => print_progress(&format!(
                    "warning: skipping a gateway of the network file: {error}"
                )),
            }
        }
        Ok(gateways)
    }

    pub fn list_gateways<'a>(&'a self, network: &'a Network) -> &'a [String] {
        if self.gateways.is_empty() {
            &network.gateways
        } else {
            &self.gateways
        }
    }
}
