# policy_denied: a node that could not read `policy` as it started admitted revoked tokens

**Status:** fixed. **Kind:** security. **Found by** the review of `b536d18`.

**How it showed.** The store denied the object to one starting node. It served a revoked token beside a peer that knew better, and a revocation made through it was stored as revision 1 and then overwritten.

**Cause.** A missing or damaged object was read as a record with no rules.

**Fix.** A `Policy` is made only from a `FirstRead`, which is an intact copy of the object, and `Node::start` waits for one. So no node exists that does not know the rules, and no caller has to ask whether it does. Running nodes keep their rules and write a lost object again, now also when it is empty. The rules count as fresh from when that read was sent, not from the end of the start, which may be much later.

**Test.** The simulator's `a_node_that_cannot_read_the_rules_does_not_serve_until_it_can`, and its two neighbours in `tenants.rs` on a slow start and on an empty policy. The first two fail without the fix.

**Cost.** Availability: a node to which the store denies that one object does not start, even if a peer could tell it the rules. It answers no `/health` meanwhile. Asking peers would need a node that is half started, with a check at every door.

**Attacked.** An older copy of the object that is put back lost an edit: see [older_policy_undoes_edit](older_policy_undoes_edit.md).
