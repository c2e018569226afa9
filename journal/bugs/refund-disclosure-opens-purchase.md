# The disclosure of a refund opened the purchase

- **Finder.** A model that tested 0.4.0.
- **Symptom.** From the proof of a 1.20 refund and the shop's printed code, its holder printed the purchase of 843.21 and its memo.
- **Cause.** The key of a return address is the purchase's seed, and a disclosure held the address. Its diversifier is also a hash of the
  amount and the memo, which can be guessed.
- **Fix.** Such a disclosure holds only the note, and confirmations and proofs of income refuse a return address (RETURN-4). [The
  options](../return-addresses.md#the-address-is-a-secret).
- **Test.** `disclosure_of_a_refund_has_no_part_of_the_return_address_that_opens_the_purchase`.
- **Cost.** A second form of disclosure, which shows no payee or memo. Return addresses are unchanged.
