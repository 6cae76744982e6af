# proxy_taken_for_a_node: our clients believed answers that a proxy had made up or cut short

**Status:** fixed. **Kind:** lost data, wrong answer. **Found by** [an attack on keys, tokens and clients](../attack-on-keys-tokens-and-clients.md).

**How it showed.** The Python client took any 200 for success. So a proxy's own page acknowledged an import, a fork or a deletion, and `export_file` put that page in the place of a backup. So it did with half an export, if the proxy stated no length.
A command exited with 1, which means "refused", after a proxy's 504 that had a `code` and a `message`, after a 524, and after a reply that ended early. Each may follow a commit. A proxy's 404 in that shape also settled an earlier attempt's doubt.

**Cause.** The Python client went by the status alone. The commands took any such JSON for a node's, and listed the refusals that settle nothing.

**Fix.** The Python client needs a node's reply, and otherwise raises `OutcomeUnknown`. An export must be a SQLite file as long as its header says. The commands judge by the status first, and list the refusals that do bind a key.

**Test.** `test_a_200_that_is_not_a_nodes_acknowledges_nothing_and_replaces_no_backup`, `test_an_export_that_a_proxy_has_ended_early_replaces_no_backup` and `no_answer_of_a_proxys_own_is_taken_for_a_nodes`. Each fails without the fix.

**Cost.** After an attempt in doubt, a command exits with 6 for the rarer refusals that do bind their key, such as `SCHEMA_TOO_LARGE`.

**What failed.** The first check believed every header's size, and so refused the export of an imported file whose size SQLite knows to be stale (`test_an_export_is_whole_though_its_header_has_a_size_that_sqlite_ignores`).

**Attacked.** Such a file still passed for whole if a proxy that states no length ended it between two pages. A node now repeats the length in `Roost-Size`, which the Python client goes by
(`test_an_export_with_no_length_is_judged_by_the_size_that_the_node_gave`). Only if that header is dropped as well, or the node is older, must the file's own do.
Each status and code that a node sends was compared with both clients' rules, by reading, and none is misjudged. `roost export` needs a `Content-Length`, as it did before, and says so.
