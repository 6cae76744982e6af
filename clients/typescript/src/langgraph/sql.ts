/**
 * A thread's tables and statements.
 * Under `builtin`, which is no schema, SQLite finds its own `json_each` and never a table.
 */

export const SCHEMA: readonly string[] = [
  // One row. Each save leaves a new stamp, as `writer.ts` explains.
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
 * A statement that fails its transaction unless `condition` holds, with `name` in the message.
 * SQL can raise no error outside a trigger, but a bad JSON path is quoted in one.
 */
function expect(name: string, condition: string): string {
  return `SELECT json_extract('{}', iif(${condition}, '$', '${name}'))`;
}

// A stamp is its writer's id, 16 random digits, and from its 49th character the count of saves.
// One that ends before that counts as 0.
const SAVES = "CAST(substr(stamp, 49) AS INTEGER)";
export const THREAD_CHANGED = "THREAD_CHANGED";
/** It takes the stamp and the count that the writer knows, and the writer's id. */
export const EXPECT_STAMP = expect(
  THREAD_CHANGED,
  `ifnull((SELECT stamp IS ?1 OR ${SAVES} > ?2 AND stamp GLOB ?3 || '*' FROM thread), ?1 IS NULL)`,
);
/** It takes the thread's id and the writer's. */
export const PUT_STAMP = `REPLACE INTO thread
  SELECT 1, ?, ? || hex(randomblob(8)) || (ifnull(max(${SAVES}), 0) + 1) FROM thread
  RETURNING stamp, ${SAVES}`;

export const PARALLEL_SUBGRAPH = "PARALLEL_SUBGRAPH";
/**
 * The stamp does not tell two graphs of one run apart. This takes a namespace, the new checkpoint,
 * and the one that must be the latest.
 */
export const EXPECT_LATEST = expect(
  PARALLEL_SUBGRAPH,
  "(SELECT max(id) FROM checkpoints WHERE ns = ?1 AND id != ?2) IS ?3",
);
export const CLOCK_BEHIND = "CLOCK_BEHIND";
export const EXPECT_GREATEST = expect(
  CLOCK_BEHIND,
  "NOT EXISTS (SELECT 1 FROM checkpoints WHERE ns = ? AND id > ?)",
);
export const BRANCH_NEEDED = "BRANCH_NEEDED";
/**
 * A DeltaChannel is rebuilt from its ancestors' writes, so a new write would change each child that
 * has no value of its own. It takes a namespace, a checkpoint, a task, an index and the channel.
 */
export const EXPECT_NO_CHILD = expect(
  BRANCH_NEEDED,
  `EXISTS (SELECT 1 FROM writes WHERE ns = ?1 AND checkpoint = ?2 AND task = ?3 AND idx = ?4)
  OR NOT EXISTS (SELECT 1 FROM checkpoints c WHERE ns = ?1 AND id > ?2 AND parent = ?2
    AND NOT EXISTS (SELECT 1 FROM builtin.json_each(c.versions) j CROSS JOIN pieces p
      ON p.ns = ?1 AND p.channel = j.key AND p.version = j.value WHERE j.key = ?5))`,
);

export const UPDATE_IN_DOUBT = "UPDATE_IN_DOUBT";
/**
 * It takes the id of a root's checkpoint. An earlier release noted an answer by id only beside its
 * task, which may be a subgraph's, and did not say to which question.
 */
export const EXPECT_NO_NOTED_ANSWER = expect(
  UPDATE_IN_DOUBT,
  `NOT EXISTS (SELECT 1 FROM (SELECT ns, max(id) AS id FROM checkpoints GROUP BY ns) c
  CROSS JOIN writes w ON w.ns = c.ns AND w.checkpoint = c.id WHERE c.id >= ? AND task GLOB 'answer:*')`,
);

export const PUT_CHECKPOINT = "REPLACE INTO checkpoints VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
/** A version never changes, since later ones may be built on it. */
export const PUT_PIECE = "INSERT OR IGNORE INTO pieces VALUES (?, ?, ?, ?, ?, ?, ?)";
/** A task's first results stand. Its errors, interrupts and resumptions, below zero, are replaced. */
export const PUT_WRITE = `INSERT INTO writes VALUES (?, ?, ?, ?, ?, ?, ?, ?)
  ON CONFLICT DO UPDATE SET type = excluded.type, data = excluded.data WHERE idx < 0`;
export const DROP_RESULTS =
  "DELETE FROM writes WHERE ns = ? AND checkpoint = ? AND task = ? AND idx >= 0";

/** The type of a write that is too large for one value. Its data is the version of its pieces. */
export const IN_PIECES = "pieces";

/** In the `versions` of a subgraph's checkpoint: the id of the task that called it. */
export const CALLER = "__caller__";

export const GET_THREAD = `SELECT id, stamp, ${SAVES} FROM thread`;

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
  SELECT value, ?2 FROM builtin.json_each(?3)
  UNION SELECT line.channel, c.parent FROM line CROSS JOIN checkpoints c ON c.ns = ?1 AND c.id = line.id
  WHERE c.id = ?2 OR NOT EXISTS (SELECT 1 FROM builtin.json_each(c.versions) j CROSS JOIN pieces p
    ON p.ns = ?1 AND p.channel = j.key AND p.version = j.value WHERE j.key = line.channel)),
  chosen AS (SELECT DISTINCT ?1 AS ns, id FROM line)`;

/**
 * Chooses the ancestors of a checkpoint (?2) of a namespace (?1) that were given a `Command`. An
 * earlier release stored those under two task ids (?3 and ?4).
 */
export const COMMANDED = `line(id) AS (
  SELECT ?2 UNION SELECT parent FROM line CROSS JOIN checkpoints c ON c.ns = ?1 AND c.id = line.id),
  chosen AS (SELECT DISTINCT ns, id FROM line CROSS JOIN writes ON ns = ?1 AND checkpoint = id
    WHERE id != ?2 AND (task GLOB 'command:*' OR task IN (?3, ?4)))`;

/** The name of the lease that a run holds. */
export const RUN_LEASE = "run";
export const GET_LEASE = `SELECT roost_lease('${RUN_LEASE}')`;
export const WORKER_DIED = "WORKER_DIED";
/** In the commit that takes the lease, this sees the state before the grant. */
export const EXPECT_NO_DEATH = expect(WORKER_DIED, `roost_lease('${RUN_LEASE}') != 'lapsed'`);
export const RECOVERED = "RECOVERED";
export const EXPECT_DEATH = expect(RECOVERED, `roost_lease('${RUN_LEASE}') = 'lapsed'`);

/**
 * The queries for the chosen checkpoints, their values' pieces, and their writes. The last column of
 * a write says whether its task was called by another.
 */
export function contentsOf(choice: string, wantsValues: boolean): string[] {
  const checkpoints = "chosen CROSS JOIN checkpoints c USING (ns, id)";
  const writes = "chosen CROSS JOIN writes w ON w.ns = chosen.ns AND w.checkpoint = chosen.id";
  return [
    `SELECT ns, id, parent, (SELECT max(id) FROM checkpoints WHERE ns = c.ns),
      versions ->> '$.${CALLER}', metadata_type, metadata, type, data FROM ${checkpoints}
      ORDER BY id DESC, ns DESC`,
    `, needed(ns, channel, version) AS (
      SELECT ns, j.key, j.value FROM ${checkpoints}, builtin.json_each(c.versions) j
        WHERE ${wantsValues}
      UNION SELECT w.ns, channel, data FROM ${writes} WHERE type = '${IN_PIECES}'
      UNION SELECT ns, channel, base FROM needed CROSS JOIN pieces USING (ns, channel, version))
      SELECT pieces.* FROM needed CROSS JOIN pieces USING (ns, channel, version)`,
    `SELECT w.ns, checkpoint, task, channel, type, data, path GLOB '~__pregel_push, ~*' FROM ${writes}
      ORDER BY w.ns, checkpoint, path, task, idx`,
  ].map((query) => `WITH RECURSIVE ${choice} ${query}`);
}
