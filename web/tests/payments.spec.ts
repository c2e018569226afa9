import { setTimeout as sleep } from "node:timers/promises";
import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { checkScreen } from "./layout";

const REFUND_TIMEOUT_EPOCH_COUNT = 10;
const MARKUP_MEMO = "=1+1 <b>面条</b>";

for (const isOperatorDown of [false, true]) {
  test(`a wage is spent across shards, spent again and restored${isOperatorDown ? ", with an operator down" : ""}`, async ({
    devnet,
    openPhone,
  }) => {
    const [member, vendor, newPhone] = await Promise.all([openPhone(), openPhone(), openPhone()]);
    await Promise.all([member.createWallet(1), vendor.createWallet(0)]);
    const wageRequest = await member.createStandingRequest("Bakery");
    await expect.poll(() => member.entryGatewayUrl).toBeDefined();
    const gatewayUrl = member.entryGatewayUrl as string;
    const gatewayName = `gateway-${devnet.gatewayUrls.indexOf(gatewayUrl)}`;
    if (isOperatorDown) await devnet.signalProcesses(gatewayName, "SIGKILL");

    await devnet.payWage(wageRequest, "1250", "January wage");
    await member.expectBalance("1,250.00");

    await vendor.createInvoice("12,5", MARKUP_MEMO);
    await member.scanScreen(vendor);
    await expect(member.page.getByRole("definition")).toHaveText([MARKUP_MEMO, /^…\w+$/, "0.01", "12.51"]);
    await member.tapControl("Pay 12.51");
    await vendor.expectHeading("Paid");
    await expect(vendor.page.getByRole("region", { name: "Today's sales" })).toContainText("1 payment12.50");

    const supplies = await devnet.runCommand<{ id: string; uri: string }>(
      "wallet --dir employer request --amount 12.49",
    );
    await vendor.showHome();
    await vendor.tapControl("Pay");
    await vendor.submitForm(
      { "Or paste a link or payment code": `请付款${supplies.uri}, thanks!` },
      "Continue",
    );
    await vendor.tapControl("Pay 12.50");
    await vendor.expectHeading("Settled");
    await vendor.expectBalance("0.00");
    await expect
      .poll(() => devnet.runCommand("wallet --dir employer requests --id", supplies.id))
      .toMatchObject({ requests: [{ status: "paid" }] });

    await member.tapControl("Proof of payment");
    const proof = await member.page.getByRole("textbox", { name: "Proof of payment" }).inputValue();
    expect(await devnet.runCommand("verify-disclosure --network net/network.toml", proof)).toMatchObject({
      amount: "12.50",
      memo: MARKUP_MEMO,
    });

    await vendor.scanScreen(member);
    await vendor.expectResult("Paid to you", true);
    if (!isOperatorDown)
      await Promise.all([checkScreen(member.page, "proof"), checkScreen(vendor.page, "checked")]);
    await expect(vendor.page.getByRole("definition").first()).toHaveText(MARKUP_MEMO);
    const proofLink = await member.copySharedText("Share the proof");
    await member.page.goto(proofLink);
    await member.expectHeading("Not paid to you");
    await newPhone.tapControl("Check a proof");
    await newPhone.submitForm({ "Or paste a link or proof": proof.slice(0, -1) }, "Continue");
    await newPhone.expectAlert("This is not a complete proof.");
    await newPhone.page.goto(proofLink);
    await newPhone.expectResult("Valid proof", false);
    await newPhone.tapControl("Back");

    await member.expectBalance("1,237.49");
    await expect(member.history).toHaveText([
      /<b>面条<\/b>.*−12.51Settled/,
      /January wage.*\+1,250.00Settled/,
    ]);
    await newPhone.restoreWallet(
      member.words.map((word, index) => `${index + 1}. ${word.toUpperCase()}`).join("\n"),
    );
    await expect(newPhone.balance).toHaveText("1,237.49");
    await expect(newPhone.history).toHaveText(await member.history.allTextContents());

    if (isOperatorDown) {
      expect(member.entryGatewayUrl).not.toBe(gatewayUrl);
      await devnet.runCommand("devnet up --dir net");
    }
  });
}

test("a payment is made once despite a double tap, a reload, a second tab or a closed browser", async ({
  devnet,
  openPhone,
}) => {
  const [member, vendor] = await Promise.all([openPhone(), openPhone()]);
  await Promise.all([member.createWallet(), vendor.createWallet()]);
  await devnet.payWage(await member.createStandingRequest("Bakery"), "100", "Wage");
  await member.expectBalance("100.00");
  // A standing request accepts any number of payments, so only the payer's wallet prevents a second one.
  const standingLink = `${devnet.url}#/pay/${await vendor.createStandingRequest("Tenant")}`;
  const reviewPayment = async (amount: string) => {
    await member.page.goto(standingLink);
    await member.submitForm({ Amount: amount }, "Continue");
    await member.expectHeading("Confirm payment");
  };

  await test.step("a double tap, and a reload", async () => {
    await reviewPayment("1");
    await member.page.getByRole("button", { name: "Pay 1.01" }).dblclick();
    await member.expectHeading("Payment");
    await member.page.reload();
    await member.unlockWallet();
    await member.expectHeading("Settled");
  });

  await test.step("a second tab before the transaction exists", async () => {
    await member.page.goto(standingLink);
    await member.page.evaluate(() => caches.delete("proving-keys"));
    await member.context.route("**/GetProvingKey", () => {});
    await member.page.reload();
    await member.unlockWallet();
    await member.submitForm({ Amount: "2" }, "Continue");
    await member.tapControl("Pay 2.01");
    await member.expectHeading("Pending");
    const firstTab = member.page;
    await member.context.route("**/GetProvingKey", (route) => route.continue());
    member.page = await member.context.newPage();
    await member.page.goto(firstTab.url());
    await member.unlockWallet();
    await expect(firstTab.getByRole("alert")).toHaveText("The wallet was opened in another tab.");
    await member.expectHeading("Settled");
  });

  await test.step("a closed browser after the transaction is stored, but before a gateway has it", async () => {
    await vendor.createInvoice("4", "Rent");
    const invoiceLink = await vendor.copySharedText("Share a link");
    await member.context.route("**/SubmitAndFollow", (route) => route.abort());
    await member.page.goto(invoiceLink);
    await Promise.all([member.page.waitForRequest("**/SubmitAndFollow"), member.tapControl("Pay 4.01")]);
    // Playwright skips route handlers after `close`, and Chromium then sends the paused request.
    await member.context.setOffline(true);
    await member.page.goto("about:blank");
    await member.context.close();
    await expect(vendor.page.getByText("Waiting for payment")).toBeVisible();
    await member.startBrowser();
    await member.unlockWallet();
    await vendor.expectHeading("Paid");
    await member.showHome();
    await expect(member.history.first()).toHaveText(/−4.01Settled/);
    await member.page.goto(invoiceLink);
    await member.expectAlert("You have already paid this request.");
  });

  await member.expectBalance("92.97");
  await expect(member.history).toHaveText([
    /−4.01Settled/,
    /−2.01Settled/,
    /−1.01Settled/,
    /\+100.00Settled/,
  ]);
  await vendor.expectBalance("7.00");

  await test.step("the payee spends all three payments at once, which needs the sweep circuit", async () => {
    await member.createInvoice("6.99", "Deposit");
    await vendor.scanScreen(member);
    await vendor.tapControl("Pay 7.00");
    await member.expectHeading("Paid");
  });
});

test("a payment that is refunded while the browser is closed is not made again", async ({
  devnet,
  openPhone,
}) => {
  const member = await openPhone();
  await member.createWallet(1);
  await devnet.payWage(await member.createStandingRequest("Bakery"), "100", "Wage");
  await member.expectBalance("100.00");
  const { uri } = await devnet.runCommand<{ uri: string }>("wallet --dir employer request --amount 30");
  await member.context.route("**/SubmitAndFollow", (route) => route.abort());
  await member.page.goto(`${devnet.url}#/pay/${uri}`);
  const [submission] = await Promise.all([
    member.page.waitForRequest("**/SubmitAndFollow"),
    member.tapControl("Pay 30.01"),
  ]);
  // Playwright skips route handlers after `close`, and Chromium then sends the paused request.
  await member.context.setOffline(true);
  await member.page.goto("about:blank");
  await member.context.close();

  // The browser's request arrives late, when the payee's shard has stopped.
  await devnet.signalProcesses("shard-0-", "SIGKILL");
  await sleep((REFUND_TIMEOUT_EPOCH_COUNT + 3) * devnet.epochMs);
  const body = new Uint8Array(submission.postDataBuffer() ?? []);
  await (
    await fetch(submission.url(), { method: "POST", headers: submission.headers(), body })
  ).arrayBuffer();
  await devnet.runCommand("devnet up --dir net");

  await member.startBrowser();
  await member.unlockWallet();
  await member.expectBalance("99.99");
  // A repeated payment would precede this one, because a light wallet has one transaction at a time.
  const next = await devnet.runCommand<{ uri: string }>("wallet --dir employer request --amount 99.98");
  await member.page.goto(`${devnet.url}#/pay/${next.uri}`);
  await member.tapControl("Pay 99.99");
  await member.expectHeading("Settled");
  await member.expectBalance("0.00");
  await expect(member.history).toHaveText([/−99.99Settled/, /−0.01Not delivered/, /\+100.00Settled/]);
});
