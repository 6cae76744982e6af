# Why a whole restart misses 20 s if each database is claimed by itself

**The problem.** At Larkspire's limits [many databases are late](bugs/cold_start_late.md) after every node restarts. We counted the requests in half of `cold-start-larkspire` on `05a408a2`:
3,000 databases, with 175 writes and 275 reads a second. Attempts failed until 26 s after the kill.

| in the 25 s after the kill | writes | reads |
|---|---|---|
| databases' records | 3,059 | 2,991 |
| layers | 73 | 2,838 |
| logs and seals | 585 | 367 |
| packs, terms and members | 65 | 156 |
| all | 3,782 | 6,352 |
| seconds at the limit | 21.6 | 23.1 |

So there is next to no waste: a database costs one write and two reads. The first claims land 4 s after the kill, and the claims alone take 17.1 s more.
The two reads take 21.8 s even if they begin at once. No order of these requests meets 20 s. Both the write and one of the reads must go, and that takes a new format.

[Wills](wills.md) do that in format 5. In format 4 about 40,000 active databases with layers fit into 20 s at these limits, by the same arithmetic.
