# ids_and_errors_pass_for_equal: a question or a call that changes only in a message's id or an error's fields is taken for the same

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester.

**How it shows.** A node asks about a message, or passes it to a task. When it is resumed it picks another with the same text, and gets the first one's answer or result. The same holds for two errors with one text, in both languages.
In Python it also holds for records of two classes with equal fields, inside a message or in a model's field whose type names no class.

**Cause.** The digests leave those parts out, since they differ between two runs of a sound program:

- A node that makes a message often gives it a fresh id, and an error often holds the id of its request.
- The serializers drop an error's own fields, and load such a record as a dict. So a value from the state has them in the first run, and lacks them in the resumed one.

**What might mend it.** An id could count if the saved state has a message with it, as it does for a `Command`'s update. But a subgraph that is never saved gives its state's messages new ids in each run, so that needs more than a digest. It was not tried.

**Test.** `tests/repro/ids_and_errors_pass_for_equal.py`, with `error` and `js`. The control adds a plain field that differs too. No script has the records.
