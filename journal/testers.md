# Five testers of `c121529a`, and those of its fixes

Each took one part of Roost, and ran that commit's programs unchanged, as real processes on a crowded machine. Their scripts were throwaway.
Here is what they ran, failed runs too, what they found, and what nobody has followed up. No run of random faults showed a lost write.

## The promises

| run | result |
|---|---|
| [The check of the promises](../tests/promises): the saved one, with `--more-faults` and with `--sieges` (seeds 9801 to 9803; 697,045 requests, 78 faults) | All held. A write waited up to 21.1 s with its tries through faulty nodes; no try through a sound node failed after 12.9 s. |
| 15 runs of another load and checker (460,376 operations, 684 faults): our clients, commands, connectors, HTTP/2 and WebSockets, behind proxies that repeat, hold, garble and deny. The checker caught five lies of five. | Nine held at once, though in one of them, with 6,000 databases, **`verify` gave no verdict** in 150 s. Six were flagged: see below. |
| Some 32,000 late copies of requests, in runs of which one crashed on the tester's mistake | Two applied, for one cause. |
| Single probes, twice, and 22 scripts of `tests/repro` | Held, once two probes had been set up rightly, but for the returned pages below. |

Most flags were the checker's: LangGraph's own behaviour, a documented code, a name that a first `SELECT` creates. In one run the clients took `DAMAGED` for final while the store denied objects; they were mended, and **that run was not judged again**.
In another, `DAMAGED` outlasted a denial by 7.4 s, and **the allowance was widened** from 6 to 12 s. In a third, two nodes did not start, one because `fleet` was denied. The other start, and two writes that applied after the Python client had called them rejected, led to the last two bugs below.

Of the 111 promises that were first listed, 95 held in these runs. Six were not exercised: D66, D67, D72, D82, D84 and D94. Known bugs broke P1, D6, D25, D36, D41, D56, D58, D64 and D86, and new ones D6 and the intent of D73.
[docs/internals/promises.md](../docs/internals/promises.md) calls more broken, for cases that were not played. Of D95 to D112 only D102 was judged, and held.

**Found:** one case of [open_batch_applies](bugs/open_batch_applies.md), [returned_pages_stay](bugs/returned_pages_stay.md), [probe_believes_one_read](bugs/probe_believes_one_read.md), [proxy_repeat_refused](bugs/proxy_repeat_refused.md).

**Not tried.** A lasting overload with the second checker, TLS under faults, narrow links, mixed builds, and damage to records and segments under load.

## The core

| run | result |
|---|---|
| Nine runs of 7 to 9 minutes against an exact model, on 1 to 5 nodes with leases of 1 s to 1 h: kills, pauses, cuts, restarts, and late and replayed requests to the bucket. Two had 681 exports and 222 runs of `verify` beside them. | About 417,000 answers, with no loss, stale read or double apply. The checker was not tested with lies, and does not judge P5. Two runs had waits of over 25 s. A tenth **failed** for a wrong set-up. |
| Everything deleted, under faults | Nothing was left after 420 s. |
| 64 trials of removed, garbled and cut segments | No wrong answer, and all mended when put back. |
| A crowd of 1,631 clients through a stall and a kill; a database of 1.1 GB; nine joins under transactions | Right, but for five counts that the harness had wrong. |
| Three restarts of a whole fleet | Right, in 13.6, 15.0 and **22.2 s**. The last had 600 databases on 60 writes a second. |
| 21 runs in which a whole fleet fell silent and was replaced at new addresses | **Up to 21.4 s** on the `harsh` bucket. With 80 nodes on saturated cores the fleet **did not recover**, twice, which gives no verdict. |

**Found:** [import_applies_after_its_504](bugs/import_applies_after_its_504.md), [listing_is_no_look](bugs/listing_is_no_look.md), [long_lease_stops_salvage](bugs/long_lease_stops_salvage.md), [smaller_successor](bugs/smaller_successor.md), [sleep_after_use](bugs/sleep_after_use.md),
[refused_segment_keeps_rows](bugs/refused_segment_keeps_rows.md), [silent_fleet_replaced_late](bugs/silent_fleet_replaced_late.md).

**Leads.**

- Eighty nodes that are replaced at new addresses, on enough cores. An import that waited 80 s on a link of 0.8 MB/s. `/ready` flaps with `--lease 1s`.
- A wake may have to read 256 MB of kept replies, which the stated gap on narrow links does not cover.
- A 504 from the replacement of a damaged database, followed by `GET /db/NAME`.
- Only read: a fence's copy behind a proxy that replays it; and that once a URL which avoids a cache has worked, a 5xx to such URLs has no fallback for 30 s.
- Not tried: wrong wall clocks, and moves by load under faults.

## Clients and connectors

| run | result |
|---|---|
| Six runs of 3 to 6 minutes with the JavaScript, Python and Drizzle clients, ours and the connectors, under kills, pauses and cut links | Five held, with 57,329 writes and 90 faults. One had **no verdict**: a last read got no 200, and the harness kept neither its status nor the logs. The cause is unknown. The checker was not tested with lies. |
| Random pipelines, cursors and sockets against SQLite | 12 differences in 5,993 requests; those that were traced are documented. None in 18,030 without such scripts. |
| 19 cases of the console in Chromium; 2,447 calls that a proxy sent twice; 20 uses of a committed baton; 72 repeats by the stock Python client; sessions of 45 MB; 57 odd cases of the stock clients | Nothing applied twice or in part. The odd cases gave one bug, and some leads. |
| LangGraph: 400 racing pairs, 1,930 with a `DeltaChannel`, 1,920 with subgraphs, and 22 ways to run a graph | 78 refused operations of the 400 pairs were applied. No winner's write was lost. One run passed its time limit, and was run again. |

**Found:** [closed_events_drop_saves](bugs/closed_events_drop_saves.md), [prune_wipes_a_subgraph](bugs/prune_wipes_a_subgraph.md), [pruned_ancestors_cut_a_channel](bugs/pruned_ancestors_cut_a_channel.md), [refused_update_applies](bugs/refused_update_applies.md), [refused_command_applies](bugs/refused_command_applies.md), [task_outlives_compaction](bugs/task_outlives_compaction.md),
[compaction_hides_its_changes](bugs/compaction_hides_its_changes.md), [compaction_deletes_unasked](bugs/compaction_deletes_unasked.md), [summary_of_an_earlier_response](bugs/summary_of_an_earlier_response.md), [stored_sql_too_small](bugs/stored_sql_too_small.md).

**Leads.**

- An infinite float is sent as `1e999`, which the stock Python client cannot parse. An `INSERT ... RETURNING` then raises, though it applied.
- In that client, `rollback()` is refused after a lost reply; a second `commit()` returns after a first that failed; and the write after a failed `INSERT OR ROLLBACK ... RETURNING` commits by itself. These look like its own doing.
- Nine `Conflict`s with one worker and time travel were not traced. By reading, a resumed LangGraph node runs before its answer is saved, so a worker that will be refused can still run its tool.
- Not tried: tokens, TLS and quotas with these clients; `drizzle-kit`; the console's 401 and `KEYS_LOST`; skewed clocks; cursors under faults.

## The operator's tools

| run | result |
|---|---|
| About 2,800 commands against a model, with 63 faults, mixed builds, rollbacks and an upgrade | Held. In the first of the two runs, a mistake had disabled the check of a fork's 409. |
| 109 exports and forks and 42 runs of `verify`, racing 7,445 writes and 24 faults | Nothing lost or falsely damaged. **Three throttled exports had not ended in 150 s.** Writes once stopped for 21.7 s, with leases of up to 10 s. |
| 72 damaged objects, 11 slow restores, and the documented procedures | Held. Deleted data left in 450 to 676 s. |
| Imports of 70 random files, 170 schemas, 14 odd headers and 1 GiB; 5,761 round trips | 17 of the 70 had their rows renumbered. |
| 500 scripts through `shell`; `doctor` on 11 stores, after a first try that failed for the tester's proxy | See the leads. |
| Three forks at 1 MB/s | **None ended well:** one got 503, and two were stopped. |

**Found:** [import_drops_objects](bugs/import_drops_objects.md), [token_ids_foreseen](bugs/token_ids_foreseen.md), [quota_not_measured](bugs/quota_not_measured.md), [operators_outgrow_the_node](bugs/operators_outgrow_the_node.md), [damaged_not_confirmed](bugs/damaged_not_confirmed.md), [bucket_listing_never_ends](bugs/bucket_listing_never_ends.md), [long_fork_given_up](bugs/long_fork_given_up.md).
A lead became [applied_command_unexecuted](bugs/applied_command_unexecuted.md).

**Leads.**

- Whether a slow `export --bucket` beside a busy fleet always ends. A fork uses a tenth of a narrow link, and one slow layer discards it all.
- `doctor` passes a store that ignores conditions only above 1 KB, and once in five left an object after Ctrl-C. `shell` fails a script that ends in an unclosed `/*`, which SQLite accepts.
- A file whose header names text encoding 4 is imported, and a later `ALTER TABLE` did not take.
- Not tried: names that end in a dot on the real Azure, quarantine's commands, and `deploy/`.

## SQL and streams

The oracle was SQLite built from the same source, in the later runs with `whole-writes.patch`.

| run | result |
|---|---|
| About 191,000 random statements on three streams | One bug. The other differences that were traced are SQLite's own, documented, or the false `SQLITE_BUSY_SNAPSHOT` below. **Two were not traced.** |
| 38,193 concurrent transactions, most beside kills, drains and lost replies, replayed in the order of their commits | No loss. Four differences, all explained. |
| 6,670 writes that waited behind a migration; 11,916 statements with spills, `VACUUM` and old snapshots; 443,030 expressions | Nothing, but for faults of the oracle's. |
| Values at their limits; imports of 144 formats and some 240 schemas; single probes | Most of the bugs below. |
| 7,880 forged pages of search tables, and 3,117 files with forged B-trees | No crash. |

**Found:** [long_list_erases_index](bugs/long_list_erases_index.md), [drop_misses_its_row](bugs/drop_misses_its_row.md), [import_drops_objects](bugs/import_drops_objects.md), [waited_behind_migration](bugs/waited_behind_migration.md), [binding_takes_the_turn](bugs/binding_takes_the_turn.md), [begin_readonly](bugs/begin_readonly.md),
[compile_takes_snapshot](bugs/compile_takes_snapshot.md), [idle_at_the_gate](bugs/idle_at_the_gate.md), [search_syntax_binds_no_key](bugs/search_syntax_binds_no_key.md), [content_taken_for_inner](bugs/content_taken_for_inner.md), [waiting_drop_cascades](bugs/waiting_drop_cascades.md), [empty_temp_expires](bugs/empty_temp_expires.md), and one more case of [pragmas_tell](bugs/pragmas_tell.md).

**Leads.**

- `VACUUM INTO ''` is allowed, and seems harmless.
- Not tried: `snippet()`, `highlight()` and `optimize()` at the real limit on memory; a failed allocation on a real node; WebSockets, cursors, read-only tokens, sleeps, moves and `vec0`.

## The testers of the fixes

Others then attacked the fixes, on real processes too. Each bug's file has what they broke.

| fixes, and commit | what held | what did not |
|---|---|---|
| the Python package's, `cef4d60` | 577 histories of one worker against LangGraph's own saver; 352 compactions, with nine subclasses | Two gaps and **two new false `Conflict`s**, in [refused_command_applies](bugs/refused_command_applies.md), [closed_events_drop_saves](bugs/closed_events_drop_saves.md) and [prune_wipes_a_subgraph](bugs/prune_wipes_a_subgraph.md). All were mended. |
| the engine's, `cef4d60` | 17,000 pipelines with late copies; 15,684 keys bound among 11,069 commits under faults; 23,937 transactions; 760 files | Three more ways past [drop_misses_its_row](bugs/drop_misses_its_row.md), one past [search_syntax_binds_no_key](bugs/search_syntax_binds_no_key.md), [waiting_drop_cascades](bugs/waiting_drop_cascades.md) and [temp_search_misses_rows](bugs/temp_search_misses_rows.md). All were mended. |
| the node's, `cef4d60` | Twelve fixes, among them 3,271 erasures in 40 damaged fleets | Three older bugs: [proxy_repeat_refused](bugs/proxy_repeat_refused.md), [probe_believes_one_read](bugs/probe_believes_one_read.md), [verify_confirms_a_false_loss](bugs/verify_confirms_a_false_loss.md). |
| the node's, `c8b21b3` | About 1,050 writes that clear a cell, under 65 faults; 42 starts; 126 databases that shrank | **A new hang,** since mended, and the first case still failing, in [long_fork_given_up](bugs/long_fork_given_up.md). A wider remainder of [refused_segment_keeps_rows](bugs/refused_segment_keeps_rows.md). |
| the engine's and the package's, `c8b21b3` | 11,840 forged and 384 sound files; 1,152 histories of TEMP search tables; 320 closed streams | Two older losses after a prune ([one](bugs/late_answer_empties_thread.md), [the other](bugs/prune_wipes_a_subgraph.md)), and a listing that newly raised. All were mended. |
| [external content](bugs/content_taken_for_inner.md), `2dc68ca` | 18,262 attempts on inner tables, in 697 databases | An older hole, [name_runs_as_sql](bugs/name_runs_as_sql.md). |
| the last five fixes, `5e78433` | Their finders' scripts, and some 40 more cases | One more case of [late_answer_empties_thread](bugs/late_answer_empties_thread.md). Its finder tried the mend, and nobody attacked that. |

**Each of these found something, so more is likely to be there:** above all in the connectors, which rest on other libraries' private ways, and in SQLite's search modules and forged files.

**Leads.** Three differences in their fuzzers were not traced. A cancellation that repeats, as anyio's does, would end the wait for a LangGraph run's saves.
By reading, `roost import` waits for ever if a proxy loses its reply and keeps the connection open.
Not run: the erasure of segments that a fence has set aside, several sweepers at once, and keys that are bound under a storage quota. No test now makes a `VACUUM`'s own count of objects fail, since the import refuses such files first.

## The fixes for dropped state, cascades, exports and values, and the conversion

One pass by a tester that wrote none of them, on real processes. All but the conversion was run against `d96828e8` too.

| tried | result |
|---|---|
| 80 sequences of statements, each through `@libsql/client` over HTTP and a socket, and npm's `libsql`; 54 through Python's `libsql`, SQLAlchemy, Alembic and our client | Every difference from `d96828e8` was a loss or a misleading success that is now refused, or a rebuild that now works. |
| 75 ways to delete, each followed by a fork and its export: tables, columns, savepoints, FTS3, FTS4, FTS5 with each option, `vec0`, vector indexes | No deleted byte. On `d96828e8` 74 had some, or used SQL that it lacks. |
| 118 files with one byte of the header changed, then `ALTER TABLE` and an export | 81 were refused and 37 were right. `d96828e8` took three that then went wrong. |
| `doctor` behind a proxy that drops `If-Match` or `If-None-Match` above 1 KB or 5 MiB | It failed all four, and passed the honest proxy. `d96828e8` passed all five. |
| `upgrade --to` on both stored buckets of format 1: interrupted four times, repeated, twice at once, into a prefix in use, and again after clients had written | Every row and all 93 kept replies were right, and the original did not change. |
| An unused `OFF` in the simulator: a sleep of 15 minutes, 40 short wakes, handovers and failovers | It held, and so did its `ON`. |

**Found and mended.**

- npm's `libsql` still committed half of a transaction, if a `SELECT` that was prepared earlier was `run()` in the middle ([dropped state](dropped-state.md)).
- On a shared socket, a batch that hid a table had another task refused, and its own `DELETE` reached the permanent table ([the same](dropped-state.md#sockets)).
- A UTF-16 database stored U+FFFE and U+FFFF as U+FFFD ([values](unaltered-values.md)).
- An abandoned creation came back after a borrowing claim and a second crash ([listing_is_no_look](bugs/listing_is_no_look.md)).
- `roost list --bucket` showed the deleted databases of format 1, and a part of an unfinished conversion, with no warning.

**Leads that were left.**

- SQLAlchemy's `begin_nested()` before any write is refused. It failed on `d96828e8` too, at its `RELEASE`, in each of three forms.
- A socket's close fails only the statements of the stream's last pipeline. By reading, the earlier ones can only be those of a client that closes without waiting for them, which is a rollback that it chose.
- A script that reads one of its TEMP tables counts as having used them all, and `BEGIN; SELECT 1` as a script counts as a read in a transaction.
- No SQL made an index that the export could not merge. SQL can still read deleted words from a fork's inner tables. To deny those reads would break dumps.

**Not run:** a real fleet of format 1 beside the conversion. The test that forges its leases stands in for one.

One run of the check of the promises, on an overloaded machine, broke one check once: [temp_lost_near_a_move](bugs/temp_lost_near_a_move.md).
