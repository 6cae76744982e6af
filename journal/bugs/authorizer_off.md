# authorizer_off: a read-only token switched the sandbox off and wrote a file on the node

**Status:** fixed. **Kind:** security, lost data, crash. **Found by** the review of `b536d18`.

**How it showed.** A request filled its own memory, added a column with a default to a STRICT TEMP table, and could then `ATTACH` any path.

**Cause.** SQLite takes the authorizer off to check the default's type, and returned without putting it back when an allocation failed. Behind the authorizer
lay URI file names, by which `ATTACH` chose the `unix` VFS.

**Fix.** `authorizer.patch` mends that function, and makes each compile or step end with the authorizer that it began with. SQLite is built without URI names
and extensions, and `process-wide.patch` takes away the three pragmas that set something for the process. So SQL that gets past the authorizer finds only a VFS
with no files.

**Test.** `the_authorizer_stays_wherever_memory_runs_out_in_adding_a_column` in `crates/engine/tests/engine/sqlite.rs` moves the shortage through the statement.
`crates/engine/tests/shared_state.rs` attacks with no authorizer at all, and compares every static variable of SQLite's before and after. It leaves out the
random generator's state, and a dummy instruction that is written after a failed allocation and never run. Both failed before the fix.

**Cost.** None.

**Attacked.** By reading only. With no URI names, `ATTACH` has only the connection's own VFS. No way past that was found.

Then by running. `shared_state.rs` now takes the authorizer off the engine's own connections, and gives paths, URIs and would-be pointers to every function, module and pragma that the build lists,
and to `ATTACH` and `VACUUM INTO`. No file appeared, and no static variable of SQLite's or `sqlite-vec`'s changed. Under `strace`, no path that the SQL named reached the kernel.
