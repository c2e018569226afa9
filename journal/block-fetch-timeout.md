# A request for a whole block had the timeout of a certificate

- **Found by** a model that read the fix of `packet-loss.md`.
- **Symptom.** By reading: an answer that took over 250 ms was requested again, although `docs/timing.md` allows 750 ms.
- **Cause.** Marshal's resolver got the placeholder of `Timer::Fetch`, and nothing used `Timer::BlockFetch`.
- **Fix.** It gets that of `Timer::BlockFetch`.
- **Test.** `the_resolver_waits_longer_for_a_block_than_for_a_certificate`.
- **Cost.** Each silent peer delays such a fetch by 750 ms instead of 250 ms.
