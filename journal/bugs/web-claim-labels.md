# The web wallet mislabelled claim codes

- **Found by** a model that tested 0.4.0.
- **Symptom.** Used and damaged codes "hold money for you", and a second use was a green "Received". A redeemed code was a payer with a wage code and an English memo. A hanging redemption had no notice.
- **Cause.** The screen had one fixed text, and a redemption issues a standing request.
- **Fix.** The code is parsed first, and a final result replaces the screen. An unnamed request whose only payment has the redemption's memo is no payer, which also holds after a restore. Every busy button reports a long wait.
- **Tests.** `claim.spec.ts`.
- **Cost.** None.
