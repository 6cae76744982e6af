# One type owns a database's storage

**The problem.** `node/src/database` held ownership, storage, idempotency, quotas and salvage. Nearly every function took the whole `Term` and the whole
`OpenDatabase`, so 16 of its 26 files formed one cycle. No two people could change wakes and checkpoints at once, and [format 4](format-4.md) changes both.

**Chosen.** Five layers: `replies`, `timeline`, `tenants`, `repair`, `database`. `crates/node/tests/layers.rs` forbids a use upwards, a cycle within any of them,
and any word of tenants, quotas or requests in `timeline`.

| option | why not |
|---|---|
| `Timeline` owns the engine too | It would know of SQL. It needs only a cut, which a closure gives it |
| A checkpoint calls its owner back through a trait | Five methods with one implementation. Three steps, with the caller between them, show the order instead |
| `repair` above `database` | An operation learns that it needs a salvage only after its wake has failed, so all dispatch would have had to move above both |

None of those was built.

**How it was checked.** The simulator hashes which task ran at which instant. Before and after the change that hash was the same for 80 seeds, for 8 with a lasting fault,
and for 3 seeds with each of the 15 deliberate bugs in these files switched on.

**Cost.** The five folders have about 7,000 lines, where the one had 5,700. Most of the growth is imports, the statements of invariants, and the structs that replace long functions' local variables.
A commit takes two uncontended locks where it took one. That was not timed.
