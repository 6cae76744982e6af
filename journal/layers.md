# Standard names, and layers with no cycle

## The problem

Nearly every function in `node` took `Shared`, a struct of 24 fields, or `Term`, which held a `Shared`. So any file could reach
anything, and did: ten of the eighteen top-level modules formed one cycle. The log called the code that seals it, the seal called the code that
claims, and a layer of pages could reach the roster. Nobody could read one part without the rest, and the scheduler was about to change most of them.

The code also spoke a private language (*entity*, *proof*, *heir*, *estate*, *floor*, *errand*, *untidy*), so a reader who knew read leases or
compaction could not recognise them.

## Options

| | for | against |
|---|---|---|
| A crate for each layer | The compiler forbids cycles | Every `pub(crate)` becomes public, and calls across crates are inlined only with LTO |
| One context for each layer, each dereferencing to the one below | Hardly a line changes | `Deref` hides what a function can reach, which was the complaint |
| A trait for each thing that a function needs | Each signature is exact | Dozens of traits with one implementation each |
| **One plain struct for each layer, and a test that reads the imports** | Signatures say which layer is needed; no new concept | The test reads text, and the structs repeat a few handles (`tasks`, `store`) |

## What had to turn round

Moving files removed most cycles. Five were real, and each was a lower layer calling a higher one.

- **The log resigned its term** when the bucket contradicted it, which means sealing. Now it cancels a token, and the server's lifecycle resigns.
- **A layer deleted itself** through the garbage collector when its last reader left. Now it is given a closure.
- **Membership began sweeps.** Now the sweeper asks for each listing.
- **A claim mends a sealed log**, and mending lived with the seal. Reading a log, whether one's own or a dead node's, is now all in `wal`.
- **A term started the failure detector.** The lifecycle starts it.

The read lease and the rules for a database's record were conditions inside async functions. They are now `protocol::read_lease` and `protocol::ownership`.
The steps of a claim, and the garbage collector's list, are still driven from `node`: they are a sequence of requests with few decisions between them.

## What went wrong

The renaming was done by script, and the compiler checks only half of such a change. The script also renamed the *string* `entities`, which is a prefix
in the bucket, in the simulator's ledger, in its list of rare paths, and in the fault rules of the audit. The last would have failed silently: a rule
that denies a prefix which does not exist injects nothing, and its scene passes. It was caught by reading every changed string.
The bucket's keys keep their old names, so that stored data stays readable.

Older files in this journal were renamed too, so that one word has one meaning everywhere. The paths that they name may have moved.
