# Which layers the code has, and which circles stay

**The problem.** `cluster` held operators' rules and settings beside membership, and half of `frontend` moved whole databases. `protocol` held the memory ledger, which has locks and is no state machine.
In `engine`, nearly every module used every other, and nothing tested their order.

| move | what had tied it | what it cost |
|---|---|---|
| `policy` and `settings`, above `cluster` | One type in a peer's message, and `upgrade_fleet` | Nothing |
| `transfers`, above `frontend` | They shared one struct | A second struct. A deletion stays in `frontend`, since a recount deletes a damaged ledger |
| The crate `memory` | `Account`, which is now in `format` | Nothing |
| `fiber`, below `vfs` | A fiber named the type of a compiled pattern | One allocation in a request that calls `REGEXP` |
| `context`, below `vfs` and `sql` | Three files held both a connection's state and SQL that reads it | Nothing |
| `pages`, below the streams | A waiter for the writer's turn evicts an idle stream, whose connection has a view of the pages | Four calls through a trait, made only by a waiter |

The last circle is real: a connection refers to the database that keeps it. A lock of its own for the streams would have cut it, but a commit changes history and streams in one step.
So the state under the one lock ends in a field of a generic type, which `pages` sees as a trait object.

**A wrong guess.** We expected `engine` to need nothing else of `protocol`. Since leases and timers it applies their rules in the midst of a commit, as it does quarantine's.
Moving those into `engine` would take pure decisions out of the crate that exists for them, so the dependency stays, and the map shows it.

**What is left.** The files within `fiber` and within `vfs` still call each other, as SQLite's callbacks and the code that installs them must. No speed was measured before and after.

## A search for code to delete

The product's `src/` has about 17,000 more lines than at `aa27ec44`, and the aim was none. Little of that can go with no change of behaviour.

- **Dead code.** The compiler does not report a public item that no other crate uses. So all the product's crates were checked once as modules of one binary. It found 20 unused places, and no unused field or variant.
  Nine were the seeding of a bucket, 151 lines, now in `testing/layout`. The rest are methods of a few lines, nearly all called by tests.
- **Copies.** Runs of six or more equal lines are nearly all the signatures of `Bucket` and `AsyncWrite`, in wrappers whose bodies differ. Logic that is written twice in other words would not show so.

So a smaller product needs fewer mechanisms or fewer formats. The writer of format 4 can go after one release.
