# tokens_outgrow_node: expired tokens fill a node

**Status:** open. **Kind:** broken promise (D68). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** Each request has a fresh token with a subject of 2,000 bytes. A node of 256 MiB reaches 388, and stays there.

**Cause.** `Verifier::signed` keeps 200,000 tokens, whatever their size and the node's.

**No fix has been tried.** Weigh its entries, and give it a share of `--memory-mb`.

**Test.** `tests/repro/tokens_outgrow_node.py` is expected to fail. It runs only when it is named.
