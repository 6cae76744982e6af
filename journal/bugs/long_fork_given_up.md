# long_fork_given_up: `roost fork` could never finish a copy that needed over five minutes

**Status:** fixed, first in the command and later in the node. **Kind:** hang. **Found by** a tester of the operator's tools.

**How it showed.** With 190 MB on a bucket of 4 MB/s, the command hung up after 300 s on a node that was still copying, began again, and exited 6 after eight minutes.

**Cause.** A command waits for a living node once all of its file has been sent. A fork has no file, so that never came.

**Fix.** A request with nothing to send counts as sent. A fork waits so for up to an hour, and only while its copy does not exist.

**Test.** `a_fork_waits_for_a_living_node_as_an_import_that_has_been_sent_does` and `a_fork_waits_no_longer_once_its_copy_exists_or_an_hour_has_passed`, in the cli, cover only those conditions.

**Cost.** If a proxy swallowed the request and kept the connection, the command waited an hour. So it now also reads the target's record every five minutes. A fork keeps its target awake, and if that has no owner the request is sent again.
`a_fork_waits_no_longer_if_no_node_has_its_target` covers the condition. The hour remains for a token that may not read records, and for `roost restore`, whose database may be awake anyway.

**Spare copies.** Both commands now send the request again under its key after 60 s and after 300, and keep the first. Whichever copy settles the key ends the command.
The copies are given up after 30 and 170 s, because each shares the node's link with a first that is really at work. So they add at most about 100 s to a long copy.
Three tests in the cli's `client.rs` cover this, from `a_spare_copy_stands_in_for_a_long_request_that_a_proxy_swallowed` on.
The hour is left only if the proxy swallows the spares too, or if the copy needs over 170 s. Nothing in the interface tells that from a node that is at work.
`a_spare_copy_stands_in_for_one_that_needs_three_minutes` shows that, and is expected to fail. It is beside the other three, since the simulator runs no command.

**What failed.** At first it waited for as long as any node lived, and so for ever if a proxy had lost the reply. The attack on the fix found that.

**In the node.** It gave each layer a limit of time, and one that missed it threw the whole copy away, with 503. Now [progress decides](../limits-by-progress.md).
`a_fork_that_is_copied_ends_on_a_narrow_link` and `a_fork_of_an_earlier_state_ends_on_a_narrow_link`, in the simulator's `repeats.rs`, show it.
