# unfinished_bodies_collapse: a tenant that sent more large bodies than fit had next to none of them run

**Status:** fixed. **Kind:** availability, collapse under overload. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** One tenant sent bodies of 200 KB to a node of 512 MB, each 0.3 s after its head. With 300 connections 2,233 were answered in 6 s, and with 1,000 only 68. WebSockets did the same.

**Cause.** A body could grow up to the threshold, which is eight times what is free. But a request is let in only while its tenant's others hold less than is free.
So the unfinished bodies got each finished one refused, and its retry took its place. Four tenants together stayed under that limit, and did not collapse.

**Fix.** That limit is applied to each piece of a body, and of a socket's message past 32 KiB. What a request holds itself does not count, so those that are furthest along go on.
With 1,000 connections 4,521 are now answered, and with 3,000 1,455, on a crowded machine. Over 1,000 sockets 3,433 are, against 98, or 488 if each message pauses half way.

**Test.** `more_bodies_than_fit_leave_room_to_run_those_that_have_come` and `an_unfinished_message_does_not_add_to_a_backlog_that_would_get_it_refused`. Each fails without the fix.

**Cost.** While a tenant has such a backlog on a node, its long bodies get 429 there even if another node would have run them, and a long message costs its socket, with 1013.

**Limits.** Bodies that all advance in exact step are refused together. In the test's first form, which had that, 168 of 1,500 ran, where 718 do at varied paces.

**Attacked,** on real nodes. The fix moved these refusals to before the place where a 429 is delayed. So clients that retry at once made 23,000 such attempts in 20 s of `greed.py everything`, where they had made 600,
and each counted towards a flood as if its client had given up. The calm tenant did not suffer. A body that is refused for memory is now discarded, and told after 1.5 s, and five runs had no early refusal of one.
`a_body_that_is_refused_as_it_comes_is_told_no_sooner_than_any_other` fails without that. [Heads](heads_refused_at_once.md) are still refused at once, as they were before.
By reading, a tenant within a sixteenth of the ledger is never refused by the new check.
