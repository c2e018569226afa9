import { expect } from "@playwright/test";
import { test } from "./fixtures";
import { checkScreen } from "./layout";
import { type Phone, TIME_ZONE, UTC_OFFSET_HOURS } from "./phone";

async function readPayerCode(phone: Phone, name: string): Promise<string> {
  await phone.showHome();
  await phone.tapControl("Get paid");
  await phone.tapControl("Wages");
  await phone.tapControl(name);
  return phone.page.getByRole("textbox", { name: "Payment code" }).inputValue();
}

test("the words bring back names, wage codes and sales, and the export adds up in Chinese", async ({
  devnet,
  openPhone,
}) => {
  const [member, newPhone] = await Promise.all([openPhone(), openPhone()]);
  await member.createWallet();
  const bakeryCode = await member.createStandingRequest("Bakery");
  await devnet.payWage(bakeryCode, "100", "May");
  await member.createInvoice("5", "=Tea");
  const invoice = decodeURIComponent((await member.copySharedText("Share a link")).split("/pay/")[1] ?? "");
  await devnet.runCommand("wallet --dir employer send --allow-delay --to", invoice);
  await member.expectBalance("105.00");

  await test.step("a payment backs up a name for free", async () => {
    await expect(member.page.getByText("1 payer's name")).toBeVisible();
    await checkScreen(member.page, "unsaved-names");
    await member.payEmployer("10", "10.01");
    await member.showHome();
    await expect(member.page.getByText("payer's name")).toBeHidden();
  });

  const schoolCode = await member.createStandingRequest("=第一小学");
  await test.step("a member who pays nobody backs it up for a fee", async () => {
    await member.showHome();
    await member.tapControl("Back up now for 0.01");
    await expect(member.page.getByText("payer's name")).toBeHidden();
    await devnet.payWage(schoolCode, "20", "June");
    await member.expectBalance("114.98");
    await expect(member.history).toHaveText([
      /=第一小学 · June.*\+20.00Settled/,
      /Wallet upkeep.*−0.01Settled/,
      /Payment.*−10.01Settled/,
      /=Tea.*\+5.00Settled/,
      /Bakery · May.*\+100.00Settled/,
    ]);
  });

  const tenantCode = await member.createStandingRequest("Tenant");
  await devnet.payWage(tenantCode, "1", "Rent");
  await newPhone.restoreWallet(member.words.join(" "));
  await expect(newPhone.history).toHaveText([
    /Payer 3 · Rent/,
    /=第一小学 · June/,
    /upkeep/,
    /Payment/,
    /=Tea/,
    /Bakery · May/,
  ]);
  expect(await readPayerCode(newPhone, "Bakery")).toBe(bakeryCode);
  expect(await readPayerCode(newPhone, "=第一小学")).toBe(schoolCode);
  expect(await readPayerCode(newPhone, "Payer 3")).toBe(tenantCode);
  await newPhone.submitForm({ "Payer's name": "Lodger" }, "Save the name");
  await newPhone.expectHeading("Lodger");
  await newPhone.showHome();
  await newPhone.tapControl("Get paid");
  await expect(newPhone.page.getByRole("region", { name: "Today's sales" })).toContainText("1 payment5.00");

  const farmCode = await newPhone.createStandingRequest("Farm");
  await newPhone.page.goto(`${devnet.url}#/settings`);
  await newPhone.page.getByRole("combobox").selectOption("简体中文");
  const [header, ...rows] = (await newPhone.downloadFile("导出账单（CSV）")).trim().split("\r\n");
  expect(header).toBe(`时间 (${TIME_ZONE}),类型,对方,备注,状态,金额,手续费,余额变动,余额`);
  expect(rows.map((row) => row.slice(20).replace(/'…\w+/, "PAYEE"))).toEqual([
    "收款,Bakery,May,已到账,100.00,0.00,100.00,100.00",
    "销售收款,,'=Tea,已到账,5.00,0.00,5.00,105.00",
    "付款,PAYEE,,已到账,10.00,0.01,-10.01,94.99",
    "钱包整理,,,已到账,0.00,0.01,-0.01,94.98",
    "收款,'=第一小学,June,已到账,20.00,0.00,20.00,114.98",
    "收款,Lodger,Rent,已到账,1.00,0.00,1.00,115.98",
  ]);
  const ageHours = (Date.now() - Date.parse(`${rows[0]?.slice(0, 19).replace(" ", "T")}Z`)) / 3_600_000;
  expect(Math.round(-ageHours)).toBe(UTC_OFFSET_HOURS);

  await test.step("a device that has not synced since a payer's first payment shows the same code", async () => {
    await member.blockSyncs();
    await devnet.payWage(farmCode, "2", "July");
    await member.context.unrouteAll();
    expect(await member.createStandingRequest("Farm")).toBe(farmCode);
  });
});
