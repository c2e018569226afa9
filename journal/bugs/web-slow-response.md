# In a browser, a response timed out while it was arriving

- **Found by** a model that tested 0.4.0.
- **Symptom.** A chunk of 1 MiB at 10 kB/s was aborted after 30 s. A response whose trailers were split between two chunks counted as a failure.
- **Cause.** tonic-web-wasm-client yields only whole messages, so the byte count that extends a timeout stood still. It also ends a body once the trailers have begun.
- **Fix.** The transport calls `fetch`, and passes on a message's bytes as they arrive. It yields the trailers at the end of the body.
- **Tests.** `transport.spec.ts`.
- **Cost.** About 200 lines replace two dependencies.
