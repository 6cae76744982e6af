//! libSQL's functions on [vectors](super::vector).
//!
//! `vector_top_k` is in `vector-search.patch`, since it runs a query of its own, and a guard may jump
//! out of that only through frames of C.

use roost_hrana::ValueRef;

use super::vector::{Element, Shape, Vector, encode, parse};
use super::{Fault, Function, Output, function, hold};
use crate::vfs::Call;

pub static FUNCTIONS: [Function; 11] = [
    function(c"vector", 1, |call| convert(call, Element::F32)),
    function(c"vector32", 1, |call| convert(call, Element::F32)),
    function(c"vector64", 1, |call| convert(call, Element::F64)),
    function(c"vector16", 1, |call| convert(call, Element::F16)),
    function(c"vectorb16", 1, |call| convert(call, Element::BF16)),
    function(c"vector8", 1, |call| convert(call, Element::F8)),
    function(c"vector1bit", 1, |call| convert(call, Element::Bit)),
    function(c"vector_extract", 1, extract),
    function(c"vector_distance_cos", 2, cosine_distance),
    function(c"vector_distance_l2", 2, euclidean_distance),
    function(c"libsql_vector_idx", -1, index_key),
];

/// What a call holds at most: two vectors, or one with its text, in buffers that may be half empty.
const BYTES_PER_DIMENSION: usize = 64;
/// The fuel for printing one number.
const WORK_TO_PRINT: usize = 100;

/// These tune libSQL's approximate index. An exact scan has no use for them.
const IGNORED_OPTIONS: [&str; 6] =
    ["type", "compress_neighbors", "max_neighbors", "alpha", "search_l", "insert_l"];

fn convert(call: &Call<'_>, element: Element) -> Result<Output, Fault> {
    Ok(Output::Blob(encode(&read(call, 0)?.values, element)?))
}

fn extract(call: &Call<'_>) -> Result<Output, Fault> {
    let vector = read_as(call, 0, Element::F32)?;
    call.spend(vector.values.len() * WORK_TO_PRINT)?;
    Ok(Output::Text(vector.to_text()))
}

/// It is NULL if either vector is all zeros. For bits it is the number that differ, as in libSQL.
fn cosine_distance(call: &Call<'_>) -> Result<Output, Fault> {
    let (mut a, mut b) = read_pair(call)?;
    if a.element == Element::Bit {
        return Ok(distance(sum(&a, &b, |a, b| f64::from(a != b))));
    }
    let ((a_squared, _), (b_squared, _)) = (squared_length(&mut a), squared_length(&mut b));
    let similarity = sum(&a, &b, |a, b| a * b) / (a_squared * b_squared).sqrt();
    Ok(distance(1.0 - similarity.clamp(-1.0, 1.0)))
}

fn euclidean_distance(call: &Call<'_>) -> Result<Output, Fault> {
    let (mut difference, b) = read_pair(call)?;
    difference.values.iter_mut().zip(b.values).for_each(|(a, b)| *a -= b);
    let (squared, divisor) = squared_length(&mut difference);
    Ok(distance(squared.sqrt() * divisor))
}

/// If the result could not be multiplied by another such without an overflow or an underflow, this first
/// divides the vector by its largest element. It also returns that divisor, or 1.
fn squared_length(vector: &mut Vector) -> (f64, f64) {
    let square = |vector: &Vector| sum(vector, vector, |a, b| a * b);
    let squared = square(vector);
    if (squared * squared).is_normal() {
        return (squared, 1.0);
    }
    let largest = vector.values.iter().map(|it| it.abs()).fold(0.0, f64::max);
    let divisor = largest.clamp(f64::MIN_POSITIVE, f64::MAX);
    vector.values.iter_mut().for_each(|it| *it /= divisor);
    (square(vector), divisor)
}

/// libSQL's distances are 32-bit floats. One that is too large or too small for that is left as it is.
fn distance(exact: f64) -> Output {
    let rounded = exact as f32;
    Output::Float(if rounded.is_normal() { rounded.into() } else { exact })
}

/// Several running totals let the compiler use vector instructions.
fn sum(a: &Vector, b: &Vector, term: impl Fn(f64, f64) -> f64) -> f64 {
    let ((a, a_rest), (b, b_rest)) = (a.values.as_chunks::<8>(), b.values.as_chunks::<8>());
    let totals = a.iter().zip(b).fold([0.0; 8], |totals, (a, b)| {
        std::array::from_fn(|lane| totals[lane] + term(a[lane], b[lane]))
    });
    totals.into_iter().chain(a_rest.iter().zip(b_rest).map(|(&a, &b)| term(a, b))).sum()
}

/// The key of a row in a vector index. It is always NULL, since a search reads the table and not the
/// index, but computing it checks the row's vector.
///
/// `vector-search.patch` gives the call in an index one more option, `column=` and that column's type.
fn index_key(call: &Call<'_>) -> Result<Output, Fault> {
    let mut column = None;
    for index in 1..call.arg_count() {
        let ValueRef::Text(option) = call.arg(index)? else {
            return Err(Fault::Invalid("an option must be a text, such as 'metric=l2'".into()));
        };
        let option = String::from_utf8_lossy(&option[..option.len().min(100)]).to_lowercase();
        match option.split_once('=') {
            Some(("metric", "cosine" | "cos" | "l2")) => {}
            Some((name, _)) if IGNORED_OPTIONS.contains(&name) => {}
            Some(("column", declared)) => column = Shape::of_column(declared),
            _ => return Err(format!("invalid vector index parameter '{option}'").into()),
        }
    }
    let Some(column) = column else {
        let why = "it must be the one key of an index, on a column with a type such as F32_BLOB(3)";
        return Err(Fault::Invalid(why.into()));
    };
    if call.arg(0)? != ValueRef::Null {
        check_alike(read_as(call, 0, column.element)?.shape(), column)?;
    }
    Ok(Output::Null)
}

/// A text takes the type of the other argument.
fn read_pair(call: &Call<'_>) -> Result<(Vector, Vector), Fault> {
    let first = usize::from(matches!(call.arg(0)?, ValueRef::Text(_)));
    let one = read_as(call, first, Element::F32)?;
    let other = read_as(call, 1 - first, one.element)?;
    let (a, b) = if first == 0 { (one, other) } else { (other, one) };
    check_alike(a.shape(), b.shape())?;
    Ok((a, b))
}

fn check_alike(a: Shape, b: Shape) -> Result<(), String> {
    if a.dimensions != b.dimensions {
        // These are libSQL's words, which Mastra parses.
        return Err(format!("dimensions are different: {} != {}", a.dimensions, b.dimensions));
    }
    if a == b { Ok(()) } else { Err(format!("types are different: {a} != {b}")) }
}

/// As [`read`], but a text is rounded to `element`. A scan often compares each row with one long
/// text, so that is parsed only once.
fn read_as(call: &Call<'_>, index: usize, element: Element) -> Result<Vector, Fault> {
    if !matches!(call.arg(index)?, ValueRef::Text(_)) {
        return read(call, index);
    }
    if let Some(blob) = call.memo(index).as_ref().and_then(|it| it.strip_prefix(&[element as u8])) {
        return paid_for(call, Vector::from_blob(blob)?);
    }
    let blob = encode(&read(call, index)?.values, element)?;
    call.set_memo(index, &[&[element as u8], &blob[..]].concat());
    Ok(Vector::from_blob(&blob)?)
}

/// A text is read at full precision.
fn read(call: &Call<'_>, index: usize) -> Result<Vector, Fault> {
    let vector = match call.arg(index)? {
        ValueRef::Blob(blob) => Vector::from_blob(blob)?,
        ValueRef::Text(text) => {
            call.spend(text.len())?;
            Vector { element: Element::F64, values: parse(text)? }
        }
        _ => return Err(Fault::Invalid("got NULL, expected a vector as TEXT or BLOB".into())),
    };
    paid_for(call, vector)
}

fn paid_for(call: &Call<'_>, vector: Vector) -> Result<Vector, Fault> {
    hold(vector.values.len() * BYTES_PER_DIMENSION)?;
    call.spend(4 * vector.values.len())?;
    Ok(vector)
}
