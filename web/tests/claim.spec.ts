import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { checkScreen } from "./layout";

test("a link creates a wallet with its opening balance, and its code pays once", async ({
  devnet,
  openPhone,
}) => {
  await writeFile(join(devnet.directory, "balances.csv"), "reference,amount\nM-1,42.50\n");
  await devnet.runCommand("wallet --dir employer claims fund balances.csv --total 42.50");
  const { link } = await devnet.runCommand<{ link: string }>(
    "wallet --dir employer claims show M-1 --web-wallet",
    devnet.url,
  );
  const [member, other] = await Promise.all([openPhone(), openPhone()]);
  await member.page.goto(link);
  await expect
    .soft(member.page.getByText("Create or restore a wallet to use your claim code."))
    .toBeVisible();
  await Promise.all([member.createWallet(), other.createWallet()]);
  await member.expectHeading("Claim code");
  await checkScreen(member.page, "claim");
  await member.runWithoutResponses(async () => {
    await member.tapControl("Add to my wallet");
    await expect.soft(member.page.getByText("taking longer than usual").first()).toBeVisible();
  });
  await member.expectResult("Received 42.50", true);
  await member.expectBalance("42.50");

  await test.step("the code is no payer, also in Chinese", async () => {
    await expect.soft(member.history).toHaveText([/^Claim code.*\+42.50/]);
    await member.createStandingRequest("Bakery");
    await member.tapControl("Back");
    await expect.soft(member.history).toHaveText(["Bakery"]);
    await member.page.goto(`${devnet.url}#/settings`);
    await member.page.getByRole("combobox").selectOption("简体中文");
    expect.soft(await member.downloadFile("导出账单（CSV）")).toContain(",领取码,,,已到账,42.50,");
    await member.page.getByRole("combobox").selectOption("English");
  });

  await test.step("a second use adds nothing, and a damaged code cannot be used", async () => {
    await member.page.goto(link);
    await member.tapControl("Add to my wallet");
    await expect.soft(member.page.getByRole("heading", { name: "Nothing added" })).toBeVisible();
    await expect.soft(member.page.locator(".result.check")).toBeHidden();
    await member.page.goto(link.slice(0, -3));
    await expect.soft(member.page.getByRole("alert")).toContainText("not a complete claim code");
    await expect.soft(member.page.getByRole("button", { name: "Add to my wallet" })).toBeHidden();
  });

  await other.tapControl("Pay");
  await other.page.getByRole("textbox").fill(`Your code: ${link}`);
  await other.tapControl("Continue");
  await other.tapControl("Add to my wallet");
  await other.expectAlert("This code was used for another wallet");
  await expect(other.page.getByRole("button", { name: "Add to my wallet" })).toBeHidden();
});
