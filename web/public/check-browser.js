// Shows the notice of `index.html` in a browser that is older than those of `vite.config.ts`.
// This is a classic script, because such a browser may fail to parse the bundle.
{
  // A module whose only function type has a parameter of the SIMD type v128.
  const simdModule = new Uint8Array([0, 97, 115, 109, 1, 0, 0, 0, 1, 5, 1, 96, 1, 123, 0]);
  const isSupported =
    typeof WebAssembly === "object" &&
    WebAssembly.validate(simdModule) &&
    "toReversed" in Array.prototype &&
    // The version of `Intl` that formats a decimal string exactly.
    "formatRange" in Intl.NumberFormat.prototype &&
    "timeout" in AbortSignal &&
    "BroadcastChannel" in window;
  document.getElementById("unsupported-browser").hidden = isSupported;
}
