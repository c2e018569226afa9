# The redemption of a claim code showed its destination

- **Found by** a model that tested the privacy of 0.4.0.
- **Symptom:** a member on the issuer's shard closed its stream after the payment was saved, and any other after the mint.
- **Cause:** the shortcut for reclamations, which always stay on one shard, was selected by comparing the two shards.
- **Fix:** the caller selects the wait, and a redemption always has the uniform one.
- **Test:** `redemption_looks_the_same_for_every_destination`, which was an expected failure.
- **Cost:** a redemption on the issuer's shard takes as long as any other, 2 to 3 epochs.

**What no client can hide.** The device holds the code and no state, so it must restore the code's wallet before it submits. No payment has
that pattern, and whoever redeems is the payee. So the gateway that gets the submission knows that its client is paid. The member's entry
gateway already has its IP address and shard. Any other operator would learn the address as well, so the redemption uses the entry gateway.
