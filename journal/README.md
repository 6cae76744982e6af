# Journal

Each file records one decision: the problem, the options with their numbers, what was chosen, and the wrong guesses on the way.
It tells how things stood when it was written. For Roost as it is now, read [docs/internals/design.md](../docs/internals/design.md).
The separate commits between `aa27ec44` and `d553fb23` were not kept. So the hashes of that time no longer resolve, and the trials that a note places "in the history" then are gone.
When you add a file, add its line here.

## The log and commits

- [baseline](baseline.md): The plain design, a log for each database, that the rest is measured against.
- [carried-log](carried-log.md): One log for each node, with each commit hedged across several writes.
- [changed-ranges](changed-ranges.md): A commit logs the bytes that changed, not whole pages.
- [ring-of-slots](ring-of-slots.md): Log objects are overwritten in a ring, which saves deleting them.
- [placeholders](placeholders.md): A cell is filled before the log uses it, so that an empty one is always an error.
- [large-commits](large-commits.md): Large commits go beside the log, so that a seal moves little.
- [packs-side-by-side](packs-side-by-side.md): Packs are written side by side, and the emptiest are merged beside the watermark.
- [slowest-commits](slowest-commits.md): What the slowest thousandth of commits wait for.
- [upkeep-over-a-whole-run](upkeep-over-a-whole-run.md): What is in a commit's bytes, and which of a long run's writes could go.
- [uneven-beat](uneven-beat.md): Segments leave a little early for wakes and for waves of commits, and a wake races more of its reads.
- [pace-by-latency](pace-by-latency.md): The log chooses its pace and its copies by replaying its own latencies, and can aim at a target.

## Storage

- [record-as-head](record-as-head.md): A database's record holds its hot pages, so that it wakes in one read.
- [wakes](wakes.md): A wake's small reads are sent twice at once, and a creation waits only for its marker.
- [checkpoints](checkpoints.md): Commits wait in the log until their database sleeps, within a bound on what a failover must move.
- [kept-replies](kept-replies.md): Large replies stay in their layers, behind a table of their keys.
- [format-5](format-5.md): The one plan for format 5, with what is designed for timers and a feed.
- [format-1](format-1.md): A fleet of format 1 is converted into a new prefix, and its keys are found by their old hashes.
- [backup](backup.md): A backup is a fleet of sleepers, made of the original's own layers.
- [generations](generations.md): A backup is a series of generations that never change, and follows renames by the notes that forks leave.
- [incarnations](incarnations.md): A restored or copied fleet draws its first `txid` at random, and a copy must be adopted.
- [sleepers](sleepers.md): What grows with a million and with ten million sleeping databases, and what a hundred million would cost.
- [times](times.md): Each segment's reply checks the stamps, and a commit keeps its node's time while no other clock agrees with the store's.
- [jobs-and-waits](jobs-and-waits.md): A script on many databases leaves a mark in each, and a wait is a series of held calls.
- [garbage](garbage.md): Noticing a missing record, and collecting what a dead node left.
- [absence](absence.md): What "not found" proves, and noticing a record that is older than its log.
- [garbled-reads](garbled-reads.md): One node's bad read is no verdict on the bucket: a peer confirms damage, and a seal's losses can be taken back.
- [cold-pages](cold-pages.md): A wake brings its whole database to the disk, which keeps the most useful layers across sleeps and restarts.
- [scans](scans.md): Reading ahead, for scans of more than the caches hold.
- [bad-disk](bad-disk.md): Going on without a cache disk that hangs, and past a log that blocks.
- [transfers](transfers.md): A transfer pays for what it holds, and waits only for its own tenant.
- [erased-exports](erased-exports.md): An export zeroes unused bytes as it streams, and has SQLite merge only search indexes.
- [libsql-sql](libsql-sql.md): Vector search as an exact scan, an `ALTER COLUMN` that keeps rows consistent, and a `REGEXP` that can be stopped.
- [unaltered-values](unaltered-values.md): A value that JSON or its client cannot carry fails its statement.
- [dumps](dumps.md): A dump is run on the client and imported as a file, and a script goes in batches.
- [whole-databases](whole-databases.md): Delete, export, import and fork are each atomic.
- [timeline](timeline.md): One type owns a database's storage, and knows nothing of tenants or requests.
- [format-4](format-4.md): The design of format 4, and making it the default: history, shared forks, a key for each life of a database, and keys that begin with a hash.
- [forks](forks.md): A fork in four round trips at any size.
- [lenders-marker](lenders-marker.md): How a name remembers that forks share its layers, and why a creation does not list them.
- [proving-an-index-clean](proving-an-index-clean.md): A fork shares a search index from which nothing was deleted.
- [archives](archives.md): Sleepers' history shares objects that expire whole, so that they need no visit.
- [history](history.md): Keeping every commit for a day: where the code left the design, and what it costs.
- [large-transfers](large-transfers.md): Exports, imports and restores of 50 MB, timed and made wider.
- [limits-by-progress](limits-by-progress.md): Long work is given up when it makes no progress, and not after a fixed time.

## Failover

- [suspicion](suspicion.md): The failure detector: what evidence justifies a takeover.
- [progress-clock](progress-clock.md): Judging a node beside its peers while the whole bucket is in trouble too.
- [slow-drains](slow-drains.md): A drain on a slow bucket, and several at once.
- [health-is-progress](health-is-progress.md): A node that cannot serve finds out whether a peer could, and hands over.
- [overlapping-faults](overlapping-faults.md): A sick node is judged and sealed in time although its peers are sick or throttled too.
- [cannot-dial](cannot-dial.md): How a node knows that it, and not its peers, is the one that cannot connect.
- [confirmed-reads](confirmed-reads.md): Beside its lease, a read needs a peer that knows of no seal.
- [witnessed-reads](witnessed-reads.md): A default read waits for a write to the bucket, and trusts no clock.
- [peeks](peeks.md): A conditional read of the log's next cell witnesses a read, where one of the term's record would not be safe.
- [the-one-wait](the-one-wait.md): Where a commit's wait goes, what a budget of writes allows, and what was taken from it.
- [urgency](urgency.md): Segments and peeks leave when those who have waited longest need them, peeks come before a wake's third copies, and a log's pace goes as the root of its load.
- [cost-of-witnessed-reads](cost-of-witnessed-reads.md): Reads take as long as commits, and interactive transactions twice that, for the same dollars.
- [what-a-step-waits-for](what-a-step-waits-for.md): The first step that shows anything owes the witness, a reply waits for the pages that it read, and a deferred transaction reserves the turn.
- [provisional-steps](provisional-steps.md): One wait for a whole transaction, for callers who ask.
- [passing-reads](passing-reads.md): Reads that pass over commits, statements that change nothing, and batches between interactive transactions.
- [glances](glances.md): One read of a sleeper, with no claim.
- [quick-seals](quick-seals.md): Fewer round trips to fence a dead node's log.
- [quick-store](quick-store.md): S3 Express on a mock, and its commits on two shared cores.
- [takeover-in-format-4](takeover-in-format-4.md): A zone's loss, a silent death and a slow drain once keys are spread over ranges.
- [takeover-steps](takeover-steps.md): A takeover, round trip by round trip, and the steps that were taken out.
- [large-fleets](large-fleets.md): Joins, watching and deaths whose cost grows with the fleet, and not with its square.
- [zones](zones.md): A node's first watcher is in another zone, and from format 4 its successors are too.
- [full-links](full-links.md): Why a full link was taken for ill health, and shrank the log's tail, and how load is now told from a fault.
- [sides](sides.md): Splits are decided by what each side states in the bucket, in place of turns and tiebreaks.
- [health-by-race](health-by-race.md): One race with a peer in place of trials with a fixed second, and how often a healthy node is sealed.
- [headroom](headroom.md): How `roost status` tells whether a fleet could lose a zone, or restart, in time.
- [where-the-time-goes](where-the-time-goes.md): The customer's peak and the whole target on many machines, step by step, beside their limits; and where the seconds of a zone's loss go.
- [target-slice](target-slice.md): A 24th of the target through a deploy, a silent death and the loss of a zone.
- [claims-replay-the-log](claims-replay-the-log.md): A claim replays the old log at once, and inherits nothing.
- [failover](failover.md): From the seal to the first reply, and restarts of the whole fleet.
- [whole-restart](whole-restart.md): The requests that a restart of every node needs, if each database is claimed by itself.
- [chains-of-faults](chains-of-faults.md): Four waits that added up to over 20 s when four nodes failed in a row.
- [wills](wills.md): An owner promises not to swap a record, so one write can pass all of its databases to their heirs.
- [windows-and-round-trips](windows-and-round-trips.md): Why a window moves by its round trip, and why retries grow quickly beside an idle owner.
- [hot-failover-on-a-troubled-bucket](hot-failover-on-a-troubled-bucket.md): How long a database with 800 commits a second waits when its owner fails and the bucket is slow or stalls.

## SQL and clients

- [sql-on-coroutines](sql-on-coroutines.md): SQLite runs on coroutines, so that a missing page blocks no thread.
- [dropped-state](dropped-state.md): A statement fails if its own close drops its effect, and when foreign keys' actions fire.
- [connections](connections.md): A SQLite connection serves one database, and ends by freeing its memory.
- [hostile-sql](hostile-sql.md): Keeping one database's SQL from hurting its neighbours.
- [fuel](fuel.md): SQLite is patched to count its work, so that any statement can be paused and stopped.
- [quarantine](quarantine.md): SQL that crashes a node is refused on evidence from the thread that crashed.
- [laps](laps.md): The preprocessor makes SQLite's loops count themselves, and one that does not stop is jumped out of.
- [websocket](websocket.md): A WebSocket is a client of the HTTP path, not a tunnel to the owner.
- [clients](clients.md): The Python client's transports, and making LangGraph.js wait.
- [checkpointer](checkpointer.md): What a LangGraph save sends.
- [langgraph-waits](langgraph-waits.md): No node runs before the state that it follows is saved.
- [one-commit-a-step](one-commit-a-step.md): A LangGraph run gathers its saves into one commit between two nodes, reads with no wait, and lets marked nodes start early.
- [clients-that-wait](clients-that-wait.md): The clients' iterators for timers, changes and tails, and how a dead worker's run is resumed.
- [questions-by-value](questions-by-value.md): An answer is to one value of one question.
- [one-stamp](one-stamp.md): Every save of a LangGraph run checks one stamp for its thread.
- [one-row-for-a-command](one-row-for-a-command.md): A `Command` is one row, a call is known by its arguments, and a thread has one runner.
- [the-javascript-saver](the-javascript-saver.md): Where LangGraph.js made that design differ; defaults, a burst of calls, and migrations.
- [langgraph-js-loop](langgraph-js-loop.md): LangGraph.js waits for saves in its own loop, and streams show only what is durable.
- [unseen-items](unseen-items.md): A session removes nothing that it has not seen.
- [session-compaction](session-compaction.md): An agent's history is replaced by its summary in one transaction.

## Load and cost

- [scheduler](scheduler.md): One principle in place of many limiters: what that removed, what it cost, and the regression that it hid.
- [cpu-queue](cpu-queue.md): Every slice of SQL takes its turn in one fair queue, and a backlog waits where it entered the fleet.
- [holding-at-the-door](holding-at-the-door.md): A backlog waits as bytes, retries take what new requests leave, and a large fleet narrows its windows further.
- [cost-of-admission-and-checks](cost-of-admission-and-checks.md): Under a steady load, the fixes on a commit's path show no cost to commits or CPU, and creates took 13 ms longer.
- [cost-of-keys-jobs-and-joining](cost-of-keys-jobs-and-joining.md): Under a steady load, the next fixes show no cost that three runs can tell from noise.
- [cost-of-the-lenders-marker](cost-of-the-lenders-marker.md): Under a steady load, the last fixes add 8% to the bucket's reads, and probably 18 ms to a creation.
- [overload](overload.md): An overloaded node makes work wait before it refuses it.
- [ending-an-overload](ending-an-overload.md): New requests go ahead of a backlog of retries, and what still does not recover.
- [hot-databases](hot-databases.md): A busy database's cold pages do not hold the writer's turn, and a trial of a larger share of the CPU for it.
- [herd-of-wakes](herd-of-wakes.md): A herd of wakes used up the machine's ports, and tickets were not to blame.
- [sieve](sieve.md): A trial of refusing a flood over HTTP/2 before it is decoded, since no limit of the protocol keeps it from being sent.
- [tickets](tickets.md): One queue at the owner, in which a retry keeps its place, in place of four lanes at each door.
- [faults-at-peak](faults-at-peak.md): Why a fleet at 70% of its CPU is slow to recover from a stall, a kill or a herd of wakes, and what one window with aged retries gains.
- [layers](layers.md): Splitting `node`, untying the circle in `engine`, and why `engine` still depends on `protocol`.
- [one-way-in](one-way-in.md): Every point at which a commit can wait, three lanes in place of two windows and a shedder, and a sieve for hopeless retries.
- [own-http2](own-http2.md): HTTP/2 on the `h2` library alone, and a server of our own that was measured and not taken.
- [lag](lag.md): A node whose commits wait far longer than its peers' hands its databases over, as fast as its budget allows.
- [placement-by-load](placement-by-load.md): Busy nodes assign homes in one record, and hand databases over warm.
- [memory](memory.md): One ledger of memory by tenant, what it replaced, and the margin that it needs.
- [memory-of-waits](memory-of-waits.md): Waits share calls and a part of the ledger of their own. What a waiting request really holds.
- [rules-on-memory](rules-on-memory.md): Work that has begun can finish, and nothing is read before it is charged.
- [bucket-queues](bucket-queues.md): One fair queue each for the bucket's writes, reads and bytes.
- [ranges-of-keys](ranges-of-keys.md): A node infers which ranges of keys are throttled, and a new fleet of format 4 puts the hash first.
- [listings](listings.md): Up to 64 listings at once, and deleting by idleness on the condition of a `txid`.
- [cpu-per-request](cpu-per-request.md): Three rounds of cutting a request's CPU.
- [guided-builds](guided-builds.md): The layout of the code decides a fifth of a request's CPU, so every release build follows a profile.
- [guiding-the-node](guiding-the-node.md): The compiler's crash is found and avoided, so the node's own crates follow a profile again.
- [cores](cores.md): Work is kept on warm cores, and off the locks that all of them share.
- [cold-data](cold-data.md): A commit does little that it need not, and neither prefetching nor huge pages make its cold memory cheaper.
- [straight-path](straight-path.md): A call is served in named steps. The path is a fifth of a request's CPU, and pages stay in zstd.
- [ceilings](ceilings.md): The most that one database, one node and one fleet carry.
- [compressed-peers](compressed-peers.md): Messages between nodes are compressed to a third, but only in a thread's spare time.
- [host](host.md): Threads, peer connections and the bucket client.

## Security and operations

- [tenants](tenants.md): Revoking tokens and enforcing quotas across a fleet that has no coordinator.
- [security](security.md): Tokens, and encryption between nodes.
- [fleet-settings](fleet-settings.md): The retention and the need for tokens belong to the fleet, and not to each node's flags.
- [peer-keys](peer-keys.md): Each node has a key of its own, so that a reader of the bucket cannot pass for one.
- [hostile-audit](hostile-audit.md): An independent check of containment, with a hostile tenant beside checked bystanders.
- [security-audit](security-audit.md): What an attacker with one token could do, and the fixes.
- [attack-on-keys-tokens-and-clients](attack-on-keys-tokens-and-clients.md): A later attack on late copies, revocation, our own clients and what a stranger can do.
- [attack-on-the-sandbox-and-revocation](attack-on-the-sandbox-and-revocation.md): All that SQLite's build offers, forged inner tables, and more ways to outrun a revocation.
- [attacks-on-sql](attacks-on-sql.md): Another attack on the sandbox, on streams, on imports and on what SQL may take.
- [copied-bucket](copied-bucket.md): Nodes on a copy of the bucket have the secret, and must still be strangers.
- [observing](observing.md): Showing the whole fleet through any one node.
- [reading-without-a-node](reading-without-a-node.md): `verify` and `export` read the bucket with no fleet running.
- [doctor](doctor.md): Finding a bucket that will lose data later: its settings, rare races, and unsynced disks.

## The code

- [layers](layers.md): Standard names, and the node's modules as layers with no cycle.

## Testing

- [simulator](simulator.md): The real node under deterministic simulation.
- [landing](landing.md): Why CI refused five submissions, what was mended, and what the testers of that work found.
- [breaks](breaks.md): What catches each deliberate bug, and what the search for them costs.
- [lasting-faults](lasting-faults.md): Shared bandwidth, proxies, hostile SQL and gray failures in the simulator.
- [model](model.md): Exhaustive models of the protocol.
- [fuzzing](fuzzing.md): Structured fuzzing on the stable compiler.
- [test-bucket](test-bucket.md): A store that is atomic and fast, and misbehaves on request.
- [load-generator](load-generator.md): Open-loop load that goes on recording when the fleet does not answer.
- [checker](checker.md): Checking a history of millions of requests.
- [lab-faults](lab-faults.md): Cutting links and moving clocks without root.
- [gray-failures-in-the-lab](gray-failures-in-the-lab.md): Nodes that live and do not serve, and how the check knows who owned what.
- [overload-in-the-lab](overload-in-the-lab.md): Runs at three times capacity, runaway tenants, and a check that follows databases that move.
- [stores-in-the-lab](stores-in-the-lab.md): Correlated latency, ranges of keys, routed clients, old builds, and why 300 nodes do not start.
- [real-machines](real-machines.md): The lab on 80 machines.
- [audit](audit.md): An independent check of the promises.
- [gray-audit](gray-audit.md): The same under faults that are partial or that last, and what it found.
- [shares-audit](shares-audit.md): Greedy tenants beside a calm one while nodes fail, and the limits that had no shares.
- [audit-of-fixes](audit-of-fixes.md): Layers in parts, mended losses and counted loops, tried on real processes.
- [fault-tests-after-the-fixes](fault-tests-after-the-fixes.md): The lab's faults, the gray scenes and the check of the promises on `6eb8f3a`, and a fleet with too few cores.
- [checking-the-faster-paths](checking-the-faster-paths.md): The promises on `2da61881`, rolling deploys from `d96828e8`, and whether the checks can see a stale read.
- [checking-backups-waits-and-history](checking-backups-waits-and-history.md): Seven more checks of the promises, and their first runs under faults.
- [checking-format-4](checking-format-4.md): History, shared forks, expiry and restored backups, checked on real nodes.
- [main-job-measured](main-job-measured.md): `steady`, `express`, `small` and `wake`, on `d96828e8` and `ad758021` alternately; then the whole workloads, and two that collapsed.
- [testers](testers.md): What five testers of `c121529a` ran and found, and the leads that nobody has followed.
- [a-test-run-that-can-fail](a-test-run-that-can-fail.md): Steps that report their failures, every script in every run, and what is still left out.
- [a-newcomers-trial](a-newcomers-trial.md): A model follows the README and the manual without the source, and tries their statements.
- [a-quicker-test-run](a-quicker-test-run.md): The steps run side by side, and the inner loop runs fewer tests.
- [testers-after-f8073616](testers-after-f8073616.md): What seven testers ran, their verdicts on changed tests, and their leads.
- [testers-after-05a408a2](testers-after-05a408a2.md): The same for eight later testers.
- [testers-after-76f49bab](testers-after-76f49bab.md): The same for the testers after those.
- [leads-of-imports-jobs-and-backups](leads-of-imports-jobs-and-backups.md): What became of eight leads that had no script.
- [testers-after-0629eded](testers-after-0629eded.md): The same for the round's last testers.
- [savers-against-langgraphs-own](savers-against-langgraphs-own.md): Why some random graphs end differently under our savers.
- [leads-on-the-savers](leads-on-the-savers.md): Which of the older leads on the savers and the clients were real, and which are gone.
- [stopped-turns](stopped-turns.md): What judges a saver on a turn that is stopped.
- [catalogue](catalogue.md): What vouches for a record, and what that costs a wake.
- [earlier-homes](earlier-homes.md): What vouches for it in the seconds before the catalogue does, with no write.
- [index](index.md): One chain of batches for the feed and for timers, and the note that a replacement leaves.
- [one-old-release](one-old-release.md): Why nodes serve only formats 4 and 5, and how older data is migrated.
- [leases](leases.md): Entries of a commit, and the lease and the fence that are built on them.
- [timers](timers.md): Noticing a change of a row, where a worker's fence lives, and waking ahead.
- [refusing-guesses](refusing-guesses.md): Dumps, jobs, pages that a commit cuts off, the store's check, and bursts in Python.
- [savers-across-releases](savers-across-releases.md): What earlier savers make of the threads that today's store.
- [testers-after-ab015441](testers-after-ab015441.md): What an independent tester ran against starts, waits, leases and backups, and found.
- [testers-of-fewer-waits](testers-of-fewer-waits.md): What an independent tester ran against peeks, provisional steps, the catalogue, young logs and the savers.
- [testers-of-format-5](testers-of-format-5.md): What independent testers ran and found while format 5 and leases were built.
- [testers-of-tickets-and-times](testers-of-tickets-and-times.md): What an independent tester ran against floods, wrong clocks, S3 Express, the catalogue and direct routing.
- [testers-of-the-whole](testers-of-the-whole.md): What an independent tester ran against inheritance, the upgrade and the savers' edits together, and found.
- [testers-of-timers-and-wills](testers-of-timers-and-wills.md): What an independent tester ran against tails, timers, the feed, wills, splits and leaping clocks.
- [the-closing-check](the-closing-check.md): What the last independent tester ran against the final code, with its totals.
- [review-of-format-5](review-of-format-5.md): A model's review of the tests that changed after `aa27ec44`, and of the proofs that stand in place of fixes.
- [review-of-timers-and-wills](review-of-timers-and-wills.md): A review, by reading, of the changed tests, the proofs and the clocks.
- [review-of-fewer-waits](review-of-fewer-waits.md): A model's review of peeks, young rings and steps, and of the tests and proofs that changed after `ab015441`.
- [review-of-the-last-fixes](review-of-the-last-fixes.md): A model's review, by reading, of the witnesses, the quicker failovers, the index's fixes and the rewritten guarantees.
- [open-bugs-and-their-tests](open-bugs-and-their-tests.md): Which rows of the known issues have a test that is expected to fail, and which have none.
- [round-of-correctness](round-of-correctness.md): The bugs that were found or worked on after `f8073616`, who found each, and its state.
- [bugs](bugs.md): The early bugs that tests found, and why earlier tests missed them.
- [bugs/](bugs/README.md): One file for each bug since `b536d18`, mended or open, and [what the fixes cost together](cost-of-the-fixes.md).
- [final-figures](final-figures.md): The main job, faults and overloads beside the previous release and the first version.
- [figures-of-formats-3-to-5](figures-of-formats-3-to-5.md): What the page on performance said before that.
- [earlier-runs](earlier-runs.md): The workloads, 80 machines and the baseline, on builds before `d96828e8`.
