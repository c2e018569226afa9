/** Times both provers alternately, each in a new browser. `scripts/benchmark-web-prover` runs it. */

import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { loadavg } from "node:os";
import { type Browser, chromium } from "@playwright/test";
import { build, preview } from "vite";
import { selectCores } from "../tests/throttling";
import type * as PageModule from "./page";

interface Variant {
  method: keyof typeof PageModule;
  shape: string;
  coreCount: number;
  proofCount: number;
}

const PAY: Variant = { method: "timeShardnote", shape: "pay", coreCount: 4, proofCount: 10 };
const SNARKJS: Variant = { ...PAY, method: "timeSnarkjs", proofCount: 3 };
const OTHER_VARIANTS: Variant[] = [
  // Four workers on one core model a CPU that is 4 times slower.
  { ...PAY, coreCount: 1, proofCount: 3 },
  { ...PAY, shape: "payout", proofCount: 3 },
  { ...PAY, shape: "sweep", proofCount: 3 },
];

const [outDir, executablePath, roundCount] = process.argv.slice(2);

async function readPeakRendererMib(browser: Browser): Promise<number> {
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const peaksKib = processInfo
    .filter(({ type }) => type === "renderer")
    .map(({ id }) => Number(/VmHWM:\s*(\d+)/.exec(readFileSync(`/proc/${id}/status`, "utf8"))?.[1]));
  return Math.round(Math.max(...peaksKib) / 1024);
}

/** Prints the measurements of `variant`, and returns the median time of a proof. */
async function runVariant(url: string, variant: Variant): Promise<number> {
  // The browser inherits the affinity.
  execFileSync("taskset", ["--cpu-list", "--pid", selectCores(0, variant.coreCount), `${process.pid}`]);
  const browser = await chromium.launch({ executablePath });
  try {
    const page = await browser.newPage();
    await page.goto(url);
    if (variant === SNARKJS) await page.addScriptTag({ url: "node_modules/snarkjs/build/snarkjs.min.js" });
    const pageModule = await page.evaluateHandle<typeof PageModule>("import('./page.js')");
    const timings = await pageModule.evaluate(
      (exports, { method, shape, proofCount }) => exports[method](shape, proofCount),
      variant,
    );
    const coreCount = await page.evaluate(() => navigator.hardwareConcurrency);
    const peakRendererMib = await readPeakRendererMib(browser);
    console.log(variant.method, variant.shape, JSON.stringify({ coreCount, ...timings, peakRendererMib }));
    return timings.proofsMs.sort((left, right) => left - right)[variant.proofCount >> 1] ?? Number.NaN;
  } finally {
    await browser.close();
  }
}

await build({
  configFile: false,
  logLevel: "warn",
  publicDir: false,
  worker: { format: "es" },
  build: {
    outDir,
    emptyOutDir: false,
    rolldownOptions: {
      input: "benchmark/page.ts",
      preserveEntrySignatures: "strict",
      output: { entryFileNames: "page.js" },
    },
  },
});
writeFileSync(`${outDir}/index.html`, "<!doctype html>");
const server = await preview({
  configFile: false,
  appType: "mpa",
  build: { outDir },
  preview: { host: "127.0.0.1", port: 0 },
});
const url = server.resolvedUrls?.local[0] ?? "";
for (let round = 0; round < Number(roundCount); round++) {
  const ratio = (await runVariant(url, PAY)) / (await runVariant(url, SNARKJS));
  console.log(`median_ratio=${ratio.toFixed(3)} load_average=${loadavg()[0]}`);
  for (const variant of OTHER_VARIANTS) await runVariant(url, variant);
}
await server.close();
