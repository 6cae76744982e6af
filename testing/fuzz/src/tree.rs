//! Changes to one field of a structure, private ones included, by way of its JSON.

use rand::RngExt;
use rand::seq::IteratorRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::Dice;
use crate::bytes::{self, awkward_number};

const ATTEMPTS_MAX: usize = 200;

/// A value of the same type that differs in some field, unless it has none to change, as a seal has not.
pub fn mutate_fields<T: Serialize + DeserializeOwned>(dice: &mut Dice, value: &T) -> T {
    let original = serde_json::to_value(value).expect("it is plain data");
    for _ in 0..ATTEMPTS_MAX {
        let mut tree = original.clone();
        mutate(dice, &mut tree);
        if let Some(changed) = T::deserialize(&tree).ok().filter(|_| tree != original) {
            return changed;
        }
    }
    T::deserialize(&original).expect("it was made from one")
}

/// Goes down a level at a time, so that a short field is as likely to be chosen as a long list.
pub fn mutate(dice: &mut Dice, tree: &mut Value) {
    let child = match &mut *tree {
        Value::Object(fields) if dice.random_bool(0.93) => fields.values_mut().choose(dice),
        Value::Array(items) if dice.random_bool(0.7) => items.iter_mut().choose(dice),
        _ => None,
    };
    match child {
        Some(child) => mutate(dice, child),
        None => replace(dice, tree),
    }
}

fn replace(dice: &mut Dice, tree: &mut Value) {
    let keeps_its_type = dice.random_bool(0.85);
    match tree {
        Value::Bool(flag) if keeps_its_type => *flag = !*flag,
        Value::Number(number) if keeps_its_type => {
            *tree = awkward_number(dice, number.as_u64().unwrap_or(0)).into();
        }
        Value::String(text) if keeps_its_type => {
            *text = String::from_utf8_lossy(&bytes::mutate(dice, text.as_bytes())).into_owned();
        }
        Value::Array(items) if keeps_its_type && !items.is_empty() => {
            let [a, b] = [(); 2].map(|()| dice.random_range(0..items.len()));
            match dice.random_range(0..4) {
                0 => items.truncate(a),
                1 => drop(items.remove(a)),
                2 => items.insert(a, items[b].clone()),
                _ => items.swap(a, b),
            }
        }
        Value::Object(fields) if keeps_its_type => {
            let doomed = fields.keys().choose(dice).cloned();
            fields.retain(|key, _| Some(key) != doomed.as_ref());
        }
        _ => {
            let others = [json!(null), json!(0), json!(-1), json!(1e308), json!(""), json!([tree])];
            *tree = others.into_iter().choose(dice).expect("there are some");
        }
    }
}
