import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

const applicationDirectory = fileURLToPath(new URL("../..", import.meta.url));
const directory = mkdtempSync(join(tmpdir(), "jubilee-board-"));
const children: ChildProcess[] = [];
process.once("exit", () => children.forEach((child) => child.kill("SIGTERM")));

/** The statement of readBoard that follows the access check. */
export const fetchStatement = "return readContent(ctx, snapshot, &result)";

/** Starts a server, and returns its first line of output. */
async function startProcess(path: string, ...parameters: string[]): Promise<string> {
  const child = spawn(path, parameters, { stdio: ["ignore", "pipe", "inherit"] });
  children.push(child);
  for await (const line of createInterface(child.stdout)) return line;
  throw new Error(`${path} exited without output`);
}

function buildProgram(...parameters: string[]): string {
  const path = join(directory, `program-${children.length}`);
  execFileSync("go", ["build", "-o", path, ...parameters], { cwd: applicationDirectory });
  return path;
}

export async function startCluster(): Promise<void> {
  const path = process.env.TEST_JUBILEE_BINARY ?? buildProgram("../../cmd/jubilee");
  await startProcess(path, "up", "--json", "--data-dir", join(directory, "data"), "--base-port=0", "--coordinators=0", "--shards=4");
}

/** Starts an application server in which `replacement` stands for `fetchStatement`, and returns its URL. */
export async function startApplication(replacement = fetchStatement): Promise<string> {
  const sourcePath = join(applicationDirectory, "store.go");
  const source = readFileSync(sourcePath, "utf8");
  assert.equal(source.split(fetchStatement).length, 2);
  const imports = replacement.includes("http.") ? 'import (\n"net/http"' : "import (";
  writeFileSync(join(directory, "store.go"), source.replace(fetchStatement, () => replacement).replace("import (", imports));
  writeFileSync(join(directory, "overlay.json"), JSON.stringify({ Replace: { [sourcePath]: join(directory, "store.go") } }));
  const path = buildProgram("-overlay", join(directory, "overlay.json"), ".");
  return startProcess(path, "-config", join(directory, "data/cluster.yaml"), "-listen", "127.0.0.1:0");
}

async function stopProcesses(processes: ChildProcess[]): Promise<void> {
  await Promise.all(processes.map((child) => child.kill("SIGTERM") && once(child, "exit")));
}

export const stopCluster = (): Promise<void> => stopProcesses(children.filter((child) => child.spawnargs.includes("up")));

export async function stopServers(): Promise<void> {
  await stopProcesses(children);
  rmSync(directory, { recursive: true });
}
