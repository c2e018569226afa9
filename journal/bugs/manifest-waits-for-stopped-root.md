# Manifests waited for a window that a stopped root never offered

A model's review of the outage runs of 0.4.0 found it. Under load only some seals end a window. If the root stopped after another one, every manifest
waited 1.5 epochs for the rest of the outage.

**Cause.** The timeout ran from the request, although the tables showed that nothing was arriving.

**Fix.** The timeout is one epoch, and runs from the tables' last growth. The newest seal then ends the window, so wallets still share one.

**Test.** `a_manifest_waits_for_an_offered_window_only_while_the_tables_grow`.
