/** The part of the prover's benchmark that runs in the browser. */

import { Prover } from "../src/prover";
import type { Bytes } from "../src/prover/worker";
import { runWorkers } from "../src/workers";

declare const snarkjs: {
  groth16: {
    prove(key: Bytes, assignment: Bytes): Promise<{ proof: unknown; publicSignals: unknown }>;
    verify(key: unknown, publicSignals: unknown, proof: unknown): Promise<boolean>;
  };
  zKey: { exportVerificationKey(key: Bytes): Promise<unknown> };
};

export interface Timings {
  /** Starts the workers, and checks, loads and caches the key. */
  startMs?: number;
  proofsMs: number[];
}

async function fetchFile(name: string): Promise<Bytes> {
  const response = await fetch(name);
  if (!response.ok) throw new Error(`the request for ${name} has status=${response.status}`);
  return new Uint8Array(await response.arrayBuffer());
}

async function measureTime<T>(operation: () => Promise<T>): Promise<[number, T]> {
  const start = performance.now();
  const result = await operation();
  return [Math.round(performance.now() - start), result];
}

/** Each time includes the evaluation of the witness and the verification of the proof. */
export async function timeShardnote(shape: string, proofCount: number): Promise<Timings> {
  const [key, witness] = [await fetchFile(`${shape}.key`), await fetchFile(`${shape}.witness`)];
  const digest = new TextDecoder().decode(await fetchFile(`${shape}.digest`));
  const prover = new Prover(runWorkers, 4);
  await prover.writePartialKey(shape, 0, key);
  const [startMs] = await measureTime(() => prover.importPartialKey(shape, digest));
  const proofsMs: number[] = [];
  while (proofsMs.length < proofCount) {
    const [durationMs] = await measureTime(() => prover.prove(shape, digest, witness.slice()));
    proofsMs.push(durationMs);
  }
  return { startMs, proofsMs };
}

/** Each time excludes the evaluation of the witness and the verification of the proof. */
export async function timeSnarkjs(shape: string, proofCount: number): Promise<Timings> {
  const [key, assignment] = [await fetchFile(`${shape}.zkey`), await fetchFile(`${shape}.wtns`)];
  const verifyingKey = await snarkjs.zKey.exportVerificationKey(key);
  const proofsMs: number[] = [];
  while (proofsMs.length < proofCount) {
    const [durationMs, result] = await measureTime(() => snarkjs.groth16.prove(key, assignment));
    if (!(await snarkjs.groth16.verify(verifyingKey, result.publicSignals, result.proof))) {
      throw new Error("the proof of snarkjs is invalid");
    }
    proofsMs.push(durationMs);
  }
  return { proofsMs };
}
