//! A report's numbers, by name.

use std::fmt;

use serde::{Serialize, Serializer};

/// NaN if there was nothing to measure; infinite if it is the wait of an unanswered request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Figure(pub f64);

/// In the order in which they were added.
#[derive(Debug, Default)]
pub struct Figures(Vec<(String, Figure)>);

impl Figures {
    pub fn add(&mut self, name: impl Into<String>, value: f64) {
        self.0.push((name.into(), Figure(value)));
    }

    pub fn get(&self, name: &str) -> Figure {
        self.iter().find(|(known, _)| *known == name).map_or(Figure(f64::NAN), |(_, figure)| figure)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, Figure)> {
        self.0.iter().map(|(name, figure)| (name.as_str(), *figure))
    }
}

impl Figure {
    pub fn is_measured(self) -> bool {
        !self.0.is_nan()
    }
}

/// JSON has no infinity. The largest number there is still fails every `max` in any reader, as
/// `null` or a string might not.
impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            value if value.is_nan() => serializer.serialize_none(),
            value if value.is_infinite() => serializer.serialize_f64(f64::MAX),
            value if value.fract() == 0.0 => serializer.serialize_i64(value as i64),
            value => serializer.serialize_f64((value * 1e6).round() / 1e6),
        }
    }
}

/// To at least three digits.
impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match self.0 {
            value if value.is_nan() => "n/a".to_owned(),
            value if value.is_infinite() => "inf".to_owned(),
            value if value.fract() == 0.0 => value.to_string(),
            value => {
                let decimals = (2.0 - value.abs().log10().floor()).clamp(0.0, 6.0) as usize;
                format!("{value:.decimals$}")
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_infinite_wait_is_still_a_huge_number_after_a_trip_through_json() {
        let json =
            serde_json::to_string(&[f64::INFINITY, f64::NAN, 3.0, 0.25].map(Figure)).unwrap();
        let read: Vec<Option<f64>> = serde_json::from_str(&json).unwrap();
        assert!(read[0].unwrap() > 1e300);
        assert_eq!(read[1..], [None, Some(3.0), Some(0.25)]);
    }
}
