// Prints what Subsquid finds about one contract, a line for each block. It ends its own process.
//
//   node indexer.mjs URL CONTRACT LAST_BLOCK

import { EvmBatchProcessor } from "@subsquid/evm-processor";

const [url, contract, last] = process.argv.slice(2);
const address = [contract.toLowerCase()];
const nowhere = { connect: async () => ({ height: -1, hash: "0x" }), transact: (_, write) => write() };

new EvmBatchProcessor()
  .setRpcEndpoint(url)
  .setRpcDataIngestionSettings({ useDebugApiForStateDiffs: true })
  .setFinalityConfirmation(0)
  .setBlockRange({ from: 0, to: Number(last) })
  .includeAllBlocks()
  .setFields({ trace: { callSighash: true } })
  .addLog({ address })
  .addTrace({ type: ["call"], callTo: address })
  .addStateDiff({ address })
  .run(nowhere, async ({ blocks }) => {
    for (const { header, logs, traces, stateDiffs } of blocks) {
      const found = {
        height: header.height,
        logs: logs.map((log) => log.data),
        calls: traces.map((trace) => trace.action.sighash),
        slots: stateDiffs.filter((diff) => diff.key.startsWith("0x")).map((diff) => diff.next),
      };
      console.log(JSON.stringify(found));
    }
  });
