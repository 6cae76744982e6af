//! Lifecycle rules, in S3's XML or Google's, and what each would do to a fleet's objects.
//!
//! A condition that is not understood, such as one on size, age or suffix, is taken to hold for some
//! objects and not for all: a fleet has objects of every kind, and some grow old. So a harmful rule with such a
//! condition does harm, and a helpful one does not help.

use serde::Deserialize;
use serde::de::IgnoredAny;

/// The classes of S3 whose objects can be read without being restored first.
const ONLINE_CLASSES: [&str; 5] =
    ["STANDARD", "STANDARD_IA", "ONEZONE_IA", "GLACIER_IR", "INTELLIGENT_TIERING"];

#[derive(Debug, Default, Deserialize)]
pub(super) struct Lifecycle {
    #[serde(default, rename = "Rule")]
    pub rules: Vec<Rule>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(super) struct Rule {
    #[serde(rename = "ID")]
    id: String,
    status: String,
    /// The older way to say `Filter.Prefix`.
    prefix: String,
    filter: Filter,
    expiration: Option<Expiration>,
    transition: Vec<Transition>,
    noncurrent_version_expiration: Option<NoncurrentExpiration>,
    /// Google's rules have only this and the next.
    action: GoogleAction,
    condition: GoogleCondition,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Filter {
    prefix: String,
    tag: Vec<Tag>,
    object_size_greater_than: u64,
    object_size_less_than: u64,
    and: Option<Box<Filter>>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Tag {
    key: String,
}

/// With neither field, it only removes delete markers.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Expiration {
    days: Option<IgnoredAny>,
    date: Option<IgnoredAny>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Transition {
    storage_class: String,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct NoncurrentExpiration {
    noncurrent_days: u32,
    newer_noncurrent_versions: u32,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct GoogleAction {
    delete: Option<IgnoredAny>,
    set_storage_class: Option<String>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct GoogleCondition {
    matches_prefix: Vec<String>,
    is_live: Option<bool>,
    number_of_newer_versions: u32,
    days_since_noncurrent_time: Option<u32>,
    noncurrent_time_before: Option<IgnoredAny>,
    /// In days since the object was written.
    age: u32,
    /// Every other condition.
    #[serde(rename = "$value")]
    others: Vec<OtherCondition>,
}

#[derive(Debug, Deserialize)]
enum OtherCondition {
    #[serde(other)]
    Any,
}

/// What a rule does to the current version of an object.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Effect<'a> {
    Deletes,
    /// Moves it to a class that cannot be read at once, or to one that we do not know.
    Archives(&'a str),
    /// Moves it to a class that can.
    Moves(&'a str),
}

impl Rule {
    pub fn name(&self) -> String {
        if self.id.is_empty() { "a rule".into() } else { format!("the rule {:?}", self.id) }
    }

    /// The worst of them, if it has several.
    pub fn effect(&self) -> Option<Effect<'_>> {
        if self.condition.is_only_for_old_versions() {
            return None;
        }
        let expires = self.expiration.as_ref().is_some_and(|e| e.days.or(e.date).is_some());
        if expires || self.action.delete.is_some() {
            return Some(Effect::Deletes);
        }
        let mut classes = self.transition.iter().map(|to| to.storage_class.as_str());
        match classes.clone().find(|class| !ONLINE_CLASSES.contains(class)) {
            Some(class) => Some(Effect::Archives(class)),
            // Every one of Google's classes can be read at once.
            None => classes.next().or(self.action.set_storage_class.as_deref()).map(Effect::Moves),
        }
    }

    /// Whether it may apply to some key that begins with `start`.
    pub fn reaches(&self, start: &str) -> bool {
        self.prefixes().iter().any(|own| start.starts_with(own) || own.starts_with(start))
    }

    /// Whether it deletes every old version of every key that begins with `start`, after a day at most.
    pub fn clears_old_versions(&self, start: &str) -> bool {
        let on_s3 = self.noncurrent_version_expiration.as_ref().is_some_and(|expiration| {
            expiration.noncurrent_days <= 1 && expiration.newer_noncurrent_versions == 0
        });
        let on_google =
            self.action.delete.is_some() && self.condition.holds_a_day_after_replacement();
        let is_for_every_size = (self.filters())
            .all(|it| it.object_size_greater_than == 0 && it.object_size_less_than == 0);
        (on_s3 || on_google)
            && is_for_every_size
            && self.prefixes().iter().any(|own| start.starts_with(own))
    }

    /// None if it is disabled or asks for a tag, since Roost sets no tags.
    fn prefixes(&self) -> Vec<&str> {
        let mut tags = self.filters().flat_map(|filter| &filter.tag);
        if self.status == "Disabled" || tags.any(|tag| !tag.key.is_empty()) {
            return Vec::new();
        }
        if !self.condition.matches_prefix.is_empty() {
            return self.condition.matches_prefix.iter().map(String::as_str).collect();
        }
        let mut stated = self.filters().map(|filter| &filter.prefix);
        vec![stated.find(|prefix| !prefix.is_empty()).unwrap_or(&self.prefix)]
    }

    fn filters(&self) -> impl Iterator<Item = &Filter> {
        [&self.filter].into_iter().chain(self.filter.and.as_deref())
    }
}

impl GoogleCondition {
    /// For every old version under its prefixes. Google applies a rule only where all of its conditions hold.
    fn holds_a_day_after_replacement(&self) -> bool {
        self.days_since_noncurrent_time.is_some_and(|days| days <= 1)
            && self.number_of_newer_versions <= 1
            && self.age <= 1
            && self.is_live != Some(true)
            && self.noncurrent_time_before.is_none()
            && self.others.is_empty()
    }

    fn is_only_for_old_versions(&self) -> bool {
        self.is_live == Some(false)
            || self.number_of_newer_versions > 0
            || self.days_since_noncurrent_time.is_some()
            || self.noncurrent_time_before.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPIRE: &str = "<Expiration><Days>30</Days></Expiration>";

    fn rule(xml: &str) -> Rule {
        quick_xml::de::from_str(&format!("<Rule>{xml}</Rule>")).unwrap()
    }

    #[test]
    fn only_what_befalls_the_current_version_is_an_effect() {
        let to = |class| format!("<Transition><StorageClass>{class}</StorageClass></Transition>");
        let google = |action, condition| {
            format!("<Action>{action}</Action><Condition>{condition}</Condition>")
        };
        for (xml, effect) in [
            (EXPIRE.into(), Some(Effect::Deletes)),
            ("<Expiration><Date>2040-01-01</Date></Expiration>".into(), Some(Effect::Deletes)),
            (to("STANDARD_IA") + EXPIRE + &to("GLACIER"), Some(Effect::Deletes)),
            (to("STANDARD_IA") + &to("DEEP_ARCHIVE"), Some(Effect::Archives("DEEP_ARCHIVE"))),
            (to("GLACIER_IR"), Some(Effect::Moves("GLACIER_IR"))),
            ("<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>".into(), None),
            ("<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>".into(), None),
            ("<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>".into(), None),
            ("<NoncurrentVersionTransition><StorageClass>GLACIER</StorageClass></NoncurrentVersionTransition>".into(), None),
            (google("<Delete/>", "<Age>30</Age>"), Some(Effect::Deletes)),
            (google("<SetStorageClass>ARCHIVE</SetStorageClass>", ""), Some(Effect::Moves("ARCHIVE"))),
            (google("<Delete/>", "<IsLive>false</IsLive>"), None),
            (google("<Delete/>", "<NumberOfNewerVersions>2</NumberOfNewerVersions>"), None),
            (google("<AbortIncompleteMultipartUpload/>", "<Age>1</Age>"), None),
        ] {
            assert_eq!(rule(&xml).effect(), effect, "{xml}");
        }
    }

    #[test]
    fn a_google_rule_clears_old_versions_only_if_all_its_conditions_hold() {
        for (also, clears) in [
            ("", true),
            ("<IsLive>false</IsLive><Age>1</Age><MatchesPrefix>roost/</MatchesPrefix>", true),
            ("<IsLive>true</IsLive>", false),
            ("<Age>365</Age>", false),
            ("<MatchesSuffix>.tmp</MatchesSuffix>", false),
            ("<NoncurrentTimeBefore>2020-01-01</NoncurrentTimeBefore>", false),
            ("<CreatedBefore>2020-01-01</CreatedBefore><Age>0</Age><NotYetInvented/>", false),
        ] {
            let daily = "<DaysSinceNoncurrentTime>1</DaysSinceNoncurrentTime>";
            let xml = format!("<Action><Delete/></Action><Condition>{also}{daily}</Condition>");
            assert_eq!(rule(&xml).clears_old_versions("roost/log/"), clears, "{also}");
        }
    }

    #[test]
    fn a_rule_reaches_the_keys_above_and_below_its_prefix() {
        for (xml, reaches) in [
            ("", true),
            ("<Filter/><Prefix/>", true),
            ("<Prefix>ro</Prefix>", true),
            ("<Filter><Prefix>roost/log/0</Prefix></Filter>", true),
            ("<Filter><Prefix>roost/logs/</Prefix></Filter>", false),
            ("<Prefix>other/</Prefix>", false),
            ("<Filter><And><Prefix>other/</Prefix></And></Filter>", false),
            ("<Filter><ObjectSizeGreaterThan>1000000</ObjectSizeGreaterThan></Filter>", true),
            ("<Filter><Tag><Key>temporary</Key><Value>yes</Value></Tag></Filter>", false),
            ("<Filter><And><Prefix>roost/</Prefix><Tag><Key>a</Key></Tag></And></Filter>", false),
            ("<Filter><Tag><Key/><Value/></Tag></Filter>", true),
            ("<Status>Disabled</Status>", false),
            ("<Condition><MatchesPrefix>a/</MatchesPrefix></Condition>", false),
            (
                "<Condition><MatchesPrefix>a/</MatchesPrefix><MatchesPrefix>r</MatchesPrefix></Condition>",
                true,
            ),
        ] {
            assert_eq!(rule(xml).reaches("roost/log/"), reaches, "{xml}");
        }
    }
}
