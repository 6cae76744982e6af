"""A thread's tables and statements. None but `GET_ID` needs the thread's id, so a fork is a copy.

Under `builtin`, which is no schema, SQLite finds its own `json_each` and never a table.
"""

from .._databases import expect

_LAST_WRITE = "versions ->> '$.__last_write__'"
_VOID_STAMP = "BEGIN UPDATE thread SET stamp = hex(randomblob(8)); END"
SCHEMA = [
    """CREATE TABLE IF NOT EXISTS checkpoints (ns TEXT, id TEXT, parent TEXT, versions TEXT,
  metadata_type TEXT, metadata BLOB, type TEXT, data BLOB, PRIMARY KEY (ns, id))""",
    """CREATE TABLE IF NOT EXISTS channels (ns TEXT, channel TEXT, version TEXT,
  type TEXT, head BLOB, body BLOB, PRIMARY KEY (ns, channel, version)) WITHOUT ROWID""",
    """CREATE TABLE IF NOT EXISTS pieces (digest BLOB PRIMARY KEY, base BLOB,
  size INTEGER NOT NULL, data BLOB)""",
    """CREATE TABLE IF NOT EXISTS writes (ns TEXT, checkpoint TEXT, task TEXT, path TEXT,
  idx INTEGER, channel TEXT, type TEXT, data BLOB, PRIMARY KEY (ns, checkpoint, task, idx))""",
    # One row: see `_writer.py`.
    "CREATE TABLE IF NOT EXISTS thread (one INTEGER PRIMARY KEY, stamp TEXT, saves INTEGER)",
    # In a rolling upgrade some workers leave no stamp. These make their saves change it too.
    f"CREATE TRIGGER IF NOT EXISTS saved AFTER INSERT ON checkpoints {_VOID_STAMP}",
    f"""CREATE TRIGGER IF NOT EXISTS marked AFTER UPDATE ON checkpoints
  WHEN old.{_LAST_WRITE} IS NOT new.{_LAST_WRITE} {_VOID_STAMP}""",
]

TABLES = ["checkpoints", "channels", "pieces", "writes"]
IS_IN_USE = "SELECT 1 FROM checkpoints UNION ALL SELECT 1 FROM writes LIMIT 1"

HAS_NO_STAMP = "no such table: thread"
# A thread that was stored before there were stamps is known by its latest checkpoints and their
# marks. That is NULL only if it is empty.
_STAND_IN = f"""(SELECT group_concat(latest) FROM (
  SELECT max(id) || ifnull({_LAST_WRITE}, '') AS latest FROM checkpoints GROUP BY ns))"""
GET_STAND_IN = f"SELECT {_STAND_IN}, 0"
# A copied thread has the table, and no stamp yet.
GET_STAMP = f"""SELECT stamp, saves FROM thread
  UNION ALL {GET_STAND_IN} WHERE NOT EXISTS(SELECT 1 FROM thread)"""
# It takes the stamp and the count that the writer knows, and the writer's id.
THREAD_CHANGED = "THREAD_CHANGED"
EXPECT_STAMP = expect(
    THREAD_CHANGED,
    "ifnull((SELECT stamp IS ?1 OR saves>?2 AND stamp GLOB ?3||'*' FROM thread),"
    f"{_STAND_IN} IS ?1)",
)
PUT_STAMP = """REPLACE INTO thread
  SELECT 1,?||hex(randomblob(8)),ifnull(max(saves),0)+1 FROM thread RETURNING stamp,saves"""
GET_LEASE = "SELECT roost_lease(?)"
# In the commit that takes a lease, this sees the state before the grant.
WORKER_DIED = "WORKER_DIED"
EXPECT_NO_DEATH = expect(WORKER_DIED, "roost_lease(?) != 'lapsed'")
RECOVERED = "RECOVERED"
EXPECT_DEATH = expect(RECOVERED, "roost_lease(?) = 'lapsed'")
# A name that is a hash does not give the thread's id back, so a run stores that among the writes,
# under a checkpoint that sorts too late for any prune.
ID_PLACE = "", "~", "thread-id"
GET_ID = "SELECT type, data FROM writes WHERE ns = ? AND checkpoint = ? AND task = ?"
# Workers that know no stamps notice a rival's writes by this mark on their checkpoint.
MARK_LAST_WRITE = """UPDATE checkpoints
  SET versions=json_set(versions,'$.__last_write__',hex(randomblob(8))) WHERE ns=? AND id=?"""

PUT_CHECKPOINT = "REPLACE INTO checkpoints VALUES(?,?,?,?,?,?,?,?)"
# It takes a namespace, an id, the versions that are new, and the checkpoint.
REVISE_CHECKPOINT = """UPDATE checkpoints SET versions=json_patch(versions,?3),type=?4,data=?5
  WHERE ns=?1 AND id=?2"""
PUT_CHANNELS = "REPLACE INTO channels VALUES{}"
PUT_FIRST_PIECE = "INSERT OR IGNORE INTO pieces VALUES(?,NULL,?,?)"
# If the base is gone the size is NULL, and that fails the whole save.
PUT_NEXT_PIECE = (
    "INSERT INTO pieces VALUES(?1,?2,?3+(SELECT size FROM pieces WHERE digest=?2),?4)"
    " ON CONFLICT DO NOTHING"
)
BASE_IS_GONE = "pieces.size"
# The stamp does not tell two graphs of one run apart. This takes a namespace, the new checkpoint,
# and the one that must have been the latest.
NOT_LATEST = "NOT_LATEST"
EXPECT_LATEST = expect(NOT_LATEST, "(SELECT max(id) FROM checkpoints WHERE ns=?1 AND id!=?2) IS ?3")
# A prune leaves the stamp alone, so that a run may go on beside it.
EXPECT_NOT_PRUNED = expect(THREAD_CHANGED, "EXISTS(SELECT 1 FROM checkpoints WHERE ns=? AND id=?)")
# It takes a namespace, and the versions of the channels that were not sent.
CHANNEL_IS_GONE = "CHANNEL_IS_GONE"
EXPECT_CHANNELS = expect(
    CHANNEL_IS_GONE,
    "NOT EXISTS(SELECT 1 FROM builtin.json_each(?2) j WHERE NOT EXISTS("
    "SELECT 1 FROM channels WHERE ns=?1 AND channel=j.key AND version=j.value))",
)
# A task's first results stand. Its errors, interrupts and resumptions, below zero, are replaced.
PUT_WRITES = (
    "INSERT INTO writes VALUES{} ON CONFLICT DO UPDATE"
    " SET type=excluded.type,data=excluded.data WHERE idx<0"
)
# It takes the id of a root's checkpoint. An earlier release noted an answer by id only beside its
# task, which may be a subgraph's, and did not say to which question.
UPDATE_IN_DOUBT = "UPDATE_IN_DOUBT"
EXPECT_NO_NOTED_ANSWER = expect(
    UPDATE_IN_DOUBT,
    """NOT EXISTS(SELECT 1 FROM (SELECT ns, max(id) AS id FROM checkpoints GROUP BY ns) c
  CROSS JOIN writes w ON w.ns=c.ns AND w.checkpoint=c.id
  WHERE c.id>=? AND w.task GLOB 'answer:*')""",
)
DROP_WRITES = "DELETE FROM writes WHERE ns=? AND checkpoint=? AND task=?"
# A DeltaChannel is rebuilt from its ancestors' writes, so a run saves those before the checkpoint
# that follows. One that comes later is another branch's, and would change a saved state.
# A checkpoint's `versions` lists such channels under this key, which is no channel's name.
REBUILT = "__rebuilt__"
# EXPECT_NO_CHILD precedes PUT_WRITES or a revision. It takes a namespace, a checkpoint, a task,
# and the channel of each result by index. A replayed task adds none, since its first results stand.
_ADDED = """FROM builtin.json_each(?4) w WHERE NOT EXISTS(
  SELECT 1 FROM writes WHERE ns=?1 AND checkpoint=?2 AND task=?3 AND idx=w.key)"""
BRANCH_NEEDED = "BRANCH_NEEDED"
EXPECT_NO_CHILD = expect(
    BRANCH_NEEDED,
    f"NOT EXISTS(SELECT 1 FROM checkpoints c,builtin.json_each(c.versions,'$.{REBUILT}') j"
    f" WHERE c.ns=?1 AND c.id>?2 AND c.parent=?2 AND j.value IN(SELECT w.value {_ADDED}))",
)

# A write that is too large for one value is stored as pieces. Its type then begins with this, and
# its data is their digest.
IN_PIECES = "pieces:"
_IS_IN_PIECES = f"type GLOB '{IN_PIECES}*'"

# In the `versions` of a subgraph's checkpoint: the id of the task that called it.
CALLER = "__caller__"
# See UNLIST_BEFORE.
IS_LISTED = "json_type(versions, '$.__pruned__') IS NULL"


def _get(wanted: str, only: str = "") -> list[str]:
    """Four queries for the rows of the checkpoints in a table `wanted(ns, id)`.

    Checkpoints share the pieces of a value that has grown, and each piece is sent once.
    """
    checkpoints = "FROM wanted CROSS JOIN checkpoints c USING (ns, id)"
    channels = f"""{checkpoints}, builtin.json_each(c.versions) j
  CROSS JOIN channels v ON v.ns = c.ns AND v.channel = j.key AND v.version = j.value {only}"""
    writes = f"FROM wanted CROSS JOIN writes w ON w.ns = wanted.ns AND checkpoint = id {only}"
    return [
        f"""WITH RECURSIVE {wanted} SELECT c.ns, c.id, parent, metadata_type, metadata, type, data,
  (SELECT max(id) FROM checkpoints WHERE ns = c.ns), {IS_LISTED},
  (SELECT versions ->> '$.__last_step__' FROM checkpoints WHERE ns = c.ns ORDER BY id LIMIT 1),
  versions ->> '$.{CALLER}' {checkpoints}""",
        f"WITH RECURSIVE {wanted} SELECT c.ns, c.id, v.channel, v.type, v.head, v.body {channels}",
        f"""WITH RECURSIVE {wanted}, needed(digest) AS (
  SELECT v.body {channels} UNION SELECT data {writes} WHERE {_IS_IN_PIECES}
  UNION SELECT base FROM needed JOIN pieces USING (digest))
  SELECT digest, base, data FROM needed JOIN pieces USING (digest)""",
        f"""WITH RECURSIVE {wanted} SELECT w.ns, id, task, channel, type, data {writes}
  ORDER BY w.ns, id, path, task, idx""",
    ]


_ID = "coalesce(?2, (SELECT max(id) FROM checkpoints WHERE ns = ?1))"
# It takes a namespace, and a checkpoint's id or NULL for the latest.
GET_ONE = _get(f"wanted(ns, id) AS (SELECT ?1, {_ID})")
# It takes a JSON list of pairs of a namespace and an id.
GET_MANY = _get("wanted(ns, id) AS (SELECT value ->> 0, value ->> 1 FROM builtin.json_each(?1))")
# As GET_ONE, but only for the DeltaChannels in a JSON list, and with the checkpoint's ancestors
# back to a snapshot of each.
GET_ANCESTRY = _get(
    f"""line(id, name, is_start) AS (
  SELECT {_ID}, value, 1 FROM builtin.json_each(?3)
  UNION SELECT c.parent, name, 0 FROM line CROSS JOIN checkpoints c ON c.ns = ?1 AND c.id = line.id
  WHERE is_start OR NOT EXISTS (SELECT 1 FROM builtin.json_each(c.versions) j
    CROSS JOIN channels v ON v.ns = ?1 AND v.channel = j.key AND v.version = j.value
    WHERE j.key = name)),
  wanted(ns, id) AS (SELECT DISTINCT ?1, id FROM line)""",
    only="AND +channel IN (SELECT value FROM builtin.json_each(?3))",
)

LIST = """SELECT id, ns, metadata_type, metadata FROM checkpoints
  WHERE {} ORDER BY id DESC, ns DESC LIMIT ?"""

LATEST = "SELECT ns, max(id), metadata_type, metadata FROM checkpoints GROUP BY ns"
# A run from the root's latest checkpoint, by its id, is a replay. A subgraph that keeps its state
# then starts from its last checkpoint before that one, or before its parent.
BEFORE_THE_ROOTS = """SELECT id, metadata_type, metadata FROM checkpoints WHERE ns = ? AND id < (
  SELECT coalesce(parent, id) FROM checkpoints WHERE ns = '' ORDER BY id DESC LIMIT 1)
  ORDER BY id DESC LIMIT 1"""
METADATA = "SELECT id, metadata_type, metadata FROM checkpoints WHERE ns = ? AND id = ?"
# It takes the id of a root's checkpoint. One older than all the others may have been pruned.
WAS_NEVER_SAVED = """SELECT 1 WHERE ?1 > (SELECT min(id) FROM checkpoints WHERE ns = '')
  AND NOT EXISTS (SELECT 1 FROM checkpoints WHERE ns = '' AND id = ?1)"""
# The oldest checkpoint that a DeltaChannel (?3) is rebuilt from: the nearest with a value for it.
DELTA_ORIGIN = """WITH RECURSIVE line(id) AS (
  SELECT ?2 UNION SELECT c.parent FROM line JOIN checkpoints c ON c.ns = ?1 AND c.id = line.id
  WHERE NOT EXISTS (SELECT 1 FROM builtin.json_each(c.versions) j
    CROSS JOIN channels v ON v.ns = ?1 AND v.channel = j.key AND v.version = j.value
    WHERE j.key = ?3))
  SELECT min(id) FROM line"""
# It takes a namespace, and a checkpoint's id or NULL to pass an earlier note on.
NOTE_LAST_STEP = """UPDATE checkpoints SET versions = json_set(versions, '$.__last_step__',
  ifnull(?2, (SELECT max(versions ->> '$.__last_step__') FROM checkpoints WHERE ns = ?1)))
  WHERE ns = ?1"""
# A prune keeps the writes by which a late answer is judged. They go under the id of the oldest
# checkpoint's parent and a tilde, which no read asks for. This path says that a step has followed.
FINISHED = "finished"
_KEPT_AT = "(SELECT parent || '~' FROM checkpoints WHERE ns = ?1 AND id = ?2)"
_IS_COMMAND = "task GLOB 'command:*'"
# A root's checkpoint, or with NULL its latest, and a page of its ancestors. Each comes with the
# rows of the `Command`s that its parent was given.
COMMANDS_BEFORE = f"""WITH RECURSIVE line(id) AS (
  SELECT coalesce(?, (SELECT max(id) FROM checkpoints WHERE ns = ''))
  UNION SELECT parent FROM line CROSS JOIN checkpoints c ON c.ns = '' AND c.id = line.id LIMIT 100)
  SELECT parent, metadata_type, metadata, w.type, w.data
  FROM line CROSS JOIN checkpoints c ON c.ns = '' AND c.id = line.id LEFT JOIN writes w
  ON w.ns = '' AND checkpoint IN (parent, parent || '~') AND {_IS_COMMAND} ORDER BY c.id DESC"""
_KEEP = f"""UPDATE OR REPLACE writes
  SET checkpoint = {_KEPT_AT}, path = iif(?4, '{FINISHED}', path), task = {{}}
  WHERE ns = ?1 AND checkpoint IN (?3, ?3 || '~') AND {_KEPT_AT} NOTNULL"""
# Each step numbers its rows from 1, so those that are kept are named for their step too.
_IN_ITS_STEP = "iif(checkpoint = ?3, printf('command:%s:%09d', ?3, substr(task, 9)), task)"
# These take a namespace, the oldest checkpoint, that of the writes, and whether they are finished.
KEEP_COMMANDS = f"{_KEEP.format(_IN_ITS_STEP)} AND {_IS_COMMAND}"
KEEP_QUESTIONS = f"{_KEEP.format('task')} AND channel = '__interrupt__'"
DROP_BEFORE = [
    f"DELETE FROM writes WHERE ns = ?1 AND checkpoint < ?2 AND checkpoint IS NOT {_KEPT_AT}",
    "DELETE FROM checkpoints WHERE ns = ? AND id < ?",
]
# The older ones that stay may have lost ancestors of their own, so they are no longer history.
UNLIST_BEFORE = """UPDATE checkpoints SET versions = json_set(versions, '$.__pruned__', '')
  WHERE ns = ? AND id < ?"""
# It takes a namespace and its latest checkpoint. A new branch may need other ancestors, and all of
# a thread that has been restored may be older.
EXPECT_NO_BRANCH = expect(
    THREAD_CHANGED,
    "EXISTS (SELECT 1 FROM checkpoints WHERE ns = ?1 AND id = ?2) AND"
    " NOT EXISTS (SELECT 1 FROM checkpoints WHERE ns = ?1 AND id > ?2 AND parent < ?2)",
)
SWEEP = [
    """DELETE FROM channels WHERE (ns, channel, version) NOT IN (
  SELECT c.ns, j.key, j.value FROM checkpoints c, builtin.json_each(c.versions) j)""",
    f"""WITH RECURSIVE needed(digest) AS (
  SELECT body FROM channels UNION SELECT data FROM writes WHERE {_IS_IN_PIECES}
  UNION SELECT base FROM needed JOIN pieces USING (digest))
  DELETE FROM pieces WHERE digest NOT IN (SELECT digest FROM needed WHERE digest IS NOT NULL)""",
]

# The ancestors of a checkpoint (?2) of a namespace (?1), the latest first. Each comes with the
# metadata of its child, and with its `Command`s' rows (?3) and marks (a task ?4, a channel ?5).
# With ?6 its questions come too.
PAST = """WITH RECURSIVE line(id) AS (
  SELECT ?2 UNION SELECT parent FROM line CROSS JOIN checkpoints c ON c.ns = ?1 AND c.id = line.id)
  SELECT metadata_type, metadata, path, task, channel, w.type, w.data
  FROM line CROSS JOIN checkpoints c ON c.ns = ?1 AND c.id = line.id LEFT JOIN writes w
  ON w.ns = ?1 AND checkpoint IN (parent, parent || '~')
  AND (task GLOB ?3 || '*' OR task = ?4 AND channel = ?5 OR channel = '__interrupt__' AND ?6)
  AND NOT w.type GLOB 'pieces:*'
  ORDER BY c.id DESC, channel = '__interrupt__' DESC, length(task) DESC, task DESC"""
