# A `spend` token read salaries and sales

- **Found by** a model that tested 0.4.0.
- **Symptom:** a dry run of one arbitrary wage listed every employee as a leaver, and an excessive refund stated the amount of its sale.
  By reading, so did the lookup of a guessed id, a refund's `sale`, a page of claim links, and errors that name other payments.
- **Cause:** the routes returned the results and messages of the command line, whose user may read everything.
- **Fix:** `serve/redaction.rs` lists the keys and the error messages that a token without `read` gets. For such a token the limit is also
  checked before the review and before the sale's amount, because the two refusals would allow a binary search.
- **Not hidden:** within the limit, the token can still compare a refund with its sale or a wage with the last one. A guess that passes
  is paid, unless the client disconnects first. Requiring `read` for refunds and payrolls would end that, but would give each such program
  the whole history. An `invoice` token still reads an invoice by its id, which is the purpose of that scope.
- **Tests:** `token_client.py`, which needs a request for each operation of `spend`, and `redacted_errors_name_no_other_payment`.
- **Cost:** a program that reads those keys needs `read`, and OpenAPI marks them as optional.
