import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { packageDirectory, startCluster } from "./cluster.js";

test("the README's command runs its program in a fresh project that installs the tarball", async (t) => {
  const cluster = await startCluster("--shards=4");
  t.after(() => cluster.stop());
  const runCommand = async (command: string, ...parameters: string[]): Promise<string> =>
    (await promisify(execFile)(command, parameters, { cwd: cluster.directory, timeout: 120_000 })).stdout;
  writeFileSync(join(cluster.directory, "package.json"), "{}");
  // The other tests are reading dist, so prepack must not rewrite it.
  const tarball = (await runCommand("npm", "pack", "--ignore-scripts", "--silent", packageDirectory)).trim();
  await runCommand("npm", "install", "--no-audit", "--prefer-offline", `./${tarball}`, "@types/node@20");

  const readme = readFileSync(join(packageDirectory, "README.md"), "utf8");
  const [, command = "", program = ""] = /```sh\n([^`]*)```\s*```ts\n(.*?)```/s.exec(readme) ?? [];
  writeFileSync(join(cluster.directory, "main.mts"), program.replace(/\["http:.*\]/, JSON.stringify(cluster.urls)));
  await runCommand(join(packageDirectory, "node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "--types", "node", "--noEmit", "main.mts");
  assert.equal(await runCommand("sh", "-c", command), "welcome\naccess denied\n");
});
