//! What `roost status` says of a zone's loss and of a restart, beside what then happens.

use std::time::Duration;

use roost_node::Config;
use roost_protocol::headroom::{Estimate, LIMIT, Resource};
use roost_sim::clients::{Effect, Manner};
use roost_sim::world::{Climate, Machine};

use crate::stage::{ROUND_TRIP, Stage, config, play_seeds, seconds};

const ZONES: [&str; 3] = ["a", "b", "c"];
const DATABASES: usize = 60;

fn start(stage: &Stage, config: &Config) {
    for (number, zone) in ZONES.into_iter().enumerate() {
        stage.start_with(Machine(number), Config { zone: Some(zone.into()), ..config.clone() });
    }
}

async fn estimates_under_load(stage: &Stage, config: &Config) -> [Estimate; 2] {
    start(stage, config);
    stage.until(|| stage.has_settled()).await;
    stage.keep_writing(DATABASES, seconds(8), Manner::DOGGED).await;
    estimates(stage).await
}

/// For a zone's loss, and for a restart.
async fn estimates(stage: &Stage) -> [Estimate; 2] {
    let survey = stage.call(Machine(0), async |node| Ok(node.survey(Duration::ZERO).await)).await;
    let headroom = survey.unwrap().headroom.unwrap();
    [headroom.zone_loss.unwrap().estimate, headroom.restart]
}

#[test]
fn a_fleet_that_is_said_to_have_room_is_back_about_when_it_was_said_to_be() {
    play_seeds(1, 0, config(), async |stage| {
        let estimates = estimates_under_load(&stage, &config()).await;
        let manner = Manner { via: Some(Machine(0)), ..Manner::DOGGED };
        let _dark = stage.host(Machine(2)).unwrap().freeze(None);
        let after_loss = stage.write_all(DATABASES, manner).await;
        stage.running().into_iter().for_each(|machine| stage.crash(machine));
        start(&stage, &config());
        let after_restart = stage.write_all(DATABASES, manner).await;
        for (estimate, took) in estimates.into_iter().zip([after_loss, after_restart]) {
            assert!(estimate.short_of.is_empty() && took < LIMIT, "{estimate:?}, {took:?}");
            let error = estimate.seconds.unwrap() - took.as_secs_f64();
            assert!((-1.0..3.0).contains(&error), "{estimate:?}, {took:?}");
        }
    });
}

#[test]
fn a_budget_that_would_do_for_one_zone_is_said_to_be_short_for_a_restart() {
    play_seeds(1, 0, config(), async |stage| {
        let config = Config { bucket_reads_per_s: 3.0, ..config() };
        start(&stage, &config);
        stage.until(|| stage.has_settled()).await;
        // With so few reads, creating the databases takes longer than the load lasts.
        stage.write_all(DATABASES, Manner::DOGGED).await;
        stage.keep_writing(DATABASES, seconds(8), Manner::DOGGED).await;
        let [zone_loss, restart] = estimates(&stage).await;
        assert_eq!((zone_loss.short_of, restart.short_of), (vec![], vec![Resource::Reads]));
    });
}

/// See journal/bugs/status_says_yes_too_readily.md.
#[test]
#[should_panic(expected = "it was said to have room")]
fn a_fleet_whose_link_is_too_narrow_for_a_restart_is_not_said_to_have_room() {
    play_seeds(1, 0, config(), async |stage| {
        start(&stage, &config());
        stage
            .bucket
            .set_climate(Climate { total_bytes_per_s: 0.5e6, ..Climate::steady(ROUND_TRIP) });
        stage.until(|| stage.has_settled()).await;
        stage.write(0, Effect::Blob { bytes: 4 << 20 }).await;
        let [_, restart] = estimates(&stage).await;
        stage.running().into_iter().for_each(|machine| stage.crash(machine));
        start(&stage, &config());
        let took = stage.write_all(1, Manner::DOGGED).await;
        assert!(
            took < LIMIT || !restart.short_of.is_empty(),
            "it was said to have room: {restart:?}, {took:?}"
        );
    });
}
