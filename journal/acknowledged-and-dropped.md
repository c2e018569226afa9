# A faulty node could acknowledge a payment and drop it

- **Found by** a model that read the code.
- **Symptom.** The client got `Ok` for a retail payment that every correct node had refused as overloaded.
- **Cause.** The gateway replied after the first acceptance.
- **Fix.** It waits for 4, as for payouts. One suffices only if no further node answers and fewer than 4 have refused.
- **Test.** `does_not_acknowledge_a_payment_that_only_three_nodes_accept`.
- **Cost.** The reply waits for the fourth node, and a quarter of an epoch for a silent one; not measured. More payments that are reported as `Overloaded` are saved nonetheless.
