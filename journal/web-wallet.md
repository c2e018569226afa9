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

## Details as of release 0.4.0

### Storage

| Subject | Design |
|---|---|
| Database | SQLite in the memory of one worker. After each commit the changed 16 KiB chunks go to IndexedDB in one durable transaction, and the wallet continues only then |
| Encryption | Every chunk, so the seed and the history too, under XChaCha20-Poly1305 with an Argon2id key (64 MiB, 3 passes, 4 lanes). A new passphrase encrypts all chunks again |
| Tabs | The last tab to unlock owns the database. Each write checks the owner, so an earlier tab stops even if it was suspended |
| Locking | A reload ends the worker with its keys. The page reloads when it returns after 5 minutes in the background |
| Eviction | The wallet asks for persistent storage. After an eviction it offers a restore |

### Paying and syncing

The wallet opens with its stored balance, and a payment waits for no sync while the known notes cover it. The confirmation screen fetches an
anchor, prices the payment, and already proves it, but stores and sends nothing. Pay stores an *order* with a
fixed payment id. After the first sync of any later start, the wallet continues each unfinished order, so a payment is made once
however it was interrupted. If its transaction has expired meanwhile, the order makes another, unless the invoice has expired too.
A refund ends the order.

A reusable code does not prevent a second payment. So the form and the confirmation list the pending payments to that code and those of
the last 24 hours, and an equal or pending one needs a further tick. The confirmation ignores Pay for its first second, so that a double tap
sends nothing.

While it is visible, the wallet syncs every 60 epochs, and after each of its own payments. A download of the proving key continues after
a reload. A screen that waits for the network says when the phone is offline or nothing has arrived for 6 s, and offers a retry.

### Getting paid

While an invoice is on the screen, the wallet receives its certified records with one slot, so "Paid" needs no sync. It
keeps receiving them after a payment, and stops only after a multiple of 30 epochs or for the next invoice. "Get paid" lists the unpaid
invoices of this device. A second payment of an invoice is marked, and announced until the vendor has opened it.

### History and proofs

Each row shows what it adds to the balance, its fee included. The export has the member's language and time zone, and the balance after each row.

A proof of payment is a QR code and a link. Any phone checks it against the ledger, even without a wallet. An open wallet also says whether it
is the payee. A code or proof may be pasted with other text around it.
