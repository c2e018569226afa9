# After 4 key changes, a resumed chain stayed halted for hours

- **Found by** a model that tested the operator's tools.
- **Symptom.** With first views 1,000 ahead, no block followed in 90 s, and each view took 10 to 15 s.
- **Cause.** Six keys notarize nothing, so each view expired, and rule TIME-2 raised the timeouts to their maximum.
- **Fix.** A node nullifies a view at once if 4 seats have a later first view. That does not count as an expiry.
- **Test.** `resumes_soon_although_the_first_views_of_four_keys_are_far_ahead`.
- **Cost.** Each such view still takes a sync and a message, so the delay grows with the lead.
