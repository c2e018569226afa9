# The review of a claims funding confirmed a guess of a token without `read`

- **Found by** a model that tested tokens on real processes.
- **Symptom:** a funding of one row got `review_required` only for the member's exact amount, also beyond the limit.
- **Cause:** the review preceded the limit. The route of payrolls already had the other order.
- **Fix:** for such a token the limit comes first. Within it, a wrong guess funds a code and uses the limit up.
- **Test:** `refusal_hides_the_amount_of_a_claim_from_a_token_without_read`.
