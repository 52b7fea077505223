import { JubileeError } from "./errors.js";
import type * as api from "./generated/jubilee/v1/transaction_pb.js";
import type { CallContext } from "./pool.js";
import type { EndAttempt } from "./reconnections.js";
import { StreamRetries } from "./streamretries.js";
import { isInvalidTokenError, type TokenSet } from "./token.js";
import type { WatchOptions, WatchPool } from "./watch.js";

interface Snapshot {
  readonly response: api.ReadResponse;
  /** Set for the first snapshot of a stream that was opened while the loop waited. Its read has the guarantees of `Session.read`. */
  readonly isRequested: boolean;
}

/** A snapshot of the stream was discarded, or its connection got GOAWAY. */
type ReplacementCause = "discarded" | "retired";

/** One call of `Watch`. */
interface Stream {
  readonly controller: AbortController;
  readonly onReplacement: (cause: ReplacementCause) => void;
  readonly endAttempt: EndAttempt | undefined;
  /** Set once its connection is retired. It withdraws the replacement from the pool's `reconnections`. */
  cancelRetirement?: () => void;
}

/** The time from the discard of a snapshot for which the loop waits to the interruption. That snapshot may already be 9 s late. */
const discardTimeoutMs = 1000;
/** The time from a snapshot to the renewal of the session's tokens. */
const renewalDelayMs = 10_000;

/** connect-node has no code for this reset of HTTP/2. */
const isStreamRefusal = (error: JubileeError): boolean => error.cause !== undefined && error.message.includes("REFUSED_STREAM");

/**
 * One iteration of `Session.watchItems`. It yields a snapshot only if that arrives while the loop waits, and is not older than the session.
 * Otherwise it opens a new stream with the session's token. A `Read` could not replace the snapshot: if the data then returned
 * to the state that the stream has sent last, the coordinator would send nothing.
 */
export class ItemWatch {
  readonly #controller = new AbortController();
  #currentStream: Stream | undefined;
  /**
   * A new stream reports an outage only 9 s after it was opened. So its predecessors stay open until the next snapshot or
   * interruption. Only their interruptions and failures count.
   */
  readonly #replacedStreams = new Set<Stream>();
  /** Set while the loop waits. */
  #wakeLoop: ((snapshot: Snapshot | undefined) => void) | undefined;
  #hasDiscardedSnapshot = false;
  #failure: { readonly error: unknown } | undefined;
  #snapshotCount = 0;
  #discardTimer: NodeJS.Timeout | undefined;
  #renewalTimer: NodeJS.Timeout | undefined;
  /** Belongs to the next stream, if that has waited in the pool's `reconnections`. */
  #endAttempt: EndAttempt | undefined;

  constructor(
    private readonly pool: WatchPool, private readonly request: api.ReadRequest, private readonly options: WatchOptions,
    private readonly tokens: TokenSet, private readonly newContext: (signal: AbortSignal) => CallContext,
  ) {}

  async *iterateSnapshots(): AsyncGenerator<api.Item[], never> {
    const { signal } = this.options;
    const cancelWatch = (): void => this.#closeStreams(signal?.reason);
    if (signal?.aborted) cancelWatch();
    signal?.addEventListener("abort", cancelWatch);
    const removeCloseListener = this.pool.addCloseListener(cancelWatch);
    try {
      let next = this.#waitForSnapshot();
      this.#repeatStreams().catch((error: unknown) => this.#failWatch(error));
      for (; ; next = this.#waitForSnapshot()) {
        const snapshot = await next;
        if (snapshot === undefined) throw this.#failure?.error;
        if (snapshot.isRequested || this.tokens.getReadTokens().isCoveredBy(snapshot.response.sessionToken)) yield snapshot.response.items;
        else this.#discardSnapshot();
      }
    } finally {
      cancelWatch();
      signal?.removeEventListener("abort", cancelWatch);
      removeCloseListener();
    }
  }

  #discardSnapshot(): void {
    this.#hasDiscardedSnapshot = true;
    const reportDelay = (): void => this.#reportInterruption(new JubileeError("unavailable", `watch: no snapshot as new as the session for ${discardTimeoutMs} ms`));
    if (!this.#controller.signal.aborted) this.#discardTimer = setTimeout(reportDelay, discardTimeoutMs);
  }

  /** Returns undefined once the watch has failed. */
  async #waitForSnapshot(): Promise<Snapshot | undefined> {
    if (this.#failure) return undefined;
    if (this.#hasDiscardedSnapshot) this.#replaceStream("discarded");
    this.#hasDiscardedSnapshot = false;
    return new Promise((resolve) => (this.#wakeLoop = resolve));
  }

  #handleSnapshot(snapshot: Snapshot): void {
    this.#closeReplacedStreams();
    this.#snapshotCount++;
    this.#hasDiscardedSnapshot = this.#wakeLoop === undefined;
    this.#wakeLoop?.(snapshot);
    this.#wakeLoop = undefined;
    this.#renewalTimer ??= setTimeout(() => this.pool.enqueueRenewal(() => this.#renewTokens()), renewalDelayMs);
  }

  /** A stream sends no further tokens, so those of earlier replies would stay in the session until their key is retired. */
  async #renewTokens(): Promise<void> {
    this.#renewalTimer = undefined;
    await this.tokens.getReadTokens().renewTokens(this.newContext(this.#controller.signal));
  }

  #reportInterruption(error: JubileeError): void {
    this.#closeReplacedStreams();
    try {
      this.options.onInterruption?.(error);
    } catch (thrown) {
      this.#failWatch(thrown);
    }
  }

  #failWatch(error: unknown): void {
    this.#failure ??= { error };
    this.#closeStreams();
    this.#wakeLoop?.(undefined);
  }

  #closeStreams(reason?: unknown): void {
    this.#controller.abort(reason);
    clearTimeout(this.#renewalTimer);
    this.#currentStream?.controller.abort();
    this.#closeReplacedStreams();
  }

  /** Also stops the timer of a discard, which has the same purpose. */
  #closeReplacedStreams(): void {
    clearTimeout(this.#discardTimer);
    for (const { controller } of this.#replacedStreams) controller.abort();
    this.#replacedStreams.clear();
  }

  #replaceStream(cause: ReplacementCause): void {
    if (this.#currentStream === undefined) return;
    this.#currentStream.cancelRetirement?.();
    this.#replacedStreams.add(this.#currentStream);
    this.#currentStream.onReplacement(cause);
    this.#currentStream = undefined;
  }

  /** The stream continues until its replacement may start. */
  #retireStream(stream: Stream): void {
    if (stream !== this.#currentStream) return;
    stream.cancelRetirement ??= this.pool.reconnections.addWaiter((endAttempt) => {
      this.#endAttempt = endAttempt;
      this.#replaceStream("retired");
    });
  }

  /** Returns early if `signal` is aborted. */
  async #waitForReconnection(signal: AbortSignal): Promise<void> {
    if (signal.aborted) return;
    await new Promise<void>((resolve) => {
      const endWait = (): void => (removeWaiter(), signal.removeEventListener("abort", endWait), resolve());
      const removeWaiter = this.pool.reconnections.addWaiter((endAttempt) => ((this.#endAttempt = endAttempt), endWait()));
      signal.addEventListener("abort", endWait);
    });
  }

  /** Repeats the call of `Watch` until an error that a repetition would not change. */
  async #repeatStreams(): Promise<never> {
    const { signal } = this.#controller;
    const retries = new StreamRetries(this.pool.credentialSource);
    let refusedSnapshotCount: number | undefined;
    for (let urlIndex = this.pool.drawUrlIndex(); !signal.aborted; ) {
      const [previousSnapshotCount, tokens] = [this.#snapshotCount, this.tokens.getReadTokens()];
      const end = await this.#runCurrentStream(urlIndex, tokens);
      if (this.#snapshotCount > previousSnapshotCount) retries.recordProgress();
      if (end === "discarded" || signal.aborted) continue;
      urlIndex++;
      if (end === "retired") continue;
      // A stream that crosses a GOAWAY is refused. That is an interruption only if it recurs before the next snapshot.
      if (isStreamRefusal(end) && refusedSnapshotCount !== this.#snapshotCount) {
        refusedSnapshotCount = this.#snapshotCount;
        continue;
      }
      // The cluster was replaced, or the key of the token is retired.
      if (isInvalidTokenError(end) && this.#snapshotCount > 0) tokens.detachReads();
      else if (!retries.isTransientError(end)) throw end;
      this.#reportInterruption(end);
      await retries.waitForBackoff(signal);
      await this.#waitForReconnection(signal);
    }
    throw new JubileeError("canceled", `watch: the ${this.pool.isClosed ? "client is closed" : "signal is aborted"}`, { cause: signal.reason });
  }

  /** Opens a stream, and returns once that has been replaced or has failed. */
  async #runCurrentStream(urlIndex: number, tokens: TokenSet): Promise<ReplacementCause | JubileeError> {
    return new Promise((resolve) => {
      const stream: Stream = (this.#currentStream = { controller: new AbortController(), onReplacement: resolve, endAttempt: this.#endAttempt });
      this.#endAttempt = undefined;
      this.#receiveStream(stream, urlIndex, tokens).catch((error: unknown) => {
        stream.cancelRetirement?.();
        stream.endAttempt?.(error instanceof JubileeError ? error : undefined);
        if (!(error instanceof JubileeError)) this.#failWatch(error);
        else if (this.#replacedStreams.has(stream)) this.#reportInterruption(error);
        else if (stream === this.#currentStream) {
          this.#currentStream = undefined;
          resolve(error);
        }
      });
    });
  }

  async #receiveStream(stream: Stream, urlIndex: number, tokens: TokenSet): Promise<never> {
    const { signal } = stream.controller;
    let isRequested = this.#wakeLoop !== undefined;
    return tokens.runRequest(this.newContext(signal), (sessionToken, { onToken }) => this.pool.receiveStream(urlIndex, { ...this.request, sessionToken }, {
      signal,
      onToken: (token) => stream === this.#currentStream && onToken?.(token),
      onSnapshot: (response) => {
        stream.endAttempt?.();
        if (stream === this.#currentStream) this.#handleSnapshot({ response, isRequested });
        isRequested = false;
      },
      onInterruption: (error) => (stream.endAttempt?.(error), this.#reportInterruption(error)),
      onRetirement: () => this.#retireStream(stream),
    }));
  }
}
