/** Finds the code in a scanned or pasted text, which may be a link or a whole message. */

import { wallet } from "./wallet/client";
import type { Failure } from "./wallet/types";

/** A Bech32 string with one of the wallet's prefixes. */
const CODE_PATTERN = /sn[a-z]{0,12}1[a-z0-9]{20,}/g;
const INVISIBLE_CHARACTERS = /[\s\p{Cf}]/gu;

export interface Code {
  kind: "payee" | "proof" | "claim";
  text: string;
}

/**
 * Returns the only valid code of `text`. Its lines are joined if a code spans several.
 * It fails with `errorCode` if nothing resembles a code.
 */
export async function findCode(text: string, errorCode = "invalid_payee"): Promise<Code> {
  let firstFailure: unknown;
  for (const variant of [text, text.replace(INVISIBLE_CHARACTERS, "")]) {
    const codes: Code[] = [];
    for (const candidate of new Set(variant.toLowerCase().match(CODE_PATTERN))) {
      try {
        codes.push({ kind: await wallet.classifyCode(candidate), text: candidate });
      } catch (failure) {
        firstFailure ??= failure;
      }
    }
    if (codes.length > 1) throw { code: "several_codes" } satisfies Failure;
    if (codes[0]) return codes[0];
  }
  throw firstFailure ?? ({ code: errorCode } satisfies Failure);
}
