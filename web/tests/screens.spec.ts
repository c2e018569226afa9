import { AxeBuilder } from "@axe-core/playwright";
import { expect, type Page } from "@playwright/test";
import { test } from "./fixtures";

const LAYOUTS = [
  { width: 320, height: 568, colorScheme: "dark" },
  { width: 390, height: 780, colorScheme: "light" },
] as const;

/** Checks the current screen in each layout. The project `screenshots` also saves it. */
async function checkScreen(page: Page, name: string): Promise<void> {
  await expect(page.getByText(/^(Loading|加载中)…$/)).toBeHidden();
  const language = await page.locator("html").getAttribute("lang");
  for (const { colorScheme, ...size } of LAYOUTS) {
    await page.setViewportSize(size);
    await page.emulateMedia({ colorScheme });
    if (test.info().project.name === "screenshots") {
      await page.screenshot({ path: `../target/web-screenshots/${name}-${language}-${size.width}.png` });
    }
    expect
      .soft(await page.evaluate(() => document.documentElement.scrollWidth), name)
      .toBeLessThanOrEqual(size.width);
    const { violations } = await new AxeBuilder({ page })
      .setLegacyMode()
      .options({ preload: false })
      .analyze();
    expect
      .soft(
        violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`),
        name,
      )
      .toEqual([]);
  }
  // "note" is also a recovery word.
  if (name !== "words")
    expect(await page.locator("main").innerText()).not.toMatch(/\b(shard|note|nullifier)s?\b|[A-Z]{3}-\d/i);
}

test("every screen fits 320 px and is accessible, in both languages and color schemes", async ({
  devnet,
  openPhone,
}) => {
  const [member, vendor] = await Promise.all([openPhone(), openPhone()]);
  await member.expectHeading("shardnote");
  await checkScreen(member.page, "welcome");
  await member.tapControl("Create a wallet");
  await member.expectHeading("Your recovery words");
  await checkScreen(member.page, "words");
  await member.tapControl("Back");
  await Promise.all([member.createWallet(), vendor.createWallet()]);
  const wageCode = await member.createStandingRequest("Bakery");
  await devnet.payWage(wageCode, "1250", "January wage");
  await vendor.createInvoice("12.50", "Beef noodles");
  await checkScreen(vendor.page, "invoice");
  await member.expectBalance("1,250.00");
  await member.scanScreen(vendor);
  await member.expectHeading("Confirm payment");
  await checkScreen(member.page, "confirm");
  await member.tapControl("Pay 12.51");
  await member.expectHeading("Settled");
  const paymentRoute = new URL(member.page.url()).hash.slice(2);
  await expect(vendor.page.getByText("It is in your balance.")).toBeVisible();
  await checkScreen(vendor.page, "paid");
  await member.setCameraImage(vendor);

  for (const [language, settingsTitle] of [
    ["English", "Settings"],
    ["简体中文", "设置"],
  ] as const) {
    await member.page.goto(`${devnet.url}#/settings`);
    await member.page.getByRole("combobox").selectOption(language);
    await member.expectHeading(settingsTitle);
    for (const route of [
      "",
      paymentRoute,
      "scan",
      "sell",
      "payers",
      `payer/${wageCode.slice(-6)}`,
      "check",
      "passphrase",
      "remove",
      "settings",
    ]) {
      await member.page.goto(`${devnet.url}#/${route}`);
      await checkScreen(member.page, route.split("/")[0] || "home");
    }
  }
  await member.tapControl("锁定钱包");
  await member.expectHeading("欢迎回来");
  await checkScreen(member.page, "unlock");
});
