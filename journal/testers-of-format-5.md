# What testers found while format 5 was built

Each tester wrote none of the product, and read its manual but not its source. All runs had five nodes on five cores.

## The first tester

### What the checker gained

| check | what it adds |
|---|---|
| `no_gap_is_over_20_s`, `refusals_end_within_20_s` | `back_within_20_s` starts its time again at each fault of an owner, and sees only clients that wait for their replies. Ten paced writers now send twice a second regardless, and a second fault excuses no gap |
| `every_txid_names_what_was_shown` | `txids_name_states` judged only plain reads and writes. This also judges a transaction's steps, snapshots, cursors, exports, writes that change nothing, and reads across imports |
| six checks of leases | 50 clients contend for leases, and write on under old fences, across sleeps, failovers, restores and imports |
| `--older ROOST --upgrade` | A rolling deploy and `roost upgrade` under the whole load. Leases begin after it |

The load lasts as long as before. There are 14 more lies, and the 21 about SQL no longer index the record again, which pays for them.

The lease's judge was first tried on a mock. It caught one that ignored renewals, and one that kept fences through restores. A planted lie showed that it was reading the wrong result as the final table.
It missed a mock that checked the fence before waiting for the grant, and whose grants named no txid: to a client such a write may have come just before the grant.

### Runs

| build | flags | requests | faults | longest gap | broken checks |
|---|---|---|---|---|---|
| `aa27ec44` | seed 1, the checker as it was | 201,926 | 20 | | none |
| `aa27ec44` | seed 1 | 204,438 | 20 | 7.0 s | none |
| `aa27ec44` | seed 1 | 174,620 | 20 | 6.5 s | none |
| `aa27ec44` | seed 1, `--more-faults` | 336,733 | 40 | 13.3 s | none |
| `eb430a16`, dev profile | seed 1, with leases | 192,862 | 20 | 6.5 s | none |
| `aa27ec44` to `8b97d8fe`, dev profile | seed 2, `--upgrade`, which took effect at 150 s of 280 | 220,330 | 25 | 12.0 s | one false alarm |

That alarm was for three TEMP tables. The one examined ended 20 s after the upgrade, as the manual says. The check now excuses the 30 s after an upgrade, and the record was judged again.
All 95 lies were caught in the record of `eb430a16`.

Single requests to `eb430a16` tried ended fences on cursors, sockets, forks, deletions, every step of a transaction, and an owner whose clock had stopped. All were refused.
So were leases and fences before the upgrade, through either release. A refused grant binds its key.

### Finds

Both are in `eb430a16`, and each has a script with a control.

- **A backup revives an ended fence.** Grant a lease, back the fleet up, grant it again, and start a fleet on the backup. A write under the first fence commits, and the second gets `FENCED`. Epochs and txids skip on a restored fleet for this very reason.
- **A fenced request creates its database,** if the name was unused. It is told that it changed nothing, and a later fork to that name gets 409.

Leads with no script:

- A write under a released fence commits, as the interface allows. But its renewal gets `FENCED`, whose message names a release as an end.
- A renewal that shortens a lease from 60 s to 1 s is forgotten in a failover. One that lengthens it is kept.

### Not run

`past.py`, `--sieges`, `--more-faults` on format 5, a release build of format 5, the `Roost-Lease` header, the clients' libraries, and jobs and imports beyond those of the usual load.
Timers, the feed and provisional reads were not built yet.

## The second tester: savers, generations, settled keys and `Roost-Lease`

This tester read the manual and none of the source. The programs ran from `6d08c70d` to `654c2ab0`, and the clients from `f17632a9` to `654c2ab0`.
Each find has a script and a control that holds. "Open" means that the script still failed on the last of those that it was run on.

### What was run

The same graphs ran under Python's `invoke`, its `ainvoke` and LangGraph.js: chains, parallel nodes, `Send`, nested subgraphs, tasks and `ToolNode`s.
Each call had a proxy of its own, which also heard its tools. So a fault could be put before any request, after any reply, or inside any tool.

| test | size | result |
|---|---|---|
| One fault at a random point of a thread: a lost reply, a second click, a tool's error, a worker that is cut off for a while or for good, or a change from `aa27ec44`'s saver | about 1,700 threads, some with no fault; 527 of them while 15 nodes were killed and wiped | two regressions, below |
| Four clicks at once with different answers, while workers get SIGKILL and SIGSTOP | 197 threads, about 1,900 clicks | no question had two answers; one thread said `"died"` for good |
| Staged sequences of Commands, edits, streams and arguments | about 100 | most of the finds |
| Two backups at once, some killed, under writes, renames, swaps and wiped nodes | 27 generations restored and served; 1,794 renames | each had every write acknowledged before its run |
| A backup that is killed, overtaken or renamed under at a random request, with `--keep` 1 or 2 | 66 runs; 95 generations exported | held |
| Staged renames: slow forks, chains of 40, reused names, format 4, an upgrade in the run | 28 | held |
| Damage to a backup or its source, interrupted restores, backups of `aa27ec44`, adopted copies | about 30 | held, but for the lead on manifests |
| A key that is settled before or after eight kinds of request, across a failover, a deletion, an import and a restore | 224, and again in a restored fleet | held |
| Two copies of a request that race two settlements, under 13 kills and pauses | 935 keys | each settlement agreed with the data |
| Objects removed or set back, with no catalogue yet | 80 changes | 25 gave an older or empty database: older records, a record lost with its marker, and a log's last segments |

### Finds

| find | where | state |
|---|---|---|
| On a thread that `aa27ec44` left at the first of a node's two questions, "yes" and then "no" reach the node as "no" and "yes". `a01492a2` brought this in | Python | **open** |
| On such a thread an approved tool gets a parallel tool's saved result and never runs | both savers | open |
| The same plain `Command`, sent after the *next* step has failed, doubles its update and approves a question that nobody saw | both | fixed |
| An answer by id that comes twice passes a breakpoint | both | fixed |
| An answer by id that comes twice with a `checkpoint_id` runs the tool twice | both | fixed |
| A node's error frees the lease while its sibling is in a tool | both | open for an async node's own thread in Python |
| A node's retry starts a task that is still running | Python | fixed |
| An answer to a question that a new message replaced is dropped, but its update counts | both | fixed |
| A `ToolNode` with two calls that ask runs the first twice | both | open in Python; its author reports it fixed in TypeScript |
| Parallel tools that share a task get a false `CALL_CHANGED` | both | fixed |
| A "yes" to "pay 10" goes to "pay 1000" if the question differs on the resume | both | open |
| Calls that differ in a `timedelta`, a URL or a `RegExp` get each other's results | both | fixed in Python; its author reports it fixed in TypeScript |
| After an edit of the parent, the answer to a subgraph's second question goes to its first | Python | open |
| After an edit of a subgraph, an answer by the id that is shown is dropped | Python | open |
| An edit at a node's second question ends the thread, as under `MemorySaver` | TypeScript | fixed |
| A `Command` with only an update counts twice after an error | TypeScript | fixed |
| On an older thread a refused `Command` saves its update | both | the script holds; the known issues list a remnant |
| With a lease of 6 s, one swallowed renewal lets a living worker's tool run twice | both | fixed |
| `"died"` turns back to `"running"` at each new claim of the database | both | open |
| A finished thread says `"died"` for good, if a losing click dies before its release | both | open in Python |
| Two restores from one backup give out the same `txid`s and epoch | backups | fixed |
| `Roost-Lease` on a later step of a transaction reads a snapshot from before an earlier holder's commit | leases | open |
| The key of a transaction's earlier step is settled as `CANCELLED`, although its rows commit | keys | the message now says so |
| A settled `POST /db/NAME/lease` gives a pipeline's body, and not its first reply | keys | open for the body |

The worst find was a regression. The first sweep of older threads was clean, and the same sweep failed 25 minutes later. Run it after each change to how a saver matches answers.

### Leads with no script

- If a backup's latest manifest is removed, it reads as the generation before, `verify` passes, and the next run uses the number again.
- A record that is set back fails the backup's runs only until that database is written to. The next run then succeeds, and prunes the generations that had the lost commits.
- In TypeScript, an older thread still shows a parallel question that has been answered.
- A worker of `aa27ec44` that resumes a thread in a newer worker's run makes that run fail after its tool.
- A copy of a thread that is made in a run says `"idle"`.

### Not run

The catalogue had not arrived. Nothing here used tokens, `DeltaChannel`, a real store, a stopped clock, backups of formats 1 to 3, or TypeScript's `settle`.
