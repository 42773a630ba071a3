import type { CallOptions, CallResult, FindOptions, FindResult, ObjectEvent, Watch, WatchOptions } from "../index.js";

export { LeaseholdError, RefusedError } from "../index.js";

export interface TestWorldOptions {
  /** Decides random numbers, call IDs and the order of concurrent messages. Default 1. */
  seed?: number;
  /** Reloads an object whenever one of its handlers waits, and replays the handler in another context. */
  failoverAtEveryAwait?: boolean;
  /** Receives console output and script errors. By default they are printed to standard error. */
  onLog?(entry: LogEntry): void;
  /** Receives the failures that have no caller. By default, the next request that would succeed rejects with them. */
  onError?(error: UncaughtError): void;
}

/** A dead letter, or an error of a tick, migration, signal or frame. */
export interface UncaughtError {
  objectId: string;
  method: string;
  message: string;
}

export interface LogEntry {
  timeMillis: number;
  level: "debug" | "info" | "warn" | "error" | "script_error";
  objectId: string;
  method: string;
  callId?: string;
  release: number;
  message: string;
}

/** `caller` is `"service"` by default, and `timeoutMs` is 30,000 of virtual time. */
export interface TestCallOptions extends CallOptions {
  /** Calls as with this player's token: it is `ctx.caller`, and `playerAccess` applies. */
  player?: string;
}

/** One line of `leasehold import`. */
export interface ImportedObject {
  id: string;
  state: unknown;
  stateVersion?: number;
  holder?: string;
  balances?: Record<string, number>;
  moveCount?: number;
  ticking?: boolean;
  tickNumber?: number;
  timers?: { name: string; dueTimeMs: number; method: string; args?: unknown }[];
}

export interface Inspection<State = any> {
  id: string;
  version: number;
  release: number;
  stateVersion: number;
  /** A `SortedMap` appears as `{$sortedMap: entries}`, and a `ByteArray` as `{$bytes: base64}`. */
  state: State;
  /** Present if the type has volatile state. */
  volatile?: any;
  holder: string | null;
  inventory: string[];
  reserved: string[];
  balances: Record<string, number>;
  reservedBalances: Record<string, number>;
  ticking: boolean;
  tickNumber: number;
  timers: { name: string; method: string; dueTimeMs: number }[];
  suspendedHandlerCount: number;
  /** Why the object runs no script, such as a failed migration. */
  blockedReason?: string;
}

/** A world in memory. Virtual time passes only while one of its promises is pending. */
export interface TestWorld {
  /** What `Date.now()` gives in a script. */
  readonly timeMs: number;
  /** Runs a method or query. Rejects with the errors of `LeaseholdClient.call`. */
  call<Result = any>(
    objectId: string,
    method: string,
    args?: unknown,
    options?: TestCallOptions,
  ): Promise<CallResult<Result>>;
  /**
   * Watches a view, as `player` if given. While a watch is open, each request but `advanceTime` ends 20 ms later, so that the
   * watch shows its changes. Without `onError`, the end of a watch is an {@link UncaughtError}.
   */
  watch<Value = any>(
    objectId: string,
    view: string,
    args?: unknown,
    options?: WatchOptions<Value> & { player?: string },
  ): Promise<Watch<Value>>;
  /** Reads a page of one of a type's `indexes`. */
  find(type: string, index: string, options?: FindOptions): Promise<FindResult>;
  /** Sends a signal, and resolves 20 ms later. Rejects if a gateway would refuse it. Frames run during `advanceTime`. */
  signal(objectId: string, name: string, args?: unknown, options?: { player?: string; caller?: string }): Promise<void>;
  /** Rejects with `not_found` if the object does not exist. */
  inspect<State = any>(objectId: string): Promise<Inspection<State>>;
  /** Creates all of `objects` or none, without running `init` or a hook. */
  importObjects(objects: Iterable<ImportedObject>): Promise<void>;
  /** Returns the object's events after the ID `after`, by default all. */
  listEvents(objectId: string, options?: { after?: number }): Promise<ObjectEvent[]>;
  /** Runs the ticks, timers and sleeps of that period. With `skipTicks`, ticks are paused meanwhile. */
  advanceTime(durationMs: number, options?: { skipTicks?: boolean }): Promise<void>;
  /** Runs until no message, handler, exchange or bulk send is open. `timeoutMs` is 60,000 by default. */
  waitUntilIdle(options?: { timeoutMs?: number }): Promise<void>;
  /** Hot-swaps the scripts of `directory`, by default the current files of the world's own. */
  deploy(directory?: string | URL): Promise<void>;
  /** Frees the world, and rejects its pending promises. */
  close(): Promise<void>;
}

/**
 * Starts an empty world with the scripts of `directory`. The first call starts `leasehold`: the program in
 * `LEASEHOLD_BIN`, else that of the installation which contains this package, else the one on `PATH`.
 */
export function createTestWorld(directory: string | URL, options?: TestWorldOptions): Promise<TestWorld>;
