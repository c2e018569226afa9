# A committee with 10 restored data directories stopped for good

- **Found by** a model that tested the operator's tools.
- **Symptom.** All nodes stayed in `rejoining`, although a gateway had every block.
- **Cause.** Only a node with a lost log imported blocks from gateways.
- **Fix.** So does a node whose head is below the blocks that its intact log has dropped. That needs no operator.
- **Test.** `ten_nodes_with_intact_logs_and_empty_data_import_the_blocks_of_a_gateway`.
- **Cost.** Such a node asks each gateway for its tips once in an epoch.
