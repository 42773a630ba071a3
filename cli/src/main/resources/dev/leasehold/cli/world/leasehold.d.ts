// Types for object scripts. Editors and `tsc -p jsconfig.json` use them; the runtime does not.

declare module "leasehold" {
  /** `type/key`, such as `"orc/1"`. */
  export type ObjectId = string;

  /** An ordered map for large collections in state. A change costs the same whatever its size. */
  export class SortedMap<V = any> {
    constructor(entries?: Iterable<readonly [string, V]>);
    readonly size: number;
    get(key: string): V | undefined;
    set(key: string, value: V): this;
    has(key: string): boolean;
    delete(key: string): boolean;
    clear(): void;
    /** Returns the entries with `from <= key < to`. With `reverse`, `limit` counts from the highest key. */
    range(options?: { from?: string; to?: string; limit?: number; reverse?: boolean }): [string, V][];
    /** Counts the keys below `key`, or with `reverse` those above it. `key` need not be in the map. */
    getRank(key: string, options?: { reverse?: boolean }): number;
    entries(): IterableIterator<[string, V]>;
    keys(): IterableIterator<string>;
    values(): IterableIterator<V>;
    [Symbol.iterator](): IterableIterator<[string, V]>;
  }

  /** Bytes in state, initially 0. Only the written ranges are saved. */
  export class ByteArray {
    constructor(length: number);
    readonly length: number;
    /** Returns a copy. */
    read(offset?: number, count?: number): Uint8Array;
    write(offset: number, bytes: Uint8Array | readonly number[]): void;
  }

  /** What `refuse` throws, and what a failed call, creation, destruction or exchange rejects with. */
  export class CallError extends Error {
    private constructor();
    readonly code: "refused" | "script_error" | "not_found" | (string & {});
    readonly reason?: string;
    readonly details?: any;
    /** Whether the callee had waited before it failed, so that its changes stay. If false, it had no effect. */
    readonly isAfterSuspension: boolean;
  }

  /** Throws a refusal. If nothing catches it, the caller gets `reason` and `details`. That undoes only a handler's first turn. */
  export function refuse(reason: string, details?: unknown): never;

  export interface Move {
    item: ObjectId;
    from: ObjectId;
    to: ObjectId;
    data?: any;
  }

  export interface Transfer {
    currency: string;
    /** A non-negative safe integer. */
    amount: number;
    from: ObjectId;
    to: ObjectId;
    data?: any;
  }

  export interface Creation {
    item: ObjectId;
    /** The argument of `init`. */
    args?: unknown;
    holder?: ObjectId;
    data?: any;
  }

  export interface Destruction {
    item: ObjectId;
    holder: ObjectId;
    data?: any;
  }

  export interface Requirement {
    item: ObjectId;
    holder: ObjectId;
    /** A `ctx.version` of the item. Refused with `version_changed` if its state, inventory or balances have changed. */
    version?: number;
  }

  export interface ItemLeg {
    item: ObjectId;
    /** `null` if the item is being created. */
    from: ObjectId | null;
    /** `null` if the item is being destroyed. */
    to: ObjectId | null;
    /** Absent in `canGive` and `canReceive`. */
    moveCount?: number;
    data?: any;
  }

  /** The argument of an exchange hook. `"item" in leg` tells an item from a transfer. */
  export type Leg = (ItemLeg | Transfer) & { exchangeId: string; initiator: ObjectId };

  /** A method or query of another existing object. It cannot wait, and its changes apply only with the exchange. */
  export interface ExchangeCall {
    object: ObjectId;
    method: string;
    args?: unknown;
  }

  export interface ExchangeTerms<R> {
    /** At most 100, and one per object. */
    calls?: readonly ExchangeCall[];
    moves?: readonly Move[];
    transfers?: readonly Transfer[];
    creates?: readonly Creation[];
    destroys?: readonly Destruction[];
    /** Conditions that hold at the decision. */
    requires?: readonly Requirement[];
    /** Runs synchronously in the deciding turn, with the results of `calls`. A throw cancels the whole exchange. */
    commit?(results: any[]): R;
  }

  export interface ExchangeResult<R> {
    exchangeId: string;
    /** What `commit` returned. */
    result: R;
    moves: (Move & { moveCount: number })[];
    transfers: Transfer[];
  }

  export interface Inventory {
    readonly size: number;
    has(item: ObjectId): boolean;
    /** Lists items, oldest first. Those that an open exchange has reserved are left out. */
    list(options?: { type?: string; limit?: number }): ObjectId[];
    /** Like `list`, continuing at the `cursor` of the previous page. The last page's `cursor` is `null`. */
    listPage(options?: { type?: string; cursor?: string | null; limit?: number }): {
      items: ObjectId[];
      cursor: string | null;
    };
    listReserved(): ObjectId[];
  }

  export interface ReadonlyBalances {
    get(currency: string): number;
    getReserved(currency: string): number;
  }

  export interface Balances extends ReadonlyBalances {
    mint(currency: string, amount: number): void;
    /** Refuses with `insufficient_funds` if the balance is lower than `amount`. */
    burn(currency: string, amount: number): void;
  }

  /** What a view may use. Any change to the state, at any depth, fails. */
  export interface ViewContext<S = any, V = any> {
    readonly id: ObjectId;
    /** The calling or sending object, or the token's subject; `null` in a tick or timer. */
    readonly caller: string | null;
    /** The ID of the command that began the chain; `null` in a tick or timer. */
    readonly callId: string | null;
    readonly state: Readonly<S>;
    /** The state that is not saved. Only signals and frames change it; other code reads copies. */
    readonly volatile: Readonly<V>;
    /** The object's version before this turn. */
    readonly version: number;
    readonly holder: ObjectId | null;
    readonly inventory: Inventory;
    readonly balances: ReadonlyBalances;
    /** The open sessions: with that of a running `onConnect`, without that of an `onDisconnect`. */
    readonly sessions: readonly Session[];
    /** The running or latest tick, counted from 1. */
    readonly tickNumber: number;
    /** The time between that tick and the one before. */
    readonly elapsedMs: number;
  }

  export type KeyPart = null | boolean | number | string;

  /** Up to 8 parts, which are compared in order. A single part needs no array, and `undefined` counts as `null`. */
  export type IndexKey = Exclude<KeyPart, null> | readonly (KeyPart | undefined)[];

  export interface FindOptions {
    /** Only keys that begin with these parts. */
    prefix?: IndexKey;
    /** Only keys from this one on. */
    from?: IndexKey;
    /** Only keys below this one. */
    to?: IndexKey;
    /** Begins at the highest key. */
    reverse?: boolean;
    /** 1 to 1000. Default 100. */
    limit?: number;
    /** The `cursor` of the previous page. */
    cursor?: string | null;
  }

  export interface FindResult {
    objects: { id: ObjectId; key: KeyPart[] }[];
    /** `null` on the last page. */
    cursor: string | null;
  }

  /** What other read-only code may use. */
  export interface QueryContext<S = any, V = any> extends ViewContext<S, V> {
    /** Runs a method or query once. Other handlers may change the state while this one waits. */
    call(id: ObjectId, method: string, args?: unknown): Promise<any>;
    /** Reads a page of one of a type's `indexes`. While that is being built, it rejects with the reason `index_building`. */
    find(type: string, index: string, options?: FindOptions): Promise<FindResult>;
  }

  /** What signals and frames may use. They change nothing that is saved. */
  export interface VolatileContext<S = any, V = any> extends Omit<ViewContext<S, V>, "volatile"> {
    volatile: V;
    /** In a frame, the time since the previous one. */
    readonly elapsedMs: number;
    /** Runs a signal of each object at most once, after this object's turns so far are saved. */
    signal(idOrIds: ObjectId | readonly ObjectId[], name: string, args?: unknown): void;
  }

  /** An absent coordinate is 0. Clients get each rounded to 0.01. */
  export interface Position {
    x?: number;
    y?: number;
    z?: number;
    heading?: number;
  }

  /** Shows each client the entities near the one whose ID is its subject. */
  export interface SpatialView<S = any, V = any> {
    /** Returns the entities by ID. Clients get all their properties. */
    entities(ctx: ViewContext<S, V>): Record<string, { position?: Position }>;
    radius: number;
    /** Returns up to 32 objects of this type whose entities can be in sight, or to which an entity can move. */
    neighbors?(ctx: ViewContext<S, V>): readonly ObjectId[];
  }

  export interface Context<S = any, V = any>
    extends Omit<QueryContext<S, V>, "state">, Pick<VolatileContext, "signal"> {
    state: S;
    readonly balances: Balances;
    /** Sends a one-way message, exactly once if this turn is saved. */
    send(idOrIds: ObjectId | readonly ObjectId[], method: string, args?: unknown): void;
    /**
     * Sends to every existing object of `type` exactly once, in the background. Returns the ID of the job, which has
     * the query `getProgress` and the method `cancel`.
     */
    sendToType(type: string, method: string, args?: unknown, options?: { ratePerSecond?: number }): ObjectId;
    /** Calls objects, moves, creates and destroys items and transfers currency, all or nothing. `plan` is read-only, and runs again before the decision. */
    exchange<R = undefined>(plan: () => ExchangeTerms<R>): Promise<ExchangeResult<R>>;
    /** Waits, runs the synchronous `change` in a turn of its own, and resolves to its result. A throw undoes it, except for local variables. */
    atomic<R>(change: () => R extends PromiseLike<unknown> ? never : R): Promise<R>;
    /** Creates an object, as an item of `holder` if given. Refused with `already_exists`. */
    create(id: ObjectId, args?: unknown, options?: { holder?: ObjectId }): Promise<ObjectId>;
    /**
     * Ends this object for good. Refused while it holds anything or has other work open. With `whenIdle` it resolves at
     * once; the object then starts no handler, and ends after those that are open.
     */
    destroy(options?: { whenIdle?: boolean }): Promise<void>;
    /** A durable wait of up to an hour. Other handlers run meanwhile. */
    sleep(delayMs: number): Promise<void>;
    /**
     * Sends a durable request to the studio's own process, once this turn is saved. After `timeoutMs`, by default
     * 60,000, it rejects with the code `outcome_unknown` and the reason `timeout`.
     */
    callService(service: string, method: string, args?: unknown, options?: { timeoutMs?: number }): Promise<any>;
    /** Appends to a durable feed, exactly once if this turn is saved. */
    publish(topic: string, data?: unknown): void;
    startTicks(): void;
    stopTicks(): void;
    /** Runs `method` once after `delayMs`, replacing any timer with this name. */
    setTimer(name: string, delayMs: number, method: string, args?: unknown): void;
    cancelTimer(name: string): void;
    /** Sends a numbered event to subscribed clients. With `to`, no other player receives it. */
    emit(name: string, data?: unknown, options?: { to: ObjectId | readonly ObjectId[] }): void;
    /** Ends this player's subscriptions to the object, before any later event. */
    revokeSubscriptions(subject: ObjectId): void;
  }

  /** One client of a player, across its reconnects. */
  export interface Session {
    readonly id: string;
  }

  /** `true` allows the events since the player's first subscription, and `{history: true}` also earlier ones. */
  export type Admission = boolean | { history: boolean };

  export interface ObjectDefinition<S, V = any> {
    /** Returns the first state, whose type `ctx.state` then has. Synchronous. */
    init?(ctx: Context<unknown>, args: any): S;
    /** Default 1. */
    stateVersion?: number;
    /** One function for each version from 2 to `stateVersion`. Each changes the older state in place. */
    migrations?: Record<number, (state: any) => void>;
    /** Function `n` changes the state in place from version `n` to `n - 1`, when this release is rolled back. */
    reverseMigrations?: Record<number, (state: any) => void>;
    /** Whether the first method call creates the object. Default `true`. */
    autoCreate?: boolean;
    /** Default 2000. */
    tickIntervalMs?: number;
    tick?(ctx: Context<NoInfer<S>, NoInfer<V>>): unknown;
    methods?: Record<string, (ctx: Context<NoInfer<S>, NoInfer<V>>, args: any) => unknown>;
    /** Read-only; they may call only other queries. */
    queries?: Record<string, (ctx: QueryContext<NoInfer<S>, NoInfer<V>>, args: any) => unknown>;
    /** Synchronous queries of this object alone. Clients can watch them, and get each change of the result. */
    views?: Record<string, (ctx: ViewContext<NoInfer<S>, NoInfer<V>>, args: any) => unknown>;
    /** Each returns the object's key for `ctx.find` from the state alone, or `null` to leave the object out. */
    indexes?: Record<string, (state: Readonly<NoInfer<S>>) => IndexKey | null | undefined>;
    /** Returns the volatile state, whose type `ctx.volatile` then has. It runs at each activation that no handoff precedes. */
    initVolatile?(ctx: Omit<VolatileContext<NoInfer<S>>, "volatile">): V;
    /** Synchronous handlers of `client.signal` and `ctx.signal`. A throw undoes one. */
    signals?: Record<string, (ctx: VolatileContext<NoInfer<S>, NoInfer<V>>, args: any) => void>;
    /** The period of `frame`, and of updates of the volatile state: 10 to 1000. Default 100 with `frame` or `spatialViews`. */
    frameIntervalMs?: number;
    /** Runs while the object is active. Missed frames are skipped. */
    frame?(ctx: VolatileContext<NoInfer<S>, NoInfer<V>>): void;
    spatialViews?: Record<string, SpatialView<NoInfer<S>, NoInfer<V>>>;
    /** What player tokens may call, signal or watch: on any object, or only their own. The key `events` permits subscribing. */
    playerAccess?: Record<string, "any" | "self">;
    /** Runs on the object that is a player token's subject, before that client's calls. */
    onConnect?(ctx: Context<NoInfer<S>, NoInfer<V>>, session: Session): unknown;
    /** Runs once after each `onConnect` has ended, when the client has had no connection for 10 s. */
    onDisconnect?(ctx: Context<NoInfer<S>, NoInfer<V>>, session: Session): unknown;
    /** Decides a player's subscription that `playerAccess.events` permits. */
    canSubscribe?(ctx: QueryContext<NoInfer<S>, NoInfer<V>>, subject: ObjectId): Admission | Promise<Admission>;
    /** Returning `false` refuses the exchange. */
    canGive?(ctx: QueryContext<NoInfer<S>, NoInfer<V>>, leg: Leg): boolean | void;
    canReceive?(ctx: QueryContext<NoInfer<S>, NoInfer<V>>, leg: Leg): boolean | void;
    /** Runs once per leg, after the decision. An error does not undo the exchange. */
    onGiven?(ctx: Context<NoInfer<S>, NoInfer<V>>, leg: Leg): void;
    onReceived?(ctx: Context<NoInfer<S>, NoInfer<V>>, leg: Leg): void;
  }

  /** Declares the type that `scripts/<type>.js` exports as its default. */
  export function defineObject<S = any, V = any>(definition: ObjectDefinition<S, V>): ObjectDefinition<S, V>;
}

declare const console: Record<
  "debug" | "log" | "info" | "warn" | "error" | "trace" | "dir" | "table" | "assert" | "group" | "groupEnd",
  (...values: unknown[]) => void
>;
declare function structuredClone<T>(value: T): T;
declare function queueMicrotask(callback: () => void): void;
declare function atob(base64: string): string;
declare function btoa(bytes: string): string;
declare const performance: { now(): number };
declare const crypto: { randomUUID(): string; getRandomValues<T extends ArrayBufferView>(array: T): T };
declare class TextEncoder {
  encode(text?: string): Uint8Array;
  encodeInto(text: string, destination: Uint8Array): { read: number; written: number };
}
declare class TextDecoder {
  constructor(encoding?: string, options?: { fatal?: boolean; ignoreBOM?: boolean });
  decode(bytes?: ArrayBuffer | ArrayBufferView, options?: { stream?: boolean }): string;
}
