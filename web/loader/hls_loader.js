// A loader of fragments for hls.js. All that goes to the CDN goes by the loader that the site has configured.

import { requestFor } from "./request.js";

/**
 * @typedef {{start: number, first: number, end: number}} Times
 * @typedef {{loaded: number, total: number, aborted: boolean, loading: Times}} Stats
 * @typedef {{url: string, rangeStart?: number, rangeEnd?: number, part?: unknown, frag: {type: string, level: number, sn: number | string, duration: number}}} Context
 * @typedef {Record<string, ((...args: any[]) => void) | undefined>} Callbacks
 * @typedef {{stats: Stats, load(context: Context, config: unknown, callbacks: Callbacks): void, abort(): void, destroy(): void}} Loader
 * @typedef {{loader: new (config: any) => Loader}} Config
 */

/** @type {Record<string, string | undefined>} */
const TYPES = { main: "video", audio: "audio" };

/** @type {(source: import("./source.js").Source) => new (config: any) => any} */
export function hlsLoaderFor(source) {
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
      const [{ signal }, { stats }] = [this.#abort, this];
      this.#callbacks = callbacks;
      stats.loading = { get start() { return performance.now(); }, first: 0, end: 0 };
      /** @type {{url?: string, details?: unknown, isWhole?: boolean}} */
      const answer = { url, details: null };
      let data;
      try {
        const request = await requestFor({ type, track: frag.level, url, range: end ? { start, end } : undefined, seconds: frag.duration });
        await source.wait(request, signal);
        signal.throwIfAborted();
        data = await source.take(request, (range) => this.#fetch(context, config, range, answer));
        signal.throwIfAborted();
      } catch (failure) {
        const [kind, ...args] = Array.isArray(failure) ? failure : ["onError", { code: 0, text: String(failure) }, context, null, stats];
        return signal.aborted ? undefined : callbacks[kind]?.(...args);
      }
      if (!answer.isWhole || source.isLive) this.#pretend(data.byteLength);
      callbacks.onProgress?.(stats, context, data, answer.details);
      callbacks.onSuccess?.({ url: answer.url, data, code: 200 }, stats, context, answer.details);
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

    /** @type {(context: Context, config: unknown, range: import("./request.js").Range | undefined, answer: object) => Promise<ArrayBuffer>} */
    #fetch(context, config, range, answer) {
      this.#abort.signal.throwIfAborted();
      this.#inner.destroy();
      this.#inner = new this.#config.loader(this.#config);
      this.#inner.stats = Object.assign(this.stats, { aborted: false, loaded: 0, total: 0, loading: { start: 0, first: 0, end: 0 } });
      return new Promise((resolve, reject) => {
        this.#abort.signal.onabort = () => reject(this.#abort.signal.reason);
        this.#inner.load(range ? { ...context, rangeStart: range.start, rangeEnd: range.end } : context, config, {
          onSuccess: ({ url, data }, _stats, _context, details) => {
            Object.assign(answer, { url, details, isWhole: !range });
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
      const first = end - source.msFor(size);
      Object.assign(this.stats, { loaded: size, total: size, loading: { start: first, first, end } });
    }
  };
}
