// Fetches the past's files from the first of its servers that works. None is trusted: one that fails, stalls or
// forges is passed over for a while.

import { uptime } from "../time.js";

/**
 * @typedef {import("./format.js").Take} Take
 * @typedef {{url: string, failures: number, retryAt: number, failedAt: number}} Server
 */

// A server holds a request for up to 2 s.
const PATIENCE_MS = { answer: 3500, body: 2000 };
const REST_MS = { least: 4000, most: 300_000 };
const PAUSE_MS = { least: 250, most: 2000 }; // Between two tries, while no server works.

export class Refusal extends Error {
  /** @param {number} status */
  constructor(status) {
    super(`status ${status}`);
    this.status = status;
  }
}

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** @type {(body: ReadableStream<Uint8Array>, onData: () => void) => Take} */
function takeFrom(body, onData) {
  const reader = body.getReader();
  /** @type {Uint8Array} */
  let rest = new Uint8Array();
  return async (count) => {
    const bytes = new Uint8Array(count);
    for (let filled = 0; filled < count; ) {
      if (rest.length === 0) {
        const { value } = await reader.read();
        if (!value) throw new RangeError("the file is cut short");
        rest = value;
        onData();
      }
      const part = rest.subarray(0, count - filled);
      bytes.set(part, filled);
      [rest, filled] = [rest.subarray(part.length), filled + part.length];
    }
    return bytes;
  };
}

export class Servers {
  /** @type {Server[]} The best first. */
  #servers = [];
  #channel;
  #sites;

  /**
   * @param {string} channel Its id, in hex.
   * @param {() => (string | undefined)[]} sites Their URLs now, the best first.
   */
  constructor(channel, sites) {
    this.#channel = channel;
    this.#sites = sites;
  }

  /**
   * One try, at one server. `read` gets the body and its final URL. If that throws, the server has failed.
   * @template T
   * @param {string} path
   * @param {(take: Take, url: string) => Promise<T>} read
   * @param {{signal?: AbortSignal, mayBeEarly?: boolean}} options With `mayBeEarly`, a server is not blamed for lacking the file.
   */
  async get(path, read, { signal, mayBeEarly } = {}) {
    const server = await this.#choose();
    signal?.throwIfAborted();
    const request = new AbortController();
    const abort = () => request.abort();
    signal?.addEventListener("abort", abort);
    let timer = setTimeout(abort, PATIENCE_MS.answer);
    const onData = () => {
      clearTimeout(timer);
      timer = setTimeout(abort, PATIENCE_MS.body);
    };
    try {
      const { ok, status, body, url } = await fetch(server.url + path, { signal: request.signal, cache: server.failures > 0 ? "reload" : "default" });
      if (!ok || !body) throw new Refusal(status);
      const result = await read(takeFrom(body, onData), url);
      Object.assign(server, { failures: 0, retryAt: 0 });
      return result;
    } catch (error) {
      abort();
      if (mayBeEarly && error instanceof Refusal && error.status === 404) await sleep(PAUSE_MS.least);
      else if (!signal?.aborted) Object.assign(server, { failedAt: uptime(), retryAt: uptime() + Math.min(REST_MS.least * 2 ** server.failures++, REST_MS.most) });
      throw error;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }

  async #choose() {
    const urls = new Set(this.#sites().flatMap((site = "") => (/^https?:\/\//.test(site) ? `${site.replace(/\/?$/, "/")}${this.#channel}/past/` : [])));
    this.#servers = [...urls].map((url) => this.#servers.find((known) => known.url === url) ?? { url, failures: 0, retryAt: 0, failedAt: 0 });
    const rested = this.#servers.find(({ retryAt }) => uptime() >= retryAt);
    if (rested) return rested;
    const next = this.#servers.reduce((best, each) => (each.failedAt < best.failedAt ? each : best));
    await sleep(Math.min(PAUSE_MS.least * next.failures, PAUSE_MS.most) * (0.5 + Math.random()));
    return next;
  }
}
