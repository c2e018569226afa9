# `UTC+8` meant -08:00

- Found by: a model that tried the public bug reports of other products on 0.4.0.
- Symptom: `--time-zone UTC+8` booked 16 hours of each day on the previous day.
- Cause: the parser also accepted POSIX `TZ` strings, whose sign is the opposite.
- Fix: an offset after `UTC` or `GMT` has the sign that is written. Any other text must be a name of the time zone database.
- Test: `offsets_have_the_sign_that_is_written`.
