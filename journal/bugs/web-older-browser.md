# In an older browser the web wallet showed 0.00 for ever

- **Found by** a model that tested 0.4.0.
- **Symptom.** Before Chrome 119 and iOS 17.4 the wallet opened, never synced, and showed no error.
- **Cause.** It called `Promise.withResolvers`, which the type check allowed and the build target lacks. The exception went to a form that had closed.
- **Fix.** One list sets the build target and the text for unsupported browsers. The build checks types against ES2023, a classic script tests features at the start, and a failure of the start stops the wallet visibly.
- **Tests.** `browsers.spec.ts`, which deletes the functions from a current Chromium. No old browser ran.
- **Cost.** None.
