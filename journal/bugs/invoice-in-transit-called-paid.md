# An invoice whose payment was in transit was called paid

- **Finder.** A model that tested 0.4.0.
- **Symptom.** `send` answered `invoice_already_paid`, without a status. The first payment was then refunded.
- **Cause.** One error covered every live payment.
- **Fix.** A pending or saved payment gives `invoice_in_transit`. Every error that cites a payment has its `id` and `status`, from
  `WalletError::cited_payment`.
- **Test.** `invoice_is_called_paid_only_once_its_payment_is_settled`.
- **Cost.** A new error code.
