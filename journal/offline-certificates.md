# Offline commands needed certificates

Found by a model that reviewed libraries. With an `https` gateway and no system certificates, `address` failed. A proxy that took 6 s
never connected.

**Cause.** Opening a wallet built its TLS settings, and a proxy had the 5 s of a direct handshake.

**Fix.** A connection whose TLS settings cannot be built fails at its first call. `--ca-certificate` uses the servers' reader, which
refuses a file without a certificate. A handshake through a proxy has the request's timeout; a wallet's first probe still ends after 10
s.

**Test.** `only_a_connection_needs_system_certificates` and `connects_only_through_the_socks5_proxy`.

**Cost.** A silent proxy is noticed later.
