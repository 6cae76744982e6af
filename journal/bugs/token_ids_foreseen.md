# token_ids_foreseen: a thief revoked the operator's tokens before they were made

**Status:** fixed in part. **Kind:** security. **Found by** a tester of the operator's tools.

**How it showed.** With a stolen admin token, the thief revoked one id for each coming second. Every admin token that the operator then made was refused, so none could revoke the thief's.
Two tokens that were made with the same flags in one second were also one token, and were revoked together.

**Cause.** An id is a hash of a token's header and claims, and nothing in those was random. [The race with a thief](thief_outruns_revocation.md) assumes that it cannot know a new token's id.

**Fix.** Each token that Roost signs has a random `jti` claim. Nodes ignore it, so those of earlier builds accept such tokens.

**Test.** `a_tokens_id_cannot_be_told_from_its_claims`, in the api's `verifier.rs`.

**Cost.** A token is about 33 characters longer. Whoever signs tokens with another library must add such a claim, as docs/security.md says.

**What failed.** Nothing.

**The test of what is left.** `a_token_with_no_jti_cannot_be_revoked_before_it_is_made` is expected to fail.
