# A read of a sleeper, with no claim

**Problem.** Any read woke its database: a claim, and a release a minute later. Writes are the bucket's scarce request, so a job that reads each of many sleepers once took the budget of the log.

A record that was asked for after the read arrived, and names no owner, is enough to answer it. `database/glance.rs` has the argument, and `model::glances` shows why a kept record, or one that names a sealed owner, is not.

**The conflict.** The usual wake is a read and then a commit, in three round trips: the record, the claim beside the layers, and the log. A read that fetches layers *before* a claim makes that four, and nothing tells it whether a commit will follow.

| option | a lone read | a read and a commit |
|---|---|---|
| always claim, as before | two writes | 3 round trips |
| never claim for a first read | no write | 3, or 4 if it needs a layer |
| learn on each node whether reads are followed | no write, once it has learned | 4 for a while, whenever the mix changes |
| **no claim if the record has the pages, or the token is read-only** | no write then | 3 |

Only the last was built. In the simulator a read of a small sleeper went from two round trips and a claim to one and none, and a read and a commit still take three.

**What it costs.** The claim has moved from the read to the commit, so a commit that follows a glance takes two round trips where it took one. After a minute the record is forgotten, and it takes three, as it always did.
A read that must wake its database after all has opened a connection for nothing.

**The lab cannot show it.** Every one of its requests asks for `roost_owner()` and `roost_epoch()`. An epoch has one owner, and a glance has none, so those wake the database.

**What we missed.** Nodes wake a database that hoards replies by sending it an empty pipeline, and a glance answered that. Two scenarios caught it. An empty pipeline now always wakes, which also serves older peers.
Two other scenarios used a plain read to wake a database, and now ask for the epoch.
