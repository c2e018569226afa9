/** Distributes the windows of one proof. An idle worker takes the next, so slow cores take fewer. */

import { transfer } from "comlink";
import type { RemoteWorker, WorkerPool } from "./pool";
import type { Bytes } from "./worker";

interface Segment {
  /** Resolves when the last worker that loads the segment has returned its buffer. */
  buffer: Promise<ArrayBuffer>;
  byteCount: number;
  /** Its range of the key's file. */
  points: Blob;
  windowCount: number;
  /** The results of the windows that have been assigned, in order. */
  sums: Promise<Uint8Array>[];
  workerCount: number;
}

/** `primary` has checked `keyFile`. It encodes all segments, and then sums windows as `secondaries` do. */
export async function runProof(pool: WorkerPool, keyFile: Blob, witness: Bytes): Promise<Uint8Array> {
  const { primary, secondaries, freeBuffers } = pool;
  const segments: Segment[] = [];
  const encodeSegment = async (): Promise<boolean> => {
    const freeBuffer = freeBuffers.pop();
    const { buffer, fileStart, fileEnd, ...counts } = await primary.encodeNextSegment(
      freeBuffer && transfer(freeBuffer, [freeBuffer]),
    );
    if (counts.windowCount === 0) {
      freeBuffers.unshift(buffer);
      return false;
    }
    const points = keyFile.slice(fileStart, fileEnd);
    segments.push({ ...counts, points, buffer: Promise.resolve(buffer), sums: [], workerCount: 0 });
    return true;
  };

  await primary.startProof(witness);
  let hasNextSegment = encodeSegment();
  const sumSegments = async (worker: RemoteWorker): Promise<void> => {
    do {
      for (let segment = selectSegment(segments); segment; segment = selectSegment(segments)) {
        await sumWindows(worker, segment, freeBuffers);
      }
    } while (await hasNextSegment);
  };
  const runPrimary = async (): Promise<void> => {
    while (await hasNextSegment) hasNextSegment = encodeSegment();
    await sumSegments(primary);
  };
  await Promise.all([runPrimary(), ...secondaries.map(sumSegments)]);

  const sums = await Promise.all(segments.flatMap((segment) => segment.sums));
  return primary.finishProof(Uint8Array.from(sums.flatMap((sum) => [...sum])));
}

/** Returns the segment that has the most work left for an additional worker. */
function selectSegment(segments: Segment[]): Segment | undefined {
  const estimateWork = ({ points, windowCount, sums, workerCount }: Segment): number =>
    ((windowCount - sums.length) * points.size) / (workerCount + 1);
  return segments
    .filter((segment) => segment.sums.length < segment.windowCount)
    .sort((left, right) => estimateWork(right) - estimateWork(left))[0];
}

async function sumWindows(worker: RemoteWorker, segment: Segment, freeBuffers: ArrayBuffer[]): Promise<void> {
  segment.workerCount += 1;
  await worker.readPoints(segment.points);
  segment.buffer = segment.buffer.then((buffer) =>
    worker.loadSegment(transfer(buffer, [buffer]), segment.byteCount),
  );
  await segment.buffer;
  while (segment.sums.length < segment.windowCount) {
    const sum = worker.sumWindow(segment.sums.length);
    segment.sums.push(sum);
    await sum;
  }
  await worker.unloadSegment();
  segment.workerCount -= 1;
  if (segment.workerCount === 0) {
    const buffer = await segment.buffer;
    new Uint8Array(buffer, 0, segment.byteCount).fill(0);
    freeBuffers.push(buffer);
  }
}
