/** Slows a whole browser. Chromium's own CPU throttling does not apply to workers. */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";

const SEGMENT_SIZE = 4096;
const RUN_SLICE_MS = 5;

/** The cores that this process could use at its start, highest first. */
const ALLOWED_CORES = (/Cpus_allowed_list:\s*(.*)/.exec(readFileSync("/proc/self/status", "utf8"))?.[1] ?? "")
  .split(",")
  .flatMap((range) => {
    const [first = 0, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
  })
  .reverse();

/** Returns `count` of the allowed cores from `startIndex`, in the syntax of `taskset`. */
export function selectCores(startIndex: number, count: number): string {
  return ALLOWED_CORES.slice(startIndex, startIndex + count).join();
}

/** One shared link to several servers on loopback, without packet loss or slow start. */
export class Link {
  receivedByteCount = 0;
  private readonly idleAtMs = { up: 0, down: 0 };

  constructor(
    private readonly bitsPerSecond: number,
    private readonly roundTripMs: number,
  ) {}

  /** Starts a proxy for each of `urls`, and returns the flag that makes Chromium use them. */
  async startProxies(urls: string[]): Promise<string> {
    const rules = [];
    for (const { host, hostname, port } of urls.map((url) => new URL(url))) {
      const server = createServer(
        { noDelay: true },
        (client) => void this.forwardConnection(client, hostname, Number(port)),
      );
      await once(server.listen(0, hostname).unref(), "listening");
      rules.push(`MAP ${host} ${hostname}:${(server.address() as AddressInfo).port}`);
    }
    return `--host-resolver-rules=${rules.join()}`;
  }

  private async forwardConnection(client: Socket, host: string, port: number): Promise<void> {
    const server = connect({ host, port, noDelay: true });
    const closeSockets = () => [client.destroy(), server.destroy()];
    for (const socket of [client, server]) socket.on("error", closeSockets);
    // The TCP handshake.
    await sleep(this.roundTripMs);
    await Promise.all([
      this.forwardBytes(client, server, "up"),
      this.forwardBytes(server, client, "down"),
    ]).catch(closeSockets);
  }

  private async forwardBytes(source: Socket, destination: Socket, direction: "up" | "down"): Promise<void> {
    for await (const chunk of source as AsyncIterable<Buffer>) {
      for (let offset = 0; offset < chunk.length; offset += SEGMENT_SIZE) {
        const segment = chunk.subarray(offset, offset + SEGMENT_SIZE);
        const nowMs = performance.now();
        this.idleAtMs[direction] =
          Math.max(this.idleAtMs[direction], nowMs) + (8000 * segment.length) / this.bitsPerSecond;
        if (this.idleAtMs[direction] > nowMs) await sleep(this.idleAtMs[direction] - nowMs);
        if (direction === "down") this.receivedByteCount += segment.length;
        setTimeout(() => destination.write(segment), this.roundTripMs / 2);
      }
    }
    setTimeout(() => destination.end(), this.roundTripMs / 2);
  }
}

/** Lets a process group run for only `1 / slowdown` of the time, until it exits. */
export function throttleProcessGroup(groupId: number, slowdown: number): void {
  const script = `for (const cell = new Int32Array(new SharedArrayBuffer(4)); ; ) {
    process.kill(-${groupId}, "SIGSTOP");
    Atomics.wait(cell, 0, 0, ${RUN_SLICE_MS * (slowdown - 1)});
    process.kill(-${groupId}, "SIGCONT");
    Atomics.wait(cell, 0, 0, ${RUN_SLICE_MS});
  }`;
  new Worker(script, { eval: true }).on("error", (error: NodeJS.ErrnoException) => {
    if (error.code !== "ESRCH") throw error;
  });
}
