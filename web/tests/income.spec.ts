import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { test } from "./fixtures";

const CHALLENGE = "Flat 4, 陈先生";

test("a landlord without a wallet checks the wages that a member has chosen", async ({
  devnet,
  openPhone,
}) => {
  const [member, landlord] = await Promise.all([openPhone(), openPhone()]);
  const [confirmationFile, proofFile] = [join(devnet.directory, "wages"), join(devnet.directory, "proof")];
  await member.createWallet();
  const code = await member.createStandingRequest("Bakery");
  await devnet.payWage(code, "100", "<b>May</b>");
  await devnet.payWage(code, "7", "Bonus");
  await expect(async () => {
    const { payments } = await devnet.runCommand<{ payments: unknown[] }>(
      "wallet --dir employer confirm-payments --output wages --name Ana --to",
      code,
    );
    expect(payments).toHaveLength(2);
  }).toPass();

  await member.showHome();
  await member.tapControl("Settings");
  await member.tapControl("Prove my income");
  const fileInput = member.page.getByLabel("Confirmation from your employer");
  await fileInput.setInputFiles(join(devnet.directory, "net/network.toml"));
  await member.expectAlert("not a complete confirmation");
  await fileInput.setInputFiles(confirmationFile);
  await member.submitForm({ "Text from your landlord": CHALLENGE }, "Save the proof");
  await member.expectAlert("at least one payment");
  await member.page.getByRole("checkbox", { name: "May" }).check();
  await writeFile(proofFile, await member.downloadFile("Save the proof"));

  await devnet.runCommand("wallet --dir second create --network net/network.toml --shard 0");
  const readIdentity = async (name: string) =>
    (await devnet.runCommand<{ identity: string }>(`wallet --dir ${name} identity`)).identity;
  const [identity, otherIdentity] = [await readIdentity("employer"), await readIdentity("second")];
  await landlord.page.goto(`${devnet.url}#/check`);
  await landlord.tapControl("Check a proof of income");
  await landlord.page.getByLabel("Applicant's proof").setInputFiles(proofFile);
  const submitCheck = (payer: string) =>
    landlord.submitForm(
      { "Text that you gave the applicant": CHALLENGE, "Employer's identity": payer },
      "Continue",
    );
  await submitCheck(code);
  await landlord.expectAlert("not an employer's identity");
  await submitCheck(otherIdentity);
  await landlord.expectAlert("does not show income from this employer");
  await submitCheck(identity);
  await landlord.expectHeading("Valid proof");
  await expect(landlord.page.getByText("Ana", { exact: true })).toBeVisible();
  await expect(landlord.history).toHaveText([/<b>May<\/b>.*100.00/]);

  const command = `verify-income proof --network net/network.toml --payer ${identity} --challenge`;
  expect(await devnet.runCommand(command, CHALLENGE)).toMatchObject({ total: "100.00" });
});
