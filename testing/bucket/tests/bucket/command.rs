//! A config's ways in: a workload's table and the command line.

use clap::Parser;
use roost_bucket::{Args, BucketConfig, Latency};
use serde_json::{from_value, json};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn parse(flags: &str) -> BucketConfig {
    let fixed = ["bucket", "--listen=127.0.0.1:0", "--data=objects"];
    Command::parse_from(fixed.into_iter().chain(flags.split_whitespace())).args.config()
}

#[test]
fn the_bare_command_injects_nothing() {
    assert_eq!(parse(""), BucketConfig::inject_nothing());
}

#[test]
fn each_setting_has_a_flag() {
    let flags = "--latency=s3 --writes-per-s=0.5 --reads-per-s=2 --stream-mb-s=3 \
        --total-mb-s=4 --stall-fraction=0.1 --stall-s=0.25,9 --lost-reply-fraction=0.2 \
        --late-write-fraction=0.3 --conflict-fraction=0.4 --correlation=0.5 --correlation-s=7 \
        --ranges=16 --key-writes-per-s=1";
    let unusual = BucketConfig {
        latency: Latency::S3,
        correlation: 0.5,
        correlation_s: 7.0,
        ranges: 16,
        key_writes_per_s: Some(1.0),
        writes_per_s: Some(0.5),
        reads_per_s: Some(2.0),
        stream_mb_s: Some(3.0),
        total_mb_s: Some(4.0),
        stall_fraction: 0.1,
        stall_s: [0.25, 9.0],
        lost_reply_fraction: 0.2,
        late_write_fraction: 0.3,
        conflict_fraction: 0.4,
    };
    assert_eq!(parse(flags), unusual);
}

#[test]
fn a_table_takes_the_workload_defaults_and_no_unknown_field() {
    let config: BucketConfig = from_value(json!({"total_mb_s": 200})).unwrap();
    assert_eq!(config, BucketConfig { total_mb_s: Some(200.0), ..BucketConfig::default() });
    assert!(from_value::<BucketConfig>(json!({"total_mbs": 200})).is_err());
}
