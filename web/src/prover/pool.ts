import { type Remote, wrap } from "comlink";
import type { WorkerApi } from "./worker";

export type RemoteWorker = Remote<WorkerApi>;

/** The prover's workers. They share no memory, so the host needs no cross-origin isolation. */
export class WorkerPool {
  readonly primary: RemoteWorker;
  readonly secondaries: RemoteWorker[];
  /** The key files that `primary` has checked, by digest. Workers read their points from them. */
  readonly keyFiles = new Map<string, Blob>();
  /** Segments reuse these, because the garbage collector frees large buffers too late. */
  readonly freeBuffers: ArrayBuffer[] = [];
  /** Rejects if a worker's script fails, in which case its calls never settle. */
  readonly failure: Promise<never>;
  readonly #workers: Worker[] = [];

  constructor(workerCount: number) {
    this.primary = this.#startWorker();
    this.secondaries = Array.from({ length: workerCount - 1 }, () => this.#startWorker());
    this.failure = new Promise((_, reject) => {
      for (const worker of this.#workers) {
        worker.onerror = (event) =>
          reject(new Error(`a prover worker failed: ${event.message ?? "its script did not load"}`));
      }
    });
  }

  terminate(): void {
    for (const worker of this.#workers) worker.terminate();
  }

  #startWorker(): RemoteWorker {
    const worker = new Worker(new URL("./worker.ts", import.meta.url), { type: "module" });
    this.#workers.push(worker);
    return wrap<WorkerApi>(worker);
  }
}
