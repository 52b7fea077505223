import { create } from "@bufbuild/protobuf";
import type { CredentialSource } from "./credentials.js";
import { checkProperties, JubileeError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { convertItem, copyBytes, type Item } from "./item.js";
import { convertCallError } from "./pool.js";
import { StreamRetries } from "./streamretries.js";
import { convertStreamError, WatchConnection, type WatchOptions } from "./watch.js";

export interface ScanChangesRequest {
  /** The name of the feed. */
  readonly feed: string;
  /** The position to continue from. `start` is then ignored. */
  readonly cursor?: string | undefined;
  /** The oldest retained transaction (the default), a snapshot of all items under the feed's prefix, or the present. */
  readonly start?: "oldest" | "snapshot" | "present" | undefined;
  /** Waits for new transactions, instead of ending at the present. */
  readonly follow?: boolean | undefined;
  /** Divides the keys among `count` consumers. `index` counts from 0. */
  readonly partition?: { readonly index: number; readonly count: number } | undefined;
}

/** One write of a committed transaction. A `putItem` appears as a put, followed by one change per field and counter. */
export type Change = { readonly key: string } & (
  | { readonly kind: "put"; readonly value: Buffer }
  | { readonly kind: "delete" }
  | { readonly kind: "setField"; readonly field: string; readonly value: Buffer }
  | { readonly kind: "deleteField"; readonly field: string }
  | { readonly kind: "addCounter"; readonly counter: string; readonly delta: bigint }
);

export interface CommittedTransaction {
  readonly transactionId: string;
  readonly version: string;
  /** Its writes under the feed's prefix, sorted by key. Those of one key apply in order. */
  readonly changes: Change[];
  /** The position after the transaction. */
  readonly cursor: string;
}

/** Items of the snapshot, or transactions, or only a later cursor. */
export interface ChangeBatch {
  /** They are consistent with each other only once a batch has `isSnapshotComplete`. */
  readonly items: Item[];
  readonly isSnapshotComplete: boolean;
  readonly transactions: CommittedTransaction[];
  /**
   * The next batch belongs to the same atomic unit. Only the state after a batch without this has every transaction that was
   * acknowledged before one of its own began. Store a partial batch, but do not show it or act on it yet.
   */
  readonly isPartial: boolean;
  /** The position after the batch. */
  readonly cursor: string;
  /** Merged into a session, it orders that session's commits after this batch also within an atomic unit. */
  readonly sessionToken: string;
}

const starts = new Map([
  ["oldest", api.ScanChangesRequest_Start.UNSPECIFIED],
  ["snapshot", api.ScanChangesRequest_Start.SNAPSHOT],
  ["present", api.ScanChangesRequest_Start.PRESENT],
]);

function convertRequest(request: ScanChangesRequest): api.ScanChangesRequest {
  checkProperties("scanChanges request", request, ["feed", "cursor", "start", "follow", "partition"]);
  const { feed, cursor = "", follow = false, partition: { index, count } = { index: 0, count: 1 } } = request;
  const start = starts.get(request.start ?? "oldest");
  if (typeof feed !== "string" || typeof cursor !== "string" || typeof follow !== "boolean" || start === undefined) {
    throw new JubileeError("invalid_argument", `feed and cursor must be strings, follow a boolean, and start one of ${[...starts.keys()].join(", ")}`);
  }
  if (!Number.isInteger(index) || !Number.isInteger(count) || index < 0 || index >= count || count >= 2 ** 31) {
    throw new JubileeError("invalid_argument", `partition index ${index} is not an integer from 0 to below the count ${count}`);
  }
  return create(api.ScanChangesRequestSchema, { feed, cursor, start, follow, partitionIndex: index, partitionCount: count });
}

function convertWrite({ key, kind }: api.Write): Change {
  switch (kind.case) {
    case "put": return { kind: "put", key, value: copyBytes(kind.value.value) };
    case "delete": return { kind: "delete", key };
    case "setField": return { kind: "setField", key, field: kind.value.field, value: copyBytes(kind.value.value) };
    case "deleteField": return { kind: "deleteField", key, field: kind.value.field };
    case "addCounter": return { kind: "addCounter", key, counter: kind.value.counter, delta: kind.value.delta };
    default: throw new JubileeError("invalid_argument", `the write of key ${JSON.stringify(key)} has a kind that needs a later client`);
  }
}

function convertBatch({ items, isSnapshotComplete, transactions, isPartial, cursor, sessionToken }: api.ChangeBatch): ChangeBatch {
  return {
    items: items.map((item) => convertItem(item)), isSnapshotComplete, isPartial, cursor, sessionToken,
    transactions: transactions.map(({ transactionId, version, writes, cursor }) => ({ transactionId, version, changes: writes.map(convertWrite), cursor })),
  };
}

/** Appends `writes` to `joined`. Equal keys share one string, since their repetition is what makes a transaction exceed a response. */
function appendWrites(joined: api.Write[], writes: readonly api.Write[]): void {
  for (const write of writes) {
    const previousKey = joined.at(-1)?.key;
    if (previousKey === write.key) write.key = previousKey;
    joined.push(write);
  }
}

/** The time without a batch after which a coordinator reports an interruption, unless it has another default timeout. */
const delayTimeoutMs = 10_000;

/** The state that the streams of one scan share. */
interface Scan {
  readonly message: api.ScanChangesRequest;
  readonly options: WatchOptions & { readonly signal: AbortSignal };
  readonly callTimeMs: number;
  /** The `performance.now()` at which the loop asked for a batch, or of a later interruption. */
  waitStartMs: number;
  /** Set from the retirement of a connection to the next batch or interruption. The coordinator of the next stream counts only its part of the wait. */
  hasUnreportedWait: boolean;
}

function restartWait(scan: Scan): void {
  [scan.waitStartMs, scan.hasUnreportedWait] = [performance.now(), false];
}

function reportInterruption(scan: Scan, error: JubileeError): void {
  restartWait(scan);
  scan.options.onInterruption?.(error);
}

/** Returns the result of `response`, and reports an interruption meanwhile if the coordinator would be late with that. */
async function waitForResponse<Response>(scan: Scan, response: Promise<Response>): Promise<Response> {
  if (!scan.hasUnreportedWait) return response;
  const isDelayed = await new Promise<boolean>((resolve) => {
    const timer = setTimeout(resolve, Math.max(scan.waitStartMs + delayTimeoutMs - performance.now(), 0), true);
    void response.then(() => (clearTimeout(timer), resolve(false)));
  });
  if (isDelayed) reportInterruption(scan, new JubileeError("unavailable", `scanChanges: no batch for ${delayTimeoutMs} ms`));
  return response;
}

/** Runs each scan on a connection of its own, so that a slow consumer delays no other call. */
export class FeedPool {
  readonly #closeController = new AbortController();

  constructor(private readonly urls: readonly string[], private readonly credentialSource: CredentialSource) {}

  close(): void {
    this.#closeController.abort();
  }

  /**
   * Repeats the call of `ScanChanges`, each time from the latest cursor, until an error that a repetition would not change.
   * Until there is a cursor, the start "present" refers to `callTimeMs`.
   */
  async *scanChanges(request: ScanChangesRequest, options: WatchOptions, callTimeMs = performance.now()): AsyncGenerator<ChangeBatch, void> {
    checkProperties("scanChanges options", options, ["signal", "onInterruption"]);
    const message = convertRequest(request);
    const signal = AbortSignal.any([this.#closeController.signal, ...(options.signal ? [options.signal] : [])]);
    const scan: Scan = { message, options: { ...options, signal }, callTimeMs, waitStartMs: performance.now(), hasUnreportedWait: false };
    const retries = new StreamRetries(this.credentialSource);
    for (let index = Math.floor(Math.random() * this.urls.length); !signal.aborted; index++) {
      const previousCursor = message.cursor;
      const end = yield* this.#receiveStream(this.urls[index % this.urls.length]!, scan);
      if (end === "complete") return;
      if (message.cursor !== previousCursor) retries.recordProgress();
      scan.hasUnreportedWait = end === "retired";
      if (end === "retired" || signal.aborted) continue;
      if (!retries.isTransientError(end)) throw end;
      reportInterruption(scan, end);
      await retries.waitForBackoff(signal);
    }
    const cause = this.#closeController.signal.aborted ? "client is closed" : "signal is aborted";
    throw new JubileeError("canceled", `scanChanges: the ${cause}`, { cause: signal.reason });
  }

  /** Moves the cursor of `scan.message` past each batch, and returns what has ended the stream. */
  async *#receiveStream(url: string, scan: Scan): AsyncGenerator<ChangeBatch, JubileeError | "complete" | "retired"> {
    const { message, options, callTimeMs } = scan;
    const connection = new WatchConnection(url, this.credentialSource.getCredentials());
    let isRetired = false;
    const removeWatch = connection.addWatch(() => {
      isRetired = true;
      connection.session.close();
    });
    options.signal.addEventListener("abort", removeWatch); // `finally` does not run for an iterator that is abandoned at a `yield`.
    try {
      connection.session.getSendTimeHeaders = () => ({ "jubilee-call-age-ms": String(Math.min(Math.ceil(performance.now() - callTimeMs), 2 ** 32 - 1)) });
      const headers = { Authorization: `Bearer ${connection.credentials.apiToken}`, "Jubilee-Transaction-Parts": "1" };
      const responses = connection.service.scanChanges({ ...message }, { headers, signal: options.signal })[Symbol.asyncIterator]();
      // The cursor stays before a transaction that has several responses, so the next stream repeats all of them.
      for (let splitWrites: api.Write[] = []; ; ) {
        // Only a failure of the stream is caught: an exception of `onInterruption` or of a conversion ends the scan.
        const next = await waitForResponse(scan, responses.next().catch((cause: unknown) => ({ done: true as const, value: cause })));
        if (next.done) return isRetired ? "retired" : convertStreamError(url, next.value ?? "the stream ended without a last response");
        const { batch, interruption, error, isComplete } = next.value;
        if (isComplete) return "complete";
        if (error) return error.code === "not_found" ? new JubileeError("not_found", error.message) : convertCallError(error);
        if (interruption) reportInterruption(scan, convertCallError(interruption));
        const first = batch?.transactions[0];
        if (first && (first.hasMoreWrites || splitWrites.length > 0)) {
          appendWrites(splitWrites, first.writes);
          restartWait(scan);
          if (first.hasMoreWrites) continue;
          [first.writes, splitWrites] = [splitWrites, []];
        }
        if (batch) {
          message.cursor = batch.cursor;
          yield convertBatch(batch);
          restartWait(scan);
        }
      }
    } finally {
      options.signal.removeEventListener("abort", removeWatch);
      removeWatch();
    }
  }
}
