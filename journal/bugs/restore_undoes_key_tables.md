# restore_undoes_key_tables: after a restore or an import, a smaller successor took no write for minutes

**Status:** fixed. **Kind:** broken promise (P5). **Found by** an independent tester.

**How it showed.** An owner of 4,096 MiB took 100 keyed writes with replies of 1 MB, and then a restore or an import. It was killed, and a successor of 512 MiB refused every write. There was no quota.

**Cause.** It is another way to [smaller_successor](smaller_successor.md). A replacement writes all live replies again, into a layer that had no [key table](../kept-replies.md). Each later owner had to hold them all.

**Fix.** That layer gets a key table by the same measure as a checkpoint's (`Spill::write_with_key_table`). A deletion has no replies, and is as it was.
The layers of a claim or a sweep still have none. They hold only the replies since the last checkpoint, which a successor has to read from the log in any case.

**Test.** `a_smaller_successor_takes_writes_after_such_replies_were_carried_over`, in the simulator's `key_tables.rs`.

**Cost.** A replacement unpacks those replies once more, and a second one reads them from the bucket again. Under a quota they are outside the tenant's memory afterwards, as they are after a failover.
The limit of 256 MiB on what a replacement carries over bounds that, and now counts them too.
