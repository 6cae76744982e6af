//! Which plots the page has, and their data.

use std::time::Duration;

use super::chart::{Band, Chart, Frame, Series, Shape};
use crate::report::Report;
use crate::report::clients::Tally;
use crate::report::costs::{KEY_KINDS, MB, MIB};
use crate::report::waits::Waits;
use crate::sample::{Observations, Sample};

pub struct Plots<'a> {
    report: &'a Report<'a>,
    frame: Frame,
}

impl<'a> Plots<'a> {
    pub fn new(report: &'a Report<'a>) -> Self {
        let workload = report.evidence.workload;
        let seconds = |time: Duration| time.as_secs_f64() - workload.warmup_s;
        let bands = report.evidence.timeline.faults.iter().zip(1..).map(|(hit, number)| Band {
            from_s: seconds(hit.began),
            to_s: hit.ended.map_or(seconds(hit.began), seconds),
            number,
        });
        let frame =
            Frame { from_s: -workload.warmup_s, to_s: workload.duration_s, bands: bands.collect() };
        Self { report, frame }
    }

    pub fn charts(&self) -> Vec<Chart<'_>> {
        let step_s = self.report.clients.step_s;
        let mut charts = vec![
            self.waits("Commit waits", |step| &step.commit_waits),
            self.waits("Read waits", |step| &step.read_waits),
        ];
        if self.report.figures.get("wake_p50_ms").is_measured() {
            charts.push(self.waits("Wakes", |step| &step.wake_waits));
        }
        charts.push(self.chart(
            "Throughput",
            "a second",
            Shape::Lines,
            vec![
                self.by_step("commits", |step| step.commits as f64 / step_s),
                self.by_step("reads", |step| step.reads as f64 / step_s),
                self.by_step("failed attempts", |step| step.failed_attempts as f64 / step_s),
            ],
        ));
        if let Some(seen) = self.report.evidence.observations {
            charts.extend(self.bucket(seen));
            if seen.saw_processes() {
                charts.extend(self.machine(seen));
            }
        }
        charts
    }

    fn waits(&self, title: &'static str, of: fn(&Tally) -> &Waits) -> Chart<'_> {
        let series = [("p50", 0.5), ("p99", 0.99), ("max", 1.0)]
            .map(|(name, fraction)| self.by_step(name, |step| of(step).clone().quantile(fraction)));
        self.chart(title, "ms, by when they were due", Shape::LogLines, series.into())
    }

    fn bucket(&self, seen: &Observations) -> [Chart<'_>; 4] {
        let by_kind = |count: fn(&roost_bucket::Traffic) -> u64| {
            let of = |kind| self.rate(seen, kind, move |s| count(&s.traffic_of(kind)) as f64);
            KEY_KINDS.map(of).into_iter().collect::<Vec<_>>()
        };
        let mut writes = by_kind(|traffic| traffic.puts + traffic.lists);
        writes.push(self.rate(seen, "deletes", |s| s.all_traffic().deleted_keys as f64));
        writes.push(self.rate(seen, "throttled", |s| s.all_traffic().throttled as f64));
        [
            self.chart("Bucket writes", "a second, by kind of key", Shape::Stacked, writes),
            self.chart(
                "Bucket reads",
                "a second, by kind of key",
                Shape::Stacked,
                by_kind(|t| t.gets),
            ),
            self.chart(
                "Bucket bytes",
                "MB a second",
                Shape::Lines,
                vec![
                    self.rate(seen, "written", |s| s.all_traffic().bytes_in as f64 / MB),
                    self.rate(seen, "read", |s| s.all_traffic().bytes_out as f64 / MB),
                ],
            ),
            self.chart(
                "Log",
                "objects in the bucket",
                Shape::Lines,
                vec![self.level(seen, "segments, seals and packs", |s| s.log_objects as f64)],
            ),
        ]
    }

    fn machine(&self, seen: &Observations) -> [Chart<'_>; 2] {
        let disks = seen.disks.iter().map(|disk| (disk.at, disk.bytes_max as f64 / MIB));
        [
            self.chart(
                "CPU",
                "cores",
                Shape::Stacked,
                vec![
                    self.rate(seen, "nodes", |s| s.used(|u| u.nodes_cpu.as_secs_f64())),
                    self.rate(seen, "bucket", |s| s.used(|u| u.bucket_cpu.as_secs_f64())),
                    self.rate(seen, "generator", |s| s.used(|u| u.generator_cpu.as_secs_f64())),
                ],
            ),
            self.chart(
                "A node's memory and disk",
                "MiB",
                Shape::Lines,
                vec![
                    self.level(seen, "largest RSS", |s| s.used(|u| u.rss_bytes_max as f64 / MIB)),
                    self.level(seen, "mean RSS", |s| s.used(|u| u.rss_bytes_mean as f64 / MIB)),
                    self.series("fullest disk", disks),
                ],
            ),
        ]
    }

    fn chart(
        &self,
        title: &'static str,
        unit: &'static str,
        shape: Shape,
        series: Vec<Series>,
    ) -> Chart<'_> {
        Chart::new(&self.frame, title, unit, shape, series)
    }

    fn by_step(&self, name: &str, value: impl Fn(&Tally) -> f64) -> Series {
        let clients = &self.report.clients;
        let middle = |index| Duration::from_secs_f64((index as f64 + 0.5) * clients.step_s);
        self.series(
            name,
            clients.steps.iter().enumerate().map(|(i, step)| (middle(i), value(step))),
        )
    }

    fn rate(&self, seen: &Observations, name: &str, count: impl Fn(&Sample) -> f64) -> Series {
        let samples = || seen.samples.iter().step_by(self.report.clients.step_s as usize);
        let rate = |(from, to): (&Sample, &Sample)| {
            ((from.at + to.at) / 2, (count(to) - count(from)) / (to.at - from.at).as_secs_f64())
        };
        self.series(name, samples().zip(samples().skip(1)).map(rate))
    }

    fn level(&self, seen: &Observations, name: &str, level: impl Fn(&Sample) -> f64) -> Series {
        self.series(name, seen.samples.iter().map(|sample| (sample.at, level(sample))))
    }

    fn series(&self, name: &str, points: impl Iterator<Item = (Duration, f64)>) -> Series {
        let points = points.map(|(at, value)| (at.as_secs_f64() + self.frame.from_s, value));
        let points = points.filter(|point| point.0 <= self.frame.to_s).collect();
        Series { name: name.to_owned(), points }
    }
}
