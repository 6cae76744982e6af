# js_import_cut_while_moving: a slow import was cut off while it made progress

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** A file of 60 MB never got through 0.85 MB/s.

**Cause.** The time for which a node may be silent also ran during the upload.

**Fix.** In Node.js the file is streamed, and each part that is taken starts that time again.

**Test.** `tests/repro/js_import_cut_while_moving.py`.

**Cost.** A browser cannot stream a request over HTTP/1.1, so there the old limit stays.
