# An attack on late copies, revocation, our own clients and strangers

Someone who wrote none of the fixes in [bugs/](bugs/README.md) read those that concern these four, at `19f6f64`, and tried the cases next to theirs. The scripts were throwaway, and the machine was crowded.

| promise | found |
|---|---|
| Nothing applies after a final refusal, and "did not commit" needs proof | [slow_copy_outlasts_refusal](bugs/slow_copy_outlasts_refusal.md); the commands' half of [proxy_taken_for_a_node](bugs/proxy_taken_for_a_node.md) |
| A revocation, a suspension or a key's removal stops what has not taken effect | [revoked_token_salvages](bugs/revoked_token_salvages.md) |
| Our clients acknowledge no write that rests on a stale read | [summary_of_a_stale_read](bugs/summary_of_a_stale_read.md), [refill_from_another_task](bugs/refill_from_another_task.md), [proxy_taken_for_a_node](bugs/proxy_taken_for_a_node.md) |
| A client with no token harms nobody | [strangers_fill_read_buffers](bugs/strangers_fill_read_buffers.md) |

## What held

**Racing and late copies.** Two runs of 110 s on three real nodes, with six clients of one tenant under a quota that kept changing. They made 2,626 writes, commits, imports, forks and deletions,
each as one to three copies at once through any node, of which many were hung up on. 451 were refused by the quota. 5,240 copies of earlier requests were sent late.
Meanwhile there were 6 kills, 10 freezes and 8 suspensions. All copies of a request were told the same, apart from replies that a deletion had erased, and an export after each step matched a model.
The ledger's 503 never reached a client, so that path is not shown to have run. One request took 20.1 s, with its retries, for [a likely reason](attack-on-the-sandbox-and-revocation.md#revocation-and-refusals).

**Strangers' floods.** 8,000 connections sent refused bodies in chunks of one byte, or pipelined requests for `/health`. A tenant's requests took at most 0.1 s.
7,680 refused bodies that stalled took a node of 512 MB to 101 MiB.

## Only read

A token's id against other spellings of it, the expiry of a revocation beside a long transfer, a WebSocket's closing calls, the peers' port, the intents of operators' changes, and the renewal of a key's note. Nothing was found.
The LangGraph saver was read and not run.
