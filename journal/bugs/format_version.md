# format_version: a node on an older build's bucket was ready, and called every database damaged

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** It answered 500 for sound databases, and advised restoring them from a backup.

**Cause.** Layouts had changed under version 1, and a version below the build's own counted as malformed.

**Fix.** The version is 2. An older envelope is `Damage::Obsolete`, whose message names both versions and says to export and import. A node stops at such a `fleet` before it writes anything but its probe, and `verify` calls such objects unchecked, not damaged.

**Test.** `a_node_does_not_start_in_a_fleet_of_another_format`, and the envelope's unit test. It fails without the fix.

**Cost.** Format: no node reads a bucket of version 1. At first its databases had to be exported by the build that wrote them. Now the message names [`roost upgrade --to`](../format-1.md), which converts it.

**Attacked.** By reading only; nothing was found.
