/** Starts the wallet's helper workers from the page. In Firefox, a worker that starts its own can hang. */

export type WorkerKind = "prover" | "key";

/**
 * Replaces the workers of `kind` by one for each of `ports`, on which it serves its calls.
 * Rejects if a worker's script fails, in which case those calls never settle.
 */
export type RunWorkers = (kind: WorkerKind, ports: MessagePort[]) => Promise<never>;

const workersByKind: Record<WorkerKind, Worker[]> = { prover: [], key: [] };

function startWorker(kind: WorkerKind): Worker {
  return kind === "prover"
    ? new Worker(new URL("./prover/worker.ts", import.meta.url), { type: "module" })
    : new Worker(new URL("./wallet/key-worker.ts", import.meta.url), { type: "module" });
}

export function stopWorkers(kind: WorkerKind): void {
  for (const worker of workersByKind[kind].splice(0)) worker.terminate();
}

export const runWorkers: RunWorkers = (kind, ports) =>
  new Promise((_, reject) => {
    stopWorkers(kind);
    for (const port of ports) {
      const worker = startWorker(kind);
      worker.onerror = (event) =>
        reject(new Error(`a ${kind} worker failed: ${event.message ?? "its script did not load"}`));
      worker.postMessage(port, [port]);
      workersByKind[kind].push(worker);
    }
  });
