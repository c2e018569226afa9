import { join } from "node:path";
import { expect } from "@playwright/test";
import { EXECUTABLE } from "./devnet";
import { test } from "./fixtures";
import type { Phone } from "./phone";

/** Has the executable and the bundle of the last release. `.ci/check-upgrade` builds them. */
const RELEASE_DIRECTORY = process.env.RELEASE_DIRECTORY ?? "";

test.skip(!RELEASE_DIRECTORY, "RELEASE_DIRECTORY is not set");
test.use({ devnetOptions: { executable: join(RELEASE_DIRECTORY, "shardnote") } });

function readBundleName(phone: Phone): Promise<string | null> {
  return phone.page.locator("script[type=module]").getAttribute("src");
}

test("a wallet of the last release keeps its names, invoice and unsent payment", async ({
  devnet,
  openPhone,
}) => {
  const phone = await openPhone();
  await phone.createFundedWallet("100");
  const schoolCode = await phone.createStandingRequest("School");
  await phone.createInvoice("5", "Tea");
  const invoice = decodeURIComponent((await phone.copySharedText("Share a link")).split("/pay/")[1] ?? "");
  await phone.page.evaluate(() => navigator.serviceWorker.ready);
  const oldBundleName = await readBundleName(phone);

  await test.step("the old bundle works with upgraded gateways", async () => {
    const url = devnet.url;
    await phone.showHome();
    await devnet.restartProcesses(EXECUTABLE);
    expect(devnet.url).toBe(url);
    await devnet.payWage(schoolCode, "20", "May");
    await phone.expectBalance("120.00");
    await phone.payEmployer("10", "10.01");
  });

  const { address } = await devnet.runCommand<{ address: string }>("wallet --dir employer address");
  await phone.context.route("**/SubmitAndFollow", (route) => route.abort());
  await phone.page.goto(`${devnet.url}#/pay/${address}`);
  await phone.submitForm({ Amount: "7" }, "Continue");
  await Promise.all([phone.page.waitForRequest("**/SubmitAndFollow"), phone.tapControl("Pay 7.01")]);

  await test.step("the new bundle starts once the old one is closed", async () => {
    await expect(async () => {
      await phone.page.evaluate(async () => void (await (await navigator.serviceWorker.ready).update()));
      await phone.page.waitForTimeout(3000);
      await phone.context.close();
      await phone.startBrowser();
      expect(await readBundleName(phone)).not.toBe(oldBundleName);
    }).toPass({ timeout: 120_000 });
  });

  await phone.unlockWallet();
  await phone.expectHeading("Wallet");
  await expect(phone.history.first()).toContainText("−7.01Settled");
  await phone.tapControl("Get paid");
  await expect(phone.page.getByRole("link", { name: /Tea/ })).toBeVisible();
  expect(await phone.createStandingRequest("School")).toBe(schoolCode);
  await devnet.runCommand("wallet --dir employer send --allow-delay --to", invoice);
  await phone.expectBalance("107.98");
  await expect(phone.history).toHaveText([
    /Tea.*\+5.00Settled/,
    /−7.01Settled/,
    /−10.01Settled/,
    /School · May.*\+20.00Settled/,
    /Bakery · Wage.*\+100.00Settled/,
  ]);
});
