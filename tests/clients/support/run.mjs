import { execFile } from "node:child_process";
import { promisify } from "node:util";

/** What a command prints. It must succeed. */
export const run = async (command, args, env) =>
  (await promisify(execFile)(command, args.map(String), { env: { ...process.env, ...env } })).stdout.trim();
