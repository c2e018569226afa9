# Webhooks ignored a date in `Retry-After`, and did not throttle a receiver

- **Found by** a model that compared 0.4.0 with RFC 9110 and Standard Webhooks.
- **Symptom:** a 429 with a date 600 s ahead was retried after 1.6 s, and other messages never waited.
- **Fix:** both forms are parsed, and 429 and 502 to 504 pause the whole webhook. Without the header the pause is 2 s and does not grow,
  because one message that always gets 502 would otherwise delay all others by an hour.
- **Tests:** `retry_after_has_seconds_or_a_date`, `overloaded_receiver_gets_no_message_until_its_pause_ends`.
