import { test } from "./fixtures";
import { Link } from "./throttling";

test("a member is paid on a link of 10 kB/s, which also carries the proving key", async ({
  devnet,
  openPhone,
}) => {
  const link = new Link(80_000, 300);
  const phone = await openPhone({ flags: [await link.startProxies(devnet.gatewayUrls)] });
  await phone.createFundedWallet("25");
  await phone.createInvoice("5", "Tea");
  const invoice = decodeURIComponent((await phone.copySharedText("Share a link")).split("/pay/")[1] ?? "");
  await devnet.runCommand("wallet --dir employer send --allow-delay --to", invoice);
  await phone.expectResult("Paid", true);
  await phone.expectBalance("30.00");
});
