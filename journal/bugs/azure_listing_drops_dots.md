# azure_listing_drops_dots: on Azure, a node's listing may show a name without its final dots

**Status:** open. **Kind:** broken promise (D41). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** `acme-36359.` is listed as `acme-36359`. It is the limit of the fix for [azure_dot_not_backed_up](azure_dot_not_backed_up.md).

**Cause.** A node reads at most four records in each page to learn whose they are.

**Test.** `tests/repro/azure_dot_not_backed_up.py --earlier --crowded` is expected to fail. It needs only seven databases, since their names are chosen to fall in one shard. Its store is a stand-in for Azure.
