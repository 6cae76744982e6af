# What a LangGraph save sends

**Problem.** A turn with one tool call is nine saves: five checkpoints and four sets of writes. The state is a list of messages that
reaches 200 KB by turn 50. Each save should be one request, and every byte of it crosses the network and goes into the log.

**Wrong guess.** We meant to store each channel's value once for each version, and stop there. But `messages` has a new version
in four of a turn's five checkpoints, so the one channel that is large gains almost nothing.

## Options

`clients/python/tests/measure.py`: an agent with one tool call a turn, whose text is real words in random order; 208 KB of state at turn 50;
`durability="sync"`; three nodes of `roost dev`. Bytes are the mean request body for a checkpoint, base64 included. For the first two rows
the same code was run with sharing, and then compression, turned off for large values.

| large values are stored | turn 1 | turn 50 | database at turn 50 | reading it back |
|---|---|---|---|---|
| whole, by version | 4.4 KB | 223 KB | 21.6 MB | 275 KB |
| the same, with zlib | 3.3 KB | 79 KB | 8.1 MB | 98 KB |
| **as what was appended, with zlib** | **2.9 KB** | **2.8 KB** | **0.71 MB** | 201 KB |

A set of writes is 1.7 to 1.9 KB at any turn. Every save in these runs took one request. The read, one a turn, is twice that of
the second row, since 200 small pieces each carry two hashes and are compressed alone.

Median time for a call, serializing included, with the worst in brackets. Five conversations, so 25 checkpoints and 5 reads in each cell.
Other work kept the machine's load above 70 on 32 cores.

| | bucket with no latency, turn 1 | turn 50 | `--latency cloud`, turn 1 | turn 50 |
|---|---|---|---|---|
| save a checkpoint | 18 ms (30) | 18 ms (28) | 117 ms (186) | 108 ms (162) |
| save writes | 18 ms (27) | 18 ms (21) | 114 ms (182) | 109 ms (154) |
| read the latest | 4 ms (8) | 19 ms (25) | 301 ms (351), which creates the database | 25 ms (36) |

Whole values were hardly slower over loopback (24 ms at turn 50, and 36 ms with zlib, in two conversations). The gain is in bytes.

## The design

- **Bytes, not messages.** MessagePack keeps a list's length in its first five bytes at most. Past those, appending to the list only appends
  bytes. So the rest is named by its SHA-256 and stored as a piece: the hash of a shorter body, and what follows it. This knows nothing of
  LangChain's types, and is right for any serializer. A list is sent whole once when its header grows, at 16 items, and once after each edit.
- **The saver remembers only a hash and a length** for each channel, and learns them from the read that starts each run. So a new process sends no more than an old one.
- **The database checks what the saver remembers.** A piece's size is computed from its base's row, so a base that was pruned or deleted breaks
  `NOT NULL` and rolls the batch back. The save is then sent whole, which is the only time that it takes two requests. A foreign key
  would do the same, but needs one more index, or a scan for each piece that is pruned.
- **The schema goes with a save until the saver has seen the tables.** A missing table is handled like a missing base. Reads
  never create tables, so a read-only token can look at any thread.
- **Versions have a random part**, because two branches of a thread count alike.
- **`prune` keeps a `DeltaChannel`'s ancestors** back to its snapshot. The conformance suite does not test that, and without them the channel reads as empty.

## Reading a history

`list` read each checkpoint by itself, with its whole value, and the walk that rebuilds a `DeltaChannel` read each ancestor. Now a search is followed by one request for
256 checkpoints, which share their pieces. A page that does not fit in a reply is tried again at a quarter of the size, so the client never holds more than a reply of it.
A `DeltaChannel` is rebuilt from the rows that its listing has read, or else from one recursive query.

`clients/python/tests/measure_history.py`: `get_state_history` over loopback, median of three, on a machine whose load was from 40 to 300.

| turns | messages, before | now | two `DeltaChannel`s, before | now |
|---|---|---|---|---|
| 1 | 6 requests, 19 ms | 2, 9 ms | 9, 23 ms | 2, 12 ms |
| 10 | 51, 220 ms | 2, 77 ms | 192, 490 ms | 2, 18 ms |
| 40 | 201, 1.9 s | 2, 1.1 s | 813, 2.2 s | 2, 79 ms |
| 200 | 1,004, 39 s | 8, 36 s | 4,063, 8.9 s | 6, 460 ms |

A long list of messages gains little over loopback. Each checkpoint has its own copy of every message, so 200 turns build 400,000 objects under any saver.
At 40 turns the client uses 0.89 s of CPU, and LangGraph's `InMemorySaver` 0.58 s.

## Left open

- A read creates a database, so `copy_thread` refuses a target that was only looked at. Deleting an empty target first could race a real first save.
