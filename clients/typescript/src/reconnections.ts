/** The attempts in progress. More would block the event loop, and displace other calls at the coordinator. */
const maxAttemptCount = 128;
/** An attempt without a response counts for this long. So an unavailable shard stops no others, and an outage causes about 500 attempts per second. */
const permitTimeoutMs = 250;

/** Starts the streams that replace lost or retired ones, in arrival order and at the pace of their first responses. */
export class ReconnectionQueue {
  readonly #waiters = new Set<() => void>();
  #attemptCount = 0;

  /** Calls `startAttempt` later, unless the result is called first. The attempt calls `releasePermit` at each response. */
  addWaiter(startAttempt: (releasePermit: () => void) => void): () => void {
    const waiter = (): void => startAttempt(this.#takePermit());
    this.#waiters.add(waiter);
    queueMicrotask(() => this.#startAttempts());
    return () => this.#waiters.delete(waiter);
  }

  #startAttempts(): void {
    for (const waiter of this.#waiters) {
      if (this.#attemptCount >= maxAttemptCount) return;
      this.#waiters.delete(waiter);
      waiter();
    }
  }

  #takePermit(): () => void {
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
    return releasePermit;
  }
}
