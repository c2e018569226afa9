# Two devices that recovered one note both reported it

- **Found by** a model that tested `recover`.
- **Cause:** the result counted the notes that the scan had found, whichever device then merged them.
- **Fix:** it counts the notes that are spent in a round in which its own sweep is saved.
- **Test:** `only_one_of_two_devices_reports_a_recovered_note`.
