# `collect-fees` omitted added shards, and failed for good after a refund

A model that tested 0.4.0 found both.

**An older network file.** The command listed only the file's shards, and exited with 0. `status --safe-to-stop`, `recovery` and `committee` did not know
the added chains either. They now share one function, which adopts the configurations of the most recent root block that a gateway or a root node
proves. `recovery` also adopts the key changes that the nodes' heads name. Test: `commands_with_an_older_network_file_include_an_added_shard`. It
costs one request to each gateway or node, and a silent one delays the command by its timeout.

**A refund.** The payment was repeated with the same amount, although the refund had kept a fee, so it failed with "insufficient funds" before every
later collection. The amount to send is now what all shields have added less what all attempts have taken, and it goes out under the next id. Test:
`each_refund_costs_a_fee_and_the_remainder_is_sent_under_the_next_id`. No format changes.
