# With a wrong clock, the web wallet's daily total omitted sales

- **Found by** a model's test of a phone whose clock is 3 days ahead.
- **Symptom.** A sale was "Paid", and "Today's sales" stayed at 0.00.
- **Cause.** The day started by the device's clock, but payments have the network's timestamps.
- **Fix.** The day starts by the network's time, in the device's time zone.
- **Test.** `browsers.spec.ts`: a phone with a wrong clock counts today's sale.
- **Cost.** None.
