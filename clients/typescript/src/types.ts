/** A string is stored as UTF-8. */
export type Value = string | Uint8Array;

/** A number, except from 2^53 on, which only an import can cause. */
export type Version = number | bigint;

/**
 * One committed version of a record. The store keeps bytes and no type, so the reader chooses
 * between `value` and `bytes`. Both are null if the record is absent or deleted.
 */
export interface VersionedValue {
  /** 0 if the record never existed, and higher after every commit. */
  readonly version: Version;
  /** The value as text. Throws a `TypeError` if it is not UTF-8. */
  readonly value: string | null;
  /** A copy of the value's bytes. */
  readonly bytes: Uint8Array | null;
}

/** Records by key. It never shows part of a transaction. */
export type Snapshot = ReadonlyMap<string, VersionedValue>;

/** One page of a partition. It may be empty although more follow. */
export interface RecordPage {
  /** The records that have a value, in the order of their keys' hashes. */
  readonly records: Snapshot;
  /** Requests the next page, or is null on the last one. */
  readonly cursor: string | null;
}

/** One report of the change feed. It has exactly one of these fields. */
export interface ChangeEvent {
  /** A key with a new version. */
  readonly key?: string;
  /** A deleted key under any prefix: 48 hex digits, whose last 32 start the key's SHA-256. */
  readonly keyHash?: string;
  /** A shard that may have lost reported commits. All of its keys follow. */
  readonly reset?: string;
  /** A shard without a quorum. A later poll reports its changes. */
  readonly unavailable?: string;
}

/** One page of a poll of the change feed. It may be empty although more follow. */
export interface ChangePage {
  readonly changes: readonly ChangeEvent[];
  /** The argument of the next call. Store it only after handling `changes`. */
  readonly cursor: string;
  /** Whether the poll has further pages. */
  readonly hasMore: boolean;
}

export interface ChangeOptions {
  /** The cursor of the previous page. Without one, every key is reported. */
  readonly cursor?: string | null;
  /** Selects the keys, but not the deletions. */
  readonly prefix?: string;
}

export interface ListOptions {
  /** The most records, from 1 to the default of 1,000. */
  readonly limit?: number;
  /** That of the previous page. */
  readonly cursor?: string | null;
}

/** Adds `delta` to a decimal 64-bit integer, if the sum is within `min` and `max`. */
export interface Addition {
  readonly delta: number | bigint;
  readonly min?: number | bigint;
  readonly max?: number | bigint;
}

/** The writes of a transaction, and the versions that it expects. Each key takes one write. */
export interface TransactionRequest {
  readonly expect?: Readonly<Record<string, Version>>;
  readonly put?: Readonly<Record<string, Value>>;
  readonly delete?: readonly string[];
  readonly add?: Readonly<Record<string, Addition>>;
  readonly append?: Readonly<Record<string, Value>>;
}

/** An argument or the result of a procedure. An integer is a bigint from 2^53 on. */
export type ProcedureValue = string | number | bigint | boolean;

/** The condition on one record, or on one part of a procedure call, that caused a refusal. */
export type RefusalKind =
  | "below_minimum"
  | "above_maximum"
  | "not_a_number"
  | "value_too_large"
  | "version_exhausted"
  | "version_mismatch"
  | "contended"
  | "owned_by_other"
  | "invalid_owner_line"
  | "unknown_procedure"
  | "invalid_argument"
  | "failed_expression"
  | `${"read" | "write" | "append" | "debit" | "credit" | "call"}_forbidden`;

/** No request made with `id` has committed or can commit. */
export interface Refusal {
  readonly id: string;
  readonly outcome: "refused";
  readonly reason: "conflict" | "unavailable" | "guard" | "aborted" | "declined" | "forbidden";
  readonly detail: string;
  /** Null, like `key`, if no single record is the cause. */
  readonly kind: RefusalKind | null;
  readonly key: string | null;
  /** Whether the same transaction may commit under a new ID. */
  readonly retryable: boolean;
  /** The name of the procedure's `require` that has failed. */
  readonly requirement?: string;
}

/** After "unknown", commit again with the same `id`, or resolve it. */
export type TransactionResult =
  | {
      readonly id: string;
      readonly outcome: "committed";
      readonly by_earlier_call: boolean;
      /** What a procedure has returned, if anything. */
      readonly result?: ProcedureValue;
    }
  | {
      readonly id: string;
      readonly outcome: "unknown" | "expired";
      /** The `GatewayError.code` of a rejection, such as "unauthorized", that a repeat would get too. */
      readonly error?: string;
      readonly message?: string;
    }
  | Refusal;

/** What became of a transaction ID. Only "unknown" can change. */
export type Outcome = "committed" | "aborted" | "unknown" | "expired";

/** The JSON of `GET /v1/status`. The OpenAPI document describes its further fields. */
export interface NetworkStatus {
  readonly available: boolean;
  readonly at_target: boolean;
  /** How many more machines may fail before a shard loses its quorum. */
  readonly fault_tolerance: number;
  /** The zones whose loss would cost a shard its quorum. */
  readonly critical_zones: readonly string[];
  /** Whether the loss of all volunteers would cost a shard its quorum. */
  readonly depends_on_volunteers: boolean;
  readonly shards_without_quorum: readonly string[];
  /** The shards of which too few owners were asked in time. */
  readonly unknown_shards: readonly string[];
  readonly shards: readonly ShardStatus[];
  readonly nodes: readonly NodeStatus[];
}

export interface ShardStatus {
  /** The prefix in binary digits; empty while there is one shard. */
  readonly shard: string;
  readonly epoch: number;
  readonly owners: readonly { readonly id: string; readonly address: string }[];
  readonly has_quorum: boolean;
  readonly fault_tolerance: number;
  readonly at_target: boolean;
  readonly wait_reasons: readonly string[];
}

/** Only a reachable node has the optional fields. */
export interface NodeStatus {
  readonly id: string;
  readonly address: string;
  readonly reachable: boolean;
  readonly warnings: readonly string[];
  readonly eligible?: boolean;
  /** Empty for a node with a full invite. */
  readonly subject?: string;
  /** A name, or the prefix of the node's address. */
  readonly zone?: string;
  readonly volunteer?: boolean;
}

export interface ReadOptions {
  /**
   * Permits a stale result, which delays no writer and usually takes the gateway one round trip. It
   * never shows part of a transaction. It has every commit that was acknowledged this long before
   * the call, and no version below one that this client has read or committed.
   */
  readonly maxStalenessMs?: number | undefined;
}
