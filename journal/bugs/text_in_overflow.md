# text_in_overflow: a large commit hung for ever if one of its objects began with text and a reply was lost

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** A blob with `<` at the place where its commit is cut, and one lost reply. The commit and every later request of its database waited for good,
on a node that stayed ready.

**Cause.** A refused write reads the object back to see whether it is its own. It read it whole, and a whole read that begins as HTML or JSON do is taken for a
proxy's page. Overflow objects and the later parts of a layer begin with a client's bytes.

**Fix.** Whatever does not begin with our own envelope or label is read back by a range, whose reply is checked by its headers and never by its body. The range
is one byte longer than what we wrote, so a longer object is not taken for ours. Successors, merges and `verify` already read these objects by ranges.

**Test.** The simulator's bucket now answers every whole read of such an object as if it began with a page, so any code that makes one fails in every seed that
reaches it. `an_overflow_object_is_known_for_ours_after_a_lost_reply_whatever_it_begins_with` loses the reply.

**Cost.** None.

**Attacked.** By reading only. Overflow objects and parts are read by ranges everywhere that was looked at: by a successor, a merge, a trial and a second opinion.
