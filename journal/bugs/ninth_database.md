# ninth_database: a tenant with a quota of eight databases had nine

**Status:** fixed. **Kind:** broken promise (D73). **Found by** seed 2 of the simulator's `tenants::no_fault_takes_a_tenant_past_its_quota_or_makes_a_refusal_untrue`, once other changes had altered what that seed plays.

**Cause.** A commit asked for a raise, its database was deleted, and the refund reached the ledger first. A raise for a database that has pages is not held to the limit on databases,
so it charged the deleted name again, as a ninth. The name's next creation then found it charged already, and was let past. The ledger had taken a late raise to be harmless, since it can only overcount.

**First guesses,** both wrong: reads with no claim, and the quicker creation. A trace of the ledger's statements showed the order.

**Fix.** A commit's raise charges nothing if the row says that the database was empty at a later version.

**Test.** That seed, which fails without the fix.
