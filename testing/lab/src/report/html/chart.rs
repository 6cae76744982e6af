//! A plot over time, as inline SVG.

use std::fmt::{self, Display, Formatter};

use super::Escaped;

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 250.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 12.0;
const TOP: f64 = 26.0;
const BOTTOM: f64 = HEIGHT - 24.0;
/// The style sheet has this many colours.
const COLOURS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Lines,
    LogLines,
    Stacked,
}

pub struct Series {
    pub name: String,
    /// Seconds and a value. NaN leaves a gap, and infinity is drawn at the top.
    pub points: Vec<(f64, f64)>,
}

/// A fault's span in seconds, and its number in the report's list.
pub struct Band {
    pub from_s: f64,
    pub to_s: f64,
    pub number: usize,
}

/// What all plots of a run share. Time 0 is the end of warm-up.
pub struct Frame {
    pub from_s: f64,
    pub to_s: f64,
    pub bands: Vec<Band>,
}

pub struct Chart<'a> {
    frame: &'a Frame,
    title: &'a str,
    unit: &'a str,
    shape: Shape,
    series: Vec<Series>,
    /// The values at the grid lines, lowest first; at least two.
    ticks: Vec<f64>,
}

impl<'a> Chart<'a> {
    /// Stacked series must all have the same times.
    pub fn new(
        frame: &'a Frame,
        title: &'a str,
        unit: &'a str,
        shape: Shape,
        mut series: Vec<Series>,
    ) -> Self {
        if shape == Shape::Stacked {
            for above in 1..series.len() {
                let below = series[above - 1].points.clone();
                series[above].points.iter_mut().zip(below).for_each(|(top, base)| top.1 += base.1);
            }
        }
        let values = || {
            let all = series.iter().flat_map(|series| &series.points).map(|point| point.1);
            all.filter(|value| value.is_finite() && *value > 0.0)
        };
        let (least, most) = (values().reduce(f64::min), values().reduce(f64::max));
        let ticks = match shape {
            Shape::LogLines => log_ticks(least.unwrap_or(1.0), most.unwrap_or(1.0)),
            Shape::Lines | Shape::Stacked => even_ticks(most.unwrap_or(1.0)),
        };
        Self { frame, title, unit, shape, series, ticks }
    }

    pub fn write_points(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (index, Series { name, points }) in self.series.iter().enumerate() {
            let below = index.checked_sub(1).filter(|_| self.shape == Shape::Stacked);
            for (at, (second, top)) in points.iter().enumerate() {
                let value = top - below.map_or(0.0, |below| self.series[below].points[at].1);
                writeln!(f, "{}\t{name}\t{second:.1}\t{value:.2}", self.title)?;
            }
        }
        Ok(())
    }

    fn x(&self, seconds: f64) -> f64 {
        let Frame { from_s, to_s, .. } = self.frame;
        LEFT + (RIGHT - LEFT) * ((seconds - from_s) / (to_s - from_s)).clamp(0.0, 1.0)
    }

    fn y(&self, value: f64) -> f64 {
        let (low, high) = (self.ticks[0], self.ticks[self.ticks.len() - 1]);
        let height = match self.shape {
            Shape::LogLines => (value / low).ln() / (high / low).ln(),
            Shape::Lines | Shape::Stacked => value / high,
        };
        BOTTOM - (BOTTOM - TOP) * height.clamp(0.0, 1.0)
    }

    fn shade(&self, f: &mut Formatter<'_>, class: &str, from_s: f64, to_s: f64) -> fmt::Result {
        let (x, width, height) = (self.x(from_s), self.x(to_s) - self.x(from_s), BOTTOM - TOP);
        write!(
            f,
            r#"<rect class="{class}" x="{x:.1}" y="{TOP}" width="{width:.1}" height="{height}"/>"#
        )
    }

    fn axes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Frame { from_s, to_s, .. } = *self.frame;
        if from_s < 0.0 {
            self.shade(f, "warm", from_s, 0.0)?;
            write!(f, r#"<text x="{LEFT}" y="{}">warm-up</text>"#, TOP - 8.0)?;
        }
        for &tick in &self.ticks {
            let (y, label) = (self.y(tick), abbreviate(tick));
            write!(f, r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#)?;
            write!(f, r#"<text class="y" x="{}" y="{:.1}">{label}</text>"#, LEFT - 8.0, y + 4.0)?;
        }
        let step = round_step((to_s - from_s) / 12.0);
        for tick in (from_s / step).ceil() as i64..=(to_s / step).floor() as i64 {
            let seconds = tick as f64 * step;
            let (x, label) = (self.x(seconds), (seconds * 10.0).round() / 10.0);
            write!(f, r#"<path class="grid" d="M{x:.1} {BOTTOM}v5"/>"#)?;
            write!(f, r#"<text class="x" x="{x:.1}" y="{}">{label} s</text>"#, BOTTOM + 18.0)?;
        }
        Ok(())
    }

    fn faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for Band { from_s, to_s, number } in &self.frame.bands {
            let (x, y) = (self.x(*from_s), TOP - 12.0);
            self.shade(f, "band", *from_s, *to_s)?;
            write!(f, r#"<path class="onset" d="M{x:.1} {y}V{BOTTOM}"/>"#)?;
            write!(f, r#"<circle class="pin" cx="{x:.1}" cy="{y}" r="8"/>"#)?;
            write!(f, r#"<text class="pin" x="{x:.1}" y="{}">{number}</text>"#, y + 3.5)?;
        }
        Ok(())
    }

    fn curve(&self, f: &mut Formatter<'_>, colour: usize, series: &Series) -> fmt::Result {
        let class = if self.shape == Shape::Stacked { "area" } else { "line" };
        write!(f, r#"<path class="{class} c{colour}" d=""#)?;
        for run in series.points.split(|point| point.1.is_nan()).filter(|run| !run.is_empty()) {
            let (first_x, first_y) = (self.x(run[0].0), self.y(run[0].1));
            write!(f, "M{first_x:.1} {first_y:.1}")?;
            // Starting again with the first point makes a dot of a run of one.
            for &(seconds, value) in run {
                write!(f, "L{:.1} {:.1}", self.x(seconds), self.y(value))?;
            }
            if self.shape == Shape::Stacked {
                write!(f, "V{BOTTOM}H{first_x:.1}Z")?;
            }
        }
        write!(f, r#""/>"#)
    }
}

impl Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "<figure><figcaption><b>{}</b><i>{}</i>", self.title, self.unit)?;
        for (index, series) in self.series.iter().enumerate() {
            write!(
                f,
                r#"<span class="key c{}">{}</span>"#,
                index % COLOURS,
                Escaped(&series.name)
            )?;
        }
        write!(f, r#"</figcaption><svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img">"#)?;
        self.axes(f)?;
        self.faults(f)?;
        // Last first, so that each layer of a stack covers the lower part of the one above it.
        for (index, series) in self.series.iter().enumerate().rev() {
            self.curve(f, index % COLOURS, series)?;
        }
        writeln!(f, "</svg></figure>")
    }
}

/// The least of 1, 2 and 5 times a power of ten that is no less than `least`.
fn round_step(least: f64) -> f64 {
    let power = 10f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0]
        .map(|n| n * power)
        .into_iter()
        .find(|&step| step >= least)
        .unwrap_or(10.0 * power)
}

fn even_ticks(most: f64) -> Vec<f64> {
    let step = round_step(most / 5.0);
    (0..=(most / step).ceil() as u32).map(|tick| f64::from(tick) * step).collect()
}

/// 1, 3, 10, 30 and so on, from just below `least` to just above `most`.
fn log_ticks(least: f64, most: f64) -> Vec<f64> {
    let exponents = least.log10().floor() as i32 - 1..=most.log10().ceil() as i32 + 1;
    let ticks: Vec<f64> = exponents.flat_map(|n| [1.0, 3.0].map(|m| m * 10f64.powi(n))).collect();
    let first = ticks.partition_point(|&tick| tick <= least) - 1;
    ticks[first..=ticks.partition_point(|&tick| tick <= most)].to_vec()
}

fn abbreviate(tick: f64) -> String {
    let (value, suffix) = if tick >= 1000.0 { (tick / 1000.0, "k") } else { (tick, "") };
    format!("{}{suffix}", (value * 1e6).round() / 1e6)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_infinities_and_zeros_never_reach_the_drawing() {
        let frame = Frame { from_s: -1.0, to_s: 4.0, bands: Vec::new() };
        for values in [vec![], vec![0.0], vec![3.0, f64::NAN, f64::INFINITY, 0.0]] {
            for shape in [Shape::Lines, Shape::LogLines, Shape::Stacked] {
                let points = (0..).map(f64::from).zip(values.clone()).collect();
                let series = vec![Series { name: "p99".into(), points }];
                let svg = Chart::new(&frame, "Waits", "ms", shape, series).to_string();
                assert!(!svg.contains("NaN") && !svg.contains("inf"), "{svg}");
            }
        }
    }
}
