import { readFileSync } from "node:fs";
import solc from "solc";

const read = (path) => readFileSync(new URL(path, import.meta.url), "utf8");

/** The ABI and creation code of Token.sol. */
export function compileToken() {
  const input = {
    language: "Solidity",
    sources: { "Token.sol": { content: read("Token.sol") } },
    settings: { outputSelection: { "*": { Token: ["abi", "evm.bytecode.object"] } } },
  };
  const load = (path) => ({ contents: read(`../node_modules/${path}`) });
  const output = JSON.parse(solc.compile(JSON.stringify(input), { import: load }));
  const error = output.errors?.find(({ severity }) => severity === "error");
  if (error) throw new Error(error.formattedMessage);
  const { abi, evm } = output.contracts["Token.sol"].Token;
  return { abi, bytecode: `0x${evm.bytecode.object}` };
}
