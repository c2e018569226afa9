import { expect } from "@playwright/test";
import { launch, type Page } from "puppeteer-core";
import { test } from "./fixtures";
import { findCommand, PASSPHRASE } from "./phone";

/** Fills the fields with the names of `valueByName`, and presses the main button once it accepts that. */
async function submitForm(page: Page, valueByName: Record<string, string>): Promise<void> {
  for (const [name, value] of Object.entries(valueByName)) await page.locator(`[name="${name}"]`).fill(value);
  await page.locator('[type="submit"][aria-disabled="false"]').click();
}

async function expectText(page: Page, text: string): Promise<void> {
  await expect.poll(() => page.evaluate(() => document.body.textContent)).toContain(text);
}

// Playwright drives only its own build of Firefox reliably.
test("Firefox restores a wallet, pays, and opens the stored wallet again", async ({ devnet, openPhone }) => {
  const [member, vendor] = await Promise.all([openPhone(), openPhone()]);
  await Promise.all([member.createFundedWallet("100"), vendor.createWallet()]);
  await vendor.createInvoice("5", "Tea");
  const link = await vendor.copySharedText("Share a link");

  const firefox = await launch({
    browser: "firefox",
    executablePath: process.env.FIREFOX ?? findCommand("firefox-esr", "firefox"),
    // Without name resolution, Firefox contacts none of its own services.
    extraPrefsFirefox: { "network.dns.disabled": true, "intl.accept_languages": "en-US" },
    timeout: 0,
  });
  try {
    const page = await firefox.newPage();
    page.setDefaultTimeout(120_000);
    await page.goto(link);
    await page.locator("::-p-text(Restore a wallet)").click();
    await submitForm(page, { phrase: member.words.join(" ") });
    await submitForm(page, { new: PASSPHRASE, repeated: PASSPHRASE });
    await expectText(page, "Pay 5.01");
    await submitForm(page, {});
    await vendor.expectHeading("Paid");
    await expectText(page, "Settled");

    await page.goto("about:blank");
    await page.goto(devnet.url);
    await submitForm(page, { passphrase: PASSPHRASE });
    await expectText(page, "94.99");
  } finally {
    await firefox.close();
  }
});
