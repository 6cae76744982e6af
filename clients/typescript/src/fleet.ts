/** The one way to retry: the same key and the same bytes, node after node, until a deadline. */

import {
  type KeyedRequest,
  NotExecuted,
  OutcomeUnknown,
  REFUSALS,
  Rejected,
  type RoostError,
} from "./errors.js";
import { jsonOf, type Reply, send } from "./http.js";
import { randomId } from "./names.js";
import { Queue } from "./queue.js";
import { ROUTE_HEADER, Routes } from "./routes.js";
import { type Failure, FROM_THE_OWNER, judge, MALFORMED } from "./verdicts.js";

export interface ClientOptions {
  /** A token, or a function that is asked for one before each request. */
  token?: string | (() => string | Promise<string>) | undefined;
  /** How long a call goes on retrying: 60,000, and at most 300,000. */
  deadlineMs?: number;
  /** Send SQL straight to each database's node, if it is among the URLs: true. */
  direct?: boolean;
}

/** A request, apart from the node that it goes to. */
export interface Call {
  method: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  body?: string | Blob;
  /** Set if the call is best sent to that database's home. */
  database?: string;
  /** The database that keeps its key, if that is not the one in its path. */
  changes?: string;
  /** It has the key and the date of this earlier call, and is in doubt from the start. */
  settles?: KeyedRequest;
  /** Set if its caller may have to ask for the reply again. */
  key?: string | undefined;
  reads?: string | undefined;
  headers?: Record<string, string> | undefined;
  /** How long the first attempt may go unanswered. */
  patienceMs?: number;
  /** Counts only if it is sooner than the client's. */
  deadlineMs?: number | undefined;
  /** An attempt that is under way may outlast the deadline. */
  isBulk?: boolean;
  /** False for a step inside a transaction, which commits only if we go on to ask for that. */
  mayCommit?: boolean;
  /** It passes the queue, since others may be waiting for the transaction or the lease that it ends. */
  isUrgent?: boolean;
  /** Only for a call that may be given up with no word of its outcome. */
  signal?: AbortSignal | undefined;
}

/** A node holds a request for 20 s across a failover, so one that is silent for longer is stuck. */
export const HOLD_PATIENCE_MS = 25_000;
const DEFAULT_DEADLINE_MS = 60_000;
// A key is remembered for ten minutes. The other half is slack, for a repeat that is slow to arrive.
const MAX_DEADLINE_MS = 300_000;
// No node is to take a copy later than this after the call began, however long a proxy has held it.
const LAST_ARRIVAL_MS = 480_000;
// A frozen node never answers. A repeat is safe, so we soon try another, and wait longer each time.
export const FIRST_PATIENCE_MS = 5000;
export const FIRST_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 2000;
// A retry goes to the next node with no pause only within a budget, which answers refill. When many
// calls fail at once, all back off.
const PROMPT_RETRIES = 100;
const PROMPT_RETRIES_PER_ANSWER = 0.1;
const HEALTH = "/health";
const KEY_STAMP = /after-[0-9a-f]{8}-/;
const KEYS_KEPT_MS = /No key of the last (\d+) ms was lost/;

/** The nodes that a client knows. It keeps to one of them until that one fails. */
export class Fleet {
  readonly #urls: string[];
  readonly #token: ClientOptions["token"];
  readonly #deadlineMs: number;
  readonly #routes: Routes | undefined;
  readonly #queue = new Queue();
  #preferred: number;
  /** How far a node's clock is ahead of our steady one. */
  #clockLeadMs: number | undefined;
  #promptRetries = PROMPT_RETRIES;

  constructor(urls: string | readonly string[], options: ClientOptions) {
    this.#urls = [urls].flat().map(nodeUrl);
    this.#token = options.token;
    this.#deadlineMs = options.deadlineMs ?? DEFAULT_DEADLINE_MS;
    const isDirect = (options.direct ?? true) && this.#urls.length > 1;
    this.#routes = isDirect ? new Routes(this.#urls.length) : undefined;
    this.#preferred = Math.floor(Math.random() * this.#urls.length);
    if (this.#urls.length === 0) throw new RangeError("give the URL of at least one node");
    if (!(this.#deadlineMs > 0 && this.#deadlineMs <= MAX_DEADLINE_MS)) {
      throw new RangeError(`deadlineMs must be over 0 and at most ${MAX_DEADLINE_MS}`);
    }
  }

  /** A node's reply has `field`. A proxy's own page can come with a 200 too. */
  json<T>(call: Call, field: keyof T, fromHeaders?: (headers: Headers) => Partial<T>): Promise<T> {
    return this.call(call, (reply) => {
      const body = jsonOf(reply);
      return body && field in body
        ? (Object.assign(body, fromHeaders?.(reply.headers)) as T)
        : undefined;
    });
  }

  /** @param accept Reads a 200, or gives undefined if that is not a node's whole answer. */
  call<T>(call: Call, accept: (reply: Reply) => T | undefined): Promise<T> {
    // Its deadline, its key's life and its attempts' clocks all start once it has left the queue.
    const begin = (): Promise<T> => this.#retry(call, accept);
    return call.isUrgent ? begin() : this.#queue.admit(begin);
  }

  async #retry<T>(call: Call, accept: (reply: Reply) => T | undefined): Promise<T> {
    const copies = new Copies(call);
    if (call.method !== "GET" && !call.settles) {
      copies.dateBy(this.#clockLeadMs ?? (await this.#askTheTime(call)));
    }
    const deadlineMs = Math.min(this.#deadlineMs, call.deadlineMs ?? Infinity);
    const leftMs = (): number => deadlineMs - copies.ageMs();
    let node = this.#routes?.nodeFor(call.database ?? "") ?? this.#preferred;
    let patienceMs = call.patienceMs ?? FIRST_PATIENCE_MS;
    let pauseMs = FIRST_PAUSE_MS;
    let token: string | undefined;
    for (let attempt = 1; ;) {
      if (call.path !== HEALTH) token = await this.#tokenAfter(token);
      const headers = { ...this.#headers(call, token), ...call.headers, ...copies.headers() };
      const waitMs = Math.min(patienceMs, call.isBulk ? copies.keyLeftMs() : leftMs());
      const [url, sentMs] = [this.#urls[node] + call.path, Date.now()];
      const outcome = await send({
        method: call.method,
        url,
        headers,
        body: call.body,
        waitMs,
        mayUpload: () => copies.keyLeftMs() > 0,
        signal: call.signal,
      });
      call.signal?.throwIfAborted();
      const answer =
        "status" in outcome && (outcome.status === 200 || call.path === HEALTH)
          ? accept(outcome)
          : undefined;
      if ("status" in outcome && answer !== undefined) {
        this.#handleAnswer(call, node, outcome);
        return answer;
      }

      const failure = judge(outcome);
      copies.note(failure);
      if (failure.nodeTimeMs) this.#clockLeadMs = failure.nodeTimeMs - performance.now();
      if ((leftMs() > 0 || call.isBulk) && copies.amend(failure, sentMs)) continue;
      const source = `from ${this.#urls[node]}, attempt ${attempt}`;
      const endsRound = attempt++ % this.#urls.length === 0;
      if (failure.verdict === "rejected" || (failure.verdict === "untrusted" && endsRound)) {
        throw copies.error(failure, source);
      }
      this.#routes?.handleFailure(node);
      node = (node + 1) % this.#urls.length;
      this.#preferred = node;
      if ("breakdown" in outcome && outcome.breakdown === "silent") patienceMs *= 2;
      const backsOff = endsRound || this.#promptRetries < 1;
      const leastMs = Math.max(failure.retryAfterMs ?? 0, backsOff ? pauseMs : 0);
      if (backsOff) pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
      else this.#promptRetries -= 1;
      const sleepMs = leastMs * (1 + Math.random() / 2);
      if (sleepMs >= leftMs()) throw copies.error(failure, source);
      await new Promise((resolve) => setTimeout(resolve, sleepMs));
      // The machine may have been suspended meanwhile, for longer than a key lasts.
      if (leftMs() <= 0) throw copies.error(failure, source);
    }
  }

  /** If our clock were ahead, a copy that was held back could outlive its key and look new. */
  async #askTheTime({ deadlineMs = Infinity, isBulk = false }: Call): Promise<number> {
    const call = { method: "GET", path: HEALTH, deadlineMs, isBulk, isUrgent: true } as const;
    const reply = await this.call(call, (reply) => reply);
    const now = jsonOf(reply)?.now;
    // A node of an earlier release does not tell, and a proxy may not pass the path on.
    const leadMs = (typeof now === "number" ? 1000 * now : Date.now()) - performance.now();
    // A proxy's error may pass, so the next call asks again.
    if (reply.status < 500) this.#clockLeadMs = leadMs;
    return leadMs;
  }

  #handleAnswer({ database }: Call, node: number, { headers }: Reply): void {
    if (this.#promptRetries < PROMPT_RETRIES) this.#promptRetries += PROMPT_RETRIES_PER_ANSWER;
    const route = headers.get(ROUTE_HEADER);
    if (database && route) this.#routes?.handleReply(database, node, route);
  }

  #headers({ reads }: Call, token: string | undefined): Record<string, string> {
    const headers: Record<string, string> = reads ? { "Roost-Read": reads } : {};
    if (this.#routes) headers[ROUTE_HEADER] = "wanted";
    return token ? { ...headers, Authorization: `Bearer ${token}` } : headers;
  }

  /** A retry that gets no new token goes with the last, since a copy may have applied. */
  async #tokenAfter(previous: string | undefined): Promise<string | undefined> {
    if (this.#token === undefined) return undefined;
    try {
      const token = (typeof this.#token === "function" ? await this.#token() : this.#token).trim();
      // Otherwise `fetch` would fail as if the network had, and quote the token in its message.
      if (!/^[ -~]+$/.test(token)) {
        throw new RangeError("the token is empty or malformed; `roost token create` makes one");
      }
      return token;
    } catch (error) {
      if (previous === undefined) throw error;
      return previous;
    }
  }
}

/** The copies of one call: the key and the date that they share, and whether one may have applied. */
class Copies {
  readonly #call: Call;
  readonly #beganMs = Date.now();
  readonly #beganSteadyMs = performance.now();
  #key: string;
  /** In seconds since 1970, by a node's clock. */
  #notAfter: number | undefined;
  #mayBeRedated: boolean;
  /** One of our own copies had no clear answer. */
  #isInDoubt: boolean;
  /** One of our own copies was refused, and a proxy may have sent another before it. */
  #wasRefused = false;

  constructor(call: Call) {
    this.#call = call;
    this.#key = call.settles?.key ?? call.key ?? randomId();
    this.#notAfter = call.settles?.notAfter;
    this.#isInDoubt = call.settles !== undefined;
    this.#mayBeRedated = !this.#isInDoubt;
  }

  dateBy(clockLeadMs: number): void {
    this.#notAfter = lastArrival(this.#beganSteadyMs + clockLeadMs);
  }

  /** The steady clock stops while a machine is suspended, but a key goes on ageing. */
  ageMs(): number {
    return Math.max(Date.now() - this.#beganMs, performance.now() - this.#beganSteadyMs);
  }

  /** A repeat must not still be under way when the key of an earlier copy expires. */
  keyLeftMs(): number {
    return this.#isInDoubt ? LAST_ARRIVAL_MS - this.ageMs() : Infinity;
  }

  headers(): Record<string, string> {
    const key = { "Idempotency-Key": this.#key };
    return this.#notAfter ? { ...key, "Roost-Not-After": String(this.#notAfter) } : key;
  }

  note({ verdict, code }: Failure): void {
    if (this.#call.method === "GET") return;
    this.#isInDoubt ||= verdict === "in doubt" || code === "DAMAGED" || code === "REPLY_DELETED";
    this.#wasRefused ||= verdict === "busy" || verdict === "rejected";
  }

  /** Changes the date or the key if a refusal asks for that, and says whether it did. */
  amend({ code, message, nodeTimeMs }: Failure, sentMs: number): boolean {
    // We were still waiting for the copy that came too late, so it is a clock that is wrong.
    if (code === "TOO_LATE" && nodeTimeMs !== undefined && this.#mayBeRedated) {
      this.#notAfter = lastArrival(nodeTimeMs - (sentMs - this.#beganMs));
      this.#mayBeRedated = false;
      return true;
    }
    // If this call is older than the loss, a proxy's own copy of it may have applied.
    const keptMs = code === "KEYS_LOST" && KEYS_KEPT_MS.exec(message)?.[1];
    if (keptMs && this.ageMs() > Number(keptMs)) this.#isInDoubt = true;
    // The node cannot tell a repeat from a new request, but we know that no copy of ours has run.
    const stamp = code === "KEYS_LOST" && !this.#isInDoubt && KEY_STAMP.exec(message)?.[0];
    if (!stamp || this.#key.startsWith(stamp)) return false;
    this.#key = stamp + randomId();
    return true;
  }

  error({ code, message, verdict }: Failure, source: string): RoostError {
    const text = `${message} (${source})`;
    if (!FROM_THE_OWNER.has(code)) {
      if (this.#isInDoubt) return this.#unknown(code, text);
      if (this.#wasRefused && this.#call.mayCommit !== false && !MALFORMED.has(code)) {
        return this.#unknown(code, `${text}; a proxy may have sent another copy before`);
      }
    }
    const mayPass = verdict !== "rejected" && verdict !== "untrusted";
    return new (REFUSALS.get(code) ?? (mayPass ? NotExecuted : Rejected))(code, text);
  }

  #unknown(code: string, text: string): OutcomeUnknown {
    const error = new OutcomeUnknown(code, text);
    const database = this.#call.changes ?? /^\/db\/([^/]+)/.exec(this.#call.path)?.[1];
    if (database && this.#notAfter) {
      error.request = { database, key: this.#key, notAfter: this.#notAfter };
    }
    return error;
  }
}

function lastArrival(beganMs: number): number {
  return Math.round((beganMs + LAST_ARRIVAL_MS) / 1000);
}

function nodeUrl(text: string): string {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  const isPlain = url && /^https?:$/.test(url.protocol) && url.href === url.origin + url.pathname;
  if (!isPlain || url.pathname.includes("/db/")) {
    throw new RangeError(
      `${JSON.stringify(text)} is not a node's URL, such as http://127.0.0.1:8080`,
    );
  }
  return url.href.replace(/\/+$/, "");
}
