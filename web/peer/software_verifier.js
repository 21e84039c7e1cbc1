// The verifier of stream/verifier.js for pages without WebCrypto.

// @ts-expect-error The libraries are installed in the build's folder.
import { hashes, verify } from "@noble/ed25519";
// @ts-expect-error The libraries are installed in the build's folder.
import { sha256, sha512 } from "@noble/hashes/sha2.js";

hashes.sha512 = sha512;

/** @type {(channel: Uint8Array) => import("../stream/format.js").Verifier} */
export const softwareVerifier = (channel) => ({
  hash: async (bytes) => sha256(bytes),
  verify: async (signature, message) => verify(signature, message, channel, { zip215: false }),
});
