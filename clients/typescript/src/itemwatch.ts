import { JubileeError } from "./errors.js";
import type * as api from "./generated/jubilee/v1/transaction_pb.js";
import type { CallContext } from "./pool.js";
import { StreamRetries } from "./streamretries.js";
import { isInvalidTokenError, type TokenSet } from "./token.js";
import type { WatchOptions, WatchPool } from "./watch.js";

interface Snapshot {
  readonly response: api.ReadResponse;
  /** Set for the first snapshot of a stream that was opened while the loop waited. Its read has the guarantees of `Session.read`. */
  readonly isRequested: boolean;
}

/**
 * One iteration of `Session.watchItems`. It yields a snapshot only if that arrives while the loop waits, and is not older than the session.
 * Otherwise it opens a new stream with the session's token. A `Read` could not replace the snapshot: if the data then returned
 * to the state that the stream has sent last, the coordinator would send nothing.
 */
export class ItemWatch {
  readonly #controller = new AbortController();
  #streamController: AbortController | undefined;
  /** Set while the loop waits. */
  #wakeLoop: ((snapshot: Snapshot | undefined) => void) | undefined;
  #hasDiscardedSnapshot = false;
  #failure: { readonly error: unknown } | undefined;
  #snapshotCount = 0;

  constructor(
    private readonly pool: WatchPool, private readonly request: api.ReadRequest, private readonly options: WatchOptions,
    private readonly tokens: TokenSet, private readonly newContext: (signal: AbortSignal) => CallContext,
  ) {}

  async *iterateSnapshots(): AsyncGenerator<api.Item[], never> {
    const { signal } = this.options;
    const cancelWatch = (): void => {
      this.#controller.abort(signal?.reason);
      this.#streamController?.abort();
    };
    if (signal?.aborted) cancelWatch();
    signal?.addEventListener("abort", cancelWatch);
    const removeCloseListener = this.pool.addCloseListener(cancelWatch);
    try {
      let next = this.#waitForSnapshot();
      this.#repeatStreams().catch((error: unknown) => {
        this.#failure = { error };
        this.#wakeLoop?.(undefined);
      });
      for (; ; next = this.#waitForSnapshot()) {
        const snapshot = await next;
        if (snapshot === undefined) throw this.#failure?.error;
        if (snapshot.isRequested || this.tokens.getReadTokens().isCoveredBy(snapshot.response.sessionToken)) yield snapshot.response.items;
        else this.#hasDiscardedSnapshot = true;
      }
    } finally {
      cancelWatch();
      signal?.removeEventListener("abort", cancelWatch);
      removeCloseListener();
    }
  }

  /** Returns undefined once the watch has failed. */
  async #waitForSnapshot(): Promise<Snapshot | undefined> {
    if (this.#failure) return undefined;
    if (this.#hasDiscardedSnapshot) this.#streamController?.abort();
    this.#hasDiscardedSnapshot = false;
    return new Promise((resolve) => (this.#wakeLoop = resolve));
  }

  #handleSnapshot(snapshot: Snapshot): void {
    this.#snapshotCount++;
    this.#hasDiscardedSnapshot = this.#wakeLoop === undefined;
    this.#wakeLoop?.(snapshot);
    this.#wakeLoop = undefined;
  }

  /** Repeats the call of `Watch` until an error that a repetition would not change. */
  async #repeatStreams(): Promise<never> {
    const { signal } = this.#controller;
    const retries = new StreamRetries(this.pool.credentialSource);
    for (let urlIndex = this.pool.drawUrlIndex(); !signal.aborted; ) {
      const [controller, previousSnapshotCount, tokens] = [new AbortController(), this.#snapshotCount, this.tokens.getReadTokens()];
      this.#streamController = controller;
      const error = await this.#receiveStream(urlIndex, tokens, controller.signal);
      if (this.#snapshotCount > previousSnapshotCount) retries.recordProgress();
      if (controller.signal.aborted) continue;
      urlIndex++;
      if (error === undefined) continue;
      // The cluster was replaced, or the key of the token is retired.
      if (isInvalidTokenError(error) && this.#snapshotCount > 0) tokens.detachReads();
      else if (!retries.isTransientError(error)) throw error;
      this.options.onInterruption?.(error);
      await retries.waitForBackoff(signal);
    }
    throw new JubileeError("canceled", `watch: the ${this.pool.isClosed ? "client is closed" : "signal is aborted"}`, { cause: signal.reason });
  }

  /** Returns the error that has ended the stream, or undefined if its connection was retired. */
  async #receiveStream(urlIndex: number, tokens: TokenSet, signal: AbortSignal): Promise<JubileeError | undefined> {
    let isRequested = this.#wakeLoop !== undefined;
    const onSnapshot = (response: api.ReadResponse): void => {
      this.#handleSnapshot({ response, isRequested });
      isRequested = false;
    };
    try {
      await tokens.runRequest(this.newContext(signal), (sessionToken, { onToken }) =>
        this.pool.receiveStream(urlIndex, { ...this.request, sessionToken }, { signal, onToken, onSnapshot, onInterruption: this.options.onInterruption }));
      return undefined;
    } catch (error) {
      if (error instanceof JubileeError) return error;
      throw error;
    }
  }
}
