import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "./fixtures";

test.use({ devnetOptions: { upArguments: ["--shards", "1"] } });
// The guard stops only the processes that the devnet had at its start.
test.afterEach(({ devnet }) => devnet.runCommand("devnet down --dir net"));

test("wallets pay across a growth that the hosted network file lacks", async ({ devnet, openPhone }) => {
  const [member, vendor, newPhone] = await Promise.all([openPhone(), openPhone(), openPhone()]);
  await member.createFundedWallet("100");
  const networkFile = join(devnet.directory, "net/network.toml");
  const oldNetworkText = await readFile(networkFile, "utf8");
  await devnet.runCommand("devnet grow --dir net --shards 2 --zones 2");
  await writeFile(networkFile, oldNetworkText);

  await vendor.createWallet(1);
  await vendor.createInvoice("30", "Tea");
  await member.page.goto(await vendor.copySharedText("Share a link"));
  await member.tapControl("Pay 30.01");
  await member.expectHeading("Settled");
  await vendor.expectResult("Paid", true);

  await newPhone.restoreWallet(vendor.words.join(" "));
  await newPhone.expectBalance("30.00");
  await newPhone.page.reload();
  await newPhone.unlockWallet();
  await newPhone.expectHeading("Wallet");
  await newPhone.payEmployer("10", "10.01");
  await vendor.expectBalance("19.99");
  await member.expectBalance("69.99");
});
