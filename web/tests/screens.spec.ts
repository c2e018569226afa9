import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { checkScreen } from "./layout";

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

  const routes = [
    "",
    paymentRoute,
    "scan",
    "sell",
    "payers",
    `payer/${wageCode.slice(-6)}`,
    "check",
    "check-income",
    "income",
    "move",
    "passphrase",
    "remove",
    "settings",
  ];
  for (const route of routes) {
    await member.page.goto(`${devnet.url}#/${route}`);
    await checkScreen(member.page, route.split("/")[0] || "home");
  }
  await member.page.getByRole("combobox").selectOption("简体中文");
  await member.tapControl("锁定钱包");
  await member.expectHeading("欢迎回来");
  await checkScreen(member.page, "unlock");
});
