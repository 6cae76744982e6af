# waiting_imports_keep_memory: imports that waited for their turns got another tenant refused

**Status:** fixed. **Kind:** broken promise (P6). **Found by** an attack on the fix of [transfers_refused_at_once](transfers_refused_at_once.md).

**How it showed.** One tenant began 12,000 imports over HTTP/2, on a real node of 512 MiB. Another's small write waited for 8 s and got 429, in two runs of four. In the others it waited for 5 s or more.

**Cause.** Each import is charged for its stream's window while it waits for a turn, so those took all that their tenant may have, and their connections took the rest.
They wait for 10 s, which is longer than a tenant waits for memory that it is owed, and nothing asked them to give any back.

**Fix.** An import that has not begun to read gets 429 if its tenant is over its equal share while others wait for theirs, as slow SQL does.

**Test.** `imports_that_wait_for_their_turns_give_back_what_another_tenant_is_owed` in `full_memory.rs`.

**Cost.** A timer for each waiting import. On a full node such an import is refused sooner.

**What failed.** Nothing.

**Attacked,** only by reading. An import is refused only before it has read anything, while others wait for memory and its tenant is over its equal share. Nothing was found.
