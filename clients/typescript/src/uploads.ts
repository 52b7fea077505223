/** Half of what a coordinator with default limits receives concurrently from one connection. */
const maxUnsentBytes = 16 << 20;
/** After this time an upload no longer counts, so that a hung coordinator does not stop the requests to others. */
const maxUploadMs = 2000;

/**
 * Starts large requests in arrival order while less than `maxUnsentBytes` are being sent. HTTP/2 interleaves its
 * streams, so on a saturated link all attempts would otherwise time out together.
 */
export class UploadQueue {
  #unsentBytes = 0;
  readonly #waiters = new Set<() => void>();

  /**
   * Resolves when an upload of `byteCount` may start, after `timeoutMs`, or when `signal` aborts. The caller
   * must then invoke the result, which ends the upload and may be repeated.
   */
  waitForTurn(byteCount: number, timeoutMs: number, signal: AbortSignal | undefined): Promise<() => void> {
    return new Promise((resolve) => {
      const endUpload = (): void => {
        clearTimeout(timer);
        this.#unsentBytes -= byteCount;
        byteCount = 0;
        this.#startUploads();
      };
      const endWait = (): void => {
        clearTimeout(timer);
        signal?.removeEventListener("abort", endWait);
        this.#waiters.delete(endWait);
        this.#unsentBytes += byteCount;
        timer = setTimeout(endUpload, maxUploadMs);
        resolve(endUpload);
      };
      let timer = setTimeout(endWait, Math.max(timeoutMs, 0));
      signal?.addEventListener("abort", endWait);
      this.#waiters.add(endWait);
      if (signal?.aborted) endWait();
      this.#startUploads();
    });
  }

  #startUploads(): void {
    for (const endWait of this.#waiters) {
      if (this.#unsentBytes >= maxUnsentBytes) break;
      endWait();
    }
  }
}
