import { writeFile } from "node:fs/promises";
import { join } from "node:path";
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

  await member.prepareMove();
  expect(member.words).not.toEqual(stolenPhone.words);
  await checkScreen(member.page, "move-confirmation");
  await member.context.route("**/SubmitAndFollow", (route) => route.abort());
  await Promise.all([member.page.waitForRequest("**/SubmitAndFollow"), member.confirmMove()]);
  await member.expectHeading("Moving");
  await member.showHome();
  await expect.soft(member.page.getByText("Moving 89.99 from your old wallet.")).toBeVisible();
  await expect.soft(member.page.getByText("No payments yet")).toBeHidden();
  await member.page.goto(`${devnet.url}#/moved`);
  await member.page.reload();
  await member.context.unrouteAll();
  await member.unlockWallet();
  await member.expectResult("Moved 89.98", true);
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

  await test.step("the old wallet's screen names a forwarded wage", async () => {
    await member.page.goto(`${devnet.url}#/moved`);
    await expect.soft(member.history.filter({ hasText: /Bakery · Old code.*\+20.00/ })).toBeVisible();
  });

  await test.step("the export has the old wallet's payments, and then the new one's", async () => {
    await member.page.goto(`${devnet.url}#/settings`);
    const rows = (await member.downloadFile("Export history (CSV)")).trim().split("\r\n");
    const wages = rows
      .map((row) => row.split(",").slice(1, 6).join())
      .filter((row) => row.includes("Bakery"));
    expect
      .soft(wages)
      .toEqual([
        "Your old wallet · Received,Bakery,Wage,Settled,100.00",
        "Your old wallet · Received,Bakery,Old code,Settled,20.00",
        "Received,Bakery,New code,Settled,30.00",
      ]);
    expect(rows.at(-1)).toMatch(/,139.96$/);
  });

  await test.step("a locked wallet warns that its removal ends the forwarding", async () => {
    await member.page.reload();
    await member.tapControl("I forgot my passphrase");
    await expect.soft(member.page.getByText("will stop forwarding")).toBeVisible();
  });

  await stolenPhone.page.goto(`${devnet.url}#/remove`);
  await stolenPhone.page.getByLabel("I have my 24 recovery words").check();
  await stolenPhone.tapControl("Remove this wallet");
  await stolenPhone.restoreWallet(member.words.join(" "));
  await expect(stolenPhone.balance).toHaveText("139.96");
  await expect(stolenPhone.history.filter({ hasText: "Your old wallet" })).toHaveText([/\+19.99/, /\+89.98/]);
  await expect(stolenPhone.page.getByText("does not forward payments to the old codes")).toBeVisible();

  await test.step("a second move does not take the first one for a theft", async () => {
    await member.tapControl("Back");
    await member.unlockWallet(newPassphrase);
    await member.prepareMove();
    await member.confirmMove(newPassphrase);
    await expect(member.page.locator(".result.check")).toContainText(/Moved 139.9\d/);
    await expect(member.page.getByRole("button", { name: /^Bakery/ })).toHaveText([/Needs a new code/]);
  });
});

test("a thief's payment during a move is reported, and the old wallet still counts for proofs", async ({
  devnet,
  openPhone,
}) => {
  const [thief, member] = await Promise.all([openPhone(), openPhone()]);
  await thief.createFundedWallet("500");
  const oldCode = await thief.createStandingRequest("Bakery");
  await member.restoreWallet(thief.words.join(" "));
  await member.prepareMove();
  // The member's phone learns nothing between its confirmation screen and the move.
  await member.blockSyncs();
  await member.runFrozen(() => thief.payEmployer("450", "450.01"));
  await member.confirmMove();
  await member.expectHeading("Your old wallet");
  await member.context.unrouteAll();
  await expect.soft(member.page.getByRole("heading", { name: "450.00 left your old wallet" })).toBeVisible();
  await expect.soft(member.page.getByText("has moved 49.98 to your new words")).toBeVisible();
  await expect.soft(member.page.locator(".result.check")).toBeHidden();
  await checkScreen(member.page, "moved-after-theft");

  await test.step("a proof of a payment to the old wallet", async () => {
    const { id } = await devnet.runCommand<{ id: string }>(
      "wallet --dir employer send --amount 20 --memo Bread --allow-delay --to",
      oldCode,
    );
    await expect(async () => {
      const { disclosure } = await devnet.runCommand<{ disclosure: string }>(
        "wallet --dir employer disclose --id",
        id,
      );
      await member.page.goto(`${devnet.url}#/check/${disclosure}`);
    }).toPass();
    await expect.soft(member.page.getByRole("heading", { name: "Paid to your old wallet" })).toBeVisible();
  });

  await test.step("one proof of income has the wages of both wallets", async () => {
    const newCode = await member.createStandingRequest("Bakery");
    await devnet.payWage(newCode, "30", "June");
    const files = [join(devnet.directory, "old-wages"), join(devnet.directory, "new-wages")];
    for (const [index, code] of [oldCode, newCode].entries()) {
      const command = `wallet --dir employer confirm-payments --output ${files[index]} --to`;
      await expect(() => devnet.runCommand(command, code)).toPass();
    }
    await member.page.goto(`${devnet.url}#/income`);
    await member.page.getByLabel("Confirmation from your employer").setInputFiles(files);
    await expect(member.page.getByRole("checkbox", { name: "Wage" })).toBeVisible();
    for (const name of ["Wage", "June"]) await member.page.getByRole("checkbox", { name }).check();
    await member.page.getByLabel("Text from your landlord").fill("Flat 4");
    await writeFile(join(devnet.directory, "joint-proof"), await member.downloadFile("Save the proof"));
    const { identity } = await devnet.runCommand<{ identity: string }>("wallet --dir employer identity");
    const command = `verify-income joint-proof --network net/network.toml --payer ${identity} --challenge`;
    expect(await devnet.runCommand(command, "Flat 4")).toMatchObject({ total: "530.00" });
  });
});

test("the victim of a thief's move learns what to do, who needs a new code, and each later loss", async ({
  devnet,
  openPhone,
}) => {
  const [thief, member] = await Promise.all([openPhone(), openPhone()]);
  await thief.createWallet();
  const oldCode = await thief.createStandingRequest("Acme Farm");
  await devnet.payWage(oldCode, "100", "January wage");
  // A payment of this phone would back up the payer's name, so a restored one makes the thief's move.
  const oldPhrase = thief.words.join(" ");
  await thief.page.goto(`${devnet.url}#/remove`);
  await thief.page.getByLabel("I have my 24 recovery words").check();
  await thief.tapControl("Remove this wallet");
  await thief.restoreWallet(oldPhrase);
  await thief.expectBalance("100.00");
  await thief.prepareMove();
  await thief.confirmMove();
  await thief.expectHeading("Moved 99.99");

  await member.restoreWallet(oldPhrase);
  await expect.soft(member.page.getByRole("alert")).toContainText("If you did not, a thief has your words");
  await expect.soft(member.history.first()).toHaveText(/^Moved to other recovery words.*−100.00/);
  await member.page.goto(`${devnet.url}#/payer/${oldCode.slice(-6)}`);
  await expect.soft(member.page.getByRole("alert")).toContainText("give your employers new codes");
  await expect.soft(member.page.getByRole("button", { name: "Share the code" })).toBeHidden();

  await member.prepareMove();
  await member.confirmMove();
  await expect.soft(member.page.getByRole("heading", { name: "99.99 left your old wallet" })).toBeVisible();
  const payerRow = member.page.getByRole("button", { name: /^Payer 1/ });
  await expect(payerRow).toHaveText(/Needs a new code.*Last paid 100.00.*January wage/);
  await payerRow.click();
  await checkScreen(member.page, "old-payer");
  await member.submitForm({ "Payer's name": "Acme" }, "Create a code");
  await member.expectHeading("Payment code");
  await member.page.goto(`${devnet.url}#/moved`);
  await expect(member.page.getByRole("button", { name: /^Acme\s*New code created/ })).toBeVisible();
  await member.showHome();
  await expect(member.page.getByText("Another phone has taken")).toBeHidden();

  await test.step("the thief forwards a wage while the member's wallet is locked", async () => {
    await member.page.reload();
    await devnet.payWage(oldCode, "800", "February wage");
    await thief.page.goto(`${devnet.url}#/moved`);
    await thief.page.reload();
    await thief.unlockWallet();
    await thief.expectHeading("Moved 899.98");
    await member.unlockWallet();
    await expect(member.page.getByText("Another phone has taken 899.98 in all")).toBeVisible();
    await member.tapControl("Your old wallet");
    await expect(member.history.filter({ hasText: "Moved to other" })).toHaveText([/−799.99/, /−99.99/]);
    await expect(member.history.filter({ hasText: /^Acme · February wage/ })).toBeVisible();
  });
});

test("a member who has lost the phone of an unfinished move ends it, and pays again", async ({
  devnet,
  openPhone,
}) => {
  const [lostPhone, member] = await Promise.all([openPhone(), openPhone()]);
  await lostPhone.createFundedWallet("100");
  await lostPhone.payEmployer("10", "10.01");
  await lostPhone.prepareMove();
  // The first transaction forwards the money. The second would record the old wallet's payments.
  let firstBody: Buffer | null | undefined;
  const isSecondBlocked = new Promise((resolve) => {
    void lostPhone.context.route("**/SubmitAndFollow", (route) => {
      const body = route.request().postDataBuffer() ?? Buffer.of();
      firstBody ??= body;
      return body.equals(firstBody) ? route.continue() : resolve(route.abort());
    });
  });
  await lostPhone.confirmMove();
  await isSecondBlocked;
  await lostPhone.page.goto("about:blank");

  await member.restoreWallet(lostPhone.words.join(" "));
  await member.expectBalance("89.98");
  const { uri } = await devnet.runCommand<{ uri: string }>("wallet --dir employer request --amount 5");
  await member.page.goto(`${devnet.url}#/pay/${uri}`);
  await member.expectAlert("The move from your old wallet has not ended.");
  await member.tapControl(/^I no longer have that phone/);
  await member.expectAlert("The move has ended.");
  await member.tapControl("Try again");
  await member.tapControl("Pay 5.01");
  await member.expectHeading("Settled");
});
