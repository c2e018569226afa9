# `status` and the status page miscounted voters

- **Found by** models that tested the operator's tools and the status page.
- **Symptom.** A node of another chain at a seat's address counted as that seat. Nodes behind a private certificate authority counted as
  unreachable. For 2 s after a fourth node failed, the page showed 1 voter of the remaining 6.
- **Cause.** Nothing compared an answer with the seat. Requests to nodes ignored `--ca-certificate`. A node without a quorum counted as
  isolated for as long as the last block was recent.
- **Fix.** `get_member_health` refuses a node of another chain, and one that names the seat as its peer. `status` passes its authority to
  every request. A chain advances only while 7 nodes report a quorum.
- **Tests.** `counts_no_node_of_another_chain_or_seat`, `the_manual_leads_to_a_light_payment`,
  `assesses_a_committee_and_what_is_safe_to_stop_or_wipe`.
- **Cost.** A second request to each node for each report.
