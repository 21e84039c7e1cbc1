// A loader of fragments for hls.js. All that goes to the CDN goes by the loader that the site has configured.

/**
 * @typedef {{start: number, first: number, end: number}} Times
 * @typedef {{loaded: number, total: number, aborted: boolean, loading: Times}} Stats
 * @typedef {{url: string, rangeStart?: number, rangeEnd?: number, part?: unknown, frag: {type: string, sn: number | string}}} Context
 * @typedef {Record<string, ((...args: any[]) => void) | undefined>} Callbacks
 * @typedef {{stats: Stats, load(context: Context, config: unknown, callbacks: Callbacks): void, abort(): void, destroy(): void}} Loader
 * @typedef {{loader: new (config: any) => Loader}} Config
 */

/** @type {Record<string, string | undefined>} */
const TYPES = { main: "video", audio: "audio" };
const LEAST_MEASURED_BYTES = 50_000;

/** @type {(source: import("./source.js").Source) => new (config: any) => any} */
export function hlsLoaderFor(source) {
  // hls.js chooses the quality by how fast segments come. A wait for the mesh says nothing about the line, so it is told what the CDN did last.
  let line = { waitMs: 0, msPerByte: 0 };

  return class {
    /** @type {Context | null} */
    context = null;
    stats;
    #config;
    #inner;
    /** @type {Callbacks} */
    #callbacks = {};
    #abort = new AbortController();

    /** @param {Config} config */
    constructor(config) {
      this.#config = config;
      this.#inner = new config.loader(config);
      this.stats = this.#inner.stats;
    }

    /** @type {(context: Context, config: unknown, callbacks: Callbacks) => Promise<void>} */
    async load(context, config, callbacks) {
      const { url, rangeStart: start = 0, rangeEnd: end, frag, part } = (this.context = context);
      const type = TYPES[frag.type];
      if (!type || part || frag.sn === "initSegment") return this.#inner.load(context, config, callbacks);
      const [ask, { signal }, { stats }] = [{ type, url, range: end ? { start, end } : undefined }, this.#abort, this];
      this.#callbacks = callbacks;
      stats.loading = { get start() { return performance.now(); }, first: 0, end: 0 };
      await source.wait(ask, signal);
      /** @type {{url?: string, details?: unknown, isWhole?: boolean}} */
      const answer = { url, details: null };
      try {
        signal.throwIfAborted();
        const data = await source.take(ask, (range) => this.#fetch(context, config, range, answer));
        signal.throwIfAborted();
        if (!answer.isWhole) this.#pretend(data.byteLength);
        callbacks.onProgress?.(stats, context, data, answer.details);
        callbacks.onSuccess?.({ url: answer.url, data, code: 200 }, stats, context, answer.details);
      } catch (failure) {
        if (signal.aborted) return;
        if (!Array.isArray(failure)) throw failure;
        callbacks[failure[0]]?.(...failure.slice(1));
      }
    }

    abort() {
      const { onAbort } = this.#callbacks;
      this.#stop();
      this.#inner.abort();
      this.stats.aborted ||= Boolean(onAbort) && this.stats.loading.end === 0;
      onAbort?.(this.stats, this.context, null);
    }

    destroy() {
      this.#stop();
      this.#inner.destroy();
    }

    #stop() {
      this.#callbacks = {};
      this.#abort.abort();
    }

    /** @type {(context: Context, config: unknown, range: import("./shelf.js").Range | undefined, answer: object) => Promise<ArrayBuffer>} */
    #fetch(context, config, range, answer) {
      this.#abort.signal.throwIfAborted();
      this.#inner.destroy();
      this.#inner = new this.#config.loader(this.#config);
      this.#inner.stats = Object.assign(this.stats, { aborted: false, loaded: 0, total: 0, loading: { start: 0, first: 0, end: 0 } });
      return new Promise((resolve, reject) => {
        this.#abort.signal.onabort = () => reject(this.#abort.signal.reason);
        this.#inner.load(range ? { ...context, rangeStart: range.start, rangeEnd: range.end } : context, config, {
          onSuccess: ({ url, data }, { loading }, _, details) => {
            Object.assign(answer, { url, details, isWhole: !range });
            const isTelling = context.frag.type === "main" && (!range || data.byteLength > LEAST_MEASURED_BYTES);
            if (isTelling) line = { waitMs: loading.first - loading.start, msPerByte: (loading.end - loading.first) / (data.byteLength || 1) };
            resolve(data);
          },
          onError: (...args) => reject(["onError", ...args]),
          onTimeout: (...args) => reject(["onTimeout", ...args]),
        });
      });
    }

    /** @param {number} size */
    #pretend(size) {
      const end = performance.now();
      const first = end - size * line.msPerByte;
      Object.assign(this.stats, { loaded: size, total: size, loading: { start: first - line.waitMs, first, end } });
    }
  };
}
