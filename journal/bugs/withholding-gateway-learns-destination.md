# A silent gateway learned whether a scan wallet had paid across shards

- **Found by** a model that reviewed the wallet.
- **Symptom:** the gateway serves nothing after the payment's block, or only blocks. A same-shard payer leaves after 5 epochs, and any
  other keeps asking.
- **Wrong guess:** that no fix exists, because the wallet cannot tell this from an outage of the root, during which a same-shard payment must
  return. It can: in an outage the home shard certifies blocks that mint nothing new.
- **Cause:** the uniform wait also ended by the local clock, or by the time of any block. A gateway controls what the wallet has by then.
- **Fix:** a scan wallet ends it early only with a block that is 5 epochs after the payment. If that block has decided the payment, it also
  needs a status that is as new as the block's last mint. On a healthy network those show that every shard has minted the payment. Without
  them, both payers wait until the timeout.
- **Test:** `withholding_gateway_does_not_learn_the_destination`, which was an expected failure. It now also withholds only the status.
- **Cost:** if the home shard or every gateway fails in the 3 epochs after a same-shard payment is saved, `send` succeeds only at its timeout.
- **Still visible:** a real outage, and a light wallet whose first two gateways both withhold. That wallet gets no block or status while its
  batch is undecided, so it has only its clock.
