# A resume beside nodes of release 0.2.0 named the wrong remedy

- **Found by** a model that tested resumes.
- **Symptom.** With a cited block only in the logs of nodes on 0.2.0, the resume waited and asked for a newer data directory, which did not exist.
- **Cause.** No answer to `LoggedBlocks` counted as an empty log.
- **Fix.** The node names the silent peer and asks for an upgrade. It still waits.
- **Test.** None checks the message.
- **Cost.** None.
