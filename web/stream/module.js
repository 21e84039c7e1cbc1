// The code of the page's rules. It is the tail of the page's own file, behind this script, so it needs no request and
// cannot be of another version (journal/one-copy-of-the-page.md). A browser or a site that allows no WebAssembly fetches
// rules_script.js, which the build translates from the same module.

/** @typedef {Record<string, (...args: unknown[]) => number> & {memory: WebAssembly.Memory}} Exports */
/** @typedef {(imports: Record<string, Function>) => Promise<Exports> | Exports} Factory */

const RETRY_MS = { least: 500, most: 8000 };

/** @returns {Promise<Factory>} */
async function fromPage() {
  if (document.readyState === "loading") await new Promise((resolve) => document.addEventListener("readystatechange", resolve));
  const module = await WebAssembly.compile(Uint8Array.from(atob(String(document.getElementById("rules")?.textContent)), (letter) => letter.charCodeAt(0)));
  return async (env) => /** @type {Exports} */ ((await WebAssembly.instantiate(module, { env })).exports);
}

/** @returns {Promise<Factory>} */
async function fromScript() {
  for (let failures = 0; ; ++failures) {
    // A browser remembers a failed import by its URL.
    const script = await import(new URL(`rules_script.js#${failures}`, location.href).href).catch(() => null);
    if (script) return script.default;
    await new Promise((resolve) => setTimeout(resolve, Math.min(RETRY_MS.least * 2 ** failures, RETRY_MS.most)));
  }
}

/** @type {Promise<Factory> | undefined} */
let factory;

/** Resolves to what makes an instance. */
export const loadRules = () => (factory ??= fromPage().catch(fromScript));
