# The audit passed without reading a block

- Found by: a model that reviewed the code.
- Symptom: `audit --until-ms` with Unix seconds printed "The audit passed" for a stopped network.
- Cause: the genesis block counted as having reached any earlier time.
- Fix: a time that is not after the genesis is an error, so a passing audit has verified a block of every chain.
- Test: `refuses_a_period_that_ends_before_the_first_block_can_exist`.
- Cost: none.
