//! Whether the fleet's demands on tokens reach every node, and last.

use roost_format::TokenId;
use roost_node::{Caller, Config, Edit, Request};
use roost_sim::world::{BucketFault, Cut, Machine};

use crate::stage::{Stage, config, pipeline, play, play_seeds, seconds};
use crate::tenants::revoke;

const OPERATOR: u8 = 9;

fn is_accepted(stage: &Stage, token: u8, at: Machine) -> bool {
    stage.node(at).unwrap().authorize(stage.operator(token, at), None).is_ok()
}

#[test]
fn a_keyless_node_that_is_cut_off_from_the_bucket_is_refused_by_its_peers_and_learns_why() {
    play(2, config(), async |stage| {
        let (keyless, keyed) = (Machine(0), Machine(2));
        let _cut = stage.bucket.inject(Some(keyless), BucketFault::Stall);
        stage.start_with(keyed, Config { has_keys: true, ..config() });
        stage.until(|| stage.node(keyed).is_some()).await;
        let caller = Caller { sender: Caller::ANY_WRITER.sender, ..stage.operator(0, keyed) };
        let request = Request { caller, ..pipeline(0, r#"{"requests":[]}"#) };
        let requires_tokens = || stage.node(keyless).unwrap().settings().borrow().requires_tokens;
        assert!(stage.sim.eventually(seconds(15), requires_tokens).await);
        assert!(stage.request(keyed, request).await.is_err());
    });
}

/// A known issue: the node goes by its last read of the rules.
#[test]
#[should_panic(expected = "a revoked token is accepted")]
fn a_node_that_missed_a_revocation_refuses_the_token_once_that_has_been_answered() {
    play_seeds(1, 3, config(), async |stage| {
        let _cuts = stage.network.split(&[Machine(2)], &[Machine(0), Machine(1)], Cut::Refused);
        stage.edit_as(OPERATOR, Machine(0), revoke(1)).await.unwrap();
        assert!(!is_accepted(&stage, 1, Machine(2)), "a revoked token is accepted");
    });
}

/// A known issue: any admin token may undo a revocation.
#[test]
#[should_panic(expected = "a revoked token is accepted")]
fn two_stolen_admin_tokens_can_be_revoked_one_after_the_other() {
    play_seeds(1, 1, config(), async |stage| {
        let via = Machine(0);
        stage.edit_as(OPERATOR, via, revoke(1)).await.unwrap();
        _ = stage.edit_as(2, via, Edit::Reinstate(TokenId([1; 8]))).await;
        stage.edit_as(OPERATOR, via, revoke(2)).await.unwrap();
        assert!(!is_accepted(&stage, 1, via), "a revoked token is accepted");
    });
}
