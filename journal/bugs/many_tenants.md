# many_tenants: beside 180 greedy tenants, a calm one was refused far within its share

**Status:** fixed for small requests. **Kind:** broken promise (P6).

**How it showed.** In `tests/audit/greed.py many_tenants`, on a node of 1 GiB, a tenant that held under 1 MiB was refused 128 KiB, in five runs of five. An equal share is over 3 MiB. One run of half the length, and one on 4 GiB, refused nothing.

**Cause.** The threshold leaves free an eighth of what each of the largest holders has. The first writers had half of the ledger, so 180 requests that grew together stopped at about 1 MiB each, and left next to nothing.

**Fix.** A database whose requests hold over a 1,024th of the ledger must leave a 32nd free. The scene then held in three runs of three.

**What is left.** A calm tenant's larger request is still refused there, and enough tenants could fill that 32nd with small ones. Granting an equal share regardless would overdraw the ledger, and the process reached 997 of its 1,024 MiB in one of those runs.
It needs running requests to be ended for their memory.

**Test.** `very_many_requests_that_grow_together_leave_room_for_a_small_one`, in `protocol`, fails without the fix. Beside it, `very_many_requests_that_grow_together_leave_a_tenant_its_equal_share` is expected to fail. `scripts/test` does not play the scene.

**Cost.** Large requests have a 32nd of the ledger less.

**Attacked.** By reading only. A crowded node still has the requests' own reserve, and the connections' account is never refused. No new refusal was found beyond the stated cost.
