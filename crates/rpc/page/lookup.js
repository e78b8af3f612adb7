// Says what became of one payment. It asks with the page's own key, so it shows nothing that the key
// could not read anyway.

const TIMEOUT_MS = 10_000;
const HASH_LENGTH = 66;
const UNAUTHORIZED = 4100;
const TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";
const UNAPPLIED = {
  expired: ["bad", "Not paid, and it never will be: its deadline has passed."],
  superseded: ["bad", "Not paid, and it never will be: something else has used its nonce."],
  pending: ["warn", "Not paid so far. It may still be applied."],
  unknown: ["warn", "Not known: this node cannot reach a leader."],
};

async function ask(method, ...params) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const response = await fetch(".", { method: "POST", body, signal: AbortSignal.timeout(TIMEOUT_MS) });
  const { result, error } = await response.json();
  if (error?.code === UNAUTHORIZED) throw new Error("it needs a key with the role pay or read, besides monitor");
  if (error) throw new Error(error.message);
  return result;
}

const applied = (block, reverted) =>
  reverted
    ? ["bad", `Not paid: it reverted in block ${Number(block)}.`]
    : ["good", `Paid, in block ${Number(block)}. That is final.`];

async function byHash(hash) {
  const receipt = await ask("eth_getTransactionReceipt", hash);
  if (!receipt) {
    return ["warn", "Not found. It may still come, or be too old to find by hash. Its signed bytes will tell."];
  }
  const [{ value, nonce }, block] = await Promise.all([
    ask("eth_getTransactionByHash", hash),
    ask("eth_getBlockByNumber", receipt.blockNumber, false),
  ]);
  const transfers = receipt.logs
    .filter(({ topics, data }) => topics[0] === TRANSFER && topics.length === 3 && data.length === HASH_LENGTH)
    .map(({ address, topics: [, from, to], data }) => {
      return `${BigInt(data)} units of ${address} from 0x${from.slice(-40)} to 0x${to.slice(-40)}`;
    });
  return [
    ...applied(receipt.blockNumber, receipt.status === "0x0"),
    `Block time ${new Date(Number(block.timestampMillis)).toISOString()}`,
    `${BigInt(value)} wei from ${receipt.from} to ${receipt.to ?? receipt.contractAddress}, nonce ${Number(nonce)}`,
    ...transfers,
  ];
}

/** A style, and lines of text. */
async function lookUp(typed) {
  const digits = typed.replace(/[\s"']/g, "").replace(/^0x/i, "");
  const hex = `0x${digits}`;
  if (/[^\da-f]/i.test(digits) || hex.length < HASH_LENGTH) {
    throw new Error("give a hash of 64 hex digits, or a signed transaction");
  }
  if (hex.length === HASH_LENGTH) return byHash(hex);
  const { status, blockNumber, reverted } = await ask("forewarn_transactionStatus", hex);
  return status === "applied" ? applied(blockNumber, reverted) : UNAPPLIED[status];
}

const show = ([className, ...lines]) =>
  Object.assign(document.querySelector("output"), { className, textContent: lines.join("\n") });

let newest;
// An answer must not stand beside another payment's hash.
document.querySelector("input").addEventListener("input", (event) => {
  newest = event;
  show(["muted"]);
});
document.querySelector("form").addEventListener("submit", async (event) => {
  event.preventDefault();
  newest = event;
  show(["muted", "Looking…"]);
  const failed = (error) => ["warn", `The look-up failed: ${error.message}`];
  const answer = await lookUp(document.querySelector("input").value).catch(failed);
  // A slow answer must not pass for that of a later question.
  if (event === newest) show(answer);
});
document.querySelector("button").disabled = false;

export {};
