# A failed gateway answered `GetHealth` for any network

- **Found by** a model that reviewed the gateway.
- **Symptom.** A client of another network got `disk_full` in place of the error that names the network id.
- **Cause.** The stand-in for a failed server had no interceptor.
- **Fix.** It checks the id, which the gateway keeps from its start, because a failed disk may not return the network file.
- **Test.** `resumes_after_a_full_disk`, whose new step failed first.
- **Cost.** One more read of the network file at the start. A gateway that has never read it answers only the probes and `/metrics`.
