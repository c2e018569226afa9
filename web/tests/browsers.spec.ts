import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { PASSPHRASE } from "./phone";
import { startProxies } from "./proxy";

/** Deletes the functions of ES2024, which the oldest supported browsers lack. */
const DOWNGRADE_SCRIPT = `delete Promise.withResolvers; delete Object.groupBy; delete Map.groupBy;
  delete Array.fromAsync; delete String.prototype.toWellFormed; delete ArrayBuffer.prototype.transfer;`;

test("the oldest supported browser syncs and pays", async ({ devnet, openPhone }) => {
  let workerCount = 0;
  const flag = await startProxies([devnet.url], /^\/assets\/.*\.js$/, async (body, response) => {
    workerCount += Number(body.includes("readOverview"));
    response.end(DOWNGRADE_SCRIPT + body);
  });
  const phone = await openPhone({ flags: [flag] });
  await phone.createFundedWallet("25");
  expect(workerCount).toBeGreaterThan(0);
  await phone.payEmployer("5", "5.01");
  await phone.page.goto(`${devnet.url}#/passphrase`);
  const fields = { "New passphrase": "another one", "Repeat the passphrase": "another one" };
  await phone.submitForm({ "Current passphrase": PASSPHRASE, ...fields }, "Change passphrase");
  await phone.expectHeading("Done");
});

test("an older browser gets the list of supported ones instead of a wallet", async ({
  devnet,
  openPhone,
}) => {
  const phone = await openPhone({ startUrl: "about:blank" });
  await phone.page.addInitScript("delete Array.prototype.toReversed");
  await phone.page.goto(devnet.url);
  await phone.expectAlert(
    /too old for the wallet.*Chrome 111, Edge 111, Firefox 116, Safari 16.4, iOS 16.4/s,
  );
  await expect(phone.page.locator("#app")).toBeEmpty();
});
