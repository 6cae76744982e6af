//! When a revocation, or the record of an operator's request, may be forgotten.

use roost_format::{PolicyRecord, Stored, TokenId, keys};
use roost_node::world::Host as _;
use roost_node::{Caller, Edit, Node};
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

#[test]
fn a_late_copy_of_a_resumption_undoes_no_suspension_whatever_the_clock_did() {
    for is_ahead in [false, true] {
        play(1, config(), move |stage| async move {
            let (via, acme) = (Machine(0), || "acme".parse().unwrap());
            let host = stage.host(via).unwrap();
            let now = host.wall_clock();
            let resume = move |node: Node| async move {
                node.edit_rules(&Edit::Resume(acme()), Caller::ANY_WRITER, None, Some("key")).await
            };
            while !is_ahead && host.wall_clock() > now - seconds(2 * DAY_S) {
                host.jump_wall_clock();
            }
            assert!(stage.call(via, resume).await.is_ok());
            let later = host.wall_clock() + seconds(2 * DAY_S);
            while host.wall_clock() < later {
                host.jump_wall_clock();
            }
            let suspend = move |node: Node| async move {
                node.edit_rules(&Edit::Suspend(acme()), Caller::ANY_WRITER, None, Some("next"))
                    .await
            };
            assert!(stage.call(via, suspend).await.is_ok());
            assert!(stage.call(via, resume).await.is_ok());
            let rules = PolicyRecord::decode(&stage.bucket.bytes(keys::POLICY)).unwrap().rules;
            assert!(rules.suspended.contains(&acme()));
        });
    }
}
