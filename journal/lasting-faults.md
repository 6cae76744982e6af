# Faults that last, in the simulator

## The problem

200,000 seeds passed while real processes lost writes to a false 404, and served nothing behind a slow route. More seeds could not have helped:

- Every transfer had the whole bandwidth to itself, and no object was too large.
- The simulated bucket handed the node its conclusions ("no such key"), so the host's reading of replies was never run.
- The only SQL was the clients' own.
- Every fault ended by itself, and service was asked for only after healing. An owner that was alive and useless broke no check.
- A false report of damage was counted, and failed nothing.

## Choices

- **Bandwidth is a fluid with max-min fair shares** of each machine's link and of the bucket's total. Transfers on one link go at one rate, so a link keeps a
  single count of bytes served, and a change costs time for each link and not for each transfer. Packets were not tried. A request that is given up frees its
  share, apart from the last 256 KB of a write, which may still land.
- **Failures are a status and a body, and `host`'s `Verdict` reads them.** The store's own 404 and 412 go the same way. `object_store` and HTTP are still not run.
- **A second kind of run** (`--lasting`), and not more checks in the storm. In a storm's overlapping faults there may be no healthy peer, so nothing can be demanded. The new run
  has one trouble for 45 to 150 s in a calm fleet. If that is one node's, every write through a healthy node must succeed within 20 s. If it is the whole bucket's,
  nobody may be sealed, then or in the 30 s afterwards. A hostile tenant must cause neither a wait nor a seal. In the fourth kind a node dies under up to 80 MB of
  commits on a link of 3 to 30 MB/s, and the small databases keep their 20 s. The same faults are in the storm too, where safety is checked.
  With `--splits` too, the trouble is that every link between nodes is cut. Those runs have seeds of their own, so that they take none from a node that cannot dial.
- **Hostile SQL is a fixed corpus**: pragmas in disguise, failing changes of schema, tables that read each other, and queries that never end. A runaway costs real
  time, so such runs have a statement limit of 15 ms. Searching for new statements is left to the engine's fuzzer.
- **Breaks are switches** (`testing/breaks`). A feature that the simulator always turned on would reach `roost` through Cargo's unification of features. A `--cfg` flag would not,
  but rebuilds every dependency. So the feature is one that no manifest asks for, and `roost` does not compile with it.

## What it found

Before nodes compared their health with their peers', 87 of the first 600 lasting seeds failed, and after that 1 of 1,500. Beyond the known faults it found
[four bugs](bugs.md#a-black-hole-of-two-seconds-kept-a-database-down-for-twenty), and the two sweepers' false alarm in seed 122 of the storm.

After those fixes, on `4dbd20d` and with one more check just after it:

| kind | seeds | simulated | failed |
|---|---|---|---|
| storm | 7,000 | 477 h | none |
| `--lasting` | 6,000 | 280 h | 3, all for the reason below |
| `--sql` | 100 | 4 h | none |

**One cause was left.** The seeds' bucket takes objects of up to 40 MB, and a checkpoint's layer and a claim's record were each one object with all of a database's
uncheckpointed pages. In lasting seed 12,258, commits of 8.8 MB made a layer of 48.9 MB, which was refused. The owner died, and its successor's record was as large, so that
database never came back. No small database was harmed. The seeds kept their limit, and [both are now bounded](large-commits.md#layers-and-records).

All 39 breaks are caught, each by a seed that passes without it. The slowest took 650 seeds of each kind (two sweepers), 640 (strict reads), 400 (a drain forgets a pack) and 260 (a hung disk).

## Wrong guesses

- We expected "any 404 is absence" to be caught by the first seed. With the new faults drawn at random it took 75 seeds of each kind. A fault that misleads
  one node, which an ambush can aim at a step of the protocol, brought that to 25.
- The hostile tenant first attacked only a twin of a bystander's database. Once connections were no longer shared between databases, 300 seeds of each kind missed the break
  that reuses a tainted one. It now has streams on the bystander's database too.
- The first lasting runs cut the dialling of one node of two, or stopped its request threads. Neither node can then tell which is at fault, and the healthy one may lose.
  P5 assumes a healthy majority, so those two faults now come with at least three nodes.

## What it still cannot see

- No run has a database of more than some tens of megabytes, so none meets the size of a merged layer, which only the database's size bounds.
- SQL takes no simulated time beyond its yields. A function that does not yield would stall the simulator, and not the simulated node.
