# `GET /v1/sales?after=` skipped a late sale

- **Found by** a model that read the code.
- **Cause:** the list was ordered by the payer's time. A sale from another shard arrives after later ones of the home shard, behind the cursor.
- **Fix:** pages follow the order in which the directory has stored the sales. The command reads all pages, and sorts them by time.
- **Test:** `cursor_of_the_sales_skips_no_late_sale`.
- **Cost:** a page is no longer sorted by `timestamp_ms`, and two copies of a light wallet can have different orders. A page of one day reads the
  narrow rows of the earlier days too.
