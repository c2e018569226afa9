# Payers' names after a restore

A restore of the web wallet lost who had paid each wage, the wage codes and today's sales, because only the device had its requests.

Two of the three needed no backup. The address of a payment has a MAC of its tag key, so trying the few standing indexes tells a wage code
from an invoice, and rebuilds the code byte for byte. Only a name is in no payment.

| Where a name could be kept | Needs only the words | Leaks | Result |
|---|---|---|---|
| An encrypted file that the member stores | No, also the file | To the storage provider | Not built |
| An encrypted blob at the gateways | Yes | A lasting identifier, with the time of each change | Not built. It also needs quotas for anonymous writers |
| The request's memo, which the payer copies | Yes | The name, to the payer | Not built. A payroll replaces the memo |
| The address | Yes | Nothing | Not built. It has 6 free bytes |
| An automatic transaction once there is money | Yes | When the first wage arrived | Not built. It also spends a fee unasked |
| The unused bytes of the next head's memo | Yes | Nothing: the memo has a fixed size and is encrypted | Chosen |

A head that lists one note leaves 53 bytes: the longest name, or about 4 of 8 letters. Every device already reads every head, so a restore makes
no further request.

The cost is a window. A member who has never paid since naming a payer has not saved the name. The home screen says so, and offers a merge of
one note for one fee. Without it, the restore still groups that payer's wages under the right code, and the member can type the name again.

The names are in their own table, not in `requests`, so that the command line's idempotent `request --id` is unchanged on a restored device.
