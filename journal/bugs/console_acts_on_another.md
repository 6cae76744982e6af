# console_acts_on_another: the console changed one database under the name of another

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** With `alpha` open and `beta` typed over its name, a `DELETE` emptied `alpha`. The result of a slow query also appeared on the next page that was opened.

**Cause.** The one field both searched and named the open database. Opening another did not disown SQL that was under way.

**Fix.** The forms are hidden while the field holds another name. Outcomes and rows are kept under their database's name (`outcomes.js`).

**Test.** `nothing of one database is done or shown under the name of another`, in `tests/console`.

**Cost.** None.
