# The manual had no way to replace 3 lost keys

- **Found by** a model that tested the operator's tools.
- **Symptom.** The manual required `--safe-to-stop` before each restart, and that check refused all 7.
- **Cause.** A node reads its network file only at its start, and the quorum needs every remaining node.
- **Fix.** The manual says to restart without the check. No code changed.
- **Test.** None. The tester's 2 runs without the check replaced the keys.
- **Cost.** The chain pauses during the restart.
