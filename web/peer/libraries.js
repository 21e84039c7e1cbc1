// What src/base/crypto calls in libsodium and Nettle, under the same names, so that it compiles unchanged.
// libsodium's own WebAssembly build does all of it but AES-GCM, which that build lacks. Only links to native hosts use that.

import { gcm } from "@noble/ciphers/aes.js";
import loadSodium from "libsodium-sumo";

const KEY = 32;
const NONCE = 12;
const TAG = 16;
const SIGNATURE = 64;
const SHA256_STATE = 104; // Nettle's has room for libsodium's.
const SCRATCH = 1 << 17; // Holds the largest segment.

// `bytes(pointer, size)` is a view of the viewer's memory.
export async function loadLibraries(bytes) {
  const sodium = await loadSodium({ getRandomValue: () => crypto.getRandomValues(new Uint32Array(1))[0] });
  sodium._sodium_init();
  const scratch = sodium._malloc(SCRATCH);

  // libsodium has a memory of its own. Buffers are copied there, and those that it writes are copied back.
  // A 64-bit length is passed as two halves.
  const read = (pointer, size) => ({ view: bytes(pointer, size) });
  const written = (pointer, size) => ({ view: bytes(pointer, size), back: true });
  const call = (name, ...args) => {
    let next = scratch;
    const values = args.map((arg) => {
      if (!arg.view) return arg;
      const at = next;
      next += (arg.view.length + 15) & ~15;
      if (next > scratch + SCRATCH) throw new RangeError(`too much for ${name}`);
      sodium.HEAPU8.set(arg.view, at);
      return at;
    });
    const result = sodium[`_${name}`](...values);
    args.forEach(({ view, back }, i) => back && view.set(sodium.HEAPU8.subarray(values[i], values[i] + view.length)));
    return result;
  };
  const cipher = (key, nonce, data, size) => gcm(bytes(key, KEY), bytes(nonce, NONCE), bytes(data, size));
  // As call(), in place and with fewer steps, since it runs for every datagram between browsers. Returns where the box is.
  const [keyAt, nonceAt, dataAt] = [scratch, scratch + KEY, scratch + KEY + NONCE];
  /** @type {(key: number, nonce: number, data: number, dataSize: bigint, box: number, size: bigint) => number} */
  const stage = (key, nonce, data, dataSize, box, size) => {
    const boxAt = (dataAt + Number(dataSize) + 15) & ~15;
    sodium.HEAPU8.set(bytes(key, KEY), keyAt);
    sodium.HEAPU8.set(bytes(nonce, NONCE), nonceAt);
    sodium.HEAPU8.set(bytes(data, dataSize), dataAt);
    sodium.HEAPU8.set(bytes(box, size), boxAt);
    return boxAt;
  };
  /** @type {(from: number, size: number, to: number) => void} */
  const takeBack = (from, size, to) => bytes(to, size).set(sodium.HEAPU8.subarray(from, from + size));

  return {
    sodium_init: () => 0,
    nettle_sha256_init: (state) => call("crypto_hash_sha256_init", written(state, SHA256_STATE)),
    nettle_sha256_update: (state, size, data) =>
      call("crypto_hash_sha256_update", written(state, SHA256_STATE), read(data, size), size, 0),
    nettle_sha256_digest: (state, size, out) => call("crypto_hash_sha256_final", read(state, SHA256_STATE), written(out, size)),
    crypto_auth_hmacsha256: (out, data, size, key) =>
      call("crypto_auth_hmacsha256", written(out, KEY), read(data, size), Number(size), 0, read(key, KEY)),
    crypto_generichash: (out, outSize, data, size, key, keySize) =>
      call("crypto_generichash", written(out, outSize), outSize, read(data, size), Number(size), 0, read(key, keySize), keySize),
    crypto_sign_verify_detached: (signature, data, size, key) =>
      call("crypto_sign_verify_detached", read(signature, SIGNATURE), read(data, size), Number(size), 0, read(key, KEY)),
    crypto_scalarmult_base: (out, secret) => call("crypto_scalarmult_base", written(out, KEY), read(secret, KEY)),
    crypto_scalarmult: (out, secret, point) => call("crypto_scalarmult", written(out, KEY), read(secret, KEY), read(point, KEY)),

    crypto_aead_chacha20poly1305_ietf_encrypt(out, _outSize, plain, size, data, dataSize, _secretNonce, nonce, key) {
      const at = stage(key, nonce, data, dataSize, plain, size);
      sodium._crypto_aead_chacha20poly1305_ietf_encrypt(at, 0, at, Number(size), 0, dataAt, Number(dataSize), 0, 0, nonceAt, keyAt);
      takeBack(at, Number(size) + TAG, out);
      return 0;
    },
    crypto_aead_chacha20poly1305_ietf_decrypt(out, _outSize, _secretNonce, box, size, data, dataSize, nonce, key) {
      const at = stage(key, nonce, data, dataSize, box, size);
      const result = sodium._crypto_aead_chacha20poly1305_ietf_decrypt(at, 0, 0, at, Number(size), 0, dataAt, Number(dataSize), 0, nonceAt, keyAt);
      if (result === 0) takeBack(at, Number(size) - TAG, out);
      return result;
    },

    crypto_aead_aes256gcm_is_available: () => 1,
    crypto_aead_aes256gcm_encrypt(out, _outSize, plain, size, data, dataSize, _secretNonce, nonce, key) {
      bytes(out, Number(size) + TAG).set(cipher(key, nonce, data, dataSize).encrypt(bytes(plain, size)));
      return 0;
    },
    crypto_aead_aes256gcm_decrypt(out, _outSize, _secretNonce, box, size, data, dataSize, nonce, key) {
      try {
        bytes(out, size).set(cipher(key, nonce, data, dataSize).decrypt(bytes(box, size)));
        return 0;
      } catch {
        return -1;
      }
    },
  };
}
