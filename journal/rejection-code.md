# Three faulty nodes could choose the code of a rejection

- **Found by** a model that reviewed the gateway.
- **Symptom.** By reading: with 3 false `Expired` and one true `Conflict`, a gateway called a saved transaction expired.
- **Cause.** Any 4 rejections were final, and the most frequent code won.
- **Fix.** The gateway asks on until 4 nodes agree on a code. If none do, it answers `Conflict` if a node has, and otherwise a retryable code.
- **Test.** `three_nodes_cannot_choose_the_code_of_a_rejection`.
- **Cost.** A rejection takes further requests while nodes disagree.
