/** An interactive transaction. */

import {
  hasCode,
  OutcomeUnknown,
  Rejected,
  RoostError,
  SqlError,
  TransactionLost,
} from "./errors.js";
import { type Call, HOLD_PATIENCE_MS } from "./fleet.js";
import type { Args, PipelineReply, Result, Statement } from "./hrana.js";
import * as hrana from "./hrana.js";
import { randomId } from "./names.js";

/** Its statements run in the order of the calls. They are durable only once it has committed. */
export interface Transaction {
  execute(sql: string, args?: Args): Promise<Result>;
  /** The transaction that its commit made or saw. Null until then. */
  readonly txid: number | null;
}

export type Pipeline = (
  requests: object[],
  baton: string | null,
  options?: Partial<Call>,
) => Promise<PipelineReply>;

const ROLLBACK_DEADLINE_MS = 2000;
// A node refuses these before it looks at the baton, so they fail only their own statement.
const BAD_STATEMENT = ["BAD_REQUEST", "BODY_TOO_LARGE"];

/** A request whose reply we lack, so that the transaction may still be open. */
interface Unanswered {
  baton: string;
  /** Unless it ends the transaction. */
  step?: { request: object; key: string } | undefined;
}

export class Stream {
  txid: number | null = null;
  readonly #pipeline: Pipeline;
  /**
   * Null while a request is out, so that whatever cuts the request short also forbids a COMMIT.
   * Sent with no baton, a statement would open a new stream and commit by itself.
   */
  #baton: string | null = null;
  #unanswered: Unanswered | undefined;
  /** By a COMMIT or a ROLLBACK, which may not have been answered. */
  #wasEnded = false;
  /** What it has shown holds only once its end has succeeded. */
  #isProvisional = false;
  #latestTurn: Promise<unknown> = Promise.resolve();

  constructor(pipeline: Pipeline) {
    this.#pipeline = pipeline;
  }

  async begin(readOnly: boolean): Promise<void> {
    await this.#step(
      hrana.execute(readOnly ? "BEGIN TRANSACTION READONLY" : "BEGIN IMMEDIATE"),
      null,
    );
  }

  async execute(statement: Statement): Promise<Result> {
    const request = hrana.execute(statement);
    return this.#inTurn(async () => {
      const [baton, key] = [this.#takeBaton(), randomId()];
      // Until its answer shows otherwise, since that may never come.
      this.#wasEnded = hrana.endsTransaction(statement);
      this.#unanswered = { baton, step: this.#wasEnded ? undefined : { request, key } };
      try {
        return await this.#step(request, baton, key);
      } catch (error) {
        if (error instanceof Rejected && BAD_STATEMENT.includes(error.code)) {
          [this.#baton, this.#unanswered, this.#wasEnded] = [baton, undefined, false];
        }
        throw error;
      }
    });
  }

  commit(): Promise<void> {
    return this.#inTurn(async () => {
      const baton = this.#takeBaton();
      this.#wasEnded = true;
      const requests = [hrana.execute("COMMIT"), hrana.CLOSE];
      const reply = await this.#pipeline(requests, baton).catch((error: unknown) => {
        // One that is in doubt its caller may yet settle.
        if (!(error instanceof OutcomeUnknown)) this.#unanswered = { baton };
        throw error;
      });
      this.txid = hrana.executeResult(reply).txid;
    });
  }

  /** Throws only if `cause` may rest on provisional results that do not stand. */
  rollBack(cause: unknown): Promise<void> {
    return this.#inTurn(async () => {
      const mustHold =
        this.#isProvisional && !this.#wasEnded && !(cause instanceof TransactionLost);
      // Otherwise it only frees the writer's turn sooner: what is not committed is rolled back anyway.
      const options = mustHold ? { mayCommit: false } : { deadlineMs: ROLLBACK_DEADLINE_MS };
      try {
        hrana.throwFirstError(await this.#pipeline([hrana.CLOSE], this.#takeBaton(), options));
      } catch (error) {
        if (!mustHold) return;
        const code = error instanceof RoostError ? error.code : "TRANSACTION_LOST";
        const message = "the transaction did not commit, and what it showed may not stand";
        throw new TransactionLost(code, message, { cause });
      }
    });
  }

  /**
   * Ends a transaction whose last request was refused or not answered.
   *
   * The node would keep other writers out until it took the transaction for idle. If that request
   * has not run, its own baton closes the stream. If it has, a repeat under its key runs nothing, and
   * gives the baton that does.
   */
  async letGo(): Promise<void> {
    if (!this.#unanswered) return;
    const [{ baton, step }, options] = [this.#unanswered, { deadlineMs: ROLLBACK_DEADLINE_MS }];
    this.#unanswered = undefined;
    await this.#pipeline([hrana.CLOSE], baton, options)
      .catch(async (error: unknown) => {
        if (!step || !hasCode(error, "BATON_REUSED")) return;
        const requests = [step.request, hrana.GET_AUTOCOMMIT];
        const reply = await this.#pipeline(requests, baton, { ...options, key: step.key });
        if (reply.baton) await this.#pipeline([hrana.CLOSE], reply.baton, options);
      })
      .catch(() => {});
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const turn = this.#latestTurn.then(work, work);
    this.#latestTurn = turn;
    return turn;
  }

  async #step(request: object, baton: string | null, key?: string): Promise<Result> {
    // A hasty repeat would race the first copy for the stream.
    const options = { patienceMs: HOLD_PATIENCE_MS, mayCommit: this.#wasEnded, key };
    let reply: PipelineReply;
    try {
      // A statement can end the transaction, as by ON CONFLICT ROLLBACK, so each one asks.
      reply = await this.#pipeline([request, hrana.GET_AUTOCOMMIT], baton, options);
    } catch (error) {
      if (this.#wasEnded || !(error instanceof RoostError && losesStream(error))) throw error;
      throw new TransactionLost(error.code, "the transaction cannot go on", { cause: error });
    }
    const isOpen = hrana.isInTransaction(reply);
    [this.#baton, this.#unanswered] = [isOpen ? reply.baton : null, undefined];
    this.#isProvisional = isOpen && (this.#isProvisional || reply.notice === "provisional");
    // If the statement failed, it committed nothing.
    this.#wasEnded = false;
    const result = hrana.executeResult(reply);
    this.#wasEnded = !isOpen;
    return result;
  }

  #takeBaton(): string {
    const baton = this.#baton;
    this.#baton = null;
    if (this.#wasEnded) {
      // It may have committed, so it must not be called lost.
      throw new SqlError("TRANSACTION_ENDED", "a COMMIT or a ROLLBACK has ended the transaction");
    }
    if (baton === null) {
      const message = "the transaction has ended, or one of its statements was not answered";
      throw new TransactionLost("TRANSACTION_LOST", message);
    }
    return baton;
  }
}

function losesStream(error: RoostError): boolean {
  return error.code.startsWith("BATON_") || error instanceof OutcomeUnknown;
}
