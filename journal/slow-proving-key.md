# One gateway could stall a wallet's first payment without a limit

- Found by: a model that reviewed the code.
- Symptom: a gateway that sent the proving key 1 byte at a time kept `send` running, and the wallet never tried the next gateway.
- Cause: the minimum rate applies to each call, and any non-empty chunk was accepted.
- Fix: a chunk before the last must have `FILE_CHUNK_BYTES`.
- Test: `download_of_a_proving_key_ends_at_the_first_short_chunk`.
- Cost: none. A gateway may still send at the minimum rate of 4,000 bytes/s.
