// The manual's examples, run as they are printed.

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";

export const text = (page) => readFileSync(new URL(`../../../docs/${page}`, import.meta.url), "utf8");

/** The page's fenced blocks whose language matches the pattern. */
export const blocks = (page, language) =>
  Array.from(text(page).matchAll(new RegExp(`^\`{3}${language}\n(.*?)^\`{3}`, "gms")), (found) => found[1]);

/** The module in `page` whose first line is a comment with its `name`. */
export function example(page, name) {
  return import(exampleFile(page, name));
}

/** The same as a file, for other processes. */
export function exampleFile(page, name) {
  const code = blocks(page, "\\w+").find((block) => block.startsWith(`// ${name}\n`));
  if (!code) throw new Error(`docs/${page} has no example ${name}`);
  // There it finds the libraries, and git ignores it.
  const folder = new URL("../node_modules/.manual/", import.meta.url);
  mkdirSync(folder, { recursive: true });
  writeFileSync(new URL(name, folder), code);
  return new URL(name, folder);
}
