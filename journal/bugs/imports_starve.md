# imports_starve: many imports at once took half a minute, and got each other refused

**Status:** fixed. **Kind:** broken promise (a transfer's buffers "only save time"). **Found by** a run of `tests/audit/greed.py`.

**How it showed.** In `tests/audit/greed.py files`, three tenants import 32 files of 40 MB on a node of 1 GiB. None was served in the scene's 20 s. In a longer run the first was after 25 s, and eleven were refused, most of them after all their work.

**Cause.** The check of a file left its thread for every page that it read, even one in memory, and queued for a thread again. And the buffers that only save time were held to the threshold alone.
They took each tenant past the lower limit for new requests, which then refused its SQL, and the imports' own calls to the owner.

**Fix.** A check stays on its thread for pages that are in memory. Such a buffer is taken only while its tenant's requests hold under a quarter of what is free.

**Test.** `a_check_does_not_queue_for_a_thread_again_with_each_page` in the engine, `buffers_that_only_save_time_do_not_get_their_tenants_requests_refused` in `protocol`, and the scene, which is unchanged.

**Cost.** On a small or busy node, imports write smaller slices and use the disk sooner.

**Attacked.** On a machine with four times as many busy threads as cores, the scene held in two runs of three. In the third no import was served in its 20 s, and a calm request waited 11 s, though none was refused.
With 32 tenants none was served either, and the wait was 5.7 s; the test bucket then took seconds over a write. The long waits were not traced, and the scene was not run on a quiet machine.
