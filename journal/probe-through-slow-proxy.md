# A slow proxy failed a scan wallet's first probe

- Found by: a model that read the wallet.
- Symptom: a proxy that took 11 s to connect failed the sync, although a connection through a proxy has 30 s.
- Cause: the probe had its own timeout of 10 s.
- Fix: through a proxy, the probe has the connection's timeout.
- Test: `first_sync_waits_for_a_slow_socks5_proxy`.
- Cost: through a proxy, each round of probes takes 30 s instead of 10 s to fail if no gateway answers.
