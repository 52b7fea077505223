import { Coordinator } from "./coordinator.js";
import { CredentialSource, type Reloadable } from "./credentials.js";
import { checkInteger, checkProperties, JubileeError } from "./errors.js";
import { type ChangeBatch, FeedPool, type ScanChangesRequest } from "./feed.js";
import { type KeyPage, scanKeys, type ScanKeysRequest } from "./keyscan.js";
import { type CallOptions, CoordinatorPool, maxTimeoutMs } from "./pool.js";
import { Session } from "./session.js";
import { TransactionIdSource } from "./transactionid.js";
import { type WatchOptions, WatchPool } from "./watch.js";

export interface ClientOptions {
  /** The coordinators: `https://` URLs, or `http://` on loopback. */
  readonly urls: readonly string[];
  /** The content of the cluster's `api-token` file. A function is called again at most once a second, to follow a rotation or restore. */
  readonly apiToken: Reloadable<string>;
  /** The content of the cluster's `ca.crt`, for `https://`. A function is treated likewise. */
  readonly caCertificate?: Reloadable<string | Buffer> | undefined;
  /** Bounds a call, retries included. The default is 10,000. */
  readonly timeoutMs?: number | undefined;
  /** Bounds the calls in progress; further ones fail at once with `resource_exhausted`. The default is 8,192. */
  readonly maxInFlight?: number | undefined;
}

/** The connections to one cluster. Create one per process; it connects on its first call. */
export class Client {
  readonly #pool: CoordinatorPool;
  readonly #idSource: TransactionIdSource;
  readonly #watches: WatchPool;
  readonly #feeds: FeedPool;

  constructor(options: ClientOptions) {
    checkProperties("client options", options, ["urls", "apiToken", "caCertificate", "timeoutMs", "maxInFlight"]);
    if (!Array.isArray(options.urls) || options.urls.length === 0) {
      throw new JubileeError("invalid_argument", "urls is not an array of at least one coordinator URL");
    }
    const credentialSource = new CredentialSource(options.apiToken, options.caCertificate);
    this.#pool = new CoordinatorPool(
      options.urls.map((url: string) => new Coordinator(url, credentialSource)),
      checkInteger("timeoutMs", options.timeoutMs ?? 10_000, maxTimeoutMs),
      checkInteger("maxInFlight", options.maxInFlight ?? 8192, Number.MAX_SAFE_INTEGER),
    );
    this.#idSource = new TransactionIdSource(this.#pool);
    const origins = options.urls.map((url: string) => new URL(url).origin);
    this.#watches = new WatchPool(origins, credentialSource);
    this.#feeds = new FeedPool(origins, credentialSource);
  }

  /** Returns a session with the history of `token`, or with none. It needs no closing. */
  newSession(token = ""): Session {
    const session = new Session(this.#pool, this.#idSource, this.#watches);
    session.mergeToken(token);
    return session;
  }

  /** Returns an ID to store before the commit that uses it. It has the cluster's time, and its status on the shard of `homeKey`. */
  async newTransactionId(homeKey = "", options: CallOptions = {}): Promise<string> {
    return this.#idSource.fetchId(homeKey, this.#pool.newContext(options));
  }

  /**
   * Yields the committed transactions of a change feed, each once and whole, in causal order. While a coordinator or shard is
   * unavailable, it calls `onInterruption` and retries. An expired cursor throws `out_of_range`.
   */
  scanChanges(request: ScanChangesRequest, options: WatchOptions = {}): AsyncGenerator<ChangeBatch, void> {
    return this.#feeds.scanChanges(request, options);
  }

  /**
   * Yields the keys with a prefix. It is no snapshot: a key that exists throughout is yielded once, one that is created or deleted
   * meanwhile at most once, and an uncommitted one never. `timeoutMs` applies to each page.
   */
  scanKeys(request: ScanKeysRequest, options: CallOptions = {}): AsyncGenerator<KeyPage, void> {
    return scanKeys(this.#pool, request, options);
  }

  /** Ends the calls in progress with `canceled`. An idle client does not keep the process alive, so this is optional. */
  close(): void {
    this.#pool.close();
    this.#watches.close();
    this.#feeds.close();
  }
}
