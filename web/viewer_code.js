// The viewer's two files. They are fetched once, and also by a page that has no use for them yet: when it needs a viewer,
// its own site may be among the servers that have died.

export const WORKER = new URL("worker.js", import.meta.url);
// A download cannot be slowed, so each file also comes in parts of about 25 kB, as peer/CMakeLists.txt cuts them.
const PARTS = { "worker.js": 8, "viewer.wasm": 16 };
const PAUSE_MS = { afterPart: 300, afterFailure: 10_000 };

/** @param {keyof typeof PARTS} file */
const partsOf = (file) => Array.from({ length: PARTS[file] }, (_, i) => `part-${String(i).padStart(2, "0")}-${file}`);
const ALL_PARTS = [...partsOf("worker.js"), ...partsOf("viewer.wasm")];

/** @type {(name: string, signal?: AbortSignal) => Promise<ArrayBuffer>} */
async function download(name, signal) {
  const response = await fetch(new URL(name, import.meta.url), { signal });
  if (!response.ok) throw new Error(`no ${name}`, { cause: response.status });
  return response.arrayBuffer();
}

export class ViewerCode {
  /** @type {{script: Promise<string>, module: Promise<WebAssembly.Module>} | null} */
  #code = null;
  #rush = new AbortController();
  /** @type {Record<string, ArrayBuffer>} */
  #parts = {};
  #nextPartAt = 0;
  #measuredAt = 0;

  /** Whether load() would begin no download. */
  get hasAll() {
    return Boolean(this.#code) || ALL_PARTS.every((name) => this.#parts[name]);
  }

  /** As fast as the line allows. */
  load() {
    if (this.#code) return this.#code;
    this.#rush = new AbortController();
    const script = this.#whole("worker.js").then((bytes) => URL.createObjectURL(new Blob([bytes], { type: "text/javascript" })));
    const module = this.#whole("viewer.wasm").then(WebAssembly.compile);
    Promise.all([script, module]).catch((error) => {
      this.#code = null;
      if (error instanceof WebAssembly.CompileError) this.#parts = {}; // The site was upgraded between two parts.
      script.then(URL.revokeObjectURL, () => {});
    });
    return (this.#code = { script, module });
  }

  /** The rate at which load() has just downloaded, which the downlink carries at least. Next to nothing if the cache had the files. */
  takeKbps() {
    const urls = Object.keys(PARTS).map((file) => new URL(file, import.meta.url).href);
    const timings = /** @type {PerformanceResourceTiming[]} */ (urls.flatMap((url) => performance.getEntriesByName(url))).filter(({ responseEnd }) => responseEnd > this.#measuredAt);
    this.#measuredAt = performance.now();
    const spanMs = Math.max(...timings.map(({ responseEnd }) => responseEnd)) - Math.min(...timings.map(({ responseStart }) => responseStart));
    return timings.reduce((bits, { transferSize }) => bits + 8 * transferSize, 0) / Math.max(spanMs, 10);
  }

  /** @param {boolean} hasSlack Call several times a second while the downlink is narrow. It stops load(), and fetches a part whenever there is slack. */
  trickle(hasSlack) {
    this.#rush.abort();
    const name = ALL_PARTS.find((each) => !this.#parts[each]);
    if (this.#code || !name || !hasSlack || performance.now() < this.#nextPartAt) return;
    this.#nextPartAt = Infinity;
    download(name).then(
      (bytes) => ([this.#parts[name], this.#nextPartAt] = [bytes, performance.now() + PAUSE_MS.afterPart]),
      ({ cause }) => (this.#nextPartAt = cause === 404 ? Infinity : performance.now() + PAUSE_MS.afterFailure),
    );
  }

  /** @param {keyof typeof PARTS} file */
  #whole(file) {
    const parts = partsOf(file).map((name) => this.#parts[name]);
    return parts.every(Boolean) ? new Blob(parts).arrayBuffer() : download(file, this.#rush.signal);
  }
}

export const viewerCode = new ViewerCode();
