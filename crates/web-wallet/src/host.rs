//! What the wallet needs from JavaScript. `web/src/wallet/worker.ts` implements it.

use js_sys::Map;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[derive(Clone)]
    pub type Host;

    /// Writes `records`, which maps indexes to bytes, in one durable transaction. If that fails, the
    /// host ends the wallet, and the call never returns.
    #[wasm_bindgen(method, js_name = writeRecords)]
    pub async fn write_records(this: &Host, records: Map);

    /// Reports that the overview or a request may have changed.
    #[wasm_bindgen(method, js_name = reportChange)]
    pub fn report_change(this: &Host);

    /// Reports that an order has its result.
    #[wasm_bindgen(method, js_name = reportOrderEnd)]
    pub fn report_order_end(this: &Host);

    #[wasm_bindgen(method, js_name = reportSyncProgress)]
    pub fn report_sync_progress(this: &Host, fraction: f64);

    #[wasm_bindgen(method, js_name = reportKeyProgress)]
    pub fn report_key_progress(this: &Host, fraction: f64);

    #[wasm_bindgen(js_name = reportError)]
    fn report_error(error: JsValue);
}

/// Raises the worker's `error` event on a panic, after which the module must not run.
#[wasm_bindgen(start)]
fn set_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        report_error(JsError::new(&panic.to_string()).into())
    }));
}
