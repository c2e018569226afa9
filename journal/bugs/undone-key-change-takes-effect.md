# A key change that was taken back took effect later

- **Found by** a model that tested 0.4.0.
- **Symptom.** Three nodes started with a committee's first change and then without it. When one other node started with it at any later time, all adopted it.
- **Cause.** A node kept each peer's last announcement forever, and a peer without any change sends none.
- **Fix.** An announcement counts for 3 epochs. Peers repeat it in each epoch.
- **Test.** `announcements_that_have_ended_do_not_count`.
- **Cost.** None in formats. A fourth start within 3 epochs of the first restart still counts with the other three.
