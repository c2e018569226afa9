# A 2 KB frame cost its receiver 100 MiB

- Found by: a model that reviewed the code.
- Symptom: faulty nodes answered `GetFrame` with 1.7 million compressed empty segments, and a gateway's memory rose to 900 MiB.
- Cause: the decoder allowed 64 MiB and any number of segments.
- Fix: it refuses more than 256 segments before it expands them, and more than 16 MiB.
- Test: `refuses_a_response_that_expands_beyond_one_frame`.
- Cost: none.
