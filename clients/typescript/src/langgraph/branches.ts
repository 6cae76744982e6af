/** Tells a node's parallel branches apart, by V8's asynchronous stack trace. */

/** The name of the function through which each attempt runs its code. */
const ATTEMPT_FRAME = "roostAttempt";
const MOST_FRAMES = 256;

interface Frame {
  getFunctionName(): string | null;
  getPromiseIndex?(): number | null;
}

/** Where a call comes from. */
export interface Origin {
  /** Its place in each `Promise.all`, or its kin, that waits for it within its attempt. */
  branch: string;
  /** False in a branch that nothing awaits yet, and wherever else V8 loses the trace. */
  isAwaited: boolean;
  /** The burst of synchronous code that makes it. */
  burst: number;
}

let burst = 0;

export function currentOrigin(): Origin {
  queueMicrotask(() => burst++);
  const { prepareStackTrace, stackTraceLimit } = Error;
  const own = { prepareStackTrace: (_: Error, all: Frame[]) => all, stackTraceLimit: MOST_FRAMES };
  try {
    Object.assign(Error, own);
    const frames = new Error().stack as unknown as Frame[];
    const end = frames.findIndex((it) => it.getFunctionName()?.endsWith(ATTEMPT_FRAME));
    const inside = end < 0 ? frames : frames.slice(0, end);
    const places = inside.flatMap((it) => it.getPromiseIndex?.() ?? []);
    return { branch: places.map((it) => `${it},`).join(""), isAwaited: end >= 0, burst };
  } finally {
    Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  }
}

/** A trace ends early if nothing awaits its branch yet, so only a place that both have can differ. */
export function areApart(one: string, other: string): boolean {
  return !one.startsWith(other) && !other.startsWith(one);
}
