import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

export const packageDirectory = fileURLToPath(new URL("../..", import.meta.url));

export interface Cluster {
  readonly urls: [string, string];
  readonly apiToken: string;
  readonly directory: string;
  readonly binaryPath: string;
  stop(): Promise<void>;
}

export async function stopProcess(child: ChildProcess): Promise<void> {
  if (child.kill("SIGTERM")) await once(child, "exit");
}

export async function findFreePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

/** Runs `jubilee up`, with the executable in TEST_JUBILEE_BINARY or else one built from this checkout. */
export async function startCluster(...flags: string[]): Promise<Cluster> {
  const directory = mkdtempSync(join(tmpdir(), "jubilee-typescript-"));
  let binaryPath = process.env.TEST_JUBILEE_BINARY;
  if (binaryPath === undefined) {
    binaryPath = join(directory, "jubilee");
    execFileSync("go", ["build", "-o", binaryPath, "./cmd/jubilee"], { cwd: join(packageDirectory, "../..") });
  }
  const up = spawn(binaryPath, ["up", "--json", "--data-dir", directory + "/data", "--base-port=0", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  process.once("exit", () => up.kill("SIGTERM"));
  for await (const line of createInterface(up.stdout)) {
    const result = JSON.parse(line) as { api_token: string; coordinators: [{ url: string }, { url: string }] };
    const stop = async (): Promise<void> => {
      await stopProcess(up);
      rmSync(directory, { recursive: true });
    };
    return { urls: [result.coordinators[0].url, result.coordinators[1].url], apiToken: result.api_token, directory, binaryPath, stop };
  }
  throw new Error("jubilee up exited without a result");
}

export type ProxyMode = "forward" | "dropRequests" | "dropReplies" | "resetOnReply";

/** A TCP proxy in front of one coordinator. A change of `mode` applies to open connections too. */
export class FaultProxy {
  mode: ProxyMode = "forward";
  /** The number of chunks that a fault has discarded. */
  droppedCount = 0;
  url = "";
  readonly #sockets = new Set<Socket>();
  readonly #server = createServer({ noDelay: true }, (client) => this.#forwardConnection(client));

  constructor(private readonly targetUrl: string) {}

  async start(): Promise<this> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
    return this;
  }

  #forwardConnection(client: Socket): void {
    const server = connect({ host: "127.0.0.1", port: Number(new URL(this.targetUrl).port), noDelay: true });
    for (const [socket, other] of [[client, server], [server, client]] as const) {
      this.#sockets.add(socket);
      socket.on("error", () => undefined).on("close", () => other.destroy());
    }
    client.on("data", (chunk) => (this.mode === "dropRequests" ? this.droppedCount++ : server.write(chunk)));
    server.on("data", (chunk) => {
      // Only a result holds a session token, so HTTP/2 control frames pass and the request is executed.
      const isResult = /\$AQ[\w-]{34}/.test(chunk.toString("latin1"));
      if (!isResult || this.mode === "forward" || this.mode === "dropRequests") return void client.write(chunk);
      this.droppedCount++;
      if (this.mode === "resetOnReply") client.resetAndDestroy();
    });
  }

  /** Ends the fault, and the connections whose framing it has damaged. */
  heal(): void {
    this.mode = "forward";
    for (const socket of this.#sockets) socket.destroy();
    this.#sockets.clear();
  }

  close(): void {
    this.heal();
    this.#server.close();
  }
}
