/**
 * Estimates how long a run of a closure holds the locks of its first read. Each later read counts as long as the fastest one,
 * because waits for other locks would otherwise lengthen each other's leases.
 */
export class RunTimer {
  #firstReadEndedAt: number | undefined;
  #laterReadCount = 0;
  #laterReadsMs = 0;
  #fastestReadMs = Infinity;

  /** The reads of a run do not overlap. */
  async measureRead<Result>(read: () => Promise<Result>): Promise<Result> {
    const startedAt = performance.now();
    try {
      return await read();
    } finally {
      const endedAt = performance.now();
      this.#fastestReadMs = Math.min(this.#fastestReadMs, endedAt - startedAt);
      if (this.#firstReadEndedAt === undefined) {
        this.#firstReadEndedAt = endedAt;
      } else {
        this.#laterReadCount++;
        this.#laterReadsMs += endedAt - startedAt;
      }
    }
  }

  getRunMs(): number {
    if (this.#firstReadEndedAt === undefined) return 0;
    return performance.now() - this.#firstReadEndedAt - this.#laterReadsMs + this.#laterReadCount * this.#fastestReadMs;
  }
}
