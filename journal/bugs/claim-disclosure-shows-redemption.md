# The disclosure of a claim code's funding showed its redemption

- **Found by** a model that searched addresses for parts of later nullifiers.
- **Cause:** a code's diversifier has 10 bytes of its first nullifier, so that the issuer's scan sees the spend, and a disclosure held the address.
- **Fix:** the disclosure holds only the note, like [that of a refund](refund-disclosure-opens-purchase.md). No other output has the
  address: the history abbreviates it, and a confirmation is made only for an address that its caller already has. This also covers the codes
  of 0.4.0, and changes no code.
- **Rejected:** a diversifier that hashes the nullifier with a key of the issuer. It leaves the codes of 0.4.0 exposed. Worse, a copy of the
  issuer that still runs 0.4.0 would report new codes as open after their redemption, also after its upgrade. That copy has only the address
  and the ledger, so every address that it can follow is one that a disclosure's holder can follow too.
- **Test:** `disclosure_of_a_code_does_not_show_its_redemption`. It replaces the expected failure
  `address_of_a_code_does_not_show_its_redemption`, which searched the issuer's stored addresses instead of a disclosure.
- **Cost:** such a disclosure shows no reference. Those that 0.4.0 has made stay as they are.
