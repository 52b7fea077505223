// Runs watches and a feed scan with an API token from a file. It prints their state for each line of input.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client } from "./dist/src/index.js";

const { urls, tokenPath, watchCount } = JSON.parse(process.argv[2]);
const client = new Client({ urls, apiToken: () => readFileSync(tokenPath, "utf8") });
const states = Array(watchCount + 1).fill("starting");

async function runWatch(index) {
  for await (const [item] of client.newSession().watchItems({ keys: ["card/1"] })) states[index] = `watch: ${item.value}`;
}

async function runFeedScan() {
  for await (const { transactions } of client.scanChanges({ feed: "cards", follow: true })) {
    for (const { changes } of transactions) states[watchCount] = `feed: ${changes[0].value}`;
  }
}

for (let index = 0; index < watchCount; index++) runWatch(index).catch((error) => (states[index] = `watch throws ${error.code}`));
runFeedScan().catch((error) => (states[watchCount] = `feed throws ${error.code}`));
for await (const _ of createInterface(process.stdin)) {
  const read = await client.newSession().read({ keys: ["card/1"] }).then(([item]) => `read: ${item.value}`, (error) => `read throws ${error.code}`);
  console.log(JSON.stringify([...states, read]));
}
client.close();
