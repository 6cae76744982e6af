# js_default_is_never_saved: a node acted on a field's default, which was never stored

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A field of LangGraph.js had `default: () => crypto.randomUUID()`. One node reserved an order under that id, `getState` showed a second, and after an approval the next node charged a third.

**Cause.** The saver stored only the channels that have a new version. One that has never been written has a value and no version.

**Fix.** Such a value is stored as a piece under a version of the saver's own, which the checkpoint's body names. A run stores it again only if its bytes change. Earlier releases pass over both.
Python's LangGraph leaves an unwritten channel out of its checkpoints, so no saver sees it.

A default is stored only if the serializer gives it back equal. `Infinity` would come back as null, and a `URL` as a string, which would break programs that work because the default is made anew.

**Test.** "a default is saved before a node acts on it, and only once", in `guards.test.ts`.

**Cost.** Each step serializes the defaults again. Each call of a subgraph, and each `updateState`, stores its own copy. A thread keeps a default that the program has since changed, as under `MemorySaver`.

**Second fix.** Such a default is stored as a structured clone. One that no clone keeps is still made anew if that gives the same data, and is otherwise refused with `UNSAVED_DEFAULT`. Each checkpoint also stores any value that a node has edited in place.
The tests are "such a default is the same at the next read" and the three after it. [The options](../the-javascript-saver.md#defaults-and-edits-in-place) are in the journal.

**Third fix.** An edit in place was lost if its node's result was saved and the step then stopped. Now a field that has changed is stored as a row ahead of each result.
An unfinished node may have made that change, and would make it twice. So a resume runs its nodes on the checkpoint's values, and puts the row's in place only if they leave the field alone. If they make the same change it counts once. After any other the step is refused with `EDIT_IN_DOUBT`.
The tests are "an edit in place by the finished node counts once after a question" and the two after it.

**Fourth fix.** A `DeltaChannel` stored only what was written to it. Now one that has been edited in place is stored whole, and every kind of channel is watched.
An `updateState` of a stopped step took in the finished nodes' results and dropped their edits. It cannot keep them, since an unfinished node may have made the edit and would make it again. So it is refused with `EDIT_IN_DOUBT`, unless it sets that whole field.
The tests are "a DeltaChannel keeps an edit in place" and the one after it.

A reviewer then found that the list of a value's parts had no sizes, so an item that moved from one list to the next looked like no change. The test is "an item that is moved between two lists is an edit too".

**Python had the whole kind.** Its saver stored only the fields that were written to, so every edit in place was lost once the run ended. It now has the same design, in `_in_place.py`, with `test_langgraph_in_place.py`.
Its `update_state` drops the finished nodes' results, and their edits with them, so only one as `END` is refused. It walks the state's objects before a step and at each node's result. For a `Send` or a task it walks only what that was given.

| CPU of the client, in ms | before | first version | now |
|---|---|---|---|
| five steps on 100 messages | 37 to 52 | 63 to 77 | 52 to 61 |
| five steps on 1,000 messages | 94 to 110 | 205 to 233 | 132 to 163 |
| 300 `Send`s beside 1,000 messages | 471 to 741 | 3,266 to 3,640 | 772 to 945 |

The first version walked the whole state at every result, and once more after the step. Old and new were run alternately, two or three times, on a busy machine.
