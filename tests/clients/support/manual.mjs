// The manual's examples, run as they are printed.

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";

/** The module in `page` whose first line is a comment with its `name`. */
export function example(page, name) {
  return import(exampleFile(page, name));
}

/** The same as a file, for other processes. */
export function exampleFile(page, name) {
  const text = readFileSync(new URL(`../../../docs/${page}`, import.meta.url), "utf8");
  const code = text.split("```js\n").find((block) => block.startsWith(`// ${name}\n`));
  if (!code) throw new Error(`docs/${page} has no example ${name}`);
  // There it finds the libraries, and git ignores it.
  const folder = new URL("../node_modules/.manual/", import.meta.url);
  mkdirSync(folder, { recursive: true });
  writeFileSync(new URL(name, folder), code.slice(0, code.indexOf("```")));
  return new URL(name, folder);
}
