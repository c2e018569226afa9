# The web wallet's storage, payments and size

Members had only a command line. The wallet core already built for wasm32, so the decisions were about its host. All proofs below are real.
The figures were measured at 8c402dd, before the port to 0.4.0.

## Storage

The core's commit is synchronous and durable, a browser's storage is asynchronous, and the history had to be encrypted.

| Option | Result |
|---|---|
| SQLite on the origin's file system | Not built. A prototype had committed in 7 ms, but encryption needs a custom VFS, and a suspended tab keeps the file locked |
| SQLite in memory, with changed chunks encrypted into IndexedDB | Chosen. The core runs each transaction through the host's executor, which waits for the write. Each commit compares the whole image; that cost was not measured on a large history |

A lock between tabs would not do, because a link opens a new tab while the old one is suspended. An owner id that each write checks needs no help from the old tab.

## Precomputation

A prototype summed a draft witness, and halved the proof's time. The wallet instead proves the whole transaction while the member reads the
confirmation, which needs no change in the prover. It stops before a sweep or a key download, because those cost a fee or data.

## Size of the wallet's module

| Step | Bytes | With gzip |
|---|---|---|
| Without link-time optimization | 7.40 MB | 3.37 MB |
| With it, and with secp256k1's small tables (not measured separately) | 5.75 MB | 2.21 MB |
| `opt-level = "z"` for SQLite and the crates without arithmetic | 3.87 MB | 1.65 MB |
| The prover in its own module | 3.55 MB | 1.54 MB |

## From Pay to "Paid"

With the native prover's code on one thread and no time to read the confirmation, two payments took 6.4 and 7.5 s at a load average of about 55.
With the prover's workers and an uncertified `attested` status, which was later dropped, the median was 0.58 s.

## Repeated payments

A model that tried the wallet as a new user paid a reusable code twice, from a second tab that showed an empty form, and sent a payment
unread by a double tap on Continue. The ledger cannot tell a retry from a second purchase, so the remedy is in the interface: earlier
payments are listed, and an equal or pending one needs a tick. Moving Pay away from Continue was rejected, because positions differ
between screen sizes and languages; the button instead ignores its first second. `web/tests/repetitions.spec.ts` covers both.

## The vendor's wait

The sale screens ran the wait for any payment: 8 slots, a new stream every 4 epochs, and a complete sync at its start. They now watch the one
invoice on the screen, with 1 slot and no sync. `web/tests/sales.spec.ts` fails every sync of both phones, and the sale still completes.

Only a sync sets an invoice's status to `expired`, so an expired one kept saying "Waiting for payment". The page now compares the expiry with the
newest block's timestamp plus the time since it arrived. The device's clock alone would hide the code at once on a phone whose clock is ahead.
