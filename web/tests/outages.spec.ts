import { setTimeout as sleep } from "node:timers/promises";
import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { checkScreen } from "./layout";

/** Longer than every timeout of a gateway, and than the lifetime of an early proof. */
const FREEZE_EPOCH_COUNT = 11;

test("a lost connection is shown with a retry, and the payment is then made once", async ({
  devnet,
  openPhone,
}) => {
  const [member, vendor] = await Promise.all([openPhone(), openPhone()]);
  await Promise.all([member.createFundedWallet("100"), vendor.createWallet()]);
  await vendor.createInvoice("5", "Tea");
  const link = await vendor.copySharedText("Share a link");
  const notice = member.page.getByRole("status");

  await test.step("offline before the confirmation", async () => {
    await member.context.setOffline(true);
    await expect(notice).toContainText("You are offline.");
    await checkScreen(member.page, "offline");
    await member.page.goto(link);
    await member.expectAlert("The network cannot be reached.");
    await member.context.setOffline(false);
    await member.tapControl("Try again");
    await member.expectHeading("Confirm payment");
  });

  await test.step("gateways that never answer, although the device is online", async () => {
    await member.context.route("**/SubmitAndFollow", () => {});
    await member.tapControl("Pay 5.01");
    await devnet.signalProcesses("gateway-", "SIGSTOP");
    try {
      for (const { page } of [member, vendor]) {
        await expect(page.getByRole("status")).toContainText(/longer than usual|network does not answer/);
        await expect(page.getByRole("button", { name: "Try again" })).toBeVisible();
      }
    } finally {
      await devnet.signalProcesses("gateway-", "SIGCONT");
    }
    await member.context.route("**/SubmitAndFollow", (route) => route.continue());
    await member.expectHeading("Settled");
    await vendor.expectHeading("Paid");
  });

  await member.expectBalance("94.99");
  await expect(notice).toBeHidden();
  await expect(async () => {
    await member.tapControl("Refresh");
    await expect(member.page.getByText("Updated just now")).toBeVisible({ timeout: 3000 });
  }).toPass();
  await member.page.clock.setFixedTime(Date.now() + 10 * 60_000);
  await member.blockSyncs();
  await expect(member.page.getByText(/Updated \d+ minutes ago/)).toBeVisible();
});

test("a page that is frozen in mid-payment pays once", async ({ devnet, openPhone }) => {
  const [member, vendor] = await Promise.all([openPhone(), openPhone()]);
  await Promise.all([member.createFundedWallet("100"), vendor.createWallet()]);
  // A standing request accepts any number of payments, so only the payer's wallet prevents a second one.
  const link = `${devnet.url}#/pay/${await vendor.createStandingRequest("Tenant")}`;
  const freeze = () => sleep(FREEZE_EPOCH_COUNT * devnet.epochMs);

  await test.step("after Pay, before a gateway has the transaction", async () => {
    await member.context.route("**/SubmitAndFollow", (route) => route.abort());
    await member.page.goto(link);
    await member.submitForm({ Amount: "1" }, "Continue");
    await Promise.all([member.page.waitForRequest("**/SubmitAndFollow"), member.tapControl("Pay 1.01")]);
    await member.runFrozen(freeze);
    await member.context.unrouteAll();
    await member.expectHeading("Settled");
  });

  await test.step("while the payment settles", async () => {
    await member.page.goto(link);
    await member.submitForm({ Amount: "2" }, "Continue");
    await Promise.all([member.page.waitForResponse("**/SubmitAndFollow"), member.tapControl("Pay 2.01")]);
    await member.runFrozen(() => Promise.all([freeze(), vendor.expectBalance("3.00")]));
    await member.expectHeading("Settled");
  });

  // A repeated payment would precede this one, because a light wallet has one transaction at a time.
  await member.payEmployer("96.97", "96.98");
  await member.expectBalance("0.00");
  await expect(member.history).toHaveText([
    /−96.98Settled/,
    /−2.01Settled/,
    /−1.01Settled/,
    /\+100.00Settled/,
  ]);
});

test("a payment whose transaction has failed stays one pending row until it is paid", async ({
  devnet,
  openPhone,
}) => {
  const [member, otherPhone] = await Promise.all([openPhone(), openPhone()]);
  await member.createFundedWallet("100");
  await otherPhone.restoreWallet(member.words.join(" "));
  const { uri } = await devnet.runCommand<{ uri: string }>(
    "wallet --dir employer request --amount 3.33 --memo Tea",
  );
  await member.context.route("**/SubmitAndFollow", (route) => route.abort());
  await member.page.goto(`${devnet.url}#/pay/${uri}`);
  await Promise.all([member.page.waitForRequest("**/SubmitAndFollow"), member.tapControl("Pay 3.34")]);
  await member.showHome();

  // The other phone spends the transaction's input. Without its key, the wallet cannot prove another one.
  await member.page.reload();
  await member.page.evaluate(() => caches.delete("proving-keys"));
  await member.context.route("**/GetProvingKey", () => {});
  await otherPhone.payEmployer("10", "10.01");
  await member.unlockWallet();
  await expect(member.history.filter({ hasText: "−10.01" })).toBeVisible();
  await expect.soft(member.history.filter({ hasText: "Tea" })).toHaveText([/−3.34Pending/]);
  await expect(member.balance).toHaveText("86.65");

  await member.tapControl(/^Tea/);
  await member.context.route("**/{GetProvingKey,SubmitAndFollow}", (route) => route.continue());
  await member.page.reload();
  await member.unlockWallet();
  await member.expectHeading("Settled");
  await member.expectBalance("86.65");
  await expect(member.history.filter({ hasText: "Tea" })).toHaveText([/−3.34Settled/]);
});

test("a confirmed payment continues after a reload while no sync succeeds", async ({ devnet, openPhone }) => {
  const member = await openPhone();
  await member.createFundedWallet("100");
  const { uri } = await devnet.runCommand<{ uri: string }>("wallet --dir employer request --amount 5");
  await member.context.route("**/SubmitAndFollow", (route) => route.abort());
  await member.context.route("**/GetProvingKey", () => {});
  await member.page.goto(`${devnet.url}#/pay/${uri}`);
  await member.page.evaluate(() => caches.delete("proving-keys"));
  await member.page.reload();
  await member.unlockWallet();
  await member.tapControl("Pay 5.01");
  await member.expectHeading("Pending");

  // The order has no transaction yet, and must outlast a start without any gateway.
  const isGateway = ({ origin }: URL) => devnet.gatewayUrls.includes(origin);
  await member.page.reload();
  await member.context.unrouteAll();
  await member.context.route(isGateway, (route) => route.abort());
  await member.unlockWallet();
  await sleep(FREEZE_EPOCH_COUNT * devnet.epochMs);
  await member.expectHeading("Pending");

  await member.context.route(isGateway, (route) =>
    /\/(Query|GetManifest|GetSegment|StreamSegments)$/.test(route.request().url())
      ? route.abort()
      : route.continue(),
  );
  await member.expectHeading("Settled");
  await member.expectBalance("94.99");
});

test("a notice blames the cooperative's network for its outages, and not the phone", async ({
  devnet,
  openPhone,
}) => {
  const member = await openPhone();
  await member.createFundedWallet("100", 1);
  const expectNotice = (text: string) =>
    expect(async () => {
      await member.tapControl("Refresh");
      await expect(member.page.getByRole("status")).toContainText(text, { timeout: 3000 });
    }).toPass({ timeout: 120_000 });

  await test.step("no gateway answers, and then only some requests fail", async () => {
    await member.context.route(
      ({ origin }) => devnet.gatewayUrls.includes(origin),
      (route) => route.abort(),
    );
    await expectNotice("The cooperative's network does not answer.");
    await member.context.unrouteAll();
    await member.context.route(/\/(Query|GetSegment|StreamSegments)$/, (route) => route.abort());
    await devnet.payWage(await member.createStandingRequest("Bakery"), "1", "Bonus");
    await member.showHome();
    await expectNotice("Your connection works, but part of the cooperative's network");
    await member.context.unrouteAll();
    await member.expectBalance("101.00");
  });

  await test.step("the payee's shard stops during a payment", async () => {
    const { uri } = await devnet.runCommand<{ uri: string }>("wallet --dir employer request --amount 3");
    await member.context.route("**/SubmitAndFollow", (route) => route.abort());
    await member.page.goto(`${devnet.url}#/pay/${uri}`);
    await Promise.all([member.page.waitForRequest("**/SubmitAndFollow"), member.tapControl("Pay 3.01")]);
    await member.showHome();
    await devnet.signalProcesses("shard-0-", "SIGSTOP");
    try {
      await expectNotice("Part of the cooperative's network is delayed");
    } finally {
      await devnet.signalProcesses("shard-0-", "SIGCONT");
    }
    // The next test needs a shard that has caught up.
    await devnet.payWage(await member.createStandingRequest("Bakery"), "1", "Bonus");
  });
});
