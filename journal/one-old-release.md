# Care for one old release, and migrate the rest

**The problem.** Nodes served formats 2, 3 and 4, beside peers of any release since `6eb8f3a7`. That took a second writer for records, layers and commits, about thirty checks of the format, a way in for peers with no key, and a guess at the flags of nodes that store none.
Seven known bugs existed only in such a mixed fleet, two of them holes in security. Meanwhile CI built three old commits, and never rolled a fleet from `aa27ec44`, which is the release that users have.

**The rule.** Nodes serve formats 4 and 5, beside `aa27ec44` and nothing older. Older *data* opens for ever, and older *programs* do not run beside this one.

| choice | options | why |
|---|---|---|
| When an old database is migrated | At the upgrade, or at its next swap | Rewriting 3 million records takes at least 14 minutes of a bucket's writes, with the fleet stopped. The next swap costs no request, so the stop lasts seconds. The price is that the decoders in `format/src/earlier.rs` stay. |
| How a writer is kept from storing an old record | A second encoder, a key made up while decoding, or no key until a writer draws one | A key that follows from the old record's bytes is known to whoever has a copy of those, so forgetting it would erase nothing. `encode` therefore panics on a record with no key, and each writer calls `give_life`. |
| How `roost upgrade` knows that a fleet of format 3 has stopped | Demand sealed terms, or watch the open ones | No new node starts there, so nobody could seal a killed node's term. The command watches for renewals for 12 s. The first new node then seals the logs, as after a power cut. |
| The settings of a fleet that stored none | The first node's flags, or an operator's word | The first node may be the one with `--retain 0` or no keys, and the bucket cannot tell that from an intent. No node starts until `roost fleet set` has stated all three. |
| The keys of a conversion from format 1 | Random, from the new fleet's secret, or from the original's | A resumed run must write the same bytes, so they cannot be random. The new secret stays in the bucket, and would reveal every key. The original's goes with the old prefix. |

A conversion still copies a layer's pages as they are, behind a plain head, since that streams. It ends in format 4, and `roost upgrade` does the rest.

**Format 5 comes as format 4 did.** A record takes it at the swap that begins an epoch, or at a replacement, so the commits of one epoch have one format. A claim may still borrow commits of any earlier format.
Until the upgrade each wake shares one read of `fleet`, so that no claim after `roost upgrade` is in format 4.

**Measured.** `tests/upgrade` rolled four nodes from `aa27ec44` under 700 commits a second, upgraded them and killed two: no violation in 136,726 requests, a longest wait of 2.4 s, and no sleeper rewritten.

**What tests lost.** Neither the simulator's seeds nor the fuzzer can write plain data any more. The stored buckets cover the migration, and `testing/fuzz/tests/fuzz/earlier.rs` a claim that borrows plain commits.
Four deliberate bugs went, since they were choices between a plain writer and an encrypting one, or could show only in a fleet of format 3.

**A wrong guess.** The flag in the parity of a plain layer's part size was to go. But that odd number is also the true size of the stored parts, and `aa27ec44` must read the reference. Nothing writes it now, and one function reads it.
