# A time in `--from` or `--to` was dropped

- Found by: a model that tried the public bug reports of other products on 0.4.0.
- Symptom: `sales --from 2027-01-10T23:59:59` listed the whole day.
- Cause: the library's parser of a date discards a time.
- Fix: the commands and the HTTP API accept only `YYYY-MM-DD`.
- Test: `day_with_a_time_is_refused`.
