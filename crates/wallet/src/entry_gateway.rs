//! Caches the URL of a light wallet's entry gateway, which otherwise only its decrypted keys determine.

use std::{fs, path::Path};

use shardnote_wallet_core::gateways::Gateways;

use crate::files::open_private_file;

const FILE_NAME: &str = "entry-gateway";

fn read_url(directory: &Path) -> String {
    fs::read_to_string(directory.join(FILE_NAME)).unwrap_or_default()
}

/// A failure only costs the next opening its early connection.
pub(crate) fn record_entry_gateway(directory: &Path, gateways: &Gateways) {
    let entry = &gateways.list_by_preference()[0];
    if !entry.has_url(&read_url(directory)) {
        let path = directory.join(FILE_NAME);
        let _ = open_private_file(&path).map(|_| fs::write(&path, &entry.url));
    }
}

/// Starts to connect to the cached URL, if it is one of `gateways`.
pub(crate) fn connect_to_entry_gateway(directory: &Path, gateways: &Gateways) {
    let (url, mut gateways) = (
        read_url(directory),
        gateways.list_by_preference().into_iter(),
    );
    if let Some(gateway) = gateways.find(|gateway| gateway.has_url(&url)) {
        // A transport connects only for a request, and this one names nothing.
        tokio::spawn(async move { gateway.client.list_chain_tips().await });
    }
}
