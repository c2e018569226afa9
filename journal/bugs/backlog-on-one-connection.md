# A gateway read its backlog on one connection, also where each connection is limited

An expected failure of 0.4.0. On a lossy link one connection is slower than a zone, so a gateway that was 3 epochs behind fell further behind until a checkpoint.

**Cause.** Stripes are slower where the whole link is the limit, and the fetcher could not tell the two cases apart.

**Fix.** It measures the blocks of 3 epochs on one connection, and then those of 3 epochs on stripes. It keeps the stripes while they are a quarter faster, and otherwise
tries again after 32 epochs.

**Tests.** `a_backlog_arrives_on_several_connections_if_each_is_limited` now runs in the fetcher's model, beside `a_backlog_on_a_limited_link_is_striped_only_for_short_trials`.
Its predecessor could not be met: its node sent a block every 100 ms, which is slower than either limit, so it differed from `a_backlog_arrives_on_one_connection` only in the blocks' age.

**Cost.** On a link that is itself the limit, 3 of every 35 epochs of a backlog use stripes.
