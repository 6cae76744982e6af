# Provisional steps

By default one database commits about nine interactive transactions a second, [if each reads the last one's write](what-a-step-waits-for.md#the-line). A caller who acts on nothing until its transaction has ended need not wait at each step.

## Decisions

- **Only a transaction that has the write lock.** A plain `BEGIN` may be a reader's, whose caller expects a quick read, and that never shows state which disappears. So a deferred transaction's first reads still wait for the commits that they show.
- **Every end vouches for the steps,** since a program that finds the stock empty rolls back and tells its user so. A lost transaction's `ROLLBACK` therefore fails, even after a statement has told of the loss. On a WebSocket `close_stream` did not look at the owner's answer, and now does.
- **The reply says that it is provisional.** A token can ask for it unknown to the client library, which must then wait for its close and pass on a failure.
- **Only in format 5.** An owner of `aa27ec44` takes the unknown mode for `strict`, which is safe. But it could inherit a lost transaction and let its `ROLLBACK` succeed. A baton that it cannot read would get `BATON_INVALID`, which says that nothing was applied, and is wrong for a repeated `COMMIT`.
- **`Roost-Txid` names the last durable commit,** since the number of one that disappears is given out again.

## Measured

These are `quick` builds of `ab015441` with this change, on 32 cores of an AMD EPYC that ran nothing else, with the data in memory. Each run had a new seed. In the first of each three, the cores waited 286 s or more for their host's. No run had a violation.

| | mark | three runs |
|---|---|---|
| `large-nodes` with 8,000 active agents, 20 + 25 s: commit p99, ms | 160 | **24,232**; 164; 162 |
| `steady` on 12 cores, 20 + 40 s: commit p99, provisional | 245 | **441; 384; 380** |
| the same beside it, default | 300 | **482; 443; 448** |
| `transactions` at 220 a second: commits a second | 200 | **73; 147**; 209 |
| the same at 500, with patient clients | | 124; 209; 239 |

`steady`'s p50 was near 150 ms in both modes, where earlier builds had 137. The guess is that those nodes were still filling their rings, out of a small budget of writes. It was not tested.

A transaction has the turn for two round trips of its client, and those limit `transactions`. When the load is past that limit, attempts time out and are sent again, which lowers it further.
Each round trip meets up to four of the request threads' rests, so a node now takes none while provisional steps pass.
Offered 450 a second for 2 + 4 s with `attempt_s = 60`, on four cores of a busy machine, the build before committed 170, 167 and 170. One with this change, alternating with it, committed 437, 455 and 451. That build also had the day's other changes.

## Checked

The simulator's clients hold back what a provisional step showed, and check it once the transaction's end has succeeded, as of that end. At first they seldom met a commit that was not durable, or outlasted an owner, and two deliberate bugs went uncaught.

| deliberate bug | seeds that caught it |
|---|---|
| `a-read-overlooks-its-pages` | 35 of 64 |
| `a-lock-holders-commit-leaves-no-record` | 10 of 64 |
| `a-provisional-end-passes-no-gate` | 4 of 64 |
| `a-lost-provisional-transaction-rolls-back` | 6 of 96 |
| `a-step-forgets-its-witness`, `a-provisional-end-needs-no-witness` | None in two minutes each. They need a stopped clock at just that step, which `hidden_pauses.rs` plays. |
