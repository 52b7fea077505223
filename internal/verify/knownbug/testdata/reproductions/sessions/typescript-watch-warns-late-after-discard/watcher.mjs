// Arguments: module directory, coordinator port, API token, "control" or "trigger". Prints the seconds for which the watch was outdated without a warning.
import * as net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const [moduleDirectory, port, apiToken, mode] = process.argv.slice(2);
const { Client, putValue } = await import(`${moduleDirectory}/dist/src/index.js`);

// The proxy delays each direction of the watching client's link by delayMs. It loses nothing.
let delayMs = 0;
const proxy = net.createServer((inbound) => {
  const outbound = net.connect(Number(port), "127.0.0.1");
  for (const [source, destination] of [[inbound, outbound], [outbound, inbound]]) {
    source.on("error", () => {}).on("data", (data) => setTimeout(() => destination.write(data), delayMs));
  }
}).listen(Number(port) + 1, "127.0.0.1");

const writer = new Client({ urls: [`http://127.0.0.1:${port}`], apiToken }).newSession();
const session = new Client({ urls: [`http://127.0.0.1:${Number(port) + 1}`], apiToken }).newSession();
await writer.commit({ writes: [putValue("board/7", "0")] });
let changeTime;
function reportEvent(event) {
  console.error(`${event} after ${Math.round(performance.now() - changeTime)} ms`);
  console.log((performance.now() - changeTime) / 1000);
  process.exit(0);
}
void (async () => {
  for await (const [item] of session.watchItems({ keys: ["board/7"] }, { onInterruption: (error) => reportEvent(`interruption (${error.message})`) })) {
    if (item.value.toString() === "1") reportEvent("new snapshot");
  }
})();
await sleep(1000);
for (delayMs of [1000, 2000, 3000, 3700]) await sleep(4000);
await writer.commit({ writes: [putValue("board/7", "1")] });
changeTime = performance.now();
// While that snapshot is in transit, the user writes another key through another server, and the session gets the new token.
await sleep(500);
await writer.commit({ writes: [putValue("draft/ana", "text")] });
if (mode === "trigger") session.mergeToken(writer.getToken());
await sleep(30_000);
reportEvent("nothing");
