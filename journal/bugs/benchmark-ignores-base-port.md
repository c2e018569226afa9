# `network generate` ignores `--base-port`

Two testers found it: with `--gateways` and without `--hosts`, the network listened on random free ports.

**Cause.** The option needs `--hosts`, but the parser waives that requirement beside an option that conflicts with `--hosts`.

**Fix.** `--base-port` has the same conflicts, so the command names them.

**Test.** `base_port_without_hosts_is_refused`.
