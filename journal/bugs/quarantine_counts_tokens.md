# quarantine_counts_tokens: a tenant with many tokens could end any number of nodes

**Status:** fixed; open for tokens that name one database and no tenant. **Kind:** crash, broken promise (P6). **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** Five tokens of one tenant each ended a node, where one token is held after at most four. Two agents that crashed an application's request with their own arguments got it held for the application.
The 257th crash lifted the first. All this takes a crash in SQLite, and none is known today, so the tests use a deliberate one.

**Cause.** A crash's evidence named the token, and not its tenant.

**Fix.** It names both, and crashes are counted against each. A tenant is held at its fourth, which is one more than a single token can cause. Its readers are counted apart from its writers.
A crash in closing isolates the whole tenant. A history is held only within the tenant whose senders crashed with it. The list keeps 10,000 crashes, as many as there may be rules.

**Test.** On real nodes, `a_tenant_with_many_tokens_ends_no_more_nodes_than_one_token_could` and `two_agents_cannot_get_an_applications_request_held`. In `protocol`,
`a_tenant_is_held_at_its_fourth_crash_and_never_for_one_token_or_for_its_readers`, `a_history_is_not_held_for_the_crashes_of_other_tenants` and `a_hold_outlasts_thousands_of_later_crashes`.

**Cost.** Format: the evidence has a tenant. Two agents of one tenant can get all its writers held. A statement that many named tenants send ends nodes for three of them, where it used to end two in all.

**What is left.** A token that names one database and no tenant is its own tenant, and one application may have millions. When two have crashed with one history, it is held for all such tokens.
`a_history_is_not_held_for_a_lone_database_either` is expected to fail. Three named tenants can likewise get a history held for everyone.

**Why no fix is possible.** One statement must end at most two nodes, and nobody may be held for another's SQL. Say that two such tokens have crashed nodes with one history, and a third sends it.
In one world the two were hostile, and crashed it with rows of their own, so the third must be served. In another, one application sends a statement that crashes on any rows, so the third must be refused.
Both leave the same evidence, since a hostile token can copy a request byte for byte. Only running the third request tells them apart, and SQLite runs inside the node, which is P6's stated limit.
A higher count only moves the choice to a later token: with any count, that many hostile tokens get the rest held, and with none, one statement ends every node. The first fix held a history within each named tenant alone, and failed in just that way, as told below.

A second reader found that this stands, as long as a request can be tried only inside a node, and if the bound of two nodes is to hold across senders. A bound for each sender alone would allow a fix, but is the weaker promise that failed.

[Never sharing a connection](quarantine_trap.md) changes nothing here, since these crashes each have one suspect already. No other attempt was made: what the proof leaves is to run SQLite outside the node.

A kill for memory still blames nobody. A note in a mapped file would say what was running, but the kernel kills whoever touches the next page, and the next process cannot tell that kill from an operator's.
It would hold bystanders, which `nobody_is_held_when_owners_are_killed_in_the_midst_of_a_request` forbids. It was not built.

**Attacked.** The fix took away the bound across tenants: one request from fifty tenants ended fifty nodes, as it would in an application that has a tenant for each customer.
A history that has crashed for three is now held for all (`a_history_is_held_for_all_once_it_has_crashed_for_three_tenants`). The price is that three tenants can get a request held for the rest, where two senders once could.

Two tenants could do that, if one of them also used a database of its own name, and so passed for two groups. A tenant now counts once (`a_tenant_counts_once_though_it_has_a_database_of_its_own_name`, which failed before).
