# js_default_is_never_saved: a node acted on a field's default, which was never stored

**Status:** fixed in part. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A field of LangGraph.js had `default: () => crypto.randomUUID()`. One node reserved an order under that id, `getState` showed a second, and after an approval the next node charged a third.

**Cause.** The saver stored only the channels that have a new version. One that has never been written has a value and no version.

**Fix.** Such a value is stored as a piece under a version of the saver's own, which the checkpoint's body names. A run stores it again only if its bytes change. Earlier releases pass over both.
Python's LangGraph leaves an unwritten channel out of its checkpoints, so no saver sees it.

A default is stored only if the serializer gives it back equal. `Infinity` would come back as null, and a `URL` as a string, which would break programs that work because the default is made anew.

**Test.** "a default is saved before a node acts on it, and only once", in `guards.test.ts`.

**Cost.** Each step serializes the defaults again. Each call of a subgraph, and each `updateState`, stores its own copy. A thread keeps a default that the program has since changed, as under `MemorySaver`.

**What is left.** A default that the serializer would change, such as a `Date`, is still made anew at each read. "such a default is the same at the next read" is expected to fail.
To store it gives the node a string after a resume, as `MemorySaver` does: that is another wrong value, and only a serializer that knows the type can do better.
A node's edit in place of a channel that has been written is not saved either, since LangGraph gives it no new version. No test shows that.
