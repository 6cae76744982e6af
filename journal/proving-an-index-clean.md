# Proving that a search index has no deleted words

**The problem.** A fork must not show words that were deleted from its source. Only an index of one merged segment was known to be clean, so nearly every source with a search table was copied. A tester had 100 of 128 forks refused, a fork a third larger than its source, and a small node that could not fork at all.

| option | why not, or why |
|---|---|
| Note each deletion as it is made | It alone takes constant time. But an imported file and a node of an earlier release keep no such note. Not built. |
| One purge, shared by all forks | Its layers would need an owner, and so a new kind of object. It would not help the small node. Not built. |
| Compare counts of rows | An `UPDATE` changes none. |
| Read the index for markers of deletion, and remember the verdict for the state | Chosen. It needs no format, and holds whoever wrote the file. |

**A marker is not the only trace.** Reading SQLite's merges gave four more, and each raises doubt:

- FTS3 writes no marker for a word that an updated row keeps, so the old order of words survives.
- A merge that is half done has dropped markers, while `_idx` or an inner node still has the start of the deleted word.
- Such a merge in FTS5 leaves the last pages of a segment that it has consumed.
- `contentless_delete` and `secure-delete` delete with no marker.

A mistake here would leak, so anything unknown counts as deleted data. An export does not rest on the proof unless its merge has failed.
The engine's `export.rs` drives stock SQLite through random inserts, deletions and partial merges, in eight kinds of table, and checks the verdict against the bytes of the inner tables after each step.

**A wrong guess.** We expected every index with no deletion to pass. The random test failed at once, and passed when every row ended with the same last word, so that no merge could consume a segment early. Such an index is still copied.
