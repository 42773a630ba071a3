export type ErrorCode =
  | "refused"
  | "script_error"
  | "unavailable"
  | "overloaded"
  | "outcome_unknown"
  | "call_id_conflict"
  | "call_id_expired"
  | "invalid_request"
  | "unauthenticated"
  | "forbidden"
  | "not_found"
  | "too_large";

/** An RFC 9457 problem document. */
export interface Problem {
  code: ErrorCode;
  detail: string;
  reason?: string;
  details?: unknown;
  retrySafe?: boolean;
}

/** A call, subscription or watch that failed, after any retries. */
export class LeaseholdError extends Error {
  constructor(problem: Problem, callId?: string);
  /** After `outcome_unknown` the call may have been executed; repeat it with `callId` to find out. */
  readonly code: ErrorCode;
  /** A script's or the server's reason, such as `revoked`. */
  readonly reason: string | undefined;
  /** Undefined if the call was never sent. */
  readonly callId: string | undefined;
  /** This attempt did not start the handler or use up `callId`, so a retry runs once the cause is repaired. */
  readonly retrySafe: boolean;
  /** Whether this is the outcome of every attempt with `callId`. If not, one may have run or may still run. */
  readonly isFinal: boolean;
}

/** A call that a game rule or an exchange refused, by `refuse(reason, details)`. */
export class RefusedError extends LeaseholdError {
  readonly reason: string;
  readonly details: unknown;
}

export interface ClientOptions {
  /** The workers' base URLs. They are tried in order, so shuffle them to spread many clients. */
  urls: readonly string[];
  /** A function is called for every new connection, so it can replace an expired token. */
  token: string | (() => string | Promise<string>);
  /** The total time for all attempts of a call. Default 30,000. */
  timeoutMs?: number;
  /** Another worker is tried once a response is due and four of these intervals pass in silence. Default 150. */
  pingIntervalMs?: number;
  /** Called when a connection has been authenticated, and when it is lost. */
  onStatus?: (status: { connected: boolean; url: string }) => void;
  /** Gets some of the signals that a gateway has refused, such as a misspelled one. Default: `console.warn`. */
  onSignalError?: (error: LeaseholdError, signal: { objectId: string; name: string }) => void;
}

export interface CallOptions {
  /** By default the client generates a UUIDv7 from the server's time. */
  callId?: string;
  /** The caller on whose behalf a service or admin token acts. */
  caller?: string;
  timeoutMs?: number;
}

export interface CallResult<Result = unknown> {
  result: Result;
  /** The object's version that the result reflects. */
  version: number;
}

/** One `ctx.emit(name, data)`. */
export interface ObjectEvent {
  eventId: number;
  name: string;
  data: unknown;
}

/** Events and gaps cover every event ID once, in ascending order, except those of other players' private events. */
export interface SubscribeOptions {
  /** Start at event `after + 1` instead of the object's next event. */
  after?: number;
  onEvent(event: ObjectEvent): void;
  /** The events `from` to `to`, inclusive, were missed. Query the current state. */
  onGap?(gap: { from: number; to: number }): void;
  /** The subscription has ended, for example because access was revoked. Default: `console.error`. */
  onError?(error: LeaseholdError): void;
}

export interface Subscription {
  close(): void;
}

/** One operation of a JSON Patch (RFC 6902). `path` is a JSON Pointer (RFC 6901). */
export type PatchOperation = { op: "add" | "replace"; path: string; value: unknown } | { op: "remove"; path: string };

export interface WatchOptions<Value = unknown> {
  /** The caller on whose behalf a service or admin token watches. */
  caller?: string;
  /**
   * Gets the first value and each different one. Do not modify `value`: it shares its unchanged parts with the previous one.
   * `patch` leads from that to `value`, and is undefined after a snapshot.
   */
  onChange?(value: Value, patch: PatchOperation[] | undefined, version: number): void;
  /** The watch has ended, for example because the view refused or the object was destroyed. Default: `console.error`. */
  onError?(error: LeaseholdError): void;
}

/** The value of a spatial view: the entities near the caller's own, by ID. */
export type Entities<Properties = Record<string, any>> = Record<
  string,
  Properties & { position: { x: number; y: number; z: number; heading: number } }
>;

export interface Watch<Value = unknown> {
  /** The latest value. */
  readonly value: Value;
  /** The watched object. For a spatial view, the zone that has the caller's entity. */
  readonly objectId: string;
  /** A committed version of the object at which the view had that value. For a spatial view, the frame's Unix time in ms. */
  readonly version: number;
  close(): void;
}

/** Throws a {@link RefusedError}. In a service's handler, it makes `ctx.callService` reject as `refused`. */
export function refuse(reason: string, details?: unknown): never;

/** One `ctx.callService`. */
export interface ServiceRequest {
  /** The same in every delivery of the request. Use it as an idempotency key. */
  id: string;
  /** The calling object. */
  object: string;
  /** When the script stops waiting, in milliseconds since 1970. */
  deadlineMs: number;
}

/** By method. The result, which may be a promise, or the thrown error is the response. */
export type ServiceHandlers = Record<string, (args: any, request: ServiceRequest) => unknown>;

export interface ServiceOptions {
  /** The most requests that this process handles at a time. Default 32. */
  concurrency?: number;
  /**
   * Gets the errors after which the client tries again, each handler that passes `deadlineMs`, and each
   * response that became a dead letter because no script awaited it. Default: `console.error`.
   */
  onError?: (error: unknown) => void;
}

/** One `ctx.publish(topic, data)`. */
export interface FeedEntry<Data = unknown> {
  /** The same in every delivery of the entry, and never reused. */
  id: string;
  /** Counts the topic's entries from 0. */
  offset: number;
  /** The publishing object. */
  object: string;
  timeMs: number;
  data: Data;
}

export interface FeedRestore {
  /** An integer of up to 53 bits. */
  id: number;
  /** The first undone offset. */
  from: number;
}

export interface FeedOptions {
  /** The name under which the position is stored. A new group starts at the topic's first entry. */
  group: string;
  /** The offsets `from` to `to`, inclusive, are no longer retained. Without it, the group stops at a gap. */
  onGap?: (gap: { from: number; to: number }) => unknown;
  /**
   * A restore has undone every entry with an offset of at least `from`; remove those from your own data, and store `restore` there.
   * Later batches use these offsets again. It is retried like `onBatch`. Without it, the group stops at a restore.
   */
  onRestore?: (restore: FeedRestore) => unknown;
  /** Returns all that `onRestore` has stored. It is required with `onRestore`, and runs before each request for a batch. */
  loadRestores?: () => FeedRestore[] | Promise<FeedRestore[]>;
  /** Continues after a restore without `onRestore`, for a consumer that keeps no data. */
  ignoreRestores?: boolean;
  /** Gets the errors after which the client tries again, also those of `onBatch`. Default: `console.error`. */
  onError?: (error: unknown) => void;
}

export interface Consumer {
  /** Takes no more work, and resolves when the running handlers have ended or passed their `deadlineMs`. */
  close(): Promise<void>;
}

export type KeyPart = null | boolean | number | string;

/** Each bound is the leading parts of a key, or its first part alone. */
export interface FindOptions {
  /** Only keys that begin with these parts. */
  prefix?: KeyPart | readonly KeyPart[];
  /** Only keys from this one on. */
  from?: KeyPart | readonly KeyPart[];
  /** Only keys below this one. */
  to?: KeyPart | readonly KeyPart[];
  /** Begins at the highest key. */
  reverse?: boolean;
  /** 1 to 1000. Default 100. */
  limit?: number;
  /** The `cursor` of the previous page. */
  cursor?: string | null;
}

export interface FindResult {
  objects: { id: string; key: KeyPart[] }[];
  /** `null` on the last page. */
  cursor: string | null;
}

/** The result of `sendToType`, and of the job's `getProgress` and `cancel`. */
export interface BulkSendProgress {
  /** The job's object ID. */
  job: string;
  type: string;
  method: string;
  sender: string | null;
  status: "running" | "done" | "cancelled" | "failed";
  sentCount: number;
  startTimeMs: number;
  endTimeMs: number | null;
  error: string | null;
}

/** Connects in the background, and stays connected until closed. */
export class LeaseholdClient {
  constructor(options: ClientOptions);

  /** Runs a method or query at most once. Rejects with a {@link LeaseholdError}. */
  call<Result = unknown>(
    objectId: string,
    method: string,
    args?: unknown,
    options?: CallOptions,
  ): Promise<CallResult<Result>>;

  /** Reads a page of one of a type's `indexes`. Needs a service or admin token. */
  find(type: string, index: string, options?: FindOptions & { timeoutMs?: number }): Promise<FindResult>;

  /** Starts a job that sends to every existing object of `type` exactly once. Needs a service or admin token. */
  sendToType(
    type: string,
    method: string,
    args?: unknown,
    options?: CallOptions & { ratePerSecond?: number },
  ): Promise<BulkSendProgress>;

  /**
   * Subscribes to an object's events; a client can have one subscription per object. Every event
   * emitted after the promise resolves is delivered or is covered by a gap.
   */
  subscribe(objectId: string, options: SubscribeOptions): Promise<Subscription>;

  /** Keeps a copy of a view's value current, across failovers and reconnects. Resolves with the first value. */
  watch<Value = unknown>(
    objectId: string,
    view: string,
    args?: unknown,
    options?: WatchOptions<Value>,
  ): Promise<Watch<Value>>;
  /** Runs a signal of the object at most once. There is no response, and it is lost in a failure. */
  signal(objectId: string, name: string, args?: unknown, options?: { caller?: string }): void;

  /** Answers `ctx.callService(service, ...)`, sharing the requests with other processes. Needs a service token. */
  serveRequests(service: string, handlers: ServiceHandlers | object, options?: ServiceOptions): Promise<Consumer>;

  /**
   * Passes a topic's entries to `onBatch`, in order and at least once. The group's position advances
   * when `onBatch` has returned or its promise has resolved. Needs a service token.
   */
  consumeFeed<Data = unknown>(
    topic: string,
    options: FeedOptions,
    onBatch: (entries: FeedEntry<Data>[]) => unknown,
  ): Promise<Consumer>;

  /** Closes the connection, rejects unfinished calls and ends all subscriptions and watches. */
  close(): void;
}
