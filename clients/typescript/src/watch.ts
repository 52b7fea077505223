import { setTimeout as sleep } from "node:timers/promises";
import { type Client, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import type { Credentials, CredentialSource } from "./credentials.js";
import { JubileeError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { SingleSessionManager } from "./http2session.js";
import { convertCallError, maxBackoffMs, retryableCodes } from "./pool.js";

const pingIntervalMs = 2000;
/** A connection is closed after this many intervals without an answer. A pause of this process counts as one. */
const maxSilentIntervals = 4;

export interface WatchOptions {
  /** Ends the watch with `canceled`. */
  readonly signal?: AbortSignal | undefined;
  /** Called when the latest snapshot may be stale, because a coordinator or a shard is unavailable. The next snapshot ends that state. */
  readonly onInterruption?: ((error: JubileeError) => void) | undefined;
}

interface WatchListener extends WatchOptions {
  readonly signal: AbortSignal;
  readonly onToken: ((token: string) => void) | undefined;
  /** Gets undefined at an interruption, which an earlier snapshot must not appear to end. */
  readonly onSnapshot: (items: api.Item[] | undefined) => void;
}

/** An HTTP/2 session that carries only watches, so that no large request delays its PINGs. Its timer keeps the process alive. */
export class WatchConnection {
  readonly session: SingleSessionManager;
  readonly service: Client<typeof api.TransactionService>;
  readonly #pingTimer = setInterval(() => this.#checkLiveness(), pingIntervalMs);
  #silentIntervalCount = 0;
  #watchCount = 0;
  /** Set if the connection was closed because of GOAWAY, after which Node.js sends no PING. */
  isRetired = false;

  constructor(url: string, readonly credentials: Credentials) {
    this.session = new SingleSessionManager(url, credentials.caCertificate);
    this.service = createClient(api.TransactionService, createConnectTransport({ baseUrl: url, httpVersion: "2", sessionManager: this.session }));
  }

  get isUsable(): boolean {
    return this.#watchCount > 0 && !this.session.isClosed;
  }

  addWatch(): void {
    this.#watchCount++;
  }

  removeWatch(): void {
    this.#watchCount--;
    if (this.#watchCount > 0) return;
    clearInterval(this.#pingTimer);
    this.session.close();
  }

  #checkLiveness(): void {
    this.#silentIntervalCount++;
    this.isRetired ||= this.session.isDraining;
    if (this.isRetired || this.#silentIntervalCount > maxSilentIntervals) this.session.close();
    else this.session.sendPing(() => (this.#silentIntervalCount = 0));
  }
}

/** Spreads watches over the coordinators, and moves each to the next one after a failure. */
export class WatchPool {
  readonly #connections = new Map<string, WatchConnection>();
  readonly #controllers = new Set<AbortController>();
  #isClosed = false;

  constructor(private readonly urls: readonly string[], private readonly credentialSource: CredentialSource) {}

  close(): void {
    this.#isClosed = true;
    for (const controller of this.#controllers) controller.abort();
  }

  /** Yields the latest value that `produce` has emitted, until that fails. A slow consumer skips values, and undefined withdraws one. */
  async *iterateLatest<T>(signal: AbortSignal | undefined, produce: (emit: (value: T | undefined) => void, signal: AbortSignal) => Promise<never>): AsyncGenerator<T, never> {
    const controller = new AbortController();
    const cancelWatch = (): void => controller.abort(signal?.reason);
    if (this.#isClosed || signal?.aborted) cancelWatch();
    signal?.addEventListener("abort", cancelWatch);
    this.#controllers.add(controller);
    let latest: { value: T } | { error: unknown } | undefined;
    let wakeConsumer: (() => void) | undefined;
    const setLatest = (next: typeof latest): void => {
      latest = next;
      wakeConsumer?.();
    };
    try {
      produce((value) => setLatest(value === undefined ? undefined : { value }), controller.signal).catch((error: unknown) => setLatest({ error }));
      for (;;) {
        const current = latest;
        latest = undefined;
        if (current === undefined) await new Promise<void>((resolve) => (wakeConsumer = resolve));
        else if ("error" in current) throw current.error;
        else yield current.value;
      }
    } finally {
      cancelWatch();
      signal?.removeEventListener("abort", cancelWatch);
      this.#controllers.delete(controller);
    }
  }

  /** Repeats the call of `Watch`, each time with the latest token, until an error that a repetition would not change. */
  async runWatch(request: api.ReadRequest, listener: WatchListener): Promise<never> {
    let [sessionToken, failureCount] = [request.sessionToken, 0];
    const onToken = (token: string): void => {
      if (token === "") return;
      sessionToken = token;
      listener.onToken?.(token);
    };
    const onSnapshot = (items: api.Item[] | undefined): void => {
      failureCount = 0;
      listener.onSnapshot(items);
    };
    const onInterruption = (error: JubileeError): void => {
      listener.onSnapshot(undefined);
      listener.onInterruption?.(error);
    };
    for (let index = Math.floor(Math.random() * this.urls.length); !listener.signal.aborted; index++) {
      const error = await this.#receiveStream(this.urls[index % this.urls.length]!, { ...request, sessionToken }, { ...listener, onToken, onSnapshot, onInterruption });
      if (listener.signal.aborted) break;
      if (error === undefined) continue;
      if (!retryableCodes.includes(error.code)) throw error;
      onInterruption(error);
      failureCount++;
      const backoffMs = Math.random() * Math.min(50 * 2 ** failureCount, maxBackoffMs);
      await sleep(backoffMs, undefined, { signal: listener.signal }).catch(() => undefined); // The loop reports the abort.
    }
    throw new JubileeError("canceled", `watch: the ${this.#isClosed ? "client is closed" : "signal is aborted"}`, { cause: listener.signal.reason });
  }

  /** Returns the error that has ended the stream, or undefined if its connection was retired. */
  async #receiveStream(url: string, request: api.ReadRequest, listener: WatchListener): Promise<JubileeError | undefined> {
    const credentials = this.credentialSource.getCredentials();
    const previous = this.#connections.get(url);
    const connection = previous?.isUsable && previous.credentials === credentials ? previous : new WatchConnection(url, credentials);
    this.#connections.set(url, connection);
    connection.addWatch();
    let failure: api.CallError | undefined;
    let cause: unknown = "the stream ended without an error";
    try {
      const headers = { Authorization: `Bearer ${credentials.apiToken}` };
      for await (const { snapshot, interruption, error } of connection.service.watch(request, { headers, signal: listener.signal })) {
        listener.onToken?.((snapshot ?? error)?.sessionToken ?? "");
        if (snapshot) listener.onSnapshot(snapshot.items);
        if (interruption) listener.onInterruption?.(convertCallError(interruption));
        failure = error;
      }
    } catch (thrown) {
      cause = thrown;
    } finally {
      connection.removeWatch();
    }
    if (failure) return convertCallError(failure);
    if (connection.isRetired) return undefined;
    return convertStreamError(url, cause);
  }
}

/** Converts the failure of a stream that had no last response. */
export function convertStreamError(url: string, cause: unknown): JubileeError {
  const error = ConnectError.from(cause);
  const code = error.findDetails(api.RejectionSchema)[0]?.code;
  return new JubileeError(code === "unauthenticated" || code === "invalid_argument" ? code : "unavailable", `coordinator ${url}: ${error.rawMessage}`, { cause });
}
