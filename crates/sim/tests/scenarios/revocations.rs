//! When a revocation may be forgotten.

use roost_format::{PolicyRecord, Stored, TokenId, keys};
use roost_node::Edit;
use roost_node::world::Host as _;
use roost_sim::world::Machine;

use crate::stage::{config, play, seconds};

const DAY_S: u64 = 24 * 3600;

#[test]
fn an_edit_through_a_node_whose_clock_is_ahead_drops_only_the_revocations_of_expired_tokens() {
    play(1, config(), async |stage| {
        let (via, live, expired) = (Machine(0), TokenId([1; 8]), TokenId([2; 8]));
        let host = stage.host(via).unwrap();
        let now_s = host.wall_clock().as_secs();
        stage.edit(via, Edit::Revoke(live, Some(now_s + 3600))).await;
        stage.edit(via, Edit::Revoke(expired, Some(now_s - 2 * DAY_S))).await;
        while host.wall_clock() < seconds(now_s + 2 * DAY_S) {
            host.jump_wall_clock();
        }
        stage.edit(via, Edit::Suspend("anyone".parse().unwrap())).await;
        let rules = PolicyRecord::decode(&stage.bucket.bytes(keys::POLICY)).unwrap().rules;
        assert_eq!(Vec::from_iter(rules.revoked.into_keys()), [live]);
    });
}
