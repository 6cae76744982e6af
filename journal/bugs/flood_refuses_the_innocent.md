# flood_refuses_the_innocent: in a flood, a calm client is shed with those that share its database and tenant

**Status:** open. **Kind:** one tenant harms another. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In a lasting flood, any request whose path and token have mostly had no answer may be shed.

**Cause.** A node that is far behind sheds by account, since it has no time to tell that account's clients apart. A step of an open stream is exempt.

**Test.** `a_host_that_is_behind_sheds_retries_then_their_accounts_new_requests_and_nobody_elses`, in the simulator's `overload.rs`, pins that such a new request is shed. So it fails once that ends, as an expected failure would.
