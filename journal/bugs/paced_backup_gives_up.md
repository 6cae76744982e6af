# paced_backup_gives_up: a backup at a low rate left sound databases out

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester, on `f8073616`.

**How it showed.** With `--requests-per-s 100` under load, it said after ten minutes that a database changed faster than it could be read.

**Cause.** It copied 256 databases at once at any rate, so a read waited in the command's own queue for longer than a pack lasts.

**Fix.** It copies as many at once as its rate serves in a quarter of a second. Those that still outrun it are tried again at the end, with half as many at once each time, down to one.

**Test.** The script of this name.

**Cost.** At a low rate on a slow store, the rate may not be reached.
