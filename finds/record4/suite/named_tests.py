"""The tests of the repository for promises that no record covers. A model has read each test; none was run for this check."""

NAMED_TESTS = {
    "L12": "`first_seeds_keep_every_promise_under_every_kind_of_fault` (crates/simulation) crashes leaders and replays mints and batches in simulated time, and `rejects_replayed_mint` (crates/ledger). No test has 8,000 receipts/s in flight",
    "L14": "`the_root_seals_early_only_enough_transfers_an_old_batch_or_none` (crates/ledger) checks the seal rule, and `recordings_hold_no_private_value_and_link_no_payment` (crates/bench) runs a classifier on burns and mints. Below the peak a seal mixes few transfers, as the documents state",
    "L23": "`a_block_stops_at_the_output_limit` (crates/ledger), for the 4,096 outputs only",
    "L26": "`transfers_settle_within_3_epochs_behind_three_hostile_leaders_in_every_committee` (crates/simulation), in simulated time",
    "L31": "`the_root_seals_early_only_enough_transfers_an_old_batch_or_none` (crates/ledger)",
    "L36": "`a_transfer_is_refused_or_settles_in_time_after_a_jump_in_load` (crates/simulation), in simulated time",
    "L40": "`a_power_loss_of_1_to_10_nodes_loses_no_saved_block` and `no_node_answers_from_an_older_head_after_a_power_loss` (crates/node), on simulated disks",
    "L56": "`refuses_the_blocks_of_a_replaced_key_after_its_change` (crates/audit)",
    "L67": "`a_chain_stays_stopped_without_a_copy_of_a_cited_block` (crates/node)",
    "L70": "`signers_vote_again_after_the_chain_has_resumed_without_their_record` (crates/node), for the exception that docs/recovery.md now states",
    "L73": "`a_replaced_history_is_reported_and_leaves_the_archive_unchanged` (crates/gateway), against mock nodes",
    "L83": "`a_new_shard_opens_without_money` and `a_mask_accepts_a_new_shard_only_after_its_first_mint` (crates/ledger)",
    "L85": "`the_root_refuses_an_invalid_configuration` (crates/ledger)",
    "L86": "`each_phase_needs_two_contributions` (crates/proof), with small circuits",
    "L87": "`commands_run_a_ceremony_and_check_it_against_a_genesis` (crates/cli), with small circuits",
    "L88": "`refuses_more_than_3_seats_for_one_operator_host_or_site` (crates/cli), for the seats only",
    "L106": "`audits_only_the_selected_shards` and `finds_each_tampered_field_of_a_pruned_block` (crates/audit)",
    "L128": "`rejects_spending_receipt_on_wrong_shard` (crates/proof) and `every_note_has_exactly_one_spender_across_both_trees` (crates/ledger), for the spending only",
    "L129": "`recordings_hold_no_private_value_and_link_no_payment` (crates/bench) asserts that the controls work",
    "W103": "`funded_device_of_a_light_successor_pays_no_id_during_an_interrupted_move` (crates/light-wallet), against a mock ledger. The README lists an exception as an open bug",
    "W112": "`recovery_shows_untagged_payments_on_every_device` (crates/light-wallet), against a mock ledger",
    "W120": "`refunded_record_does_not_pay_an_invoice` and `any_one_faulty_operator_changes_no_result` (crates/light-wallet), against mock operators. Neither has 4 colluding operators",
    "W126": "\"a payment is made once despite a double tap, a reload, a second tab or a closed browser\" (web/tests/payments.spec.ts)",
    "W143": "`restore_refuses_paid_order_id_of_an_earlier_release` (crates/light-wallet), against a mock ledger",
    "W128": "`concurrent_copies_never_return_more_than_the_sale` (crates/light-wallet) checks the shared wallet core against a mock ledger. No browser test has two devices refund at once",
    "W129": "\"the words bring back names, wage codes and sales, and the export adds up in Chinese\" (web/tests/restore.spec.ts)",
    "W130": "\"after a theft the money moves to new words, across a reload, and so does a later wage\" (web/tests/move.spec.ts) and \"a link creates a wallet with its opening balance, and its code pays once\" (web/tests/claim.spec.ts)",
    "W142": "`ids_of_schema_version_8_pay_nothing_twice` (crates/cli) shows `unknown` on another copy, and plans the revision in dry runs only",
}

UNTESTED = {
    "L11": "No test checks it. Only the benchmark of scripts/full_size_run.py does, on many machines",
    "L13": "No test checks it. `an_aged_state_is_compacted_into_its_bottom_level_across_a_reopen` (crates/store) has 3.8 million entries and no load; only the benchmarks have billions",
}
