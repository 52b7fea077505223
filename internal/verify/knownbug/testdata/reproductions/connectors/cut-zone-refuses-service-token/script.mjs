// Makes 20 reads through all coordinators, and prints their codes.
import { Client } from "./dist/src/index.js";

const client = new Client(JSON.parse(process.argv[2]));
const codeCounts = {};
for (let index = 0; index < 20; index++) {
  const code = await client.newSession().read({ keys: ["card/1"] }).then(() => "ok", (error) => error.code);
  codeCounts[code] = (codeCounts[code] ?? 0) + 1;
}
console.log(JSON.stringify(codeCounts));
