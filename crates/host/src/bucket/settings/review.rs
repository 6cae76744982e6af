//! What the store's settings and replies, taken together, mean for a fleet.

use http::HeaderMap;
use serde::Serialize;

use super::lifecycle::{Effect, Lifecycle};
use super::{Known, Spellings, UnsafeDefault};

pub(super) struct Settings {
    pub lifecycle: Known<Lifecycle>,
    pub versioning: Known<bool>,
    pub object_lock: Known<bool>,
    /// Google's, which is on by default. No other store is asked.
    pub soft_delete: Known<bool>,
}

/// What the store said about one object.
pub(super) struct Sample {
    pub key: String,
    pub headers: HeaderMap,
}

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Grade {
    Ok,
    /// No data is at risk, but it costs time or money.
    Warning,
    Unknown,
    Failed,
}

#[derive(Clone, Debug)]
pub struct Finding {
    pub grade: Grade,
    pub detail: String,
}

#[derive(Debug)]
pub struct Review {
    pub lifecycle: Finding,
    pub versioning: Finding,
    pub object_lock: Finding,
    pub unsafe_default: Option<UnsafeDefault>,
}

impl Review {
    pub(super) fn of(
        settings: &Settings,
        samples: &[Sample],
        prefix: &str,
        roots: &[&str],
        spellings: Spellings,
    ) -> Self {
        Self {
            lifecycle: match &settings.lifecycle {
                Ok(lifecycle) => known_rules(lifecycle, samples, prefix, roots, spellings),
                Err(why) => unknown_rules(why, samples, roots),
            },
            versioning: versioning(settings, samples, prefix),
            object_lock: object_lock(settings, samples),
            unsafe_default: None,
        }
    }

    /// For a bucket that could not be asked at all.
    pub fn unknown(why: &str) -> Self {
        let it = Grade::Unknown.because(format!("could not be read: {why}"));
        Self {
            lifecycle: it.clone(),
            versioning: it.clone(),
            object_lock: it,
            unsafe_default: None,
        }
    }

    pub fn findings(self) -> impl Iterator<Item = (&'static str, Finding)> {
        let settings = [
            ("lifecycle rules", self.lifecycle),
            ("versioning", self.versioning),
            ("object lock", self.object_lock),
        ];
        settings.into_iter()
    }
}

impl Grade {
    pub fn because(self, detail: impl Into<String>) -> Finding {
        Finding { grade: self, detail: detail.into() }
    }
}

fn known_rules(
    lifecycle: &Lifecycle,
    samples: &[Sample],
    prefix: &str,
    roots: &[&str],
    spellings: Spellings,
) -> Finding {
    let rules = &lifecycle.rules;
    let from_rules = rules.iter().filter_map(|rule| {
        let reaches = |stored: &String| rule.reaches(&format!("{prefix}{stored}"));
        let reached = roots.iter().filter(|root| spellings(root).iter().any(reaches));
        let objects = match reached.copied().collect::<Vec<_>>() {
            none if none.is_empty() => return None,
            all if all.len() == roots.len() => "the fleet's objects".into(),
            some => format!("the fleet's objects under {}", some.join(", ")),
        };
        let name = rule.name();
        Some(match rule.effect()? {
            Effect::Deletes => {
                Grade::Failed.because(format!("{name} deletes {objects}, which loses data"))
            }
            Effect::Archives(class) => Grade::Failed.because(format!(
                "{name} moves {objects} to {class}, where nodes cannot read them"
            )),
            Effect::Moves(class) => Grade::Warning
                .because(format!("{name} moves {objects} to {class}, where reads may cost more")),
        })
    });
    // A rule that explains an expiry has been judged above. It may be one for scratch objects alone.
    let is_explained = |sample: &Sample| {
        let key = format!("{prefix}{}", sample.key);
        rules.iter().any(|rule| rule.effect() == Some(Effect::Deletes) && rule.reaches(&key))
    };
    let from_replies = samples.iter().filter(|it| !is_explained(it)).filter_map(Sample::expiry);
    (from_replies.chain(from_rules).max_by_key(|finding| finding.grade))
        .unwrap_or_else(|| Grade::Ok.because("none deletes or moves the fleet's objects"))
}

fn unknown_rules(why: &str, samples: &[Sample], roots: &[&str]) -> Finding {
    let under =
        |root: &str| samples.iter().filter(|it| it.key.starts_with(root)).collect::<Vec<_>>();
    let ours: Vec<_> = roots.iter().flat_map(|root| under(root)).collect();
    // A scratch object speaks for the fleet's only if none of those was seen.
    let witnesses = if ours.is_empty() { samples.iter().collect() } else { ours };
    witnesses.into_iter().find_map(Sample::expiry).unwrap_or_else(|| {
        let seen: Vec<_> = roots.iter().copied().filter(|root| !under(root).is_empty()).collect();
        let replies = match seen.join(", ") {
            none if none.is_empty() => String::new(),
            seen => format!(
                " One object under each of {seen} shows no expiry, but not every rule or store would show one."
            ),
        };
        Grade::Unknown.because(format!(
            "could not be read: {why}.{replies} Make sure that none deletes or archives the fleet's objects"
        ))
    })
}

fn versioning(settings: &Settings, samples: &[Sample], prefix: &str) -> Finding {
    let mut rules = settings.lifecycle.iter().flat_map(|lifecycle| &lifecycle.rules);
    match (&settings.versioning, samples.iter().any(Sample::is_versioned)) {
        _ if settings.soft_delete == Ok(true) => Grade::Failed.because(
            "soft delete is on, so every segment that a log overwrites is kept and billed for a week or more, as is deleted data. Turn it off: gcloud storage buckets update gs://NAME --clear-soft-delete",
        ),
        (Ok(true), _) | (_, true) if rules.any(|rule| rule.clears_old_versions(prefix)) => {
            Grade::Warning.because("is on, so a day of everything that the fleet writes is billed")
        }
        (Ok(true), _) | (_, true) => Grade::Failed.because(
            "is on, and no rule is known to expire old versions after a day: the bucket would grow without end, and keep deleted data",
        ),
        (_, false) if let Err(why) = &settings.soft_delete => Grade::Unknown.because(format!(
            "soft delete could not be read: {why}. It is on by default, and would keep every segment for a week"
        )),
        (Ok(false), false) => Grade::Ok.because("is off"),
        (Err(why), false) => {
            Grade::Unknown.because(format!("could not be read: {why}. No reply names a version"))
        }
    }
}

fn object_lock(settings: &Settings, samples: &[Sample]) -> Finding {
    match (&settings.object_lock, samples.iter().any(Sample::is_locked)) {
        (Ok(true), _) | (_, true) => {
            Grade::Failed.because("is on, so what the fleet replaces or deletes cannot be removed")
        }
        (Ok(false), false) => Grade::Ok.because("is off"),
        (Err(why), false) => {
            Grade::Unknown.because(format!("could not be read: {why}. No reply shows a lock"))
        }
    }
}

impl Sample {
    fn expiry(&self) -> Option<Finding> {
        let when = self.any_of(&["x-amz-expiration", "x-goog-expiration", "x-ms-expiry-time"])?;
        // S3 Express says this of every object.
        (when != "NotImplemented").then_some(())?;
        let key = &self.key;
        Some(
            Grade::Failed
                .because(format!("the store will delete {key} ({when}), and so loses data")),
        )
    }

    /// S3 calls a version "null" while versioning is suspended.
    pub fn is_versioned(&self) -> bool {
        self.any_of(&["x-amz-version-id", "x-ms-version-id"]).is_some_and(|id| id != "null")
    }

    fn is_locked(&self) -> bool {
        let retention = self.any_of(&[
            "x-amz-object-lock-mode",
            "x-amz-object-lock-retain-until-date",
            "x-goog-object-lock-mode",
            "x-ms-immutability-policy-until-date",
        ]);
        let hold = self.any_of(&["x-amz-object-lock-legal-hold", "x-ms-legal-hold"]);
        retention.is_some() || matches!(hold, Some("ON" | "true"))
    }

    fn any_of(&self, names: &[&str]) -> Option<&str> {
        let mut values = names.iter().filter_map(|name| self.headers.get(*name)?.to_str().ok());
        values.find(|value| !value.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn review(rules: &str, versioning: bool, header: Option<(&'static str, &str)>) -> [Grade; 3] {
        let xml = format!("<LifecycleConfiguration>{rules}</LifecycleConfiguration>");
        let lifecycle = Ok(quick_xml::de::from_str(&xml).unwrap());
        let settings = Settings {
            lifecycle,
            versioning: Ok(versioning),
            object_lock: Ok(false),
            soft_delete: Ok(false),
        };
        let header = header.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        let samples = [Sample { key: "probes/1".into(), headers: header.into_iter().collect() }];
        let review = Review::of(&settings, &samples, "roost/", &["log/"], |root| {
            vec![root.into(), format!("3f/{root}")]
        });
        Vec::from_iter(review.findings().map(|(_, it)| it.grade)).try_into().unwrap()
    }

    #[test]
    fn a_reply_counts_even_where_the_settings_show_nothing() {
        use Grade::{Failed, Ok};
        for (header, grades) in [
            (("x-amz-expiration", "expiry-date=\"soon\""), [Failed, Ok, Ok]),
            (("x-amz-expiration", "NotImplemented"), [Ok, Ok, Ok]),
            (("x-goog-expiration", "soon"), [Failed, Ok, Ok]),
            (("x-amz-version-id", "3"), [Ok, Failed, Ok]),
            (("x-amz-version-id", "null"), [Ok, Ok, Ok]),
            (("x-ms-version-id", "3"), [Ok, Failed, Ok]),
            (("x-amz-object-lock-mode", "COMPLIANCE"), [Ok, Ok, Failed]),
            (("x-amz-object-lock-legal-hold", "ON"), [Ok, Ok, Failed]),
            (("x-amz-object-lock-legal-hold", "OFF"), [Ok, Ok, Ok]),
        ] {
            assert_eq!(review("", false, Some(header)), grades, "{header:?}");
        }
    }

    #[test]
    fn versioning_is_tolerated_only_if_all_old_versions_go_after_a_day() {
        let grade = |prefix, days| {
            let expiration = format!(
                "<NoncurrentVersionExpiration><NoncurrentDays>{days}</NoncurrentDays></NoncurrentVersionExpiration>"
            );
            review(&format!("<Rule><Prefix>{prefix}</Prefix>{expiration}</Rule>"), true, None)[1]
        };
        assert_eq!(grade("roost/", 1), Grade::Warning);
        assert_eq!(grade("roost/", 90), Grade::Failed);
        assert_eq!(grade("roost/log/", 1), Grade::Failed);
    }
}
