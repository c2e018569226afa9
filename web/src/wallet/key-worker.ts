/** Derives one key, in a worker whose termination releases the memory of Argon2. */

import { expose } from "comlink";
import initializeModule, { deriveVaultKey } from "../../generated/shardnote_web_wallet.js";

async function deriveKey(
  module: WebAssembly.Module,
  passphrase: string,
  header?: Uint8Array,
): Promise<Uint8Array> {
  await initializeModule({ module_or_path: module });
  return deriveVaultKey(passphrase, header);
}

export type KeyWorker = typeof deriveKey;
addEventListener("message", ({ data: port }) => expose(deriveKey, port));
