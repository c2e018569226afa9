# Default limits locked out the members behind one address

- **Found by** models that tested gateways under load and reviewed their limits.
- **Symptom.** With 100 watching wallets at one address, another wallet's `balance` and `send` failed there. By reading, 32 addresses filled
  `max_buffered_bytes`, small responses stayed buffered without a timeout, and one client could fill the queue of table queries.
- **Cause.** The limits of an address fitted one wallet, and the shared limits had no reserve.
- **Fix.** An address may have 1,024 connections, 2,048 requests in progress and 4,000 requests/s; its limits of bytes and transactions are
  unchanged. The last quarter of `max_buffered_bytes` is for clients that hold at most 64 KiB. Every response frame has the send timeout.
  A client may hold no more of the query queue than remains free.
- **Tests.** `default_limits_admit_100_wallets_behind_one_address`, `many_large_clients_leave_room_for_a_small_request`,
  `only_an_unsent_frame_times_out`.
- **Cost.** One address can cause 20 times as many requests. Not measured.
- **Follow-up.** [unread-responses.md](unread-responses.md).
