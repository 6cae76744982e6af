# refused_import_called_unknown: an import that was refused at once "may have applied"

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `roost import` of 200 MB with an expired token tried for up to a minute, and exited 6.

**Cause.** A node refuses a large file without reading it, and closes the connection. The command's write failed before it read the refusal, and it took any broken connection for doubt.

**Fix.** An attempt whose last bytes never left the command cannot have applied. After such a break the command sends the request's head alone, and listens for 2 s to learn the node's reason.

**Test.** `tests/repro/refused_import_called_unknown.py`.

**Cost.** An upload that is cut for another reason is tried again 2 s later.
