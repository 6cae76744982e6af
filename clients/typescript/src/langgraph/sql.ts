/** A thread's tables and statements. */

export const SCHEMA: readonly string[] = [
  // One row. Each save leaves a new stamp, which begins with its writer's id.
  "CREATE TABLE IF NOT EXISTS thread (one INTEGER PRIMARY KEY, id TEXT, stamp TEXT NOT NULL)",
  `CREATE TABLE IF NOT EXISTS checkpoints (ns TEXT, id TEXT, parent TEXT, versions TEXT,
  metadata_type TEXT, metadata BLOB, type TEXT, data BLOB, PRIMARY KEY (ns, id))`,
  // A value is the first `shared` bytes of the version `base`, and then `data`.
  `CREATE TABLE IF NOT EXISTS pieces (ns TEXT, channel TEXT, version TEXT,
  type TEXT, base TEXT, shared INTEGER, data BLOB, PRIMARY KEY (ns, channel, version))`,
  `CREATE TABLE IF NOT EXISTS writes (ns TEXT, checkpoint TEXT, task TEXT, path TEXT,
  idx INTEGER, channel TEXT, type TEXT, data BLOB, PRIMARY KEY (ns, checkpoint, task, idx))`,
];

/**
 * Begins every save. It takes the thread's id, the writer's id, the stamp that the writer read, and
 * whether it has read at all. If someone else has saved since, the new stamp is NULL, which fails
 * the whole save with `STAMP_REFUSED` in its message.
 */
export const STAMP = `REPLACE INTO thread SELECT 1, ?1,
  iif(NOT ?4 OR last IS ?3 OR last GLOB ?2 || '*', ?2 || hex(randomblob(8)), NULL)
  FROM (SELECT (SELECT stamp FROM thread) AS last)`;
export const STAMP_REFUSED = "thread.stamp";

export const PUT_CHECKPOINT = "REPLACE INTO checkpoints VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
/** A version never changes, since later ones may be built on it. */
export const PUT_PIECE = "INSERT OR IGNORE INTO pieces VALUES (?, ?, ?, ?, ?, ?, ?)";
/** A task's first results stand. Its errors, interrupts and resumptions, below zero, are replaced. */
export const PUT_WRITE = `INSERT INTO writes VALUES (?, ?, ?, ?, ?, ?, ?, ?)
  ON CONFLICT DO UPDATE SET type = excluded.type, data = excluded.data WHERE idx < 0`;

export const GET_THREAD = "SELECT id, stamp FROM thread";

/** Chooses the latest checkpoints that meet some conditions. */
export function latest(conditions: readonly string[], limit: number): string {
  return `chosen AS (SELECT ns, id FROM checkpoints WHERE ${conditions.join(" AND ") || "true"}
    ORDER BY id DESC, ns DESC LIMIT ${limit})`;
}

/**
 * Chooses a checkpoint (?2) of a namespace (?1), and its ancestors as far back as the nearest that
 * has a value for each of some channels (?3).
 */
export const LINEAGE = `line(channel, id) AS (
  SELECT value, ?2 FROM json_each(?3)
  UNION SELECT line.channel, c.parent FROM line CROSS JOIN checkpoints c ON c.ns = ?1 AND c.id = line.id
  WHERE c.id = ?2 OR NOT EXISTS (SELECT 1 FROM json_each(c.versions) j CROSS JOIN pieces p
    ON p.ns = ?1 AND p.channel = j.key AND p.version = j.value WHERE j.key = line.channel)),
  chosen AS (SELECT DISTINCT ?1 AS ns, id FROM line)`;

/** The queries for the chosen checkpoints, their values' pieces, and their writes. */
export function contentsOf(choice: string): string[] {
  const checkpoints = "chosen CROSS JOIN checkpoints c USING (ns, id)";
  return [
    `SELECT ns, id, parent, metadata_type, metadata, type, data FROM ${checkpoints}
      ORDER BY id DESC, ns DESC`,
    `, needed(ns, channel, version) AS (
      SELECT ns, j.key, j.value FROM ${checkpoints}, json_each(c.versions) j
      UNION SELECT ns, channel, base FROM needed CROSS JOIN pieces USING (ns, channel, version))
      SELECT pieces.* FROM needed CROSS JOIN pieces USING (ns, channel, version)`,
    `SELECT w.ns, checkpoint, task, channel, type, data
      FROM chosen CROSS JOIN writes w ON w.ns = chosen.ns AND w.checkpoint = chosen.id
      ORDER BY w.ns, checkpoint, path, task, idx`,
  ].map((query) => `WITH RECURSIVE ${choice} ${query}`);
}
