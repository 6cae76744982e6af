/** A database's earlier states: how one is named, and how far back they reach. */

/** A state: the one after the transaction with this `txid`, or the one at this time. */
export type Point = number | Date;

/** A transaction, and when it was committed. That is rounded up to a millisecond. */
export interface Moment {
  txid: number;
  at: Date;
}

/** The first and the last of the states that a database can be restored to. */
export interface History {
  oldest: Moment;
  newest: Moment;
}

export type WireHistory = Record<keyof History, { txid: number; at: string }>;

/** A node gives microseconds. Rounded down, the time would name the state before the transaction. */
export function moment({ txid, at }: WireHistory["oldest"]): Moment {
  return { txid, at: new Date(Date.parse(at) + (at.endsWith("000Z") ? 0 : 1)) };
}

/** What names the state in a request's body or query. */
export function fields(point: Point | undefined): { txid?: number; at?: string } {
  if (point === undefined) return {};
  if (point instanceof Date) return { at: point.toISOString() };
  if (Number.isSafeInteger(point)) return { txid: point };
  throw new TypeError(`a state is named by a txid or a Date, not by ${point}`);
}
