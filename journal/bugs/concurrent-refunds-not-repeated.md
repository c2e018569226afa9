# Two overlapping refunds both reported a new payment

- **Finder.** Two models that tested 0.4.0.
- **Symptom.** Two cashiers each returned an item of one price. Both saw `repeated: false`, and the customer got one refund.
- **Cause.** `repeated` was decided before the proof, and the other call could still win the lock.
- **Fix.** `PaymentOutcome::is_repeated` tells whether the saved output is one that this call has built. The command line, HTTP and the web
  wallet show that value.
- **Test.** `concurrent_copies_never_return_more_than_the_sale`.
- **Cost.** None.
