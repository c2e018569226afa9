# One slow or lying gateway delayed the backup

A model that tested 0.4.0 limited one of two gateways to 100 kB/s, and the backup's age reached 22 s. A model's review added that a false tip stops
all chains, and that it lists a pending chain for good.

**Cause.** Each chain came from the source with the highest claimed tip until that source failed, and an increment waited for all chains.

**Fix.** Every request has a thread, and outlives its round. A round ends after 1.5 s with what is verified. A download goes to the source that was
fastest, and is repeated at the next one after 0.3 s. An added chain is listed only with a verified block. Cancelling late requests was rejected: a
frame of 1 MiB would then never arrive over the only, slow link.

The same run now has an age of at most 5.2 s.

**Tests.** `crates/backup/tests/backup/sources.rs`.

**Cost.** A download that takes over 0.3 s is made twice or more. No format changes.
