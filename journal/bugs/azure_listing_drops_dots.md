# azure_listing_drops_dots: on Azure, a node's listing may show a name without its final dots

**Status:** open. **Kind:** broken promise (D41). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** By reading. It is the limit of the fix for [azure_dot_not_backed_up](azure_dot_not_backed_up.md).

**Cause.** A node reads at most four records in each page to learn whose they are.

**Test.** None. The simulated bucket drops no dots. On real nodes it takes an earlier release to create the name, and over 5,000 databases.
