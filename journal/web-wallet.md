# The web wallet's storage, payments and size

Members had only a command line. The wallet core already built for wasm32, so the decisions were about its host. All proofs below are real.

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
[web-wallet.md](../docs/web-wallet.md#speed) has the figures with the prover's workers.
