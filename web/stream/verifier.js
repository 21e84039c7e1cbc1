// What checks the HTTP stream's signatures. Only an HTTPS page has WebCrypto, and older browsers have no Ed25519 in it.
// The others fetch software_verifier.js, which the build bundles with its libraries.

/** @typedef {import("./format.js").Verifier} Verifier */

/** @type {(channel: Uint8Array<ArrayBuffer>) => Promise<Verifier>} */
async function fromWebCrypto(channel) {
  const key = await crypto.subtle.importKey("raw", channel, "Ed25519", false, ["verify"]);
  return {
    hash: async (bytes) => new Uint8Array(await crypto.subtle.digest("SHA-256", bytes)),
    verify: (signature, message) => crypto.subtle.verify("Ed25519", key, signature, message),
  };
}

let failures = 0; // A browser remembers a failed import by its URL.

/** @type {(channel: Uint8Array<ArrayBuffer>) => Promise<Verifier>} */
async function fromLibraries(channel) {
  try {
    const { softwareVerifier } = await import(new URL(`software_verifier.js#${failures}`, location.href).href);
    return softwareVerifier(channel);
  } catch (error) {
    ++failures;
    throw error;
  }
}

/** @param {Uint8Array<ArrayBuffer>} channel */
export const verifierFor = (channel) => fromWebCrypto(channel).catch(() => fromLibraries(channel));
