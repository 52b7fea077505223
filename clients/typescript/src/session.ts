import { fromBinary } from "@bufbuild/protobuf";
import { checkProperties, type ErrorCode, JubileeError, NotCommittedError, OutcomeUnknownError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { convertItems, type Item } from "./item.js";
import { ItemWatch } from "./itemwatch.js";
import { type Condition, convertKeyRead, type KeyRead, type Write } from "./operations.js";
import { type CallContext, type CallOptions, type CoordinatorPool, encodeRequest } from "./pool.js";
import { RunTimer } from "./runtimer.js";
import { TokenSet } from "./token.js";
import { isCommitConflict, type Transaction, TransactionRun } from "./transaction.js";
import type { TransactionIdSource } from "./transactionid.js";
import { type AbortReport, listAbortedIds, listReportedAborts, type UnknownCommit, UnknownCommits } from "./unknowncommits.js";
import type { WatchOptions, WatchPool } from "./watch.js";

export interface ReadRequest<Keys extends readonly KeyRead[] = readonly KeyRead[]> {
  /** Evaluated in the same snapshot. If one is false, the read throws `failed_precondition`. */
  readonly conditions?: readonly Condition[];
  readonly keys: Keys;
  /** The ID of a commit that follows at once with conditions on `keys`. The read waits for a lock on them, which briefly blocks other writes. */
  readonly reserveForTransactionId?: string | undefined;
}

/** The longest lease of a lock. */
const maxReserveDurationMs = 5000;

export interface CommitRequest {
  /** A UUIDv7, which commits at most once. Without one, the client generates it. */
  readonly transactionId?: string | undefined;
  /** Settled first. Unless all are committed, the commit fails with `failed_precondition`. */
  readonly afterTransactionIds?: readonly string[];
  readonly conditions?: readonly Condition[];
  readonly writes?: readonly Write[];
}

export interface CommitResult {
  readonly transactionId: string;
  /** The version of every written item. */
  readonly version: string;
}

export interface TransactionResult<Result> {
  /** The result of the closure's last run. */
  readonly result: Result;
  /** Undefined if that run buffered no write. */
  readonly commit: CommitResult | undefined;
}

/** An expired ID is older than the cluster's `id_retention`, and may have committed. */
export type OutcomeResult = { readonly outcome: "committed"; readonly version: string } | { readonly outcome: "aborted" | "expired" | "undecided" };

/** The codes that prove that no attempt commits the request. */
const finalCodes: readonly ErrorCode[] = ["failed_precondition", "aborted", "already_exists"];
/** Every copy of a request gets these codes, so a proxy cannot have committed another one. */
const refusalCodes: readonly ErrorCode[] = ["invalid_argument", "permission_denied"];

/** The state of one call of `commit`. */
interface CommitCall {
  /** Empty until the client generates it. */
  transactionId: string;
  readonly isGenerated: boolean;
  /** Set from the first attempt on. A refusal then proves nothing, because a proxy may have sent another copy. */
  isAttempted: boolean;
  /** Set if a copy may have executed, whatever the later replies say. */
  mayBeCommitted: boolean;
  /** Set once the call has aborted its own ID. */
  isAborted: boolean;
  /** The session's other unknown commits at the start of the call, and later those of `firstAbortReport`. */
  predecessors: readonly UnknownCommit[];
  /** The call fails if another reports an abort before its first attempt, since its caller could not know of that. */
  readonly firstAbortReport: AbortReport;
}

/** Whoever sees a session's commit also sees all that the session had read or written before. Its calls may overlap. */
export class Session {
  readonly #pool: CoordinatorPool;
  readonly #idSource: TransactionIdSource;
  readonly #watches: WatchPool;
  readonly #unknownCommits = new UnknownCommits(
    (transactionId, context) => this.#settlePredecessor(transactionId, context), (element, context) => this.#tokens.isValidElement(element, context));
  readonly #tokens = new TokenSet((sessionToken, context) => this.#pool.sendRequest("read", [encodeRequest(api.ReadRequestSchema, { sessionToken })], context));

  constructor(pool: CoordinatorPool, idSource: TransactionIdSource, watches: WatchPool) {
    this.#watches = watches;
    this.#pool = pool;
    this.#idSource = idSource;
  }

  /** Returns the session's history, including its unknown commits: at most 807 characters, safe in a cookie, URL or header. A failed call can change it too. */
  getToken(): string {
    return this.#tokens.exportToken(this.#unknownCommits.exportElements(this.#idSource.getUnknownCommitKey()));
  }

  /** Adds the history of `token`, which may be several tokens joined by commas. */
  mergeToken(token: string): void {
    this.#tokens.mergeTokens(token, (transactionId, element) => this.#unknownCommits.mergeElement(transactionId, element));
  }

  /** Returns the IDs that ended with `OutcomeUnknownError`, and that the next commit settles first. It lists those of a merged token once a commit has verified them. */
  getUnknownCommits(): string[] {
    return this.#unknownCommits.getIds();
  }

  /** Lets later commits proceed without settling `transactionId`. They may then be ordered before it. */
  waiveUnknownCommit(transactionId: string): void {
    this.#unknownCommits.removeId(transactionId.toLowerCase());
  }

  /** Returns one item per key, from one snapshot. Put the access check in `conditions`: another read has another snapshot. */
  async read<const Keys extends readonly KeyRead[]>(request: ReadRequest<Keys>, options: CallOptions = {}): Promise<{ -readonly [Index in keyof Keys]: Item }> {
    checkProperties("read request", request, ["conditions", "keys", "reserveForTransactionId"]);
    return (await this.#readItems(request, this.#pool.newContext(options), this.#tokens.getReadTokens())) as { -readonly [Index in keyof Keys]: Item };
  }

  async #readItems(request: ReadRequest, callContext: CallContext, tokens = this.#tokens): Promise<Item[]> {
    const keys = request.keys.map(convertKeyRead);
    const encoded = encodeRequest(api.ReadRequestSchema, {
      conditions: [...(request.conditions ?? [])], keys, reserveForTransactionId: request.reserveForTransactionId ?? "",
    });
    const { items } = await tokens.runRequest(callContext, (sessionToken, context) =>
      this.#pool.sendRequest("read", [encodeRequest(api.ReadRequestSchema, { sessionToken }), encoded], context));
    return convertItems(items, keys);
  }

  /**
   * Yields the result of `read`, and a new one whenever the selected data changes. It may skip or repeat a state, but reaches the latest,
   * also across failures of coordinators. Like `read`, it never returns to a state older than the session's. Once a condition is false, it throws `failed_precondition`.
   */
  async *watchItems<const Keys extends readonly KeyRead[]>(
    request: Omit<ReadRequest<Keys>, "reserveForTransactionId">, options: WatchOptions = {},
  ): AsyncGenerator<{ -readonly [Index in keyof Keys]: Item }, void> {
    checkProperties("watch request", request, ["conditions", "keys"]);
    checkProperties("watch options", options, ["signal", "onInterruption"]);
    const keys = request.keys.map(convertKeyRead);
    const encoded = encodeRequest(api.ReadRequestSchema, { conditions: [...(request.conditions ?? [])], keys });
    const watch = new ItemWatch(this.#watches, fromBinary(api.ReadRequestSchema, encoded), options, this.#tokens, (signal) => this.#pool.newContext({ signal }));
    for await (const items of watch.iterateSnapshots()) yield convertItems(items, keys) as { -readonly [Index in keyof Keys]: Item };
  }

  /**
   * Applies the writes atomically if all conditions hold. It repeats the request under one ID, on any coordinator,
   * and resolves only if it is committed. Otherwise it throws `NotCommittedError` or `OutcomeUnknownError`, or a
   * plain `JubileeError` if a call with the caller's `transactionId` was refused.
   */
  async commit(request: CommitRequest, options: CallOptions = {}): Promise<CommitResult> {
    return this.#runCommitCall(request.transactionId?.toLowerCase() ?? "", request.transactionId == null, (call) => {
      checkProperties("commit request", request, ["transactionId", "afterTransactionIds", "conditions", "writes"]);
      return this.#commitRequest(call, request, this.#pool.newContext(options));
    });
  }

  /**
   * Runs `closure`, and commits its writes if nothing that it read has changed. Otherwise it runs the closure again, until the
   * timeout, so the closure must have no external side effects. It is never run again after `OutcomeUnknownError`.
   * If the closure throws, nothing is written, and the call throws that error. The session's unknown commits are settled first.
   */
  async runTransaction<Result>(closure: (transaction: Transaction) => Result | Promise<Result>, options: CallOptions = {}): Promise<TransactionResult<Result>> {
    const firstAbortReport = this.#unknownCommits.getNextAbortReport();
    const context = await this.#runCommitCall("", true, async (call) => {
      const newContext = this.#pool.newContext(options);
      await this.#unknownCommits.settlePredecessors(call.predecessors, newContext);
      await this.#checkPredecessors(call, [], newContext);
      return newContext;
    });
    for (let hasConflicted = false, longestRunMs = 0; ; hasConflicted = true) {
      let reservedId = "";
      const timer = new RunTimer();
      const run = new TransactionRun(async (keys, conditions, wholeItemKeys) => {
        const [firstRead = ""] = keys;
        if (hasConflicted) reservedId ||= await this.#idSource.generateId(typeof firstRead === "string" ? firstRead : firstRead.key, context);
        const reserveDurationMs = hasConflicted ? Math.max(Math.floor(Math.min(2 * longestRunMs, context.deadline - performance.now(), maxReserveDurationMs)), 1) : 0;
        const readContext = { ...context, reserveDurationMs };
        return timer.measureRead(async () => {
          if (hasConflicted && wholeItemKeys.length > 0) await this.#reserveItems({ keys: wholeItemKeys, reserveForTransactionId: reservedId }, readContext);
          return this.#readItems({ keys, conditions, reserveForTransactionId: reservedId }, readContext);
        });
      });
      const outcome = await run.runClosure(closure);
      longestRunMs = Math.max(longestRunMs, timer.getRunMs());
      if (outcome === "conflict") continue;
      if (run.writes.length === 0) return { ...outcome, commit: undefined };
      const request = { conditions: run.getConditions(), writes: run.writes };
      try {
        return { ...outcome, commit: await this.#runCommitCall(reservedId, true, (call) => this.#commitRequest(call, request, context), firstAbortReport) };
      } catch (error) {
        if (!isCommitConflict(error)) throw error;
      }
    }
  }

  /** A read locks only what it selects, so writes of other fields would change the version in every run. */
  async #reserveItems(request: ReadRequest, context: CallContext): Promise<void> {
    await this.#readItems(request, context).catch((error: unknown) => {
      // Items above the reply limit stay unlocked. The following read reports an invalid key.
      if (!(error instanceof JubileeError && error.code === "invalid_argument")) throw error;
    });
  }

  /** Gives each `JubileeError` of `operation` the class of its outcome. */
  async #runCommitCall<T>(
    transactionId: string, isGenerated: boolean, operation: (call: CommitCall) => Promise<T>, firstAbortReport = this.#unknownCommits.getNextAbortReport(),
  ): Promise<T> {
    const call: CommitCall = {
      transactionId, isGenerated, firstAbortReport, predecessors: this.#unknownCommits.listPredecessors(transactionId),
      isAttempted: false, mayBeCommitted: false, isAborted: false,
    };
    try {
      return await operation(call);
    } catch (error) {
      throw error instanceof JubileeError ? this.#classifyFailure(error, call) : error;
    }
  }

  async #commitRequest(call: CommitCall, request: CommitRequest, context: CallContext): Promise<CommitResult> {
    const afterTransactionIds = [...(request.afterTransactionIds ?? [])];
    const content = encodeRequest(api.CommitRequestSchema, { afterTransactionIds, conditions: [...(request.conditions ?? [])], writes: [...(request.writes ?? [])] });
    const homeKey = (request.writes?.[0] ?? request.conditions?.[0])?.key ?? "";
    const abortedIds = await this.#unknownCommits.settlePredecessors(call.predecessors, context);
    if (call.isGenerated && abortedIds.length === 0) call.transactionId ||= await this.#idSource.generateId(homeKey, context);
    await this.#checkPredecessors(call, afterTransactionIds, context);
    const reply = call.isGenerated ? this.#commitWithGeneratedId(call, content, context) : this.#sendCommit(call, content, context);
    if (!call.isGenerated) this.#idSource.startKeyRefresh(context);
    const version = await reply;
    this.#unknownCommits.removeId(call.transactionId);
    return { transactionId: call.transactionId, version };
  }

  /** Fails `call` if one of its settled predecessors is aborted, or another call has reported an abort since its start. */
  async #checkPredecessors(call: CommitCall, afterTransactionIds: readonly string[], context: CallContext): Promise<void> {
    const reported = listReportedAborts(call.firstAbortReport, call.transactionId);
    if (reported.length > 0) call.predecessors = [...new Set([...call.predecessors, ...reported])];
    const abortedIds = listAbortedIds(call.predecessors);
    if (abortedIds.length > 0) await this.#abortAfterPredecessor(call, abortedIds, afterTransactionIds, context);
  }

  /** Returns the outcome of an ID, first aborting it permanently if it is undecided. */
  async settle(transactionId: string, options: CallOptions = {}): Promise<OutcomeResult> {
    return this.#queryOutcome("settle", transactionId, this.#pool.newContext(options));
  }

  /** Is `settle` without the abort. An ID that was never used is undecided. */
  async getOutcome(transactionId: string, options: CallOptions = {}): Promise<OutcomeResult> {
    return this.#queryOutcome("getOutcome", transactionId, this.#pool.newContext(options));
  }

  /** Returns the version of the commit. */
  async #sendCommit(call: CommitCall, content: Uint8Array, context: CallContext): Promise<string> {
    const observers = { onAttempt: () => (call.isAttempted = true), onPossibleEffect: () => (call.mayBeCommitted = true) };
    const { version } = await this.#tokens.runRequest(context, (sessionToken, requestContext) => {
      const identity = encodeRequest(api.CommitRequestSchema, { transactionId: call.transactionId, sessionToken });
      return this.#pool.sendRequest("commit", [identity, content], { ...requestContext, ...observers });
    });
    return version;
  }

  /** It never replaces the ID: an earlier copy may have committed an expired one, and a delayed copy may commit one from the future. */
  async #commitWithGeneratedId(call: CommitCall, content: Uint8Array, context: CallContext): Promise<string> {
    try {
      return await this.#sendCommit(call, content, context);
    } catch (error) {
      const code = error instanceof JubileeError ? error.code : undefined;
      if (code === "out_of_range") this.#idSource.invalidateTime();
      if (code !== undefined && refusalCodes.includes(code)) {
        call.mayBeCommitted = true;
        const result = await this.#abortOwnId(call, context).catch(() => undefined);
        if (result?.outcome === "committed") return result.version;
      }
      throw error;
    }
  }

  /** It sends no session token, which may be the reason for the failure. */
  async #abortOwnId(call: CommitCall, context: CallContext): Promise<OutcomeResult> {
    let replyToken = "";
    const result = await this.#fetchOutcome("settle", call.transactionId, "", { ...context, onToken: (token) => (replyToken = token) });
    if (result.outcome === "committed") this.#tokens.mergeTokens(replyToken);
    call.isAborted = result.outcome === "aborted";
    return result;
  }

  #classifyFailure(error: JubileeError, call: CommitCall): JubileeError {
    const { transactionId } = call;
    if (call.isAborted || finalCodes.includes(error.code)) {
      if (error.code === "already_exists") this.#unknownCommits.removeId(transactionId);
      else this.#unknownCommits.reportAbort(transactionId);
      return new NotCommittedError(transactionId, this.#addRetainedAborts(transactionId, error));
    }
    if (call.mayBeCommitted || error.code === "out_of_range" || (call.isAttempted && !refusalCodes.includes(error.code))) this.#unknownCommits.addId(transactionId, call.predecessors);
    if (this.#unknownCommits.hasId(transactionId)) return new OutcomeUnknownError(transactionId, error);
    return call.isGenerated ? new NotCommittedError("", error) : error;
  }

  /** Adds the aborted predecessors of an earlier call with `transactionId` that `error` omits, and keeps its code. */
  #addRetainedAborts(transactionId: string, error: JubileeError): JubileeError {
    const { code, cause, failedCondition, abortedTransactionIds: listedIds = [] } = error;
    const omittedIds = this.#unknownCommits.getRetainedAborts(transactionId).filter((id) => !listedIds.includes(id) && id !== failedCondition?.afterTransactionId);
    if (omittedIds.length === 0) return error;
    const message = `${error.message}; aborted predecessors of an earlier call with this ID: ${omittedIds.join(", ")}`;
    return new JubileeError(code, message, { cause, failedCondition, abortedTransactionIds: [...omittedIds, ...listedIds] });
  }

  async #settlePredecessor(transactionId: string, context: CallContext): Promise<"committed" | "aborted"> {
    const { outcome } = await this.#tokens.runRequest(context, (token, requestContext) => this.#fetchOutcome("settle", transactionId, token, requestContext));
    if (outcome !== "committed" && outcome !== "aborted") throw new JubileeError("out_of_range", "its ID has expired");
    return outcome;
  }

  /**
   * Throws the error that reports `abortedIds`, unless the caller's ID is committed or expired. Its request then writes nothing.
   * If an after ID is aborted, the others stay in the unknown commits, since the caller may test only the code.
   */
  async #abortAfterPredecessor(call: CommitCall, abortedIds: readonly string[], afterTransactionIds: readonly string[], context: CallContext): Promise<void> {
    call.isAttempted = !call.isGenerated; // If the abort fails, the ID becomes unknown, and its retry has the same predecessors.
    if (!call.isGenerated && (await this.#abortOwnId(call, context)).outcome !== "aborted") return;
    const index = afterTransactionIds.findIndex((id) => abortedIds.includes(id.toLowerCase()));
    const afterTransactionId = afterTransactionIds[index]?.toLowerCase();
    const reportedIds = afterTransactionId === undefined ? abortedIds : [afterTransactionId];
    for (const id of reportedIds) this.#unknownCommits.reportAbort(id);
    const message = `commit: each listed earlier transaction of the session, whose outcome was unknown, is aborted: ${reportedIds.join(", ")}`;
    if (afterTransactionId === undefined) throw new JubileeError("predecessor_aborted", message, { abortedTransactionIds: abortedIds });
    const otherIds = abortedIds.filter((id) => id !== afterTransactionId);
    const failedCondition = { index, key: "", field: "", afterTransactionId };
    throw new JubileeError("failed_precondition", message, { failedCondition, abortedTransactionIds: otherIds.length > 0 ? otherIds : undefined });
  }

  async #queryOutcome(method: "settle" | "getOutcome", transactionId: string, context: CallContext): Promise<OutcomeResult> {
    const result = await this.#tokens.runRequest(context, (token, requestContext) => this.#fetchOutcome(method, transactionId, token, requestContext));
    if (result.outcome === "committed") this.waiveUnknownCommit(transactionId);
    if (result.outcome === "aborted") this.#unknownCommits.reportAbort(transactionId.toLowerCase());
    if (result.outcome === "expired") this.#unknownCommits.reportExpiry(transactionId.toLowerCase());
    return result;
  }

  async #fetchOutcome(method: "settle" | "getOutcome", transactionId: string, sessionToken: string, context: CallContext): Promise<OutcomeResult> {
    const schema = method === "settle" ? api.SettleRequestSchema : api.GetOutcomeRequestSchema;
    const { outcome, version } = await this.#pool.sendRequest(method, [encodeRequest(schema, { transactionId, sessionToken })], context);
    if (outcome === api.Outcome.COMMITTED) return { outcome: "committed", version };
    if (outcome === api.Outcome.ABORTED) return { outcome: "aborted" };
    return { outcome: outcome === api.Outcome.UNDECIDED ? "undecided" : "expired" };
  }
}
