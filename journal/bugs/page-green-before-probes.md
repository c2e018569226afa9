# A restarted gateway showed "Payments work" while two operators were down

- Found by: a model that tested the status page of 0.4.0.
- Symptom: the page was green for 11 epochs, while `status` said that phones cannot see payments.
- Cause: until every operator had answered or timed out twice, the page had no operators, and no operators meant no problem.
- Fix: the summary says that this is not known yet.
- Test: `a_gateway_says_only_what_it_knows_and_blames_no_network_for_its_own_faults`.
