// Repeats that come after the 2 s in which a node calls them duplicates.

import { setTimeout as sleep } from "node:timers/promises";

import { rpc, until } from "./rpc.mjs";

/** Waits until each of `nodes` has known of a payment for `ms`. Each counts from when it learnt of it. */
export async function knownFor(nodes, hash, ms) {
  await Promise.all(nodes.map((node) => until("its receipt", () => rpc(node.rpc, "eth_getTransactionReceipt", hash))));
  await sleep(ms);
}
