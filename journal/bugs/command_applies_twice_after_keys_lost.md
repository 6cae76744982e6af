# command_applies_twice_after_keys_lost: a command's write applied twice when its key was lost between a proxy's copies

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A proxy sent a write of `roost sql` twice, and the database was damaged and restored between the copies. The command exited 0, with two rows.

**Cause.** The fix of [keys_lost_with_damage](keys_lost_with_damage.md) first covered only the Python and TypeScript clients. The commands still took a new key.

**Fix.** A command reports an unknown outcome if its call is older than the loss and may have passed through a proxy.

**Test.** `a_call_through_a_proxy_takes_a_new_key_only_if_it_began_after_keys_were_lost`.
