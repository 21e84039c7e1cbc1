// A player of mpegts.js that reads from a stream of ours, in place of a URL.

/**
 * @template T
 * @param {() => Promise<ReadableStream<T>>} open
 * @param {{over?: boolean, remux(chunk: T): Uint8Array}} run
 */
export function playerOf(open, run) {
  const mpegts = Reflect.get(globalThis, "mpegts");
  class Loader extends mpegts.BaseLoader {
    /** @type {ReadableStreamDefaultReader<T> | undefined} */
    #reader;

    async open() {
      this._status = mpegts.LoaderStatus.kBuffering;
      let total = 0;
      try {
        this.#reader = (await open()).getReader();
        for (let chunk; this.isWorking() && !run.over && (chunk = (await this.#reader.read()).value); ) {
          const bytes = run.remux(chunk);
          if (this.isWorking() && bytes.length) this._onDataArrival(bytes.buffer, total, (total += bytes.length));
        }
      } catch {
        // To the player, a stream that fails has ended.
      }
      if (this.isWorking()) this._onComplete(0, total - 1);
      this.abort();
    }

    abort() {
      this._status = mpegts.LoaderStatus.kComplete;
      this.#reader?.cancel().catch(() => {});
    }
  }
  mpegts.LoggingControl.enableAll = false;
  const cleanup = { autoCleanupSourceBuffer: true, autoCleanupMaxBackwardDuration: 30, autoCleanupMinBackwardDuration: 15 };
  return mpegts.createPlayer({ type: "mpegts", isLive: true, url: "live.ts" }, { customLoader: Loader, enableStashBuffer: false, lazyLoad: false, ...cleanup });
}
