// Repeats that come after the 2 s in which a node calls them duplicates.

import { setTimeout as sleep } from "node:timers/promises";

import { rpc, until } from "./rpc.mjs";

/** Waits until each of `nodes` has known of a payment for `ms`. Each counts from when it learnt of it. */
export async function knownFor(nodes, hash, ms) {
  await Promise.all(nodes.map((node) => until("its receipt", () => rpc(node.rpc, "eth_getTransactionReceipt", hash))));
  await sleep(ms);
}

/** The answer to a repeat. A node that its machine has just held up rightly says `undated`, and is asked again. */
export async function dated(repeat) {
  let answer = await repeat();
  for (let tries = 0; tries < 3 && String(answer).includes("undated:"); tries++) {
    await sleep(200);
    answer = await repeat();
  }
  return answer;
}
