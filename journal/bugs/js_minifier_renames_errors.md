# js_minifier_renames_errors: in a minified bundle, an error's `name` was wrong

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** The `name` of a `Conflict` was `fb`.

**Cause.** It was taken from the class's own name.

**Fix.** Each class spells its name out.

**Test.** `errors.test.ts`.

**Cost.** An application's subclass has its parent's `name`, unless it sets one.
