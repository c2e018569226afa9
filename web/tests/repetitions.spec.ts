import { expect, type Page } from "@playwright/test";
import { test } from "./fixtures";

/** Taps the button `name` in the moment in which it appears, as the second tap of a double tap does. */
async function tapOnAppearance(page: Page, name: string): Promise<void> {
  await page.evaluate((expectedName) => {
    const observer = new MutationObserver(() => {
      const buttons = [...document.querySelectorAll("button")];
      const button = buttons.find((candidate) => candidate.textContent === expectedName);
      button?.click();
      if (button) observer.disconnect();
    });
    observer.observe(document.body, { childList: true, subtree: true });
  }, name);
}

test("a second tap, a reload and a second tab repeat no payment", async ({ devnet, openPhone }) => {
  const member = await openPhone();
  await member.createWallet();
  await devnet.payWage(await member.createStandingRequest("Bakery"), "100", "wage");
  await member.expectBalance("100.00");

  await tapOnAppearance(member.page, "Next sale");
  await member.createInvoice("5", "tea");

  const { address } = await devnet.runCommand<{ address: string }>("wallet --dir employer address");
  await member.showHome();
  await member.tapControl("Pay");
  await member.submitForm({ "Or paste a link or payment code": address }, "Continue");
  await expect(member.page.getByLabel("Amount", { exact: true })).toBeVisible();
  const formUrl = member.page.url();
  await tapOnAppearance(member.page, "Pay 7.01");
  await member.submitForm({ Amount: "7" }, "Continue");
  await member.tapControl("Pay 7.01");
  await member.expectHeading("Payment");

  member.page = await member.context.newPage();
  await member.page.goto(formUrl);
  await member.unlockWallet();
  const earlierPayments = member.page.getByRole("region", { name: "You have already paid this code" });
  await expect(earlierPayments.getByRole("listitem")).toHaveText([/−7.01Settled/]);
  await member.submitForm({ Amount: "7" }, "Continue");
  await member.tapControl("Pay 7.01");
  await member.expectHeading("Confirm payment");
  await member.page.getByLabel("Pay it again").check();
  await member.tapControl("Pay 7.01");
  await member.expectHeading("Settled");
  await member.expectBalance("85.98");
});
