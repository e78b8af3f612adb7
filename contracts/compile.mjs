// Writes each contract's runtime code to bytecode/NAME.hex: `npm install && npm run compile`.
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import solc from "solc";

const here = (name) => new URL(name, import.meta.url);

function compile(files, viaIR, runs) {
  const input = {
    language: "Solidity",
    sources: Object.fromEntries(files.map((name) => [name, { content: readFileSync(here(name), "utf8") }])),
    settings: {
      evmVersion: "cancun",
      viaIR,
      optimizer: { enabled: true, runs },
      // Without metadata, editing a comment leaves the code as it was.
      metadata: { appendCBOR: false },
      outputSelection: { "*": { "*": ["evm.deployedBytecode.object"] } },
    },
  };
  const { errors = [], contracts } = JSON.parse(solc.compile(JSON.stringify(input)));
  for (const error of errors) console.error(error.formattedMessage);
  if (errors.some((error) => error.severity === "error")) process.exit(1);
  for (const [name, contract] of Object.values(contracts).flatMap(Object.entries)) {
    const code = contract.evm.deployedBytecode.object;
    if (code) writeFileSync(here(`bytecode/${name}.hex`), `${code}\n`);
  }
}

// One scheme goes through the older code generator, so that the benchmark has both styles of code.
const OLDER = "Remittance.sol";
const files = readdirSync(here(".")).filter((name) => name.endsWith(".sol") && name !== OLDER);
compile(files, true, 10000);
compile([OLDER], false, 200);
