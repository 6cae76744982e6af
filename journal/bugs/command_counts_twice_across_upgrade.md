# command_counts_twice_across_upgrade: a repeat had another digest than the copy that `0629eded` stored

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the fixes that changed the digest. It was never released.

**How it showed.** A Python worker of `0629eded` saved a `Command` that had a set or a `RemoveMessage`, and its node raised. Sent again after the upgrade, it counted twice or was refused.

**Cause.** Only the new digest was compared with the stored marks.

**Fix.** The old one counts too, if the updates that are stored under it are the same. Alone it would bring [command_for_another_message_passes_for_a_repeat](command_for_another_message_passes_for_a_repeat.md) back.

**Test.** `test_a_repeat_is_known_by_the_mark_of_an_earlier_release`.

**Cost.** Each `Command` is serialized once more. A worker of `0629eded` does not know the new digest of such a `Command`.
