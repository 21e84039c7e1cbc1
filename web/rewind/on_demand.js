// The part of rewind that is in the page itself.

const RETRY_MS = 2000;

let failures = 0; // A browser remembers a failed import by its URL.
let nextTryAt = 0;

/** @param {(module: typeof import("./index.js")) => void} onLoad Called once. Call this again until then. */
export function loadRewind(onLoad) {
  if (performance.now() < nextTryAt) return;
  nextTryAt = Infinity;
  import(new URL(`rewind.js#${failures}`, location.href).href).then(onLoad, () => (nextTryAt = performance.now() + RETRY_MS * ++failures));
}
