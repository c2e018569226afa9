# A shop confirmed a refunded sale, and cancelled a paid invoice

- Found by: two models that tested 0.4.0, and one that read it.
- Symptom: after another copy's refund had settled, `POST /v1/sales/{receipt}/confirm` answered 200. A light shop's server needed no fault.
  `sale --confirm` and `cancel-request` did the like through a gateway that was cut off.
- Cause: each front end decided whether to sync, and the store concluded from a missing row whatever the result of that sync was.
- Fix: `confirm_sale` and `cancel_request` sync in the core. The writes of the store take a `PassedFence`, which only a fence that is newer
  than the call produces. See [the design](../decisions-need-a-fence.md).
- Test: `no_copy_confirms_a_sale_that_another_has_refunded`, `paid_invoice_is_not_cancelled_through_gateways_that_are_behind`.
- Cost: neither works while the shard is stalled or no gateway answers. In a light wallet's server, each confirmation costs a sync.
