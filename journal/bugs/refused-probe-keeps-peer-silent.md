# A peer stayed silent while it refused probes

`measure_sync_cost` found it. After one slow probe during an overload, 5 of 7,050 syncs succeeded, also once the load had fallen. Its process has no health service, and refuses every probe.

**Cause.** Only a successful probe ended a gateway's silence, because an error can be the timeout of an earlier connection. A silent gateway has a quarter of an epoch for each call, which no pass meets.

**Fix.** Every reply ends the silence. Only `Unreachable` leaves it as it is.

**Test.** `a_refused_probe_ends_the_silence_of_a_gateway`.
