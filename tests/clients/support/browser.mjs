import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

import { chromium } from "playwright-core";

/** Starts the Chromium that CHROMIUM names, or the one on the path, headless. */
export function launch() {
  const onPath = process.env.PATH.split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  if (!executablePath) throw new Error("install chromium, or name a browser in CHROMIUM");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** What the status page says of a payment. */
export async function lookUp(page, text) {
  await page.fill("#payment", text);
  await page.waitForSelector("#lookup button:enabled");
  await page.press("#payment", "Enter");
  return page.locator("output:not(.muted)").innerText();
}
