# look_does_not_settle_a_504: a look missed a change that landed after its 504

**Status:** fixed. Each look settles, or says that it does not. The proof below shows why some cannot. **Kind:** wrong answer. **Found by** reading, after [listing_is_no_look](listing_is_no_look.md).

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

**If the deleting node then dies,** its successor cannot claim either. A wake that finds such a record writes it again, so the late swap loses: `a_listing_settles_that_deletion_even_if_its_node_has_died`.

**A record that is unreadable** could hold no announcement, and a listing, which reads only its length and its head, showed the database until the deletion landed.
The deletion now first puts the head of an announcement in front of what is there. The object still fails its checksum, and keeps all its bytes. A listing then asks a node, which waits for its own swap, or puts one more byte in front so that another's loses.
See `a_listing_settles_the_deletion_of_a_database_whose_record_is_damaged`. An announcement in an object of its own would have needed a second listing for every page.

**`DAMAGED` is an error, and settles nothing.** The damage may have taken the very record that would tell, and two histories that differ only in that leave the same bucket.
A settlement does wait for a replacement that its own node is making, and then finds its key.

## Settling a key

`POST /db/NAME/settle` takes the key's lock as a copy would. It returns what a repeat would be told, or commits the refusal `CANCELLED`, which every later copy gets. So it settles a request that had no reply at all, which no look can.
It requires `Roost-Not-After`, because the lack of a record proves nothing once the key may have expired. Sending the whole request again with a flag was weighed too, but a caller may have kept only the key, and an import's body is a file.

`GET /db/NAME/record` and every command with `--bucket` that shows a state say `"settled": false` whenever a write may still land: `inspect`, `export`, `history` and `list`. So does their "no such database", and `verify`'s. The table above is the proof that they can do no more.

**Test.** `outcomes.rs` in the simulator's scenarios, and each seed of `--leases`, which catches `a-settlement-binds-no-key`.

**Attacked.** A tester found that a settled grant had no fence, which it now has.

**The key of a step** settled as `CANCELLED` even if its transaction had committed, since a step leaves no record. To give it one would cost each step a commit.
Now the owner keeps the keys of the steps that leave writes open, and its next commit carries them, at 16 bytes each. If that commit is lost, so is the transaction, and `CANCELLED` is right. Otherwise such a key gets `STEP_OF_TRANSACTION`.
It does not say whether the transaction committed, which would need each key tied to its stream. Whoever sent the `COMMIT` has that key. See `a_step_whose_writes_may_be_committed_never_settles_as_cancelled`.
