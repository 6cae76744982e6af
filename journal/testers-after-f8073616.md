# Testers after `f8073616`

These are the notes of seven models that tested code which they had not written: three on `f8073616`, and four on the first fixes after it. [The round's table](round-of-correctness.md) has the present state of each find.

## The core

Checker: its own (an earlier tester's, plus clock, disk and swallowed-write faults, a strict 20 s check by open-loop probes, and a check that nothing expires early).
### Finds

- sprints_starve_commits
- unchanged_write_trusts_clock
- restarted_peer_confirms_nothing
- fast_clock_drops_revocations
- store_clock_sticks_in_stamps
- clock_step_ends_keys_lost
### Runs

- clk1 (15,820 requests; wall jumps up to 400 d, boot-clock leaps, suspends, hidden pauses): only known txid_newer_than_reply and time_is_inexact. libfaketime misses Roost's boot clock, so checker/clock.c (LD_PRELOAD, own process only) shifts all three.
- disk1 (20,245; 24 MB tmpfs filled, scribbled and cut live, old, a peer's, another fleet's): clean; longest gap in writes 4.9 s.
- A start on a tmpfs that is full (log too), out of inodes or read-only: serves, exports, restores, exits 0; large imports 503.
- Seven owners killed in a row on 1.5 MB/s streams (four borrowing claims in a row): rows, keys and history whole.
- long (72,534; 25 min, --retain 120s, 90 sleepers, repeats up to 570 s, wall jumps, suspends): no loss, nothing expired early, verify passed. Only times were inexact, with wrong wall clocks.
- lend1 (7,691; 60 faults, 2 MB/s streams, 29+ borrowing claims): clean.
- carry1, carry2 (2,702; 1.5 MB/s uplinks that drop, delay or mute large writes; 3 carried writes seen in carry1): no loss or wrong answer, but waits of 100 s, and in carry1 5 databases could not be exported at the end, so were not read back. That led to sprints_starve_commits.
- mix1 (66,600; 57 mixed faults, many forks, deletions and restores, --retain 20s) and hid2 (30,225; hidden pauses, suspends): only known txid_newer_than_reply and inexact times.
- carry3 (5,512; 4 MB/s; 2 carried writes, one a commit): no loss, all read back. The strict 20 s check flagged one episode (see below).
- N40 flags in the runs with clock faults were put down to time_is_inexact from samples, not traced one by one.
### Leads tried

- A hidden pause of 430 s, no restart: holds: after 'new' was acknowledged, a read through the node that had been paused got (200, [[['new']]]) (Two earlier tries got no reply; my shell had probably resumed the node early.)
- A hidden pause of 60 s, with no restart of the peer: a fresh read.
- Repeat of a keyed restore after a deletion, or after 1.2 MB of replies and a checkpoint, also after a restart: first reply. No bug.
- Unwell node, then both peers die: 28 s if its route stays 1.3 s slower (repeats; failover_on_a_troubled_bucket; 12 s go to the join's jury), 12 s if it heals.
- COMMIT repeated at an owner replaced in a hidden pause: right (3 of 3).
- Token function that raises: already `token_error_hides_write` (another tester's).
### Leads left

- Seen once (carry3): a route dropped writes of over 100 KB for 14 s, apparently just as two databases were handed over. Their records' writes hung, and they took no write for 27 s, 13 s past the fault's end. Close to narrow_link_swallows, but at 4 MB/s. My proxy buffers, so it may be partly that.
- Operators' keys expire by wall clocks (policy/repeats.rs): read only.
- Not run: three nodes all cut from each other; HTTP/2 and half-close leads; `not ok 5`; socket leads; TypeScript's `Copies.error`; a failover inside `foreign_keys::remember`; a hung or slow disk; tokens and quotas under faults. `is_on` (read only) errs towards refusing for 1.0 and 0x1.
- The long run did not check that deleted data left the bucket, nor what repeats get after ten minutes.
- Builds overloaded the machine during the first runs.

## The clients and connectors

### Finds (each failed at least twice, and holds with --control), worst first

compaction_revives_removed_turns, limit_passes_for_whole_history, handled_cert_error_denies_write, token_error_hides_write,
tls_refusal_crashes_async_call, js_import_cut_while_moving, limit_orphans_tool_output, negative_limit_hides_session.

### Runs with no loss or wrong answer

- chaos*.py: Python sync, async and TypeScript clients, TLS and a token, proxies that cut connections, SIGKILL/SIGTERM/SIGSTOP, bucket stalls. Batches, transactions, deletions, restores, forks, imports, exports and waits, each checked against a model. 15 runs, about 110,000 successful calls; 10 runs are known to have mixed d96828e8 and f8073616 (restores only in the first run). One AttributeError (a find), and one stall (below).
- rep.py: 8 keyed operations, each repeated after 8 kinds of deletion, import or restore, and again after all nodes were killed. Always 200 or REPLY_DELETED, so the lead on TypeScript's `Copies.error` did not show. Not tried: quotas, quarantine, a smaller successor.
- sess.py: the real Runner (plain, streamed, tools, approvals, encryption, subclass, limits). About 190 histories against SQLiteSession: only documented refusals, and one skipped compaction of a subclass. About 220 of two workers (no pops or clears, no manual compaction under a limit): nothing lost or doubled.
- Against a local file: SQLAlchemy's ORM (440 programs), Python's libsql and libsql_experimental (700), Alembic's batch rebuilds (290), Prisma 7.10 and Drizzle over HTTP and WebSocket (130 each). No silent loss. Differences are documented, or below.
- Stock Python drivers inside a transaction, with the owner killed, a 429, a lost request, a lost or half reply: atomic.
- mix.py: the new calls of both clients through or to a d96828e8 node are refused, never misread.
- Threads and sessions written by the Python packages of all three earlier releases read, resume, prune and copy correctly.
- LangGraph.js waits for saves in 17 ways of calling it, plain and bundled by esbuild (ESM and CJS, minified).

### Leads of the earlier leads

- Token function; `get_items(-1)`: confirmed, see the finds.
- JS `updateState` is two requests: the refused update's writes were sent, but changed no state in three scenarios.
- A JS run that is aborted in the Gate: its node did not start.
- `is_on`: confirmed, with no loss. `foreign_keys = 1.0`, `0x1` or `1e0` counts as an OFF, so cascades are refused. `= 256` reads back 1, where Python's SQLite gives 0.
- Not run: partial `prune`, a fork under a lock, `foreign_keys::remember` split by a failover, a keyed restore in a key table, the JS twins (by reading, every JS save checks the stamp), a second @langchain/core, a slow clock, browsers.

### New leads, with no script

- **Seen once, untraced:** in the first run meant to be mixed (18 workers, shared cores), a `describe` failed for its whole 60 s (18 attempts), and the run made about a fifth of the usual calls. No node logs were kept. 13 more runs did not repeat it.
- `EncryptedSession(RoostSession).pop_item()` with a wrong key erases the whole session and returns None. SQLiteSession raises and keeps it. The SDK documents this for stores that lack `_validatable_pop` and `_pop_item_with_validation`; Roost could add them.
- With @libsql/client (and so Drizzle), after an `INSERT OR ROLLBACK` fails in a transaction, later statements and the commit succeed. On a file they throw TRANSACTION_CLOSED. api.md says that the stream is left in autocommit; clients.md does not warn.
- Prisma gives P2039 in place of P2002 and P2003, since its adapter wants a numeric code that only the local driver has.
- A conditional deletion through a new node, of a database that an old node owns, is held and not refused (Python timed out at its 3 s deadline; TypeScript was still waiting at about 15 s).
- By reading: a compaction's own reads count as "seen", so a later clear or pop removes another worker's turn with no Conflict. A subclass's runner compaction raises Conflict ("repeat the turn") after the turn is stored. TypeScript sends a whole `number` over 2^53 as REAL, where its README says INTEGER.

## The operator's tools

### Finds (each fails 3 of 3; each control holds 3 of 3)

- Loss: job_applies_again, job_drops_statement, sleeper_claimed_without_history (history only), check_all_spreads_damage (two damaged objects).
- Security: fast_clock_drops_revocations. Hang: backup_hangs_on_full_vault.
- Wrong answers: first_write_after_upgrade_has_no_before, slow_pipe_keeps_returns, quota_forgets_prefix, job_vacuum_revives_deleted, damage_called_too_busy.
- Other: backup_called_unexecuted, shell_fails_open_read, job_cannot_free_full_tenant.

### Runs that found nothing else (the bucket had no added latency)

- fz.py, fz3.py: a model of sql, fork, restore, import, delete and export (node and bucket, txid and time), with overlapping and killed backups, drills and verify,
  while nodes were killed, drained and frozen; then the fleet restored and recounted. About 12,000 operations. Under a quota: a new fleet, one from format 3, and one from
  format 1 (conversion killed, and run twice at once). From format 2 with NO quota: this build's `tenant quota` exited 1 on that release's nodes (not traced).
- p9.py: 3,100 databases in each layout, with archives: listings, incremental backups, two `delete --idle` and two jobs at once beside writers and a kill.
- p2.py, p5.py, p10.py: import and export of 17 schemas in 9 kinds of file or dump; cut and padded files.
- dm.py: objects removed, cut or flipped, against verify, export and backup: no wrong data seen. Two runs shared its log, so some lines were overwritten.
- p8.py: `delete --idle`, `list -l` and `restore --at` with clocks two days off; `roost dev` under INT, TERM, HUP and KILL (3,443 writes kept).
- p7.py: revocations, suspensions and quotas survive a restore. tut.py: the Python tutorial (client from the checkout) and deploying.md (on loopback) work.
- deploy/: the alarms' metrics exist, and the policy's prefixes fit the keys seen.

### the earlier leads

- Now scripts: shell's open read, the slow pipe, the forgotten prefix, the fast clock, `--check-all` with parts.
- Seen once, no script: `find_named`. `SELECT :a, @a` with names (a, :a) is refused, and with (:a, a) answered.
- Not run: aws_profile and credentials `renew` (credential look-ups); Azure, Google, S3 Express, doctor's witnesses and ranges; the 10 s listings; an old node that joins late; two nodes of one name; put-back prefixes; the rest of both lists.

### New leads

- `--dry-run` commits an empty transaction in each database (seen), so by reading it restarts every `delete --idle` clock.
- If a later page of its listing fails, a job drops the databases in flight (992 of 1,000 counted). By reading `delete --idle` may then delete without printing.
- A dump with only a view replaces a database, though it "creates no table" (seen once).
- `verify` passes a lender's creation marker, and `rules/N`, with a flipped bit (seen once). It calls an index on a sqlite-vec function UNCHECKED.
- One key of the original that always fails ends `backup` with 5, not NOT COPIED. A damaged `policy` makes it copy nothing; a missing `fleet` too.
- By reading, `list` and `sql --prefix` silently pass over a database whose record is lost but whose marker stays.
- Not a find: `list` and `sql --prefix` fail after 1,000 names on an older node. The changelog says so.
- Not tested: partitions, the TypeScript tutorial, Prometheus's evaluation, systemd, Kubernetes.

## The savers' fixes

Nodes f8073616; langgraph 1.3.6, LangGraph.js 1.8.3.

### Finds (each has a control that holds, and was also run with f8073616's clients)

Regressions: js_streamed_config_joins_run, copied_thread_takes_no_turn, js_task_error_replaced.
Also in f8073616: subgraph_takes_answer_for_unshown_question, js_given_up_attempt_goes_on, failed_run_starts_queued_nodes, expired_items_hide_removal, messages_stream_shows_unsaved.

### Held

- Random graphs against LangGraph's own saver (subgraphs, tasks, caches, handlers, answers by id, updates, replays, DeltaChannel): 219 in Python, 456 in TypeScript, a quarter of the latter begun by the old saver in the same process. No difference.
- Two new Python workers and one old on three nodes, one frozen 13 s and one killed: 2,620 acknowledged turns all in the final state; 281 Conflicts, none on a thread with one worker.
- A new Python worker overtaking an old one in a node or task: no acknowledged result replaced.
- TypeScript: createAgent with approvals, Command.PARENT, batch, withConfig, stream order, 1,500 Sends, a turn straight after an abort or a broken stream.
- Values of 20 and 45 MB, and two of 17 MB in parallel, in both. Python timeouts in a stall, with tasks, entrypoints and subgraphs.

### Changed tests

- test_langgraph_failures (now durability="async"): same assertions, but the close-waits-for-save case no longer runs under the default durability.
- test_session (`get_items(-1)`): reversed on purpose, as strict.
- runs.test.ts (Late became Dropping): as strict, since a late subclass is now supported.
- saver.test.ts, proxy.ts, vitest.config.ts: no assertion changed. test_refills, test_transports: additions only. test_refills' new xfail is a plain add and clear, so no fix could make it pass.

### Leads

- CHANGELOG.md is unchanged, though the TypeScript saver now needs LangGraph ~1.8.3 and refuses wrappers that rebuild `configurable`, two Python Conflicts became Rejected, and `get_items(-1)` changed.
- Python `update_state` with 35 MB of random bytes fails with SQLITE_FULL (writes and checkpoint share a transaction of 64 MiB, a documented limit); a node may return 45 MB.
- Not tried: the unshown question in TypeScript or by id; the clients' token, TLS and upload changes (read only); CommonJS and bundlers; Python's prebuilt agents; old and new TypeScript workers racing; a failover in a save of over 16 MiB.

## The fixes to SQL

### Finds (each failed twice, and holds with --control)

New since f8073616: moved_level_erases_index (also `plain`, `large`), ended_off_blocks_cascades (also `job`), job_refuses_drizzle_migration (also `split`), drop_hides_violation, failed_alter_hides_index. In f8073616 too: dump_shifts_viewed_rows.
### Held

- Drizzle's migrator, and Drizzle- and Prisma-shaped SQL through @libsql/client (batch, one by one, script, transaction), on HTTP and WebSocket. Alembic's batch rebuild. Prisma itself and drizzle-kit were not run.
- 6,000 random REGEXP patterns against f8073616: no difference. vec0 dumps with partitions, metadata and a quoted name. Vector index dumps.
- 3 nodes, 70 s, stock JS client on both transports, FTS4 writes; 2 each of SIGKILL, 12 s SIGSTOP and SIGTERM. All 22,243 acknowledged transactions are there, no refused one, no half one, and no lone BEGIN succeeded. No network cuts.
### Seen once, no script

- An index on `x REGEXP '(?i)^\w+$'` that f8073616 wrote over a text with U+212A fails integrity_check after the upgrade. The changelog's line on REGEXP should advise REINDEX.
- ALTER COLUMN is now refused for a column that the search table has as UNINDEXED.
### Changed tests (crates/engine, and fleet/sockets.rs)

None is weaker than its change of behaviour requires. unkept.rs: a late close after a lone BEGIN no longer refuses the next stream, and two new tests cover that. sqlite.rs: an insert no longer expects TOOBIG, and the move to FTS5 lost its TOOBIG case; the new FTS test has no flush from inside xUpdate. sockets.rs is stricter.
### Not run

Late pongs and vector_top_k's joins were only read. FTS `merge=` hints across a moved level. Network cuts.

## The fixes to reads, requests, memory and hangs

### Finds

Regressions: job_marks_for_temp_table, shell_drops_write_to_view, admin_repeat_refused_in_deploy, crowd_refuses_commit.
Forms that a fix misses: read_behind_commit_is_stale, socket_pong_unread, socket_writes_refuse_commit.

### Recorded runs

Checker: that of the recorded histories, plus `--old` for a rolling upgrade. With no old node, default reads are held to the strict rule. Its self-test reported 18 planted lies caught and none missed (under a 70 s cap).
| run | requests | result |
|---|---|---|
| new: 5 nodes, mixed faults | 12,862 | clean; longest gap 7.6 s |
| new2: kills, pauses, cuts; 256 MB, large writes | 23,357 | clean; 9.0 s |
| hid: 19 hidden pauses | 4,845 | no stale read or loss; 2 of 16 `at` times named the wrong state (probably the known stamp after a hidden pause; not traced) |
| roll, roll2: from f8073616, with faults | 33,478 and 27,390 | clean; 5.0 and 7.2 s |
These fleets had no tokens.

### Held

- @libsql/client (http, ws), Python libsql and libsql-client; the old CLI on new nodes and the reverse; probes by GET, HEAD and HTTP/1.0, with parameters or a body.
- Console in Chromium: 12 scripts, values, double click, restore and undo.
- Six 10 MB writes at once: at least one ran. Waits through a frozen owner. The scripts of /ready, waits and joined retries. Bucket writes of up to 3.4 s. Reads during a drain.

### Changed tests (by reading)

Weaker:
- cpu.rs: the whole file now runs with quick reads. One new test has the default, and allows 3 round trips where the old allowed 2.
- backlog.rs (a read passes writers), cold_pages.rs (2), glances.rs (2), cost.rs, passing.rs: the same bounds, but now with quick reads, so they no longer test the default. That follows the design for cost.rs and passing.rs. The others should also run with the default.
- copies.rs: exactly 2 GETs a node on average became 2 to 4, with an exact check of a metric added.
- shards.rs: the count of listings now leaves out CHECKS_OF_THE_LAYOUT.
A changed expectation, as exact as before:
- passing.rs (a keyless no-op now waits: N21's first half is withdrawn), door.rs (an admin's key is refused), tokens.rs (a missing file of keys refuses all), history.rs (the first state survives a lost archive; the second must fail).
Stricter: sockets.rs, progress.rs (25 s to 20 s; the large-writes case keeps 25 s, and gains an expected failure at 20 s), repeats.rs (two should_panic gone), damage.rs, failover.rs, garbage.rs, memory.rs, parts.rs, salvage.rs, listings.rs, sim's faults.rs, plan.rs and run.rs (default reads under stopped clocks), past_judge.py, check.py.
The same, or only added to: hidden_pauses.rs (its old cases keep their old mode), backups.rs, borrowing.rs, waits.rs, stage.rs, the harnesses, ledger.rs, crates/protocol's tests, and the other changed test files. tests/audit is unchanged. I did not review tests/promises/PROMISES.md.

### Notes and leads left

- At fafb780f CHANGELOG.md has no entry for witnessed reads, `--quick-reads`, txids or admin keys, though N6 and N21 no longer hold as written.
- Cost of the witness (one run each, cloud latency, a busy machine): deferred read-then-write transactions got SQLITE_BUSY_SNAPSHOT in 27% of tries, against 3 to 6%; 500 read transactions a second on one database got 25 429s, against none.
- The changelog's step "name a parameter that defeats a cache `_`" fails on `/db/NAME/history`: 400, was 200.
- The new CLI's job with `foreign_keys = OFF` (a dry run and two runs) on an f8073616 owner still leaves an unused OFF.
- `roost sql` on `X; COMMIT; BEGIN; Y` keeps X, since a refused control skips the check for a cut script.
- Not tried: HTTP/2, Go and Rust clients, tokens under faults, a copied --advertise whose holder is frozen, witnessed reads on a narrow link.

## The fixes to settings, keys and backups

### Finds: each failed at least twice, and holds with --control

upgraded_node_expires_archives, import_after_lost_segment_drops_states, shorter_retention_ignored, fleet_set_over_lost_settings,
settings_from_backup_lock_out, upgrade_of_restored_fleet_refuses_tokens, labelled_keys_file_stops_node, lost_registration_keeps_nodes_out.
### Held

- roll.py, 6 runs, 207,000 operations: old, new, old, new, `upgrade`, replace-secret, backup and drill. From f8073616 and d96828e8 (plain; with kills and 9 s freezes) and 6eb8f3a7 (faults, twice). Nothing lost, doubled or stale.
  Once a 6eb8f3a7 node ended by SIGHUP; probably my shell's doing, and it did not repeat.
- fz.py, 206 rounds of writes, forks, restores, imports and deletions; backups by both releases compared with the fleet; restores in a chain.
- lay.py: 210 names with up to five final dots, paged, in both layouts and from format 1 (S3 only); a foreign `fleet`; a backup's lost or damaged `fleet` and `settings`.
- sec.py: replace-secret, restore with tokens, drill, `roost dev` with and without keys across releases. gap.py: huge retentions.
- A fleet retention longer than a node's flag caused no extra checkpoints in 40 s.
### Changed tests

tests/repro against their originals: all as strict.
- azure_dot_not_backed_up is stricter. Nine backup and repair scripts lost only unused imports. fleet.py only gains.
- Six js_* no longer run tsc. run.py's `npm ci` builds by `prepare`, but run alone they can test a stale dist.
- garbage_merges (not in shared) lost its wait for layers, deliberately. That is harder for borrowers_fill_memory, but WEAKER for its own bug: nothing ensures that there is garbage. Keep the wait as a variant.
Others:
- sim copies.rs: LOOSER on reads, from exactly 2 a node to 2..=4; look-ups are now pinned at 2.
- shards.rs: allows two more listings (the layout's checks); a fixed, real cost.
- cost.rs: the warm read's bound now covers only quick reads, as the default changed.
- history.rs: txids[0] now succeeds, and the damage is asserted on txids[1]. As strict.
- tokens.rs (a missing file refuses all) and door.rs (admin's scope): reversed with the behaviour; as strict.
- damage, garbage, salvage, listings: stricter. backups, upgrade, stage, peers, any_store, probe, the harness, ledger.rs, keys.rs, check.py: as strict.
- past_judge.py: stricter, but late beginnings moved to a check of their own, `histories_begin_in_time`; that is weaker if it is listed as open (not checked).
- Not read: tests of the engine, clients and console, and the other simulator scenarios.
### Leads

- Backing up fleet N into fleet H's vault was not refused, and exited 7 part way. N had H's `fleet`, and its own `settings`. `write_fleet` accepts an equal secret although `backup_of` names another lineage; by reading, it overwrites the vault's policy and settings. Seen once.
- `verify` passes with `settings` missing. `is_expiry_overdue` by the node's flag may cause needless checkpoints over longer times.
- open.toml and known-issues.md still list bugs that the changelog calls fixed, such as backup_voids_quarantine and damaged_fleet_hides_backup.
- Not run: Azure, revocations under wrong clocks (read only), the disk's cache, bucket.md "Two layouts", the restore's recount, UTF-16 keys.
