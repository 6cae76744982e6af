# look_does_not_settle_a_504: a look missed a change that landed after its 504

**Status:** fixed for damaged layers and logs, and for a deletion in `/record` or `inspect`; open for the rest. **Kind:** wrong answer. **Found by** reading, after [listing_is_no_look](listing_is_no_look.md).

**How it showed.** The deletion of a database with a missing layer got 504 while the bucket held its swap. A listing still had the database, and then the swap landed. `GET /db/NAME/record` and commands with `--bucket` can miss any change in the same way.

**Cause.** A salvage did not [announce](listing_is_no_look.md) its deletion, so a listing asked nobody. If asked, the owner answered `DAMAGED` at once, without waiting for the swap.

**Fix.** A salvage announces its deletion if its own claim is in the record, which is so whenever only layers are damaged. The owner answers a description only when the swap has ended, and a successor's claim makes a late one lose.
`GET /db/NAME/record` asks the owner too, but only while the record announces a deletion. So it still shows any other database whose owner is frozen.

**Test.** `a_listing_settles_the_deletion_of_a_damaged_database` in the simulator's `listings.rs` stalls each round trip in turn, with the owner alive and dead. `tests/repro/look_does_not_settle_a_504.py` looks at the record. With `bucket` it runs `inspect --bucket`, which can settle nothing, and so gives `deleted` as null while a deletion is announced.

**Cost.** One more read and write for such a deletion.

**What cannot be fixed.** A write that has been sent to the bucket may land at any time. Until it does, the bucket is byte for byte as if it had been lost. So a look can settle it only by waiting for its sender, or by a write that makes it lose.

| look | why it can do neither |
|---|---|
| a command with `--bucket` | It works with every node dead and with read-only credentials. Refusing whenever a write might be on its way would refuse every database that has an owner. |
| `GET /db/NAME/record`, for any other change | It shows the last checkpoint, which lacks even acknowledged commits. To fence a dead owner it would have to wake the database, which it promises not to do. |
| any, after no reply at all | The request may be in a proxy or a socket, where no node knows of it. Only its key, or `Roost-Not-After`, names it. |

**A dead owner's log that is unreadable** lets no claim land. The deletion is then announced beside that owner's name, once it has been fenced: `a_listing_settles_the_deletion_of_a_database_whose_log_is_damaged`.

**What is left besides.** If the deleting node then dies, its successor cannot claim either, so nothing makes the late swap lose. `a_listing_settles_that_deletion_even_if_its_node_has_died` is expected to fail. A wake that finds such a record could write it again; that has not been built.
If the record itself is unreadable, only a write over it could make the swap lose, and a look must not destroy bytes that may yet be repaired. An announcement in an object of its own would need a second listing for every page.
