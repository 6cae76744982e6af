/** An interactive transaction. */

import { OutcomeUnknown, RoostError, SqlError, TransactionLost } from "./errors.js";
import { type Call, HOLD_PATIENCE_MS } from "./fleet.js";
import type { Args, PipelineReply, Result, Statement } from "./hrana.js";
import * as hrana from "./hrana.js";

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

export class Stream {
  txid: number | null = null;
  readonly #pipeline: Pipeline;
  /**
   * Null while a request is out, so that whatever cuts the request short also forbids a COMMIT.
   * Sent with no baton, a statement would open a new stream and commit by itself.
   */
  #baton: string | null = null;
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
    return this.#inTurn(() => {
      const baton = this.#takeBaton();
      // Until its answer shows otherwise, since that may never come.
      this.#wasEnded = hrana.endsTransaction(statement);
      return this.#step(request, baton);
    });
  }

  commit(): Promise<void> {
    return this.#inTurn(async () => {
      const baton = this.#takeBaton();
      this.#wasEnded = true;
      const reply = await this.#pipeline([hrana.execute("COMMIT"), hrana.CLOSE], baton);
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

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const turn = this.#latestTurn.then(work, work);
    this.#latestTurn = turn;
    return turn;
  }

  async #step(request: object, baton: string | null): Promise<Result> {
    // A hasty repeat would race the first copy for the stream.
    const options = { patienceMs: HOLD_PATIENCE_MS, mayCommit: this.#wasEnded };
    let reply: PipelineReply;
    try {
      // A statement can end the transaction, as by ON CONFLICT ROLLBACK, so each one asks.
      reply = await this.#pipeline([request, hrana.GET_AUTOCOMMIT], baton, options);
    } catch (error) {
      if (this.#wasEnded || !(error instanceof RoostError && losesStream(error))) throw error;
      throw new TransactionLost(error.code, "the transaction cannot go on", { cause: error });
    }
    const isOpen = hrana.isInTransaction(reply);
    this.#baton = isOpen ? reply.baton : null;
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
