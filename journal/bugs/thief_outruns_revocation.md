# thief_outruns_revocation: a stolen operator's token can put off its own revocation

**Status:** open. **Kind:** security.

**How it showed.** In the simulator, with round trips of 100 ms, a thief kept changes of the rules under way at one node while its token was revoked through another. Beside 16 of them the revocation took up to 7 s.
Beside 64 it ended in 504 in one run of three. That answer is true, and a revocation that is acknowledged holds.

**Cause.** Every change is a swap of `policy`, and each editor is as likely to win it as any other.

**Test.** `so_is_one_that_sends_hundreds_of_changes_at_once`, which is expected to fail. `a_thief_that_keeps_changing_the_rules_is_revoked` passes.

**What is left to try.** No fix was built. One change at a time for each token and node would still leave a thief as many as the fleet has nodes. Letting revocations go first would not help, since the thief can send those too.
Removing the key that signed the token takes no swap, and stops it.
