# js_streamed_config_joins_run: two resumptions from a streamed checkpoint both paid

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** A program kept the `config` of a streamed checkpoint, and resumed with it twice at once. Both ran the node. The one stamp had brought this.

**Cause.** That config carried the finished run under a symbol, so both resumptions joined it and shared its writer.

**Fix.** A streamed checkpoint's configs lose their symbols.

**Test.** The script of this name.

**Cost.** None.
