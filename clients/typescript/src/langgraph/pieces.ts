/**
 * Channel values, stored so that one which has only grown costs only its growth. No I/O.
 *
 * A list of messages is serialized afresh at every step, but begins with nearly all the bytes that
 * it had before. So a version is stored as a piece: how much it shares with an earlier version, and
 * the rest.
 */

export interface Piece {
  base: string | null;
  shared: number;
  data: Uint8Array;
}

/** A version that the database holds. */
export interface Tip {
  version: string;
  bytes: Uint8Array;
  /** The size of all the pieces that must be read to rebuild it. */
  chainBytes: number;
}

// Sharing less saves no more than the piece's own row costs to read.
const MIN_SHARED_BYTES = 256;
// Far below the limits on a value and on a reply, even of a small node.
const PIECE_BYTES = 1 << 20;

/** The piece that makes `bytes` in a database that holds `previous`, and the tip that results. */
export function cut(version: string, bytes: Uint8Array, previous: Tip | undefined): [Piece, Tip] {
  if (previous) {
    let shared = 0;
    while (shared < bytes.length && bytes[shared] === previous.bytes[shared]) shared++;
    const chainBytes = previous.chainBytes + bytes.length - shared;
    // A value whose end keeps changing is stored whole now and then, so that reading stays cheap.
    if (shared >= MIN_SHARED_BYTES && chainBytes <= 2 * bytes.length) {
      const piece = { base: previous.version, shared, data: bytes.subarray(shared) };
      return [piece, { version, bytes, chainBytes }];
    }
  }
  const whole = { base: null, shared: 0, data: bytes };
  return [whole, { version, bytes, chainBytes: bytes.length }];
}

/** A large piece as a chain of small ones, each with its version. The last has `version` itself. */
export function split(version: string, { base, shared, data }: Piece): [string, Piece][] {
  const chain: [string, Piece][] = [];
  for (let start = 0; start === 0 || start < data.length; start += PIECE_BYTES) {
    const end = start + PIECE_BYTES;
    const link = end < data.length ? `${version}/${end}` : version;
    chain.push([link, { base, shared: shared + start, data: data.subarray(start, end) }]);
    base = link;
  }
  return chain;
}

/** Rebuilds a version from its end backwards, so that each byte is copied once. */
export function join(version: string, find: (version: string) => Piece | undefined): Tip {
  let piece = find(version);
  const bytes = new Uint8Array(piece ? piece.shared + piece.data.length : 0);
  let [missing, chainBytes] = [bytes.length, 0];
  while (piece && piece.shared + piece.data.length >= missing) {
    chainBytes += piece.data.length;
    if (piece.shared < missing) {
      bytes.set(piece.data.subarray(0, missing - piece.shared), piece.shared);
      missing = piece.shared;
    }
    if (piece.base === null) return { version, bytes, chainBytes };
    piece = find(piece.base);
  }
  throw new Error("a checkpoint's value is incomplete; were its tables edited by hand?");
}
