# A partly upgraded busy zone delayed payments

- **Found by** a model that tested the fix of `packet-loss.md`, which caused it.
- **Symptom.** With 6 of a zone's 10 nodes upgraded from 0.2.0, it fell from about 10 blocks a second to 0.9, and transfers took up to 7.6 s.
- **Cause.** Release 0.2.0 ignores a zone's abbreviated proposal, so the views of the upgraded leaders failed. It also ignores a request for the parts of a block.
- **Fix.** A node announces to its committee that it decodes these messages. A member without an announcement gets a zone's blocks whole, and is asked for whole blocks. An announcement ends with another message of that member over 4 epochs later, so a downgrade is noticed and a pause is not mistaken for one.
- **Test.** `a_partly_upgraded_zone_settles_in_time`: of 1,000 transfers, 475 were refused and 517 late before. In one run on real processes at 250 transfers/s, the zone made 16.5 blocks a second with 0, 6 and 10 upgraded nodes, and the slowest transfer took 1,390 ms.
- **Cost.** One message of 3 bytes to each member in each epoch. A restarted leader sends whole blocks until the next announcements.
