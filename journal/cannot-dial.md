# A node that cannot dial

**Problem.** A node whose outbound connections to its peers are blocked still answers their pings and writes its log, so nobody seals it, and rightly: its databases
are served. But it stayed ready, and held each client's request that it had to forward until its time ran out.

**What is the evidence?** We considered three rules, and built the last.

| not ready if | what goes wrong |
|---|---|
| no peer answers | The survivor of two nodes turns unready, and so does every node when the network fails. |
| most peers miss their probes, and some still call | Under overload probes time out everywhere while calls keep arriving. And one peer that answers is enough, as a relay. |
| **peers ping it, and none of its calls is answered, however late** | A peer whose pings arrive gets answers, so it stays ready. |

Pings from a node that has not joined do not count: that one may be unreachable itself. A node that was pinged and had no answer calls the pinger back, since
a draining node may have had no answer only because it asked nothing.

We did not send calls back over the peers' own connections. It would hide a fault that an operator should mend, for a second direction in the transport.

**Measured**, on real processes whose `connect` was refused for every port but the bucket's, in two runs: unready 3.9 and 3.2 s after joining. Its clients then got 503
at once, or an answer if it owned the database. The other three nodes stayed ready, and served all 40 databases.

With only two nodes, nothing tells "A cannot dial" from "B cannot be dialled". There [the clients decide](bugs/two_nodes_broken_link.md).
