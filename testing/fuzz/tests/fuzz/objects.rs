//! A node that starts on a bucket with one bad object, takes over, serves, checkpoints and sweeps.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use roost_format::bundle::{self, Index, Label};
use roost_format::{FleetRecord, Stored, TermRecord, keys};
use roost_fuzz::bytes::mutate;
use roost_fuzz::rig::{Objects, Rig, request, rows};
use roost_fuzz::{Dice, forge, fuzz};
use roost_layout as layout;
use roost_node::Failure;
use serde_json::{Value, json};

use crate::specimen::{
    FIRST_WRITE, NAMES, READ, SPECIMEN, any, any_layer, any_specimen, secrets_in,
};

const COST: u64 = 100;
/// In proportion to how much reads them.
const KINDS: [&str; 12] = [
    layout::FLEET,
    layout::TERMS,
    layout::TERMS,
    layout::TERMS,
    layout::LOG,
    layout::LOG,
    layout::PACKS,
    layout::PACKS,
    layout::RECORDS,
    layout::RECORDS,
    layout::RECORDS,
    layout::LAYERS,
];

/// What one database answered. `None` is a failure of any kind.
#[derive(Debug)]
struct Answers {
    contents: Option<Value>,
    repeat: Option<Value>,
    contents_after_a_sleep: Option<Value>,
}

fn use_everything(dice: &mut Dice, objects: Objects) -> Vec<Answers> {
    Rig::run(dice.random(), objects, async |rig| {
        let Ok(node) = rig.start("n0").await else { return Vec::new() };
        let use_one = async |name: &str| {
            let contents = rows(&node, name, READ).await;
            let repeat = rows(&node, name, FIRST_WRITE).await;
            // Large enough to make a layer, which absorbs the one beneath it.
            rows(&node, name, "CREATE TABLE more AS SELECT randomblob(250000)").await;
            rig.sleep_s(45).await;
            Answers { contents, repeat, contents_after_a_sleep: rows(&node, name, READ).await }
        };
        futures::future::join_all(NAMES.map(&use_one)).await
    })
}

#[test]
fn an_intact_bucket_gives_every_answer() {
    fuzz(COST * 50, |dice| {
        let specimen = any_specimen(dice);
        let objects = specimen.buckets.choose(dice).unwrap().clone();
        let answers = use_everything(dice, objects);
        assert_eq!(answers.len(), NAMES.len());
        for (answers, right) in answers.into_iter().zip(&specimen.contents) {
            assert_eq!(answers.contents.as_ref(), Some(right));
            assert_eq!(answers.contents_after_a_sleep.as_ref(), Some(right));
            assert_eq!(answers.repeat, Some(first_reply()));
        }
    });
}

fn first_reply() -> Value {
    json!([[{"type": "integer", "value": "1"}]])
}

#[test]
fn a_damaged_or_misplaced_object_never_gives_a_wrong_answer() {
    fuzz(COST, |dice| {
        let specimen = any_specimen(dice);
        let (original, kind) =
            (specimen.buckets.choose(dice).unwrap(), KINDS.choose(dice).unwrap());
        let ((key, stored), (_, another)) = (any(dice, original, kind), any(dice, original, kind));
        // Every seal has the same bytes, so one is at home in any slot.
        let misplace = dice.random_bool(0.2) && *another != bundle::seal();
        let damaged = if misplace { another.clone() } else { mutate(dice, stored).into() };
        let mut objects = original.clone();
        objects.insert(key.clone(), damaged);

        for (answers, right) in use_everything(dice, objects).into_iter().zip(&specimen.contents) {
            let mut contents = answers.contents.iter().chain(&answers.contents_after_a_sleep);
            assert!(contents.all(|found| found == right), "{key}");
            assert!(answers.repeat.is_none_or(|reply| reply == first_reply()), "{key}");
        }
    });
}

#[test]
fn another_terms_record_is_called_damage_and_not_read_over_and_over() {
    let mut objects = SPECIMEN.buckets[1].clone();
    let mut records = objects.iter_mut().filter(|(key, _)| layout::selects(layout::TERMS, key));
    std::mem::swap(records.next().unwrap().1, records.next().unwrap().1);
    let answer = Rig::run(3, objects, async |rig| {
        let node = rig.start("n0").await.unwrap();
        node.request(request("small-awake", r#"{"requests":[]}"#)).await
    });
    assert!(matches!(answer, Err(Failure::Damaged(_))), "{answer:?}");
}

#[test]
fn a_forged_object_never_harms_the_node() {
    fuzz(COST / 2, |dice| {
        let mut objects = any_specimen(dice).buckets.choose(dice).unwrap().clone();
        forge_one(dice, &mut objects);
        use_everything(dice, objects);
    });
}

fn forge_one(dice: &mut Dice, objects: &mut Objects) {
    let kind = *KINDS.choose(dice).unwrap();
    let (key, stored) = any(dice, objects, kind);
    let (mut key, stored) = (key.clone(), stored.clone());
    let forged = match kind {
        layout::FLEET => forge::record::<FleetRecord>(dice, &stored),
        layout::TERMS => forge::record::<TermRecord>(dice, &stored),
        layout::RECORDS => forge::database(dice, &stored),
        layout::LOG => forge::bundle(dice, &stored, &secrets_in(objects)),
        layout::PACKS => {
            let forged = forge::bundle(dice, &stored, &secrets_in(objects));
            refer_to_pack(objects, &stored, &forged);
            forged
        }
        _ => {
            let (mut record, layer, layer_key) = any_layer(dice, objects);
            let (layer, forged) = forge::layer(dice, &layer, &objects[&layer_key]);
            (record.layers[0], key) = (layer, layer_key);
            objects.insert(keys::database(&record.name), record.encode());
            forged
        }
    };
    objects.insert(key, forged);
}

/// Makes its term's record agree with a pack's forged index.
fn refer_to_pack(objects: &mut Objects, original: &[u8], forged: &[u8]) {
    let Label::Pack(id) = Index::decode(original).unwrap().label else { panic!("not a pack") };
    let mut term = TermRecord::decode(&objects[&keys::term(id.term)]).unwrap();
    for pack in term.packs.iter_mut().filter(|pack| pack.id == id) {
        pack.head_bytes = bundle::head_bytes(forged).unwrap();
    }
    objects.insert(keys::term(id.term), term.encode());
}

#[test]
fn a_run_that_claims_gigabytes_takes_no_memory() {
    let mut objects = SPECIMEN.buckets[1].clone();
    for (key, stored) in
        SPECIMEN.buckets[1].iter().filter(|(key, _)| layout::selects(layout::PACKS, key))
    {
        let Index { label, witnessed, runs, .. } = Index::decode(stored).unwrap();
        let mut runs: Vec<Value> = runs.iter().map(|(run, _)| json!(run)).collect();
        runs.last_mut().unwrap()["bytes"] = json!(1u64 << 37);
        let index =
            forge::BundleIndex(label, witnessed, 0, serde_json::from_value(runs.into()).unwrap());
        let forged = forge::with_index(stored, &index.encode());
        refer_to_pack(&mut objects, stored, &forged);
        objects.insert(key.clone(), forged);
    }
    use_everything(&mut Dice::seed_from_u64(0), objects);
}
