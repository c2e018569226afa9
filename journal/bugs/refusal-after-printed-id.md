# An error after the submission had no id or status

- **Finder.** A model that tested 0.4.0.
- **Symptom.** `send` printed its id, lost a conflict with another device, and failed with only an error code.
- **Cause.** A refusal never got the state of the id, because it has paid nothing.
- **Fix.** Once a call has reported an id, each of its errors has an id and a status, and keeps its code.
- **Test.** `refusal_after_a_reported_id_has_that_id_and_its_status`.
- **Cost.** None.
