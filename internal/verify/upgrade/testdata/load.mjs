// Commits and checks transactions with the TypeScript client at argv[2] until standard input ends. Prints the counts.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

const [clientPath, tokenPath, ...urls] = process.argv.slice(2);
const { Client, JubileeError, addCounter } = await import(clientPath);
const client = new Client({ urls, apiToken: readFileSync(tokenPath, "utf8"), timeoutMs: 30_000 });
const keys = ["typescript/a", "typescript/b", "typescript/c", "typescript/d"];
let [isRunning, startedCount, minCount] = [true, 0n, 0n];
const result = { succeeded: 0, failed: 0, failures: {} };
process.stdin.on("end", () => (isRunning = false)).resume();

// A new session has no token, so the read also checks the real-time order.
async function checkCounters() {
  const counts = (await client.newSession().read({ keys })).map((item) => item.counters.get("count") ?? 0n);
  assert.equal(new Set(counts).size, 1, `the snapshot has a partial transaction: ${counts}`);
  assert.ok(minCount <= counts[0] && counts[0] <= startedCount, `count is ${counts[0]}, expected ${minCount} to ${startedCount}`);
}

while (isRunning) {
  try {
    startedCount++;
    await client.newSession().commit({ writes: keys.map((key) => addCounter(key, "count", 1n)) });
    minCount++;
    await checkCounters();
    result.succeeded++;
  } catch (error) {
    if (!(error instanceof JubileeError)) throw error;
    result.failed++;
    result.failures[error.message] = (result.failures[error.message] ?? 0) + 1;
  }
  await setTimeout(10);
}
await checkCounters();
console.log(JSON.stringify(result));
