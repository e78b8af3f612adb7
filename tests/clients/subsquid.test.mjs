import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { balancer, connect, deployToken, newAccount } from "./support/setting.mjs";

test("Subsquid indexes a payment's log, trace and state changes, from the genesis on", async () => {
  const [client, payee] = [connect(balancer), newAccount().address];
  const contract = await deployToken(client, 1000n);
  const hash = await client.writeContract({ ...contract, functionName: "transfer", args: [payee, 7n] });
  const { blockNumber } = await client.waitForTransactionReceipt({ hash });

  const indexer = fileURLToPath(new URL("support/indexer.mjs", import.meta.url));
  const run = promisify(execFile)(process.execPath, [indexer, balancer, contract.address, blockNumber], {
    timeout: 120_000,
  });
  const blocks = (await run).stdout.trim().split("\n").map(JSON.parse);
  assert.deepEqual([blocks[0].height, blocks.length], [0, Number(blockNumber) + 1]);
  const { logs, calls, slots } = blocks.at(-1);
  assert.deepEqual(logs.map(BigInt), [7n]);
  assert.deepEqual(calls, ["0xa9059cbb"]);
  assert.deepEqual(slots.map(BigInt).sort(), [7n, 993n]);
});
