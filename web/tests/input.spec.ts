import { test } from "./fixtures";

test("bad input gets a message that names the cause", async ({ devnet, openPhone }) => {
  const phone = await openPhone();
  await phone.tapControl("Restore a wallet");
  for (const [phrase, message] of [
    ["zoo zoo zoo", "you entered 3"],
    [`zoo zzz ${"zoo ".repeat(22)}`, "Word 2 is not a recovery word"],
    ["zoo ".repeat(24), "A word is wrong or out of order"],
    [`${"zoo ".repeat(23)}vote`, "business wallet"],
  ] as const) {
    await phone.submitForm({ "Recovery words": phrase }, "Continue");
    await phone.expectAlert(message);
  }
  await phone.tapControl("Back");
  await phone.tapControl("Create a wallet");
  await phone.tapControl("I have written them down");
  for (const index of [0, 1, 2]) await phone.page.getByRole("textbox").nth(index).fill("zzz");
  await phone.page.keyboard.press("Enter");
  await phone.expectAlert("does not match");
  await phone.page.reload();
  await phone.createWallet();

  await phone.tapControl("Get paid");
  for (const [amount, memo, message] of [
    ["1,000", "", "no thousands separator"],
    ["0", "", "at least 0.01"],
    ["５。５", "面".repeat(22), "The text is too long"],
  ] as const) {
    await phone.submitForm({ Amount: amount, "Message (optional)": memo }, "Show QR code");
    await phone.expectAlert(message);
  }

  await phone.createInvoice("5", "");
  const ownLink = await phone.copySharedText("Share a link");
  const { uri } = await devnet.runCommand<{ uri: string }>("wallet --dir employer request --amount 5");
  for (const [code, message] of [
    [uri.slice(0, -1), "not a complete payment code"],
    [ownLink, "your own request"],
    [`${uri} or ${ownLink}`, "several codes"],
    [`Pay me: ${uri.slice(0, 60)} ${uri.slice(60)}`, "Your balance does not cover"],
    [uri, "Your balance does not cover"],
  ] as const) {
    await phone.showHome();
    await phone.tapControl("Pay");
    await phone.submitForm({ "Or paste a link or payment code": code }, "Continue");
    await phone.expectAlert(message);
  }
});
