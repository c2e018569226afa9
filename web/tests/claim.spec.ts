import { writeFile } from "node:fs/promises";
import { join } from "node:path";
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
  await Promise.all([member.createWallet(), other.createWallet()]);
  await member.expectHeading("Claim code");
  await checkScreen(member.page, "claim");
  await member.tapControl("Add to my wallet");
  await member.expectHeading("Received 42.50");
  await member.expectBalance("42.50");

  await other.tapControl("Pay");
  await other.page.getByRole("textbox").fill(`Your code: ${link}`);
  await other.tapControl("Continue");
  await other.tapControl("Add to my wallet");
  await other.expectAlert("This code was used for another wallet");
});
