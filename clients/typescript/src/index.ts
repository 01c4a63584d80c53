export { QuorateClient, type RunOptions } from "./client.js";
export { type ClientOptions, GatewayError, GenerationChangedError } from "./http.js";
export { computeKeyDigest } from "./key-digest.js";
export { OwnedValue } from "./owned-value.js";
export { StripedCounter } from "./striped-counter.js";
export type { Transaction } from "./transaction.js";
export type * from "./types.js";
export type { WatchOptions, WatchState } from "./watch.js";
