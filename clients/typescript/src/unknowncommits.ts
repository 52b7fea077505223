import { setTimeout as sleep } from "node:timers/promises";
import { JubileeError } from "./errors.js";
import type { CallContext } from "./pool.js";
import { formatUnknownElement, omissionElement, omittedId } from "./unknownelement.js";

/** Overlapping commits wait for the same IDs in the same order, so this also bounds the requests of their session. */
const maxConcurrentSettleCount = 64;

/** Bounds the predecessor IDs that a session keeps for commits that are no longer unknown. */
const maxRetainedAbortCount = 4096;

type FinalOutcome = "committed" | "aborted";

export interface UnknownCommit {
  readonly transactionId: string;
  /** Those of its first call, whose result could name no abort. */
  predecessors: readonly UnknownCommit[];
  outcome?: FinalOutcome;
  /** The element of the merged token that names it. */
  readonly element?: string;
  /** Set until a coordinator has verified `element`. A forged ID must be neither settled nor signed. */
  isUnverified?: boolean;
  /** Set once a result has reported that the ID is out of range. Later tokens omit it. */
  isExpired?: boolean;
  /** The request in progress, which all commits of the session share. */
  settlement?: Promise<void> | undefined;
}

export interface AbortReport {
  commit?: UnknownCommit;
  next?: AbortReport;
}

/** Returns the commits of `first` and all later reports, except that of `ownId`. */
export function listReportedAborts(first: AbortReport, ownId: string): UnknownCommit[] {
  const commits: UnknownCommit[] = [];
  for (let report: AbortReport | undefined = first; report?.commit; report = report.next) commits.push(report.commit);
  return commits.filter((commit) => commit.transactionId !== ownId);
}

class UnsettledCommitError extends JubileeError {
  constructor(readonly unsettledId: string, readonly reason: JubileeError) {
    super("unsettled_commit", `commit: settle the session's earlier transaction ${unsettledId}: ${reason.message}`, reason);
  }
}

export function listAbortedIds(commits: readonly UnknownCommit[]): string[] {
  return commits.filter((commit) => commit.outcome === "aborted").map((commit) => commit.transactionId);
}

/** The commits of a session that ended with `OutcomeUnknownError`. An aborted one stays until a result reports the abort. */
export class UnknownCommits {
  /** Bounded by the number of concurrent commits and of merged IDs, since a commit first empties it. */
  readonly #commits = new Map<string, UnknownCommit>();
  /** The aborted predecessors of removed commits, oldest first. They only extend the error of a retry. */
  readonly #retainedAborts = new Map<string, readonly string[]>();
  #retainedAbortCount = 0;
  /** The empty last element of the list of reported aborts. Only the calls in progress refer to earlier ones. */
  #nextAbortReport: AbortReport = {};

  /** `sendSettle` throws `out_of_range` for an ID that has expired or is from the future. */
  constructor(
    private readonly sendSettle: (transactionId: string, context: CallContext) => Promise<FinalOutcome>,
    private readonly isValidElement: (element: string, context: CallContext) => Promise<boolean>,
  ) {}

  getIds(): string[] {
    return [...this.#commits.values()].filter((commit) => !commit.isUnverified).map((commit) => commit.transactionId);
  }

  /** Returns the token elements of the commits. `key` is undefined before a coordinator's reply, and empty if that release does not read them. */
  exportElements(key: Uint8Array | undefined): string[] {
    const elements = [...this.#commits.values()].filter((commit) => !commit.isExpired).flatMap(({ element, transactionId }) => {
      if (element !== undefined) return [element];
      if (key === undefined) return [omissionElement];
      return key.length > 0 ? [formatUnknownElement(transactionId, key)] : [];
    });
    return [...new Set(elements)];
  }

  mergeElement(transactionId: string, element: string): void {
    if (!this.hasId(transactionId)) this.#commits.set(transactionId, { transactionId, predecessors: [], element, isUnverified: true });
  }

  /** A merged ID also leaves the session. The calls in progress have it in their predecessors. */
  reportExpiry(transactionId: string): void {
    const commit = this.#commits.get(transactionId);
    if (commit) commit.isExpired = true;
    if (commit?.element !== undefined) this.removeId(transactionId);
  }

  hasId(transactionId: string): boolean {
    return this.#commits.has(transactionId);
  }

  addId(transactionId: string, predecessors: readonly UnknownCommit[]): void {
    if (!this.hasId(transactionId)) this.#commits.set(transactionId, { transactionId, predecessors });
  }

  removeId(transactionId: string): void {
    const commit = this.#commits.get(transactionId);
    if (commit) this.#retainAborts(commit);
    if (commit) commit.predecessors = []; // Otherwise successive commits could form an unbounded chain.
    this.#commits.delete(transactionId);
  }

  /** Is `removeId` for a commit whose abort the result of a call states. */
  reportAbort(transactionId: string): void {
    const commit = this.#commits.get(transactionId);
    if (commit === undefined) return;
    commit.outcome = "aborted";
    const [report, next] = [this.#nextAbortReport, {}];
    [report.commit, report.next, this.#nextAbortReport] = [commit, next, next];
    this.removeId(transactionId);
  }

  /** Returns the element that the next `reportAbort` fills. */
  getNextAbortReport(): AbortReport {
    return this.#nextAbortReport;
  }

  /** Returns the aborted predecessors that `transactionId` had when it was removed. */
  getRetainedAborts(transactionId: string): readonly string[] {
    return this.#retainedAborts.get(transactionId) ?? [];
  }

  #retainAborts({ transactionId, predecessors }: UnknownCommit): void {
    const abortedIds = listAbortedIds(predecessors);
    if (abortedIds.length === 0 || this.#retainedAborts.has(transactionId)) return;
    this.#retainedAborts.set(transactionId, abortedIds);
    this.#retainedAbortCount += abortedIds.length;
    for (const [oldestId, ids] of this.#retainedAborts) {
      if (this.#retainedAbortCount <= maxRetainedAbortCount) break;
      this.#retainedAborts.delete(oldestId);
      this.#retainedAbortCount -= ids.length;
    }
  }

  /** Returns every commit except that of `ownId`, and the aborted predecessors of an earlier call with that ID. */
  listPredecessors(ownId: string): UnknownCommit[] {
    const aborted = this.#commits.get(ownId)?.predecessors.filter((commit) => commit.outcome === "aborted") ?? [];
    return [...new Set([...aborted, ...this.#commits.values()])].filter((commit) => commit.transactionId !== ownId);
  }

  /** Settles `commits`, and returns the IDs of those that are aborted. It throws `unsettled_commit` if one has no final outcome. */
  async settlePredecessors(commits: readonly UnknownCommit[], context: CallContext): Promise<string[]> {
    if (commits.length === 0) return [];
    const controller = new AbortController();
    const signal = AbortSignal.any([controller.signal, ...(context.signal ? [context.signal] : [])]);
    const cancellation = sleep(Math.max(context.deadline - performance.now(), 0), undefined, { signal }).then(
      () => new JubileeError("deadline_exceeded", "settle: the timeout has passed"),
      () => new JubileeError("canceled", "settle: the signal is aborted", { cause: signal.reason }),
    );
    const queue = commits.values();
    const runWorker = async (): Promise<void> => {
      for (const commit of queue) if (!controller.signal.aborted) await this.#waitForOutcome(commit, context, cancellation);
    };
    await Promise.all(commits.slice(0, maxConcurrentSettleCount).map(runWorker)).finally(() => controller.abort()).catch((error: unknown) => {
      if (error instanceof UnsettledCommitError && error.reason.code === "out_of_range") this.reportExpiry(error.unsettledId);
      throw error;
    });
    return listAbortedIds(commits);
  }

  async #waitForOutcome(commit: UnknownCommit, context: CallContext, cancellation: Promise<JubileeError>): Promise<void> {
    try {
      while (commit.outcome === undefined) {
        if (commit.settlement === undefined) {
          await (commit.settlement = this.#settleCommit(commit, context).finally(() => (commit.settlement = undefined)));
          continue;
        }
        // Any other failure may come from the deadline or signal of the call that sent the request, so this call sends the next one.
        const sharedFailure = commit.settlement.catch((error: unknown) => (error instanceof JubileeError && error.code === "out_of_range" ? error : undefined));
        const failure = await Promise.race([sharedFailure, cancellation]);
        if (failure) throw failure;
      }
    } catch (error) {
      if (!(error instanceof JubileeError)) throw error;
      throw new UnsettledCommitError(commit.transactionId, error);
    }
  }

  async #settleCommit(commit: UnknownCommit, context: CallContext): Promise<void> {
    if (commit.isUnverified && commit.transactionId !== omittedId && !(await this.isValidElement(commit.element ?? "", context))) {
      throw new JubileeError("out_of_range", "the coordinator refuses the element of the session token that names it");
    }
    commit.isUnverified = false;
    if (commit.transactionId === omittedId) throw new JubileeError("out_of_range", "this ID replaces unknown commits that a session token could not list");
    commit.outcome = await this.sendSettle(commit.transactionId, context);
    if (commit.outcome === "committed") this.removeId(commit.transactionId);
  }
}
