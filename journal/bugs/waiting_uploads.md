# waiting_uploads: imports that waited for a turn held their bodies uncharged

**Status:** fixed. **Kind:** crash. **Found by** the review of `b536d18`.

**How it showed.** 1,272 imports had each sent 2 MB, which HTTP/2 took in while they waited.

**Cause.** Nothing was charged until an import had its turn.

**Fix.** An import over HTTP/2 is charged for its stream's window on arrival. Other bodies are read at once, into memory that is charged, and that of a request which takes none is dropped.

**Test.** The script, which measures the process.

**Cost.** Such an import holds up to 2.25 MiB more of its tenant's share, and gets 429 if there is no room for that.

**Attacked.** By reading, for trailers and for bodies that no route reads. Nothing was found. An import whose disk stalls was not tried.
