# older_owner_trusts_its_lease: an earlier release's owner describes a database on the word of its clock

**Status:** fixed. **Kind:** wrong answer (D10). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** An owner of `f8073616` was frozen together with its clock, and replaced. Once thawed, it answered `GET /db/NAME` with a `txid` below an acknowledged one, even with `Roost-Read: strict`.

**Cause.** That release answers this request on its read lease alone. That is its own code, so the bug ends when every node has been upgraded.

**Test.** `tests/repro/older_owner_trusts_its_lease.py` is expected to fail. It holds with `--control`, where the owner has this release.

**The end.** No node forwards to such an owner, which has no key of its own: see [one old release](../one-old-release.md). The script went with its subject.
