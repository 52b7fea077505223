// Times the client against a local cluster, next to unary calls of the generated client. Run `npm run benchmark`.
import assert from "node:assert/strict";
import { createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import { v7 as generateUuidV7 } from "uuid";
import { TransactionService } from "../src/generated/jubilee/v1/transaction_pb.js";
import { Client, putItem, putValue, type Write } from "../src/index.js";
import { startCluster } from "./cluster.js";

const durationMs = 700;
const repeatCount = 3;
const cluster = await startCluster();
const client = new Client({ urls: [cluster.urls[0]], apiToken: cluster.apiToken });
const unary = createClient(TransactionService, createConnectTransport({ baseUrl: cluster.urls[0], httpVersion: "2" }));
const headers = { Authorization: `Bearer ${cluster.apiToken}` };

/** Returns calls per second. */
async function measureRate(callerCount: number, makeCall: (callerIndex: number) => Promise<unknown>): Promise<number> {
  const startTime = performance.now();
  let callCount = 0;
  await Promise.all(Array.from({ length: callerCount }, async (_, callerIndex) => {
    for (; performance.now() - startTime < durationMs; callCount++) await makeCall(callerIndex);
  }));
  return (1000 * callCount) / (performance.now() - startTime);
}

const fields = new Map(Array.from({ length: 50_000 }, (_, index) => [`user/${index}`, "guest"]));
const smallValue = Buffer.alloc(100);
const largeValue = Buffer.alloc(1 << 20);
const cases: [name: string, callerCount: number, keyCount: number, newWrite: (key: string) => Write][] = [
  ["100 B", 1, 1, (key) => putValue(key, smallValue)],
  ["100 B", 256, 1, (key) => putValue(key, smallValue)],
  ["1,000 x 100 B", 1, 1000, (key) => putValue(key, smallValue)],
  ["8 x 1 MiB", 1, 8, (key) => putValue(key, largeValue)],
  ["50,000 fields", 1, 1, (key) => putItem(key, { fields })],
];
for (const [name, callerCount, keyCount, newWrite] of cases) {
  const getKeys = (caller: number): string[] => Array.from({ length: keyCount }, (_, index) => `${name}/${caller}/${index}`);
  const calls: Record<string, (caller: number) => Promise<unknown>> = {
    "commit, client": (caller) => client.newSession().commit({ writes: getKeys(caller).map(newWrite) }),
    "commit, unary": (caller) => unary.commit({ transactionId: generateUuidV7(), writes: getKeys(caller).map(newWrite) }, { headers }),
    "read, client": async (caller) => assert.ok((await client.newSession().read({ keys: getKeys(caller) })).every((item) => item.exists)),
    "read, unary": (caller) => unary.read({ keys: getKeys(caller).map((key) => ({ key })) }, { headers }),
  };
  const rates = Object.keys(calls).map((): string[] => []);
  for (let repeatIndex = 0; repeatIndex < repeatCount; repeatIndex++) {
    for (const [index, makeCall] of Object.values(calls).entries()) rates[index]?.push((await measureRate(callerCount, makeCall)).toFixed(1));
  }
  Object.keys(calls).forEach((call, index) => console.log(`${name}, ${callerCount} callers, ${call}: ${rates[index]?.join(" ")} calls/s`));
}
await cluster.stop();
