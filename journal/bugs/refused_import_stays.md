# refused_import_stays: the layers of a refused import stayed in the bucket

**Status:** fixed. **Kind:** a quota that leaks. **Found by** the review of `b536d18`.

**How it showed.** A tenant with a quota of 1 MiB kept 120 MB in the bucket through refused imports and forks.

**Cause.** The writer gave its layers up when it offered them, and took them back on one answer only.

**Fix.** It deletes them after every ending but success and an unknown outcome. The router passes a refusal on only when no attempt can still apply.

**Test.** `imports_that_a_quota_refuses_leave_no_layers_and_stop_no_other_tenant`.

**Cost.** None.

**Attacked.** By reading. Once an attempt is in doubt the router passes on only an owner's answer, which comes after a look for the key, or a refusal
that follows such a look and a claim. A damaged database makes no claim, but its refusals are not of that kind. No way to delete a named layer was found.
