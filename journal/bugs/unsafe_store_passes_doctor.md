# unsafe_store_passes_doctor: `doctor` passed three kinds of store that can lose commits

**Status:** guarded; the last section says how. **Kind:** lost data. **Found by** the review of `f8073616`, among the limits that the manual admitted.

**How it showed.** `doctor` exited 0 on SeaweedFS with its defaults, which syncs nothing; on any bucket at Tigris, whose default gives stale reads across regions; and on a store that checks a large write's condition some time before the write takes effect.

**Cause.** Its races were all of under 20 bytes. And what it could not test it called `unknown`, which passes, even where the store is known to be unsafe as it comes.

**Fix.** Races are also held at 8 KiB, 200 KiB, 1 MiB and 6 MiB: two large writes against each other, and a large one against a tiny one, as a segment meets a seal. They are fewer as they grow, down to three keys at the largest size.
The flaw that only large writes have is a gap as long as the upload, so nearly every such race falls into it.

SeaweedFS and Tigris are recognised by their replies' headers, and Tigris by its address too. `doctor` fails both, unless the operator says with `--store-is-configured` that the defaults have been changed.

**Test.** `a_store_whose_large_conditional_writes_are_not_atomic_is_caught` and `a_store_that_loses_data_by_default_fails_unless_it_is_said_to_be_configured`, on the test bucket. A real SeaweedFS 4.48 gets exit code 8, and 0 with the flag. Tigris's headers have not been seen at first hand.

**Cost.** A run moves about 200 MB more. A script that runs `doctor` on a well-configured SeaweedFS or Tigris needs the flag.

**Nodes.** At first a node only logged a warning. The S3 interface does not show SeaweedFS's settings, and a write that is not synced reads back like any other, so a node cannot tell a safe installation from an unsafe one.
It now refuses both, unless it has `--store-is-configured` or `ROOST_STORE_IS_CONFIGURED=true`. It knows the store by the replies to its probe, before it writes anything else. The look at the bucket's settings would not do: a node waits only 3 s for that, and it needs `fleet` to exist.
The test is `a_node_starts_on_a_store_that_loses_data_by_default_only_if_it_is_said_to_be_configured`. On a real SeaweedFS 4.48 a node exits with code 1, and serves with the variable.
The cost is an upgrade step for fleets that followed the manual. Earlier releases ignore the variable, so it can be set first.

**Backups.** `roost backup` asked nothing of its target. It reads back what it writes, but SeaweedFS answers that from memory, so a power cut after an exit of 0 can take the run's writes.
A run also deletes the layers that the new records no longer name, so the earlier copy may go too. This is by reading: no power was cut.
The command now reads one key of the target first, and stops with exit code 8 if the reply shows such a store, unless it has the same flag or variable as a node. A "no such key" may not show the store, as on the test bucket, so the replies are judged again at the end: a first run may write, but does not exit 0.
It asks nothing of the original, which it only reads, so a fleet can still be copied out of one.
The test is `no_backup_is_written_to_such_a_store_unless_it_is_said_to_be_configured`. The cost is one read for each run, and an upgrade step for jobs that back up to either store.

**What is left.** The operator's word is not checked. One variable speaks for every store, so one that is set for the nodes also lets a backup from their environment through.
Nor does a node hold large races, since a fleet that restarts waits for its probe. An unknown store that does not sync passes `doctor`, with `durability` as `unknown`.

Older pages of Tigris's manual offer a header, `X-Tigris-Consistent`, that sends a request to the leader. The present ones make consistency depend on the bucket's kind alone, and the header cannot be tested from one region, so nothing rests on it.

**The test of what is left.** `no_node_serves_on_a_store_whose_large_conditional_writes_are_not_atomic` is expected to fail. No test can show a false word of the operator's, since no request tells it from a true one, nor what needs a real cloud.

## The first user checks the store

The first node on a prefix, and the first backup into one, now hold races at each of `doctor`'s sizes, and store the verdict in `probes/verdict` ([the design](../refusing-guesses.md#the-stores-check)).
`no_node_serves_on_a_store_whose_large_conditional_writes_are_not_atomic` now holds, as does its twin for backups.

**Proof for the rest.** Take two stores with the same code, of which one syncs before it answers and the other does not. Until the power fails, both answer every read from the same cache, so every sequence of requests gets the same replies. Time does not tell them apart, since a sync to a battery-backed cache is as quick as none.
No check can therefore pass one and fail the other, or test an operator's `--store-is-configured`. Likewise a store whose conditions fail once in *n* races answers fewer races like a sound one, most of the time. A node holds ten, and `doctor` over two thousand.
