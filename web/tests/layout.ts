import { AxeBuilder } from "@axe-core/playwright";
import { expect, type Page, test } from "@playwright/test";

/** The last one is that of a new `Phone`. */
const LAYOUTS = [
  { language: "zh-Hans", width: 320, height: 568, colorScheme: "dark" },
  { language: "en", width: 320, height: 568, colorScheme: "light" },
  { language: "en", width: 390, height: 780, colorScheme: "light" },
] as const;

/** Checks the current screen in each layout. With `SCREENSHOTS` set, it also saves it. */
export async function checkScreen(page: Page, name: string): Promise<void> {
  await expect(page.getByText("Loading…")).toBeHidden();
  for (const { language, colorScheme, ...size } of LAYOUTS) {
    await page.setViewportSize(size);
    await page.emulateMedia({ colorScheme });
    // The page follows the language that another tab selects.
    await page.evaluate(
      (newValue) => dispatchEvent(new StorageEvent("storage", { key: "language", newValue })),
      language,
    );
    await expect(page.locator("html")).toHaveAttribute("lang", language);
    if (process.env.SCREENSHOTS) {
      const path = `${test.info().config.rootDir}/../target/web-screenshots/${name}-${language}-${size.width}.png`;
      await page.screenshot({ path, fullPage: size.width === 320 });
    }
    expect
      .soft(await page.evaluate(() => document.documentElement.scrollWidth), name)
      .toBeLessThanOrEqual(size.width);
    if (size.width > 320) continue;
    const { violations } = await new AxeBuilder({ page })
      .setLegacyMode()
      .options({ preload: false })
      .analyze();
    expect
      .soft(
        violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`),
        name,
      )
      .toEqual([]);
  }
  // A random receipt number can look like a rule id.
  const text = (await page.locator("main").innerText()).replace(/\bR(-[0-9A-F]{4}){4}\b/g, "");
  // "note" is also a recovery word.
  if (name !== "words") expect(text).not.toMatch(/\b(shard|note|nullifier)s?\b|[A-Z]{3}-\d/i);
}
