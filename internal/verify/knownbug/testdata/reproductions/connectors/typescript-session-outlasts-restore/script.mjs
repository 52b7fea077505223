// A new session starts readCount reads of an unavailable shard, and commits a removal. After a line of input it posts a card.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Client, deleteField, putValue, requireFieldExists } from "./dist/src/index.js";

const { urls, tokenPath, unavailableKey, readCount } = JSON.parse(process.argv[2]);
const client = new Client({ urls, apiToken: () => readFileSync(tokenPath, "utf8") });
const session = client.newSession();
const getCode = (promise) => promise.then(() => "ok", (error) => error.code);
const reads = Promise.all(Array.from({ length: readCount }, (_, index) => getCode(session.read({ keys: [unavailableKey, `card/${index}`].slice(0, index + 1) }))));
await session.commit({ writes: [deleteField("acl/7", "carl")] });
console.log("removed");
await once(process.stdin, "data");
const result = { reads: [...new Set(await reads)], post: await getCode(session.commit({ writes: [putValue("card/1", "confidential")] })) };
const [card] = await client.newSession().read({ conditions: [requireFieldExists("acl/7", "carl")], keys: ["card/1"] });
console.log(JSON.stringify({ ...result, card: card.value.toString() }));
process.exit();
