//! Judges a report's figures by the workload's `[expect]`.

use std::collections::BTreeMap;

use super::figures::{Figure, Figures};
use crate::workload::Mark;

pub struct Judgement {
    pub field: String,
    pub mark: Mark,
    pub figure: Figure,
}

pub fn judge(expect: &BTreeMap<String, Mark>, figures: &Figures) -> Vec<Judgement> {
    let judge = |(field, &mark): (&String, &Mark)| Judgement {
        field: field.clone(),
        mark,
        figure: figures.get(field),
    };
    expect.iter().map(judge).collect()
}

impl Judgement {
    /// A figure that could not be measured meets no mark.
    pub fn is_met(&self) -> bool {
        let Figure(value) = self.figure;
        self.mark.min.is_none_or(|min| value >= min) && self.mark.max.is_none_or(|max| value <= max)
    }

    pub fn bounds(&self) -> String {
        let bounds = [("min", self.mark.min), ("max", self.mark.max)].into_iter();
        let given = bounds.filter_map(|(name, bound)| Some(format!("{name} {}", Figure(bound?))));
        given.collect::<Vec<_>>().join(", ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_met(value: f64, min: Option<f64>, max: Option<f64>) -> bool {
        Judgement { field: String::new(), mark: Mark { min, max }, figure: Figure(value) }.is_met()
    }

    #[test]
    fn bounds_are_inclusive() {
        assert!(is_met(5.0, Some(5.0), Some(5.0)));
        assert!(!is_met(5.1, None, Some(5.0)));
        assert!(!is_met(4.9, Some(5.0), None));
    }

    #[test]
    fn an_infinite_wait_and_a_missing_figure_miss_their_marks() {
        assert!(!is_met(f64::INFINITY, None, Some(1e12)));
        assert!(!is_met(f64::NAN, None, Some(1.0)));
        assert!(!is_met(f64::NAN, Some(1.0), None));
    }
}
