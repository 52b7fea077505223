import type { JubileeError } from "./errors.js";

/** The attempts in progress. More would block the event loop, and displace other calls at the coordinator. */
const maxAttemptCount = 64;
/**
 * An attempt that has no response, or is refused, counts for this long, so that an unavailable shard does not stop the others.
 * A much shorter time would keep a busy coordinator overloaded.
 */
const permitTimeoutMs = 2000;
/** An attempt counts for this long after any other failure, which bounds the rate of attempts in an outage. */
const failureDelayMs = 200;

/** Reports a response of an attempt, or its failure. It may be called repeatedly. */
export type EndAttempt = (error?: JubileeError) => void;

/** Starts the streams that replace lost or retired ones, in arrival order and at the pace of their first responses. */
export class ReconnectionQueue {
  readonly #waiters = new Set<() => void>();
  #attemptCount = 0;

  /** Calls `startAttempt` later, unless the result is called first. */
  addWaiter(startAttempt: (endAttempt: EndAttempt) => void): () => void {
    const waiter = (): void => startAttempt(this.#takePermit());
    this.#waiters.add(waiter);
    queueMicrotask(() => this.#startAttempts());
    return () => this.#waiters.delete(waiter);
  }

  #startAttempts(): void {
    while (this.#attemptCount < maxAttemptCount && this.#waiters.size > 0) {
      const [waiter] = this.#waiters;
      this.#waiters.delete(waiter!);
      waiter!();
    }
  }

  #takePermit(): EndAttempt {
    let isHeld = true;
    const releasePermit = (): void => {
      if (!isHeld) return;
      isHeld = false;
      clearTimeout(timer);
      this.#attemptCount--;
      this.#startAttempts();
    };
    const timer = setTimeout(releasePermit, permitTimeoutMs);
    this.#attemptCount++;
    return (error) => {
      if (error === undefined) releasePermit();
      else if (isHeld && error.code !== "resource_exhausted") setTimeout(releasePermit, failureDelayMs);
    };
  }
}
