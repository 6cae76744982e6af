# owner_taken_for_gone: a database whose log cannot be read can still be replaced behind a living owner

**Status:** open. **Kind:** lost data.

**How it showed.** As in [replaced_behind_a_lost_slot](replaced_behind_a_lost_slot.md), with one more fault: a firewall refuses connections to the frozen owner, or its term's record is lost too.

**Cause.** A refusal is taken for the end of the process. And without the record there is no address to ask, nor a list of the slots that may be free.

**Test.** `nor_is_one_whose_owner_is_behind_a_firewall_that_refuses_connections` and `nor_is_one_whose_owners_term_has_lost_its_record` in the simulator's `garbling.rs`, which are expected to fail.

**What was weighed.** Only a write to the slot fences it, and that would destroy what may be the only copy of other databases' commits. Refusing in these cases too would close them,
but then a node that has simply crashed with a damaged log would keep its databases from being restored until an operator had given up those objects.
