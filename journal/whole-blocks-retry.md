# A gateway with `keep_whole_blocks` downloaded pruned heights without end

- Found by: a model that tested pruning.
- Symptom: up to 140 refused frames a second, each logged and counted as a node's invalid response.
- Cause: `InsertError::Pruned` was treated as a forgery, and the same source was asked again after half an epoch.
- Fix: it is no invalid response, and the backfill asks that source for those heights again only after 3,600 epochs.
- Test: `archives_no_pruned_block_of_any_age_with_keep_whole_blocks`, which used to require the invalid responses.
- Cost: none.
