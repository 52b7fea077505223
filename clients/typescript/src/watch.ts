import { type Client, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import { getRejectionCode } from "./connection.js";
import type { Credentials, CredentialSource } from "./credentials.js";
import { JubileeError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { HeartbeatSessionManager } from "./heartbeat.js";
import { convertCallError } from "./pool.js";
import { ReconnectionQueue } from "./reconnections.js";

const pingIntervalMs = 2000;
/** A connection is closed after this many intervals without an answer. A pause of this process counts as one. */
const maxSilentIntervals = 4;
/** After this many, new streams prefer other URLs. */
const suspicionIntervalCount = 2;

export interface WatchOptions {
  /** Ends the watch with `canceled`. */
  readonly signal?: AbortSignal | undefined;
  /** Called when the latest snapshot may be stale, or the cluster was replaced. The next snapshot ends that state. */
  readonly onInterruption?: ((error: JubileeError) => void) | undefined;
}

interface StreamListener {
  readonly signal: AbortSignal;
  readonly onToken: (token: string) => void;
  readonly onSnapshot: (snapshot: api.ReadResponse) => void;
  readonly onInterruption: (error: JubileeError) => void;
  readonly onRetirement: () => void;
}

/** An HTTP/2 session that carries only watches, so that no large request delays its PINGs. Its timer keeps the process alive. */
export class WatchConnection {
  readonly session: HeartbeatSessionManager;
  readonly service: Client<typeof api.TransactionService>;
  readonly #pingTimer = setInterval(() => this.#checkLiveness(), pingIntervalMs);
  #silentIntervalCount = 0;
  readonly #watches = new Set<{ readonly onRetirement: () => void }>();
  #isClosed = false;

  /** `onLiveness` gets true at each answer to a PING, and false while those are late. */
  constructor(url: string, readonly credentials: Credentials, private readonly onLiveness?: (isAnswering: boolean) => void) {
    this.session = new HeartbeatSessionManager(url, credentials.caCertificate);
    this.service = createClient(api.TransactionService, createConnectTransport({ baseUrl: url, httpVersion: "2", sessionManager: this.session }));
  }

  get isUsable(): boolean {
    return !this.#isClosed && !this.session.isClosed;
  }

  get watchCount(): number {
    return this.#watches.size;
  }

  /**
   * `onRetirement` is called at each check after GOAWAY. Node.js then sends no PING, so only responses show that the connection is alive.
   * The result removes the watch, and may be called repeatedly. The connection outlasts its last watch by one turn of the
   * event loop, in which that watch may open its next stream.
   */
  addWatch(onRetirement: () => void): () => void {
    const watch = { onRetirement };
    this.#watches.add(watch);
    return () => {
      if (this.#watches.delete(watch) && this.#watches.size === 0) setImmediate(() => this.#watches.size === 0 && this.#close());
    };
  }

  #close(): void {
    this.#isClosed = true;
    clearInterval(this.#pingTimer);
    this.session.close();
  }

  #checkLiveness(): void {
    if (this.session.isDraining && this.session.hasReceivedData) this.#silentIntervalCount = 0;
    this.session.hasReceivedData = false;
    if (++this.#silentIntervalCount > maxSilentIntervals) this.session.close();
    else if (this.session.isDraining) for (const { onRetirement } of this.#watches) onRetirement();
    else {
      if (this.#silentIntervalCount > suspicionIntervalCount) this.onLiveness?.(false);
      this.session.sendPing(() => ((this.#silentIntervalCount = 0), this.onLiveness?.(true)));
    }
  }
}

/** The connections to one URL. A stream beyond the peer's limit would wait in Node.js, so it gets another connection. */
class WatchEndpoint {
  readonly #connections = new Set<WatchConnection>();
  /** The limit of the latest connection that has reported one. */
  #streamLimit: number | undefined;
  #isAnswering = true;

  constructor(readonly url: string) {}

  /** True while PINGs are unanswered and a watch is waiting here. Further attempts would hold all permits of `ReconnectionQueue`. */
  get isBeingProbed(): boolean {
    return !this.#isAnswering && [...this.#connections].some((connection) => connection.isUsable && connection.watchCount > 0);
  }

  /** Adds a watch to a connection with room. Until the peer's limit is known, only the first watch proceeds. */
  async addWatch(credentials: Credentials, { signal, onRetirement }: StreamListener): Promise<[WatchConnection, removeWatch: () => void]> {
    let connection = this.#chooseConnection(credentials);
    if (this.#streamLimit === undefined && connection.watchCount > 0) {
      const abortion = new Promise<undefined>((resolve) => (signal.aborted ? resolve(undefined) : signal.addEventListener("abort", () => resolve(undefined))));
      // Without a limit the connection has ended or the signal is aborted, so the call fails.
      if ((await Promise.race([connection.session.streamLimit, abortion])) !== undefined) connection = this.#chooseConnection(credentials);
    }
    return [connection, connection.addWatch(onRetirement)];
  }

  #chooseConnection(credentials: Credentials): WatchConnection {
    for (const connection of this.#connections) {
      if (!connection.isUsable || connection.credentials !== credentials) this.#connections.delete(connection);
      else if (connection.watchCount < (this.#streamLimit ?? Infinity)) return connection;
    }
    const connection = new WatchConnection(this.url, credentials, (isAnswering) => (this.#isAnswering = isAnswering));
    void connection.session.streamLimit.then((limit) => (this.#streamLimit = limit || this.#streamLimit));
    this.#connections.add(connection);
    return connection;
  }
}

/** Holds the connections that the watches of a client share. */
export class WatchPool {
  readonly reconnections = new ReconnectionQueue();
  readonly #endpoints: readonly WatchEndpoint[];
  readonly #closeListeners = new Set<() => void>();
  #lastRenewal = Promise.resolve();
  #isClosed = false;

  constructor(urls: readonly string[], readonly credentialSource: CredentialSource) {
    this.#endpoints = urls.map((url) => new WatchEndpoint(url));
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  close(): void {
    this.#isClosed = true;
    for (const listener of this.#closeListeners) listener();
  }

  /** Calls `listener` at once if the pool is closed. The result removes it. */
  addCloseListener(listener: () => void): () => void {
    if (this.#isClosed) listener();
    this.#closeListeners.add(listener);
    return () => this.#closeListeners.delete(listener);
  }

  /** Runs one renewal at a time, so that many watches do not exhaust `maxInFlight`. `renewTokens` must not reject. */
  enqueueRenewal(renewTokens: () => Promise<void>): void {
    this.#lastRenewal = this.#lastRenewal.then(renewTokens);
  }

  drawUrlIndex(): number {
    return Math.floor(Math.random() * this.#endpoints.length);
  }

  /** `urlIndex` wraps around among the endpoints that are not being probed, or among all if there is none. */
  #chooseEndpoint(urlIndex: number): WatchEndpoint {
    const preferred = this.#endpoints.filter((endpoint) => !endpoint.isBeingProbed);
    const candidates = preferred.length > 0 ? preferred : this.#endpoints;
    return candidates[urlIndex % candidates.length]!;
  }

  /** Makes one call of `Watch`. It throws the error that has ended the stream. */
  async receiveStream(urlIndex: number, request: api.ReadRequest, listener: StreamListener): Promise<never> {
    const endpoint = this.#chooseEndpoint(urlIndex);
    const credentials = this.credentialSource.getCredentials();
    const [connection, removeWatch] = await endpoint.addWatch(credentials, listener);
    let failure: api.CallError | undefined;
    let cause: unknown = "the stream ended without an error";
    try {
      const headers = { Authorization: `Bearer ${credentials.apiToken}` };
      for await (const { snapshot, interruption, error } of connection.service.watch(request, { headers, signal: listener.signal })) {
        if (listener.signal.aborted) break;
        const token = (snapshot ?? error)?.sessionToken;
        if (token) listener.onToken(token);
        if (snapshot) listener.onSnapshot(snapshot);
        if (interruption) listener.onInterruption(convertCallError(interruption));
        failure ??= error;
      }
    } catch (thrown) {
      cause = thrown;
    } finally {
      removeWatch();
    }
    throw failure ? convertCallError(failure) : convertStreamError(endpoint.url, cause);
  }
}

/** Converts the failure of a stream that had no last response. */
export function convertStreamError(url: string, cause: unknown): JubileeError {
  const error = ConnectError.from(cause);
  const code = getRejectionCode(error);
  return new JubileeError(code === "unauthenticated" || code === "invalid_argument" ? code : "unavailable", `coordinator ${url}: ${error.rawMessage}`, { cause });
}
