# `committee propose` and `approve` ignored the private authority

- **Found by** a model that fixed the same mistake in `status`, by reading.
- **Symptom.** Nodes behind a private certificate authority counted as stopped. So `propose` failed, or took a running node for stopped and chose a first view in which its old key could vote.
- **Cause.** `fetch_node_status` created its own default options.
- **Fix.** Its caller passes them, and both commands take `--ca-certificate` and `SHARDNOTE_CA_CERTIFICATE`.
- **Test.** `the_manual_leads_to_a_light_payment`.
- **Cost.** None.
