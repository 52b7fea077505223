import { types } from "node:util";

/** The cause of an error: a code of the coordinator API, or one of the last four, which the client adds. */
export type ErrorCode =
  | "failed_precondition"
  | "aborted"
  | "already_exists"
  | "out_of_range"
  | "not_found"
  | "invalid_argument"
  | "unauthenticated"
  | "permission_denied"
  | "resource_exhausted"
  | "unavailable"
  | "deadline_exceeded"
  | "canceled"
  | "unsettled_commit"
  | "predecessor_aborted";

/** The false condition, or with `afterTransactionId` the element of `afterTransactionIds` that is not committed. */
export interface FailedCondition {
  readonly index: number;
  readonly key: string;
  readonly field: string;
  readonly afterTransactionId: string;
  /** Set if an `addCounterWithin` would have left the counter `field` outside its bounds. `index` is then in `writes`. */
  readonly isCounterBound?: true;
}

/** The item that a write could take beyond `limit`. Its entries are the distinct names of its fields and counters. */
export interface ItemFull {
  readonly key: string;
  readonly limit: number;
  readonly unit: "bytes" | "entries";
}

interface ErrorDetails {
  readonly itemFull?: ItemFull | undefined;
  readonly cause?: unknown;
  readonly failedCondition?: FailedCondition | undefined;
  readonly unavailableShard?: number | undefined;
  readonly abortedTransactionIds?: readonly string[] | undefined;
}

/**
 * Every error of the client. A commit throws this class itself only if it had a caller-supplied ID and was
 * refused: it had no effect, and earlier calls with that ID keep their outcome.
 */
export class JubileeError extends Error {
  override readonly name: string = "JubileeError";
  readonly failedCondition: FailedCondition | undefined;
  readonly unavailableShard: number | undefined;
  /** Set with `invalid_argument` if an item is full. Coordinators of 0.4.0 do not set it. */
  readonly itemFull: ItemFull | undefined;
  /** The session's earlier commits that are aborted. Always set with `predecessor_aborted`, and possible with any `NotCommittedError`. */
  readonly abortedTransactionIds: readonly string[] | undefined;

  constructor(readonly code: ErrorCode, message: string, details: ErrorDetails = {}) {
    super(message, details.cause === undefined ? {} : { cause: details.cause });
    this.failedCondition = details.failedCondition;
    this.unavailableShard = details.unavailableShard;
    this.itemFull = details.itemFull;
    this.abortedTransactionIds = details.abortedTransactionIds;
  }
}

/** The writes are not committed, and never will be under this ID. `transactionId` is empty if the client generated it and discards it. */
export class NotCommittedError extends JubileeError {
  override readonly name = "NotCommittedError";

  constructor(readonly transactionId: string, cause: JubileeError) {
    super(cause.code, cause.message, cause);
  }
}

/** The transaction may be committed, now or later. Repeat it with `transactionId`, or settle that ID. */
export class OutcomeUnknownError extends JubileeError {
  override readonly name = "OutcomeUnknownError";

  constructor(readonly transactionId: string, cause: JubileeError) {
    super(cause.code, `outcome of transaction ${transactionId} is unknown: ${cause.message}`, cause);
  }
}

/** Refuses a misspelled property, which in JavaScript would drop an access check without an error. */
export function checkProperties<T extends object>(name: string, object: T, allowed: readonly (keyof T & string)[]): void {
  const unknown = Object.keys(checkRecord(name, object)).find((property) => !(allowed as readonly string[]).includes(property));
  if (unknown !== undefined) {
    throw new JubileeError("invalid_argument", `${name} has the unknown property "${unknown}"; expected ${allowed.join(", ")}`);
  }
}

/** Refuses a value, such as a promise, a map or a blob, whose content is not in its properties and would be ignored. */
export function checkRecord<T extends object>(name: string, value: T): T {
  const tag = Object.prototype.toString.call(value);
  if (typeof value !== "object" || value === null || types.isPromise(value) || Symbol.iterator in value || Symbol.asyncIterator in value ||
      (tag !== "[object Object]" && Object.keys(value).length === 0)) {
    throw new JubileeError("invalid_argument", `${name} is ${tag}; expected an object with properties`);
  }
  return value;
}

export function checkInteger(name: string, value: number, maximum: number): number {
  if (!Number.isInteger(value) || value < 1 || value > maximum) {
    throw new JubileeError("invalid_argument", `${name} ${value} is not an integer from 1 to ${maximum}`);
  }
  return value;
}
