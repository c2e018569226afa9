# Waits asked every unready gateway in each epoch

Found in a run on many machines. After a power loss, serving processes refused 1.2 million streams as `not_ready` in 30 s, from about 20,000 waits.

**Cause.** The backoff of rule RECORD-8 counted only `Overloaded` and failed peers. After any other refusal a wait tried the next gateway at once, and all of them
again an epoch later.

**Fix.** A gateway that is not ready counts as a refusal too.

**Test.** `wait_backs_off_while_no_gateway_is_ready`.

**Cost.** A wait resumes up to 3 epochs later, and needs that long for each further gateway that is still not ready.
