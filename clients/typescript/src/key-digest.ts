import type { ChangeEvent } from "./types.js";

const DIGEST_BYTES = 16;

/**
 * Returns the first 32 hex digits of the SHA-256 of the event's key, which are the same for its
 * writes and its deletion. Store each key under its digest to learn which one is deleted.
 */
export async function computeKeyDigest({ key, keyHash }: ChangeEvent): Promise<string> {
  if (keyHash !== undefined) {
    return keyHash.slice(-2 * DIGEST_BYTES);
  }
  if (key === undefined) {
    throw new TypeError("the event has neither key nor keyHash");
  }
  const hash = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(key));
  const digest = new Uint8Array(hash, 0, DIGEST_BYTES);
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
