# Fewer error variants, and a generated table of their codes

## Problem

Release 0.3.0 had 95 variants of `WalletError`, and its docs named 16 codes. It also had 16 status words.

## Errors

Variants are merged where the caller does the same about them and no released page or front end names their code: `invalid_argument` replaces
9, `light_unsupported` and `transaction_unsaved` 3 each, and `internal` 2. With the changes to payments and payrolls, 81 variants with 78 codes remain.

One macro list defines the exhaustive `match` and the table, so a variant without a row does not compile. A test compares `docs/errors.md` with
that table. Parsing the source in the test would have needed no macro, but would have shown format strings in place of meanings.

## Status words: not reduced

There are now 19, because `cancelled`, `conflict` and `paid_late` each name a state that was reported wrongly before. Each merge that was considered
changes what a program that follows the released docs does:

| Merge | Effect |
|---|---|
| `preparing` into `pending` | `pending` promises that any sync continues the payment, which is false before it is stored |
| `unknown` into `incomplete` | It would claim that wages are unpaid, which the copy does not know |
| `overpaid` into `paid`, `underpaid` into `open` | A till that refunds or asks for the rest on those words would silently stop |

A clerk needs only the three values of `outcome`.
