//! The system's certificate authorities.

use std::sync::OnceLock;

use tokio_rustls::rustls::RootCertStore;
use tonic::transport::ClientTlsConfig;

/// Returns a configuration that trusts the system's authorities, or `None` if it has none.
///
/// Only calls before the first success read the files. tonic would read them for each connection, on a
/// thread of the runtime.
pub(crate) fn load_system_authorities() -> Option<ClientTlsConfig> {
    static CONFIG: OnceLock<ClientTlsConfig> = OnceLock::new();
    if CONFIG.get().is_none() {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        if !store.is_empty() {
            CONFIG.get_or_init(|| ClientTlsConfig::new().trust_anchors(store.roots));
        }
    }
    CONFIG.get().cloned()
}
