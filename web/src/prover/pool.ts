import { type Remote, wrap } from "comlink";
import type { RunWorkers } from "../workers";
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
  readonly #runWorkers: RunWorkers;

  constructor(runWorkers: RunWorkers, workerCount: number) {
    const channels = Array.from({ length: workerCount }, () => new MessageChannel());
    const [primary, ...secondaries] = channels.map(({ port1 }) => wrap<WorkerApi>(port1));
    [this.primary, this.secondaries] = [primary as RemoteWorker, secondaries];
    this.#runWorkers = runWorkers;
    this.failure = runWorkers(
      "prover",
      channels.map(({ port2 }) => port2),
    );
  }

  terminate(): void {
    void this.#runWorkers("prover", []);
  }
}
