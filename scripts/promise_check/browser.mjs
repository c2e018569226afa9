#!/usr/bin/env node
// Runs one action of the web wallet in Chromium, and prints what the screen shows as one JSON object.
// Usage: browser.mjs --json PROFILE_DIRECTORY URL (restore | read | pay URI | interrupt URI)
import { execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";

const { chromium } = createRequire(new URL("../../web/package.json", import.meta.url))("@playwright/test");
const [profileDirectory, url, action, uri] = process.argv.slice(3);
const passphrase = process.env.SHARDNOTE_PASSPHRASE;
const TIMEOUT_MS = 90_000;

const context = await chromium.launchPersistentContext(profileDirectory, {
  executablePath:
    process.env.CHROMIUM ?? execSync("command -v chromium || command -v chromium-browser").toString().trim(),
  locale: "en-US",
});
context.setDefaultTimeout(TIMEOUT_MS);
const [page] = context.pages();
const balance = page.getByRole("region", { name: "Balance" }).getByRole("paragraph");

async function submitForm(valueByLabel, buttonName) {
  for (const [label, value] of Object.entries(valueByLabel))
    await page.getByLabel(label, { exact: true }).fill(value);
  const options = { name: buttonName, exact: true };
  await page.getByRole("button", options).or(page.getByRole("link", options)).click();
}

async function readWallet() {
  await balance.waitFor();
  return { balance: await balance.innerText(), history: await page.getByRole("listitem").allTextContents() };
}

async function runAction() {
  await page.goto(url);
  if (action === "restore") {
    await submitForm({}, "Restore a wallet");
    await submitForm({ "Recovery words": readFileSync(0, "utf8") }, "Continue");
    await submitForm({ "New passphrase": passphrase, "Repeat the passphrase": passphrase }, "Open my wallet");
    return readWallet();
  }
  await submitForm({ Passphrase: passphrase }, "Unlock");
  await balance.waitFor();
  if (action === "read") {
    // The sync that unlocking starts may be in progress, and the second one is certainly new.
    for (let index = 0; index < 2; index++) {
      await submitForm({}, "Refresh");
      await page.waitForTimeout(500);
      await page.locator("small.busy").waitFor({ state: "detached" });
    }
    return readWallet();
  }
  await page.goto(`${url}#/pay/${uri}`);
  const payButton = page.getByRole("button", { name: /^Pay [\d,.]+$/ });
  const alert = page.getByRole("alert").filter({ hasText: /./ });
  await payButton.or(alert).first().waitFor();
  if (await payButton.isVisible()) {
    await payButton.click();
    console.error("Pressed Pay");
    if (action === "interrupt") return { screen: "closed" };
  }
  const result = page.getByRole("heading", { name: /^(Settled|Refunded|Not sent)$/ }).or(alert).first();
  return { screen: await result.innerText() };
}

try {
  console.log(JSON.stringify(await runAction()));
} catch (error) {
  console.log(JSON.stringify({ error: error.message, page: await page.locator("body").innerText() }));
  process.exitCode = 1;
} finally {
  await context.close();
}
