// Says what became of one payment. It asks with the page's own key, so it shows nothing that the key
// could not read anyway.

const TIMEOUT_MS = 10_000;
const HASH_LENGTH = 66;
const UNAUTHORIZED = 4100;
const TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef";
// Events by which a contract that runs others' calls tells of each, since it does not revert with them.
const USER_OPERATION = "0x49628fd1471006c1482da88028e9ce4dbb080b815c9b0344d39e5a8e6ec1419f";
const SAFE_FAILURE = "0x23428b18acfb3ea64b08dc0c1d296ea9c09702c09083ca5272e64d115b687d23";
const NOT_FOUND = ["warn", "Not found. It may still come, or be too old to find by hash. Its signed bytes will tell."];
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

const reverted = (block) => ["bad", `Not paid: it reverted in block ${Number(block)}.`];

/** The payments that a transaction carried for others, as far as its events tell of them. */
function carried(logs) {
  return logs.flatMap(({ address, topics, data }) => {
    if (topics[0] === SAFE_FAILURE) return [{ hasFailed: true, name: `A transaction of the Safe ${address}` }];
    if (topics[0] !== USER_OPERATION || topics.length !== 4) return [];
    const hasFailed = !/[^0]/.test(data.slice(HASH_LENGTH, HASH_LENGTH + 64));
    return [{ hasFailed, name: `Operation ${topics[1]} of 0x${topics[2].slice(-40)}` }];
  });
}

/** A transaction that did not revert may still have paid nobody, and a failed operation may still pay its fee. */
function verdict({ blockNumber, status }, operations, hasMoved) {
  if (status === "0x0") return reverted(blockNumber);
  const [block, failed] = [Number(blockNumber), operations.filter((it) => it.hasFailed).length];
  if (failed > 0) {
    return ["bad", `Applied in block ${block}, but ${failed} of its ${operations.length} operations failed.`];
  }
  if (operations.length > 0) return ["good", `Applied in block ${block}. No operation failed. That is final.`];
  return hasMoved
    ? ["good", `Paid as listed here, in block ${block}. That is final.`]
    : ["warn", `Applied in block ${block}, with no value and no token transfer. It may have paid nobody.`];
}

async function byHash(hash) {
  const receipt = await ask("eth_getTransactionReceipt", hash);
  if (!receipt) return undefined;
  const [{ value, nonce }, block] = await Promise.all([
    ask("eth_getTransactionByHash", hash),
    ask("eth_getBlockByNumber", receipt.blockNumber, false),
  ]);
  const transfers = receipt.logs
    .filter(({ topics, data }) => topics[0] === TRANSFER && topics.length === 3 && data.length === HASH_LENGTH)
    .map(({ address, topics: [, from, to], data }) => {
      return `${BigInt(data)} units of ${address} from 0x${from.slice(-40)} to 0x${to.slice(-40)}`;
    });
  const operations = carried(receipt.logs);
  return [
    ...verdict(receipt, operations, BigInt(value) > 0n || transfers.length > 0),
    `Block time ${new Date(Number(block.timestampMillis)).toISOString()}`,
    `${BigInt(value)} wei from ${receipt.from} to ${receipt.to ?? receipt.contractAddress}, nonce ${Number(nonce)}`,
    ...operations.map(({ name, hasFailed }) => `${name} ${hasFailed ? "failed, and paid only its fee" : "succeeded"}`),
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
  if (hex.length === HASH_LENGTH) return (await byHash(hex)) ?? NOT_FOUND;
  const answer = await ask("forewarn_transactionStatus", hex);
  if (answer.status !== "applied") return UNAPPLIED[answer.status];
  if (answer.reverted) return reverted(answer.blockNumber);
  // The status is final, though the key may lack the role read, or the hash be too old to find.
  const details = await ask("web3_sha3", hex)
    .then(byHash)
    .catch(() => undefined);
  return details ?? ["warn", `Applied in block ${Number(answer.blockNumber)}. Only its receipt shows what it paid.`];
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
