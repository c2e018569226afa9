# The page and `status` disagreed while every node was down

- Found by: a model that tested the status page of 0.4.0.
- Symptom: `status` said "Nobody can pay", and the page and `status --nodes` that it is not known.
- Cause: an observer that reached no node counted as cut off, although the other operators answered and reported the same stall.
- Fix: it counts as cut off only unless most operators confirm the stall.
- Test: `a_gateway_says_only_what_it_knows_and_blames_no_network_for_its_own_faults`.
