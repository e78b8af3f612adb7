// JSON-RPC with no library in the way.

import { setTimeout as sleep } from "node:timers/promises";

/** The call's result. Its error is thrown, with `code` and `data`. */
export async function rpc(url, method, ...params) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const { result, error } = await (await fetch(url, { method: "POST", body })).json();
  if (error) throw Object.assign(new Error(), error);
  return result;
}

/** The first truthy thing that `check` returns. */
export async function until(what, check) {
  for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(25)) {
    const found = await check();
    if (found) return found;
  }
  throw new Error(`timed out waiting for ${what}`);
}

/** The leader and the followers, once every node is one or the other. */
export function roles(nodes, path = "") {
  return until("a leader and its followers", async () => {
    const statuses = await Promise.all(nodes.map((node) => rpc(node.rpc + path, "forewarn_status")));
    const having = (role) => nodes.filter((_, index) => statuses[index].role === role);
    const [[leader], followers] = [having("leader"), having("follower")];
    return leader && followers.length === nodes.length - 1 && { leader, followers };
  });
}
