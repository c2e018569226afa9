# A resume beside nodes of release 0.2.0 named the wrong remedy

- **Found by** a model that tested resumes.
- **Symptom.** With a cited block only in the logs of nodes on 0.2.0, the resume waited and asked for a newer data directory, which did not exist.
- **Cause.** No answer to `LoggedBlocks` counted as an empty log.
- **Fix.** The node names the silent peer and asks for an upgrade. It still waits.
- **Test.** `a_waiting_resume_names_the_peer_that_does_not_list_its_log`. `resumes_below_a_cited_block_in_the_log_of_an_earlier_release` is an expected failure for the wait. In both, a message filter stands in for the old release.
- **Cost.** None.
