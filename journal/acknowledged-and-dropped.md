# A faulty node could acknowledge a payment and drop it

- **Found by** a model that read the code.
- **Symptom.** The client got `Ok` for a retail payment that every correct node had refused as overloaded.
- **Cause.** The gateway replied after the first acceptance.
- **Fix.** It waits for 4, as for payouts. The first fix still let one suffice if no further node answered and fewer than 4 had refused, which a second reader found. That case now gets `Unavailable`; the payment is forwarded all the same.
- **Tests.** `does_not_acknowledge_a_payment_that_only_three_nodes_accept`, `forwards_but_does_not_acknowledge_a_payment_if_three_nodes_answer`.
- **Cost.** The reply waits for the fourth node, and a quarter of an epoch for a silent one; not measured. More payments that are reported as `Overloaded` or `Unavailable` are saved nonetheless.
