// docs/guide.md as it is written: its files are saved, its commands run in one shell, and its output must follow.

import assert from "node:assert/strict";
import { copyFileSync, mkdirSync } from "node:fs";
import { delimiter, dirname, join } from "node:path";
import { test } from "node:test";

import { freeBasePort } from "./support/devnet.mjs";
import { blocks, exampleFile, text } from "./support/manual.mjs";
import { run } from "./support/run.mjs";
import { binary, scratch } from "./support/setting.mjs";

test("the guide goes from nothing to a statement", async () => {
  const folder = join(scratch, "guide");
  mkdirSync(folder);
  const own = [...text("guide.md").matchAll(/^```\w+\n\/\/ (\S+)$/gm)];
  const borrowed = [...text("guide.md").matchAll(/^Save \[`(.+?)`\]\((.+?)\)/gm)];
  for (const [, name, page = "guide.md"] of [...own, ...borrowed]) {
    copyFileSync(exampleFile(page, name), join(folder, name));
  }
  const script = ['cd "$1"', "trap 'jobs -p | xargs -r kill' EXIT", ...blocks("guide.md", "sh")].join("\n");
  const env = {
    PATH: dirname(binary) + delimiter + process.env.PATH,
    PORT: await freeBasePort(),
    FOREWARN_OPEN: undefined,
  };
  const printed = `${await run("timeout", [600, "bash", "-euc", script, "guide", folder], env)}\n`;
  const expected = blocks("guide.md", "text").join("");
  assert.match(expected, /balance/);
  assert.equal(printed.slice(-expected.length), expected);
});
