# `create` can fail after it has printed the mnemonic

- **Found by** a model that tested the clients.
- **Symptom:** on a full disk, `--json wallet create` prints `address` and `mnemonic` without `error`, exits with 1, and stores no wallet.
- **Cause:** the command stores a wallet only after its mnemonic is printed, and stdout takes one object.
- **Not changed:** no write covers both stdout and the disk. In the other order, a kill leaves a wallet that takes money and whose mnemonic nobody has seen.
  Here the exit status and stderr show the failure, and `restore` with the printed mnemonic gives that address. The manual says so.
