import { setTimeout as sleep } from "node:timers/promises";
import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { startProxies } from "./proxy";

/** Longer than the timeout of a request that receives nothing. */
const SLOW_RESPONSE_SECONDS = 35;
const SLOW_BYTES_PER_SECOND = 10_000;

test("a response whose trailers arrive in two chunks is complete", async ({ devnet, openPhone }) => {
  let splitCount = 0;
  const flag = await startProxies(devnet.gatewayUrls, /GetCheckpoint$/, async (body, response) => {
    splitCount += 1;
    response.write(body.subarray(0, -4));
    await sleep(300);
    response.end(body.subarray(-4));
  });
  const phone = await openPhone({ flags: [flag] });
  await phone.createWallet();
  expect(splitCount).toBeGreaterThan(0);
});

test("a response that arrives at 10 kB/s does not time out", async ({ devnet, openPhone }) => {
  const slowByteCount = SLOW_RESPONSE_SECONDS * SLOW_BYTES_PER_SECOND;
  let wasAborted: boolean | undefined;
  let isSlowResponseSent = false;
  const flag = await startProxies(devnet.gatewayUrls, /GetProvingKey$/, async (body, response) => {
    if (isSlowResponseSent || body.length < slowByteCount) return void response.end(body);
    isSlowResponseSent = true;
    // The schedule is absolute, so a late timer does not lower the rate.
    const startMs = performance.now();
    for (let second = 0; second < SLOW_RESPONSE_SECONDS; second++) {
      response.write(body.subarray(second * SLOW_BYTES_PER_SECOND, (second + 1) * SLOW_BYTES_PER_SECOND));
      await sleep(startMs + (second + 1) * 1000 - performance.now());
    }
    wasAborted = response.destroyed;
    response.end(body.subarray(slowByteCount));
  });
  const phone = await openPhone({ flags: [flag] });
  await phone.createFundedWallet("25");
  await expect.poll(() => wasAborted).toBe(false);
  await phone.payEmployer("5", "5.01");
});
