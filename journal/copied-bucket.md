# A fleet is one bucket

**Problem.** A restore drill damaged the live fleet. A copy of the prefix holds the fleet's secret and its nodes' addresses, so a node started on the copy and the
live nodes forwarded to each other. About 40 of 2,000 live writes were acknowledged from the wrong bucket and lost, and a `DELETE` sent to the drill emptied live databases.
Calls were not the only way in: news of a term goes into a roster on a peer's word, and a list of stray layers makes an owner delete them.

**Options.** Only the last was built; the others were ruled out by argument.

| | why not |
|---|---|
| Mix the bucket's URL into the TLS key | One bucket has many spellings and endpoints, and two stores can have the same one. |
| Check once for each connection | A relay joins two connections, and the simulator, which has none, would not run the check. |
| Check only the sender's term | A copy holds every live term, so its node would accept whatever was meant for a dead node whose address it has. |
| A marker object for each process | A new kind of object, and a newcomer would read one for each peer besides the terms that it reads already. |
| **An envelope with both terms, on every message** | [The design](../docs/internals/design.md#a-fleet-is-one-bucket) has the argument. |

Two choices made it small. A node without a term writes its next term's record early, so there is one kind of name and one check. And a stranger's address counts as
one where nothing listens, so the copy needs no path of its own: it recovers as any fleet does after a power cut.

**Measured**, on real processes, with the test bucket on the same busy machine (load about 50 on 32 cores), `quick` builds:

- The drill that showed the bug: 0 of 1,876 acknowledged writes lost, and 0 of 40 databases emptied.
- With cloud latency, one node on a copy of a three-node fleet was ready after 1.0 s, and had served all 40 databases after 4.3 s (one run).
- Joining costs one more read, by each peer, side by side. From start to ready, medians of seven joins: 0.94 and 0.85 s before, 0.99, 1.17 and 1.08 s after. Single joins
  ranged from 0.73 to 1.60 s, so this is too noisy to give the cost to within a round trip.

A message also costs a few uncontended locks and about ten bytes. That was not measured.

**Wrong guesses.**

- We first wrote the term's record beside the listing of members, and sealed the node's predecessors after both. Writes wait for the bucket's probe, so a restart's seal
  would have waited too. Now the seal begins first, and only its announcements wait for the node to have a name.
- With the check of the sender taken out, four of the five drills in the simulator fail. With the check of the receiver taken out, the drill at a dead node's address
  still passed: the stranger's answers got a term sealed that was dead anyway. It now also requires that no term is sealed on a stranger's word.

**Left open.** Two prefixes that are copied into each other while both have running nodes would pass the check. So would an attacker who has the secret and can read the bucket.
