/**
 * The one rule of a save: it applies only if the thread is as its writer last knew it. No I/O.
 *
 * Every save leaves a new stamp on the thread, and counts itself. A run or an update knows the
 * stamp that it first read, and then that of its latest acknowledged save. Its subgraphs save
 * in parallel, so each accepts that very stamp, or a later one of its own.
 *
 * Another writer leaves a stamp of its own, a deletion leaves none, and a restore or an import
 * brings back an earlier one. So after any of those every save is refused, in whichever namespace.
 */

import { Conflict } from "../errors.js";
import type { Statement } from "../hrana.js";
import type { Lease } from "../lease.js";
import type { Tip } from "./pieces.js";
import * as sql from "./sql.js";

export interface Stamp {
  /** It begins with its writer's id. An empty thread has none. */
  text: string | null;
  saves: number;
}

/** What one run or update knows of one thread. */
export class Writer {
  /** The latest stored value of each channel, by namespace and channel. */
  readonly tips = new Map<string, Tip>();
  /** Undefined until it has read. A save that is made by hand rests on no read. */
  known: Stamp | undefined;
  /** A run holds this from its first save. */
  lease: Lease | undefined;
  readonly #id: string;
  readonly #counts = new Set<number>();
  #isOvertaken = false;

  constructor(id: string) {
    this.#id = id;
  }

  /** A later read, such as a subgraph's, excuses nothing that has happened since the first. */
  noteRead(found: Stamp, knownBefore: Stamp | undefined): void {
    this.known ??= found;
    if (knownBefore === undefined || found.text === knownBefore.text) return;
    this.#isOvertaken ||= !(found.text?.startsWith(this.#id) && found.saves > knownBefore.saves);
  }

  stopIfOvertaken(): void {
    if (this.#isOvertaken) throw conflict();
  }

  /** The last statement's row is for `noteSaved`. */
  guarded(threadId: string, statements: readonly Statement[]): Statement[] {
    this.stopIfOvertaken();
    const { known } = this;
    const before: Statement[] = known?.text ? [] : [...sql.SCHEMA];
    if (known) before.push([sql.EXPECT_STAMP, [known.text, known.saves, this.#id]]);
    return [...before, ...statements, [sql.PUT_STAMP, [threadId, this.#id]]];
  }

  noteSaved(left: Stamp): void {
    // Two saves were under way, and a restore or a deletion took one before the other came.
    if (this.#counts.has(left.saves)) throw conflict();
    this.#counts.add(left.saves);
    if (left.saves > (this.known?.saves ?? 0)) this.known = left;
  }
}

export function conflict(): Conflict {
  return new Conflict(sql.THREAD_CHANGED, "someone else has changed the thread since it was read");
}
