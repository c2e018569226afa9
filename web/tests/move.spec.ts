import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { checkScreen } from "./layout";
import { PASSPHRASE } from "./phone";

test("after a theft the money moves to new words, across a reload, and so does a later wage", async ({
  devnet,
  openPhone,
}) => {
  const [stolenPhone, member] = await Promise.all([openPhone(), openPhone()]);
  await stolenPhone.createFundedWallet("100");
  const oldCode = await stolenPhone.createStandingRequest("Bakery");
  await stolenPhone.payEmployer("10", "10.01");
  await member.restoreWallet(stolenPhone.words.join(" "));

  await member.tapControl("Settings");
  await member.tapControl("My phone or words were stolen");
  await member.tapControl("Show my new words");
  await member.confirmWords();
  expect(member.words).not.toEqual(stolenPhone.words);
  await checkScreen(member.page, "move-confirmation");
  await member.context.route("**/SubmitAndFollow", (route) => route.abort());
  await Promise.all([
    member.page.waitForRequest("**/SubmitAndFollow"),
    member.submitForm({ Passphrase: PASSPHRASE }, "Move my money"),
  ]);
  await member.expectHeading("Moving");
  await member.page.reload();
  await member.context.unrouteAll();
  await member.unlockWallet();
  await member.expectHeading("Moved 89.98");
  await checkScreen(member.page, "moved");
  await stolenPhone.expectBalance("0.00");
  await stolenPhone.expectAlert("This wallet has moved to new recovery words");

  await member.showHome();
  await expect(member.page.getByText("1 payer still needs a new code.")).toBeVisible();
  await member.tapControl("Your old wallet");
  await member.tapControl(/^Bakery\s*Needs a new code/);
  const newCode = await member.page.getByRole("textbox", { name: "Payment code" }).inputValue();
  expect(newCode).not.toBe(oldCode);

  await member.page.goto(`${devnet.url}#/passphrase`);
  const newPassphrase = "another passphrase";
  const fields = { "New passphrase": newPassphrase, "Repeat the passphrase": newPassphrase };
  await member.submitForm({ "Current passphrase": PASSPHRASE, ...fields }, "Change passphrase");
  await member.expectHeading("Done");
  await member.showHome();
  await member.page.reload();
  await devnet.payWage(oldCode, "20", "Old code");
  await devnet.payWage(newCode, "30", "New code");
  await member.unlockWallet(newPassphrase);
  await member.expectHeading("Wallet");
  // Three fees: two forwardings, and the record of the old wallet's payments.
  await member.expectBalance("139.96");
  await expect(member.page.getByText("still needs a new code")).toBeHidden();

  await stolenPhone.page.goto(`${devnet.url}#/remove`);
  await stolenPhone.page.getByLabel("I have my 24 recovery words").check();
  await stolenPhone.tapControl("Remove this wallet");
  await stolenPhone.restoreWallet(member.words.join(" "));
  await expect(stolenPhone.balance).toHaveText("139.96");
  await expect(stolenPhone.history.filter({ hasText: "Your old wallet" })).toHaveText([/\+19.99/, /\+89.98/]);
});
