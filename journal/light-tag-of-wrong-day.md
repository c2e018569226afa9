# A light wallet missed payments after wrong dates

Found by a model that reviewed the wallet, and reproduced by another. An invoice was issued while its shard was 10 days ahead. Its
payer saw `settled`, and no device of the payee saw the 12.50.

**Cause.** The day of a tag decides which indexes a payee looks up. That invoice lay in an interval that no device looked up. A tag of
a misdated shard can likewise use an index that only the hits of a table that is read later allow.

**Fix.** Rule TAG-3. A payer refuses an invoice whose interval is not looked up on its anchor's day. Payer and issuer refuse a day that
both the root's clock and the device's contradict. An earlier attempt put the day into the request, which 0.2.0 cannot parse.

A payer of 0.2.0 makes neither check, and no light payer notices a date that its shard and the root share. So the tables of a manifest
now take turns: every table gets its first query before any gets its second, which holds the indexes that the hits of all have added.

**Still possible.** The two tables can be in different manifests. Reading a manifest again whenever a later one adds indexes would
show operators every payment. A payer of 0.2.0 also pays an invoice that was issued while the root was days ahead. `recover` finds
such payments.

**Tests.** `payer_refuses_invoice_that_was_issued_under_a_future_date`, `no_tag_or_invoice_has_the_day_of_a_misdated_shard`,
`restore_finds_backdated_tag_of_an_index_that_a_later_day_allows`.
`restore_finds_backdated_tag_of_an_index_that_a_later_manifest_allows` requires the remaining failure.

**Cost.** Members of a misdated shard cannot pay light wallets until its clocks are corrected. No format changes. A sync of several
days with many payments looks up more indexes in the earlier ones; not measured.
