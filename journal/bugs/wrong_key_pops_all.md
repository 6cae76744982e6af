# wrong_key_pops_all: one pop with the wrong key emptied an encrypted session

**Status:** guarded; the last section says how. **Kind:** lost data. **Found by** an independent tester, by reading.

**How it showed.** `EncryptedSession.pop_item` with another key removed every item, and returned `None`.

**Cause.** It pops until it can read an item. The SDK's own stores let it authenticate each one first, through a private method that `RoostSession` lacked.

**Fix.** The session has that method. It reads the newest item, has it authenticated, and removes it only if it is still the newest.
The SDK does not use the method through another wrapper, its own compaction included, or for a subclass that overrides `pop_item`. That is so for its own stores too.

**Test.** `test_a_pop_with_the_wrong_key_removes_nothing`.

**Cost.** One more request in an encrypted pop.

**Second fix.** Importing `roost.agents` wraps `EncryptedSession.pop_item` (`_encrypted.py`). While one is under way, a session that has its context or its id pops only what a key authenticates.
That covers a compaction, a subclass, and wrappers that work in other tasks or threads. Each item is checked again as it reaches the `EncryptedSession`, and put back if it fails.
That covers a wrapper that hides both signs, changes the items or calls a service. `test_nor_does_it_through_a_wrapper_or_a_subclass` has ten forms, which all failed before.

To read the newest item through the wrapper first would need no putting back. But that read would count as seeing the item, so a pop with the right key could take another worker's turn.

**Its cost.** One more of the SDK's methods is wrapped, and a store of the application's own class gets the same check. Where an item is put back it counts as new, and a death between the two calls loses that one item.
A process that has not imported `roost.agents` sends plain pops, which a session must obey.

**An attempt at the rest.** The read before the pop was then built. No item had to be put back, so a death lost none. But a pop with the right key, through a wrapper, removed a turn that another worker had just added, where it now raises `Conflict`.
That loses data in plain use, so it was not kept. It also did nothing for the other process.

**Why that one has no fix.** A process with the wrong key sends the same pops as one with the right key whose items have all expired, or whose user removes them one by one. The session has no key, and must obey the latter two.

`test_nor_from_a_process_that_has_not_imported_the_session` and `test_nor_if_its_worker_dies_before_it_has_put_an_item_back` are expected to fail.

## The session asks for a key

The argument above assumed that the session must obey a pop that shows no key. It need not. It now refuses to pop an item that is an encrypted envelope, unless the key of a pop that is under way in its process authenticates it.
That replaces the search for the pop by its context or its id. Both expected failures hold. A service that pops for another process gets `ENCRYPTED_ITEM`, and passes `unchecked=True` once it has checked the key there. A plain pop is still one request.

**What is left.** A wrapper that changes the items hides the envelope, so the session gets the same pop of the same bytes as from an application that stores such items itself, and must obey it.
In a process that has imported `roost.agents` the item is put back. Otherwise, or after a death in between, each pop is a transaction that a restore undoes.
