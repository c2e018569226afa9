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

/** Sets the clock of a page or worker 3 days ahead. */
const WRONG_CLOCK_SCRIPT = `{
  const SystemDate = Date;
  const getTimeMs = () => SystemDate.now() + 3 * 86400000;
  globalThis.Date = class extends SystemDate {
    static now = getTimeMs;
    constructor(...values) { super(...(values.length > 0 ? values : [getTimeMs()])); }
  };
}`;

test("a phone with a wrong clock counts today's sale", async ({ devnet, openPhone }) => {
  const flag = await startProxies([devnet.url], /^\/assets\/.*\.js$/, async (body, response) => {
    response.end(WRONG_CLOCK_SCRIPT + body);
  });
  const vendor = await openPhone({ flags: [flag] });
  await vendor.createFundedWallet("10");
  expect(await vendor.page.evaluate(() => Date.now())).toBeGreaterThan(Date.now() + 2 * 86_400_000);
  await vendor.createInvoice("5", "Tea");
  const invoice = decodeURIComponent((await vendor.copySharedText("Share a link")).split("/pay/")[1] ?? "");
  await devnet.runCommand("wallet --dir employer send --allow-delay --to", invoice);
  await vendor.expectResult("Paid", true);
  await expect(vendor.page.getByRole("region", { name: "Today's sales" })).toContainText("1 payment5.00");
  await vendor.payEmployer("3", "3.01");
});
