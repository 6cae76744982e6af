//! What an operator should do about an object that is damaged or missing.
//!
//! A backup restores to a fleet of its own. Only its layers and its `policy` can always stand in for the original's: its
//! records have other epochs and no forks, its markers are empty, and its `fleet` and `settings` keep the fleets apart.

use crate::{Damage, keys};

/// `None` if the damage's own description says all that there is to say.
pub fn remedy(key: &str, damage: Damage) -> Option<&'static str> {
    use Damage::{Checksum, FromABackup, Malformed, Misplaced, Missing, Older};
    if !matches!(damage, Checksum | FromABackup | Malformed | Misplaced | Missing | Older) {
        return None;
    }
    Some(match key.split_inclusive('/').next()? {
        keys::SETTINGS => {
            "Running nodes write it again. If none is running, delete it, and give `roost fleet set` \
             all three settings again"
        }
        keys::FLEET => {
            "Put back its last version, if the bucket keeps versions. Otherwise stop every node, \
             take it from a backup with `roost backup get`, and start them again"
        }
        keys::INCARNATION => "Stop every node, and run `roost fleet adopt --keep-tokens`",
        keys::POLICY | keys::RULES => "See \"A lost policy\" in docs/bucket.md",
        keys::DATABASES | keys::CREATION_MARKERS => {
            "Do not put a backup's or an older copy in its place. If the database still answers \
             queries, nothing is lost, and its owner writes a lost record again. Otherwise export \
             the database from a backup, and import that"
        }
        keys::CATALOGUE => {
            "No database depends on it, but none can be listed, or created in its part. Run `roost \
             verify`, and then `roost upgrade`, which makes that part anew from the records and the feed"
        }
        keys::INDEX => {
            "No database depends on it. Run `roost upgrade`, which makes the index anew from the \
             records. Whoever follows the changes must then take a new cursor"
        }
        keys::LAYERS => {
            "Restore that object from a backup, with `roost backup get`, or from the bucket's versions. If neither has it, export \
             the database from a backup, and import that"
        }
        _ => "A backup has no such object. See \"Damage\" in docs/bucket.md",
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_layer_is_simply_taken_from_a_backup() {
        let advice = |key| remedy(key, Damage::Missing).unwrap();
        for &root in keys::ROOTS {
            assert_eq!(advice(root).contains("that object from a backup"), root == keys::LAYERS);
        }
        assert!(advice(keys::FLEET).contains("stop every node"));
    }
}
