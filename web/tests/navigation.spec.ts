import { expect } from "@playwright/test";
import { test } from "./fixtures";

test("Back stays within the setup, and a removal closes the wallet in every tab", async ({
  devnet,
  openPhone,
}) => {
  const phone = await openPhone();
  const notice = phone.page.getByRole("status");
  await phone.expectHeading("shardnote");
  await expect(notice).toBeHidden();
  await phone.tapControl("Create a wallet");
  await phone.tapControl("I have written them down");
  await phone.expectHeading("Check your words");
  await phone.page.goBack();
  await phone.expectHeading("Your recovery words");
  await phone.page.goBack();
  await expect(notice).toContainText("no wallet is saved on this phone");
  await phone.tapControl("Create a wallet");
  await phone.expectHeading("Your recovery words");
  await phone.page.reload();
  await expect(notice).toContainText("no wallet is saved on this phone");
  await expect.poll(() => phone.page.evaluate(() => history.state)).toBeNull();
  await phone.createWallet();

  const [openTab, lockedTab] = [phone.page, await phone.context.newPage()];
  await lockedTab.goto(devnet.url);
  await expect(lockedTab.getByLabel("Passphrase")).toBeVisible();
  phone.page = await phone.context.newPage();
  await phone.page.goto(`${devnet.url}#/remove`);
  await phone.page.getByLabel("I have my 24 recovery words").check();
  await phone.tapControl("Remove this wallet");
  for (const tab of [phone.page, openTab, lockedTab]) {
    await expect(tab.getByRole("button", { name: "Create a wallet" })).toBeVisible();
    await expect(tab.getByRole("status")).toBeHidden();
  }
});
