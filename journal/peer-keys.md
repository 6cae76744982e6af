# A key for each node

**The problem.** [Whoever could read the bucket could pass for a node](bugs/bucket_reader_becomes_a_node.md). The fix had to need no set-up, allow a rolling upgrade, and change no existing object.
The options below were weighed, and only the chosen ones built.

## The proof

A key that operators hand out needs set-up. Presenting each node's own key in TLS needs a look-up in the bucket inside rustls's verifier, which cannot wait, and lets any stranger cause reads.
So TLS stays as it was, and each end then signs a value that is exported from the connection. ALPN says whether both ends know this step.

## Where public keys are

| option | |
|---|---|
| In the term's record | It changes an existing object, and an earlier build that seals the term drops the field |
| The term's id is the key's hash | 64 bits are too few |
| An object for each term, which holds the key | A fleet of 300 that starts would make 90,000 reads |
| A name that the sweep deletes | It needs a new right in the bucket's policy, and a node that wakes after its sweep would be a stranger |
| **A name that stays, with the newest first** | One page of a listing has the fleet's keys. Like terms' records, they pile up: one empty object for each term |

## Earlier builds

A flag in the bucket that shuts the way for good was the first plan. But the last earlier node may crash and come back, or an operator may step back, and it would then stay out.
So each node decides from the bucket: the secret alone is accepted while an open term has no registered key. A peer's word is not enough, or an intruder could keep the way open by announcing terms.
An earlier node that is joining is not yet a member, so its first message is read for the sender's term, and that counts for five minutes after it was reserved. One that has waited longer [gets only its own ping answered](bugs/older_node_locked_out.md), which lets it become a member.
