# A `spend` token read salaries and sales

- **Found by** a model that tested 0.4.0.
- **Symptom:** a dry run of one arbitrary wage listed every employee as a leaver, and an excessive refund stated the amount of its sale.
  By reading, so did the lookup of a guessed id, a refund's `sale`, a page of claim links, and errors that name other payments.
- **Cause:** the routes returned the results and messages of the command line, whose user may read everything.
- **Fix:** `serve/redaction.rs` lists the keys and the error messages that a token without `read` gets. For such a token the limit is also
  checked before the review and before the sale's amount, because the two refusals would allow a binary search.
- **Found after that fix** by another model: a dry run with many amounts for each address showed which range held the paid wage, and a whole refund
  to an invoice showed whether its amount was that of the sale. The plan accepted any superset of the paid wages, and the refund compared its invoice
  before the limit. For such a token, an earlier wage must now precede the new rows of its address, so a request tests one guess for the whole
  payroll. The invoice is compared after the limit.
- **Not hidden:** within the limit, the token can still compare a refund with its sale or a wage with the last one. A guess that passes
  is paid, unless the client disconnects first. Requiring `read` for refunds and payrolls would end that, but would give each such program
  the whole history. An `invoice` token still reads an invoice by its id, which is the purpose of that scope.
- **Tests:** `token_client.py`, which needs a request for each operation of `spend`, `redacted_errors_name_no_other_payment`,
  `dry_run_hides_paid_wages_from_a_token_without_read` and `refusal_hides_the_amount_of_a_sale_from_a_token_without_read`.
- **Cost:** a program that reads those keys needs `read`, and OpenAPI marks them as optional.
