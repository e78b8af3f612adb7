// What run.mjs has prepared for a suite, and viem's way to it.

import { createWalletClient, defineChain, http, publicActions } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";

import { roles } from "./rpc.mjs";

if (!process.env.FOREWARN_CLIENTS) throw new Error("run this through scripts/test-clients");

export const { balancer, nodes, key, token, binary, scratch } = JSON.parse(process.env.FOREWARN_CLIENTS);
export const { leader, followers } = await roles(nodes);
export const websocket = (node) => node.rpc.replace("http", "ws");
export const newAccount = () => privateKeyToAccount(generatePrivateKey());

export const chain = defineChain({
  id: 1337,
  name: "Forewarn devnet",
  nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 },
  rpcUrls: { default: { http: [balancer] } },
});

export function connect(url, account = privateKeyToAccount(key)) {
  return createWalletClient({ account, chain, transport: http(url) }).extend(publicActions);
}

/** A new token whose whole supply is the client's, as viem's `{ address, abi }`. */
export async function deployToken(client, supply) {
  const hash = await client.deployContract({ ...token, args: [supply] });
  const { contractAddress } = await client.waitForTransactionReceipt({ hash });
  return { address: contractAddress, abi: token.abi };
}

/** Runs `body` while the node's process is frozen. */
export async function whilePaused(node, body) {
  process.kill(node.pid, "SIGSTOP");
  try {
    return await body();
  } finally {
    process.kill(node.pid, "SIGCONT");
  }
}
