import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { checkScreen } from "./layout";

test("a vendor finds an unpaid invoice again, sees it expire, and is told of a second payment", async ({
  devnet,
  openPhone,
}) => {
  const [vendor, customer] = await Promise.all([openPhone(), openPhone()]);
  await Promise.all([vendor.createWallet(), customer.createFundedWallet("100")]);
  await vendor.createInvoice("5", "Tea");
  const link = await vendor.copySharedText("Share a link");

  await test.step("without a sync, an invoice expires on the screen", async () => {
    await vendor.blockSyncs();
    await vendor.tapControl("Next sale");
    // A lifetime of 2 s. Any render would undo an earlier change of the option.
    await vendor.page.evaluate(() => {
      const shortenLifetime = () => document.querySelector("option")?.setAttribute("value", "2");
      addEventListener("submit", shortenLifetime, { capture: true, once: true });
    });
    await vendor.submitForm({ Amount: "3", "Message (optional)": "Bun" }, "Show QR code");
    await vendor.expectHeading("Expired");
    await expect(vendor.page.getByText("Waiting for payment")).toBeHidden();
    await vendor.context.unrouteAll();
  });

  await test.step("both invoices are listed after a reload", async () => {
    await vendor.tapControl("Next sale");
    await vendor.page.reload();
    await vendor.unlockWallet();
    await expect(vendor.history).toHaveText([/BunExpired3.00/, /TeaValid until.*5.00/]);
    await vendor.tapControl(/^Tea/);
    expect(await vendor.copySharedText("Share a link")).toBe(link);
  });

  await customer.page.goto(link);
  await customer.tapControl("Pay 5.01");
  await vendor.expectHeading("Paid");
  await devnet.runCommand(
    "wallet --dir employer send --allow-delay --to",
    decodeURIComponent(link.split("/pay/")[1] ?? ""),
  );
  await vendor.expectHeading("Paid 2 times");
  await checkScreen(vendor.page, "paid-twice");
  await vendor.tapControl("Next sale");
  await expect(vendor.history).toHaveText([/Bun/]);
  await vendor.expectAlert("Someone paid 5.00 to a request that was already paid.");
  await checkScreen(vendor.page, "sell-with-notices");
  await vendor.tapControl("Show the payment");
  await vendor.expectHeading("Paid again");
  await vendor.showHome();
  await expect(vendor.history).toHaveText([/\+5.00Paid again/, /\+5.00Settled/]);
  await expect(vendor.page.getByRole("alert")).toBeHidden();

  await test.step("the list states its age, and a refresh finds the payment of an unwatched invoice", async () => {
    await vendor.createInvoice("5.50", "Soup");
    const soupLink = await vendor.copySharedText("Share a link");
    await vendor.tapControl("Next sale");
    await vendor.createInvoice("2.20", "Rice");
    await vendor.tapControl("Next sale");
    await expect(vendor.page.getByText(/^Updated /)).toBeVisible();
    await customer.page.goto(soupLink);
    await customer.tapControl("Pay 5.51");
    await customer.expectHeading("Settled");
    await expect(async () => {
      await vendor.tapControl("Refresh");
      await expect(vendor.history).toHaveText([/Rice/, /Bun/], { timeout: 3000 });
    }).toPass();
    await expect(vendor.page.getByRole("region", { name: "Today's sales" })).toContainText("3 payments15.50");
  });
});

test("a sale needs no sync, and its refunds reach the customer", async ({ openPhone }) => {
  const [vendor, customer] = await Promise.all([openPhone(), openPhone()]);
  await Promise.all([vendor.createWallet(), customer.createFundedWallet("100")]);
  for (const phone of [vendor, customer]) {
    await phone.blockSyncs();
    await phone.page.reload();
    await phone.unlockWallet();
  }
  await expect(customer.balance).toHaveText("100.00");
  await vendor.createInvoice("5", "Tea");
  await customer.scanScreen(vendor);
  await customer.tapControl("Pay 5.01");
  await vendor.expectHeading("Paid");
  await customer.expectHeading("Settled");
  const receipt = await customer.page.getByText(/^R-/).innerText();
  await expect(vendor.page.getByText(receipt)).toBeVisible();
  for (const phone of [vendor, customer]) await phone.context.unrouteAll();

  await test.step("the vendor returns two equal parts, and no more than the rest", async () => {
    const reviewRefund = async (amount: string) => {
      await vendor.showHome();
      await vendor.tapControl(/^Tea/);
      await vendor.tapControl("Refund");
      await vendor.submitForm({ Amount: amount }, "Continue");
    };
    for (const isSecond of [false, true]) {
      await reviewRefund("2");
      if (isSecond) await vendor.page.getByLabel("already been refunded once").check();
      await vendor.tapControl("Pay 2.01");
      await vendor.expectHeading("Settled");
    }
    await reviewRefund("1.01");
    await vendor.expectAlert("That is more than is left of this sale.");
    await checkScreen(vendor.page, "refund");
    await customer.expectBalance("98.99");
    await expect(customer.history).toHaveText([/^Refund.*\+2.00/, /^Refund.*\+2.00/, /^Tea/, /Wage/]);
  });

  await test.step("the total, the sale and its proof show the refunds", async () => {
    await customer.tapControl(/^Tea/);
    await vendor.page.goto(await customer.copyProofLink());
    await expect.soft(vendor.page.getByRole("heading", { name: "Refunded 4.00" })).toBeVisible();
    await expect.soft(vendor.page.locator(".result.check")).toBeHidden();
    await vendor.showHome();
    await expect.soft(vendor.history.last()).toHaveText(/^Tea.*\+5.00Refunded 4.00/);
    await vendor.tapControl("Get paid");
    const total = vendor.page.getByRole("region", { name: "Today's sales" });
    await expect.soft(total).toContainText("1 payment · Refunded 4.001.00");
    await customer.showHome();
  });

  await test.step("a locked wallet checks a proof only once it is open", async () => {
    await customer.tapControl(/^Tea/);
    await customer.page.goto(await customer.copyProofLink());
    await customer.page.reload();
    await expect(customer.page.getByRole("heading", { level: 1 })).toHaveText("Welcome back");
    await customer.unlockWallet();
    await customer.expectResult("Not paid to you", false);
    await customer.showHome();
  });

  await test.step("a customer can decline the return address", async () => {
    await customer.tapControl("Settings");
    await customer.page.getByLabel("Let shops refund me").uncheck();
    await vendor.showHome();
    await vendor.createInvoice("3", "Bun");
    await customer.showHome();
    await customer.scanScreen(vendor);
    await customer.tapControl("Pay 3.01");
    await vendor.expectHeading("Paid");
    await vendor.showHome();
    await vendor.tapControl(/^Bun/);
    await vendor.expectHeading("Sale");
    await expect(vendor.page.getByRole("link", { name: "Refund" })).toBeHidden();
  });
});
