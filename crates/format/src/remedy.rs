//! What an operator should do about an object that is damaged or missing.
//!
//! A backup is a fleet of its own. Only its layers and its `policy` can always stand in for the original's: its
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
             copy it from a backup, and start them again"
        }
        keys::POLICY | keys::RULES => "See \"A lost policy\" in docs/bucket.md",
        keys::DATABASES | keys::CREATION_MARKERS => {
            "Do not put a backup's or an older copy in its place. If the database still answers \
             queries, nothing is lost, and its owner writes a lost record again. Otherwise export \
             the database from a backup, and import that"
        }
        keys::LAYERS => {
            "Restore that object from a backup or the bucket's versions. If neither has it, export \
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
