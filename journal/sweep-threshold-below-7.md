# `serve --sweep-above` below 7 was never reached

- Found by: a model that read the wallet.
- Symptom: the wallet kept up to 7 notes, and synced for a sweep every 10 epochs.
- Cause: a burst always ended at 7 notes, and a sweep needed at least 5.
- Fix: a burst ends at its threshold if that is lower, and a sweep can merge as few as 2 notes.
- Test: `background_sweeps_reach_a_small_note_count`.
- Cost: the fees of the sweeps that the option asks for.
