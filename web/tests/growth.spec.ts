import { Devnet } from "./devnet";
import { test as base } from "./fixtures";

// An overridden worker fixture starts a separate devnet, so the other tests keep 2 shards.
const test = base.extend({
  // biome-ignore lint/correctness/noEmptyPattern: Playwright reads a fixture's dependencies from this pattern.
  devnet: [({}, use) => Devnet.runWith(use), { scope: "worker", timeout: 600_000 }],
});

test("a wallet that is older than a shard pays a member of that shard", async ({ devnet, openPhone }) => {
  const [member, vendor] = await Promise.all([openPhone(), openPhone()]);
  await member.createFundedWallet("100", 0);
  await devnet.runCommand("devnet grow --dir net --shards 3");
  await vendor.createWallet(2);

  await vendor.createInvoice("12.5", "Noodles");
  await member.scanScreen(vendor);
  await member.tapControl("Pay 12.51");
  await vendor.expectHeading("Paid");
  await member.expectHeading("Settled");
  await vendor.payEmployer("12.49", "12.50");
  await vendor.expectBalance("0.00");
});
