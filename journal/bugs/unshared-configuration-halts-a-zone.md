# A zone halted if only half of it knew a configuration

- **Found by** a model that tested 0.4.0, with the root down.
- **Cause.** All 10 nodes notarized a block that adopted the configuration. Five voted to finalize it, and so could not end the view, while the other five could not execute it.
- **Fix.** A node notarizes such a block only once it knows the configuration. The view otherwise times out, and the leaders without the configuration continue the zone.
- **Rejected.** Adopting a configuration that 4 members supply. No certificate backs that, so 4 outdated network files could spread one that a restore has undone.
- **Test.** `a_zone_continues_although_only_half_of_it_knows_a_configuration`.
- **Cost.** Until the root returns, the views of the nodes that know it fail. If 3 of the 7 that have notarized the block stop before they finalize it, the zone still waits for them or for the root (`a_zone_continues_after_three_notarizers_of_a_configuration_have_stopped`). Learning the configuration from the notarization would end that, but a block that may never be final would then leave durable state. Nothing settles while the root is down anyway.
