# History: undo, branch and export earlier states

This is the manual's page on history. It moves to `docs/` when `roost upgrade` offers storage format 4, and [the last section](#when-the-format-is-offered) lists what else
changes then. To try it before that, start a fleet that you will throw away with `roost dev --test-format 4`.

A fleet keeps every commit of the last 24 hours. You can put any of those states back, copy it to a new database, or save it as a file.

```console
$ roost sql agent-7 "DELETE FROM messages"
$ roost restore agent-7 --at '1m ago'
Restored agent-7 to 2030-01-31T09:29:12.204113Z, as transaction 1043. To undo that: roost restore agent-7 --txid 1042
```

To look before you restore, fork the state and query the copy: `roost fork agent-7 agent-7-before --at '1m ago'`.

## Naming a state

| by | means | get one from |
|---|---|---|
| `txid` | The state after that transaction. `0` is the empty database | The `Roost-Txid` header of a SQL reply, a result's or a committed transaction's `txid` in the clients, or `roost history` |
| `at` | The state after the last transaction up to that time | Any RFC 3339 time with a zone. The commands also take `'10m ago'` |

A `txid` is exact. A time is only as good as the agreement between your clock and that of the node that made the commit.

## Commands, HTTP and clients

| | command | HTTP | Python; TypeScript |
|---|---|---|---|
| How far back? | `roost history DB` | `GET /db/NAME/history` gives `{"oldest": {"txid", "at"}, "newest": {"txid", "at"}}` | `db.history()` |
| Restore | `roost restore DB --txid N` | `POST /db/NAME/restore` with `{"txid": N}` gives `{"name", "txid"}` | `db.restore(point)` |
| Fork | `roost fork DB NEW --txid N` | `POST /db/NAME/fork` with `{"to": NEW, "txid": N}` | `db.fork(new, as_of=point)`; `{ asOf }` |
| Export | `roost export DB FILE --txid N` | `GET /db/NAME/file?txid=N` | `db.export_file(path, as_of=point)`; `db.exportFile({ asOf })` |

Each takes `at` in the place of `txid`. In the clients a point is a number or a time.
`roost history` and `roost export` also take `--bucket`, and then need no node. Asking how far back wakes no database.

**A restore** is one more transaction, and its reply has that `txid`. To undo it, restore the transaction before that. Open transactions get `TRANSACTION_LOST`.
It takes an `Idempotency-Key`, and a repeat gets the first reply. It copies only the pages that changed in the hours before that state, and the layers that the database has rewritten since. So does a fork of an earlier state. It counts against a quota as an import does.
The database is served meanwhile. Writes that commit during the copy are undone with the rest, and stay in the history.

An import can be undone in the same way. **A deletion cannot:** it takes the history with it. A fork begins with no history of its source.

**Tokens.** Any token for the database may ask how far back it goes. One that is `--read-only` or `--sql-only` gets 403 for any earlier state, since that may hold rows which have been deleted.

| error | when | |
|---|---|---|
| 410 `HISTORY_EXPIRED` | The state is older than the history, or from before the database was created | The message names the oldest that is kept |
| 400 `IN_THE_FUTURE` | The `txid` has not been reached, or the time is over 5 s ahead | |
| 400 `BAD_REQUEST` | Both `txid` and `at`, neither in a restore, or a time with no zone | |
| 400 `NO_HISTORY` | The fleet has storage format 3 | Run `roost upgrade`. A database's history begins at its first commit after that |

None of these changes any data. A refusal under an `Idempotency-Key` is remembered, which takes a `txid` with no changes in it.

## Retention

`roost serve --retain 24h` sets how far back the history goes. `30d` works, and `0` keeps nothing.
**Give every node the same value.** Each applies its own to the databases that it owns or visits, so the shortest wins, and lowering it cannot be undone.

History expires by the bucket's clock, so a node whose clock is wrong expires nothing early. It expires in stretches, and a state can be used for as long as it is there.
So **rows that SQL deletes stay in the history for the retention, and for up to as long again.** With a retention of minutes, add about ten minutes.
Their bytes can stay longer in free pages and old layers, where no request reaches them. To be rid of them for certain, export the database, delete it, and import the file.

History does not count against a tenant's quota of stored bytes, since a tenant at its limit could then not delete its way out. Limit its requests to limit its history.

`roost backup` copies no history. `roost verify` reads all history too. Damage to it fails only the requests for the states that need it.

## What it costs

A retained commit takes about 3 KB when rows have a median of 500 bytes. So **a retained day costs about $0.002 for each million commits**, at $0.023 a GB-month.
At 2,000 commits a second that is 500 GB, or $12 a month. Thirty days cost thirty times as much.

These are two runs of `steady --scale 0.5 --stored agents=8400 --warmup-s 230 --duration-s 140`, side by side on four cores each:

| | `--retain 0` | `--retain 120s` |
|---|---|---|
| commit p99 | 204 ms | 210 ms |
| CPU for a request | 709 µs | 714 µs |
| largest node's memory | 760 MB | 900 MB |
| records and layers written for a commit | 2.0 KB | 4.9 KB |
| upkeep writes a second | 26.9 | 33.4 |

A node holds each commit in memory until its checkpoint. Most of the extra writes expire sleepers' histories, which takes one to four for each database in a retention, however often it sleeps.

## When the format is offered

- Show `--retain`, `roost history`, `roost restore`, `--txid` and `--at` in `--help`, and list them in `docs/commands.md`, `docs/api.md` and the clients' READMEs.
- Add to `docs/promises.md`: every state that was a database's latest within the retention can be restored, and is as its clients saw it.
- Add to the changelog: "Every commit of the last 24 hours can be restored. **Upgrade:** rows that SQL deletes now stay in the bucket for up to two days, and the bucket grows by that much of your writes. Start nodes with `--retain 0` to keep neither."
