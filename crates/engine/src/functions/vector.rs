//! libSQL's vectors, as text and as blobs.
//!
//! A blob has the elements in little-endian order. If its length is even, they are 32-bit floats.
//! Otherwise its last byte is the number of their [type](Element).

use std::fmt::{self, Write};

use half::{bf16, f16};

const MAX_DIMENSIONS: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Element {
    F32 = 1,
    F64 = 2,
    /// A bit for each element, which is 1 or -1. Before the type comes a count of the bits that are
    /// not elements, that count's own eight included.
    Bit = 3,
    /// A byte for each element, padded to a multiple of four. Then come a step and a minimum, as
    /// 32-bit floats, a zero, and the length of the padding.
    F8 = 4,
    F16 = 5,
    BF16 = 6,
}

/// Each with the two names of a column's type.
const ELEMENTS: [(Element, &str, &str); 6] = [
    (Element::F32, "F32_BLOB", "FLOAT32"),
    (Element::F64, "F64_BLOB", "FLOAT64"),
    (Element::Bit, "F1BIT_BLOB", "FLOAT1BIT"),
    (Element::F8, "F8_BLOB", "FLOAT8"),
    (Element::F16, "F16_BLOB", "FLOAT16"),
    (Element::BF16, "FB16_BLOB", "FLOATB16"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub element: Element,
    pub dimensions: usize,
}

impl Shape {
    /// Reads a column's type, such as `F32_BLOB(3)`.
    pub fn of_column(declared: &str) -> Option<Self> {
        let (name, dimensions) = declared.trim().strip_suffix(')')?.split_once('(')?;
        let is_named = |it: &str| it.eq_ignore_ascii_case(name.trim());
        let &(element, ..) = ELEMENTS.iter().find(|it| is_named(it.1) || is_named(it.2))?;
        let dimensions = dimensions.trim().parse().ok()?;
        (1..=MAX_DIMENSIONS).contains(&dimensions).then_some(Self { element, dimensions })
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}({})", ELEMENTS[self.element as usize - 1].1, self.dimensions)
    }
}

pub struct Vector {
    pub element: Element,
    pub values: Vec<f64>,
}

impl Vector {
    pub fn shape(&self) -> Shape {
        Shape { element: self.element, dimensions: self.values.len() }
    }

    pub fn from_blob(blob: &[u8]) -> Result<Self, String> {
        let malformed = || format!("a blob of {} bytes is not a vector", blob.len());
        let (element, data) = match blob.split_last() {
            Some((&number, data)) if data.len().is_multiple_of(2) => {
                (ELEMENTS.iter().find(|it| it.0 as u8 == number).ok_or_else(malformed)?.0, data)
            }
            _ => (Element::F32, blob),
        };
        let values = match element {
            Element::F32 => decode(data, |bytes| f32::from_le_bytes(bytes).into()),
            Element::F64 => decode(data, f64::from_le_bytes),
            Element::F16 => decode(data, |bytes| f16::from_le_bytes(bytes).into()),
            Element::BF16 => decode(data, |bytes| bf16::from_le_bytes(bytes).into()),
            Element::Bit => decode_bits(data),
            Element::F8 => decode_steps(data),
        };
        Ok(Self { element, values: bounded(values.ok_or_else(malformed)?)? })
    }

    /// Each number has the fewest digits that read back as the same element.
    pub fn to_text(&self) -> String {
        let mut text = String::from("[");
        for (index, &value) in self.values.iter().enumerate() {
            let comma = if index == 0 { "" } else { "," };
            let is_plain = value == 0.0 || (1e-4..1e15).contains(&value.abs());
            // Writing to a string cannot fail.
            let _ = match (self.element, is_plain) {
                (Element::F64, true) => write!(text, "{comma}{value}"),
                (Element::F64, false) => write!(text, "{comma}{value:e}"),
                (_, true) => write!(text, "{comma}{}", value as f32),
                (_, false) => write!(text, "{comma}{:e}", value as f32),
            };
        }
        text + "]"
    }
}

/// Reads a text such as `[1, 2.5]`.
pub fn parse(text: &[u8]) -> Result<Vec<f64>, String> {
    let list =
        str::from_utf8(text).ok().and_then(|it| it.trim().strip_prefix('[')?.strip_suffix(']'));
    let list = list.ok_or("a vector's text must start with '[' and end with ']'")?;
    if list.trim().is_empty() {
        return Ok(Vec::new());
    }
    let number = |(position, digits): (usize, &str)| {
        let value = digits.trim_ascii().parse().ok().filter(|value: &f64| value.is_finite());
        value.ok_or_else(|| format!("invalid float at position {position}: '{digits:.40}'"))
    };
    bounded(
        list.split(',')
            .take(MAX_DIMENSIONS + 1)
            .enumerate()
            .map(number)
            .collect::<Result<_, _>>()?,
    )
}

/// Rounds the values as libSQL does. It fails for one that is not finite, or would not be then.
pub fn encode(values: &[f64], element: Element) -> Result<Vec<u8>, String> {
    let fits = |value: f64| match element {
        Element::F64 => value.is_finite(),
        Element::F16 => f16::from_f32(value as f32).is_finite(),
        // So that the range of any two is finite.
        Element::F8 => (2.0 * value as f32).is_finite(),
        _ => (value as f32).is_finite(),
    };
    if let Some(position) = values.iter().position(|&value| !fits(value)) {
        return Err(format!("the float at position {position} is out of range"));
    }
    let singles = values.iter().map(|&value| value as f32);
    let mut blob: Vec<u8> = match element {
        Element::F32 => return Ok(singles.flat_map(f32::to_le_bytes).collect()),
        Element::F64 => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
        Element::F16 => singles.flat_map(|value| f16::from_f32(value).to_le_bytes()).collect(),
        Element::BF16 => {
            singles.flat_map(|it| ((it.to_bits() >> 16) as u16).to_le_bytes()).collect()
        }
        Element::Bit => encode_bits(values),
        Element::F8 => encode_steps(singles),
    };
    blob.push(element as u8);
    Ok(blob)
}

/// The decoders stop one element past the limit, so that a huge value costs no more than a vector.
fn bounded(values: Vec<f64>) -> Result<Vec<f64>, String> {
    if values.len() > MAX_DIMENSIONS {
        return Err(format!("a vector may have {MAX_DIMENSIONS} dimensions"));
    }
    Ok(values)
}

fn decode<const N: usize>(data: &[u8], value: impl Fn([u8; N]) -> f64) -> Option<Vec<f64>> {
    let (elements, []) = data.as_chunks() else { return None };
    Some(elements.iter().take(MAX_DIMENSIONS + 1).map(|&bytes| value(bytes)).collect())
}

fn decode_bits(data: &[u8]) -> Option<Vec<f64>> {
    let spare_bits = usize::from(*data.last().filter(|&&spare| spare >= 8)?);
    let count = (data.len() * 8).checked_sub(spare_bits)?.min(MAX_DIMENSIONS + 1);
    Some((0..count).map(|at| if data[at / 8] >> (at % 8) & 1 == 1 { 1.0 } else { -1.0 }).collect())
}

fn encode_bits(values: &[f64]) -> Vec<u8> {
    let byte = |eight: &[f64]| eight.iter().rfold(0, |byte, &it| byte << 1 | u8::from(it > 0.0));
    let mut data: Vec<u8> = values.chunks(8).map(byte).collect();
    data.resize(data.len() | 1, 0);
    data.push(((data.len() + 1) * 8 - values.len()) as u8);
    data
}

fn decode_steps(data: &[u8]) -> Option<Vec<f64>> {
    let (data, &[_, padding]) = data.split_last_chunk()?;
    let (data, &minimum) = data.split_last_chunk()?;
    let (data, &step) = data.split_last_chunk()?;
    let (minimum, step) = (f32::from_le_bytes(minimum), f32::from_le_bytes(step));
    let steps = data.get(..data.len().checked_sub(padding.into())?)?;
    decode(steps, |[count]| (f32::from(count) * step + minimum).into())
}

fn encode_steps(values: impl Iterator<Item = f32> + Clone) -> Vec<u8> {
    let minimum = values.clone().reduce(f32::min).unwrap_or(0.0);
    let step = (values.clone().reduce(f32::max).unwrap_or(0.0) - minimum) / 255.0;
    // If all are equal this divides zero by zero, and the cast makes that a zero.
    let mut data: Vec<u8> = values.map(|value| ((value - minimum) / step + 0.5) as u8).collect();
    let padding = data.len().next_multiple_of(4) - data.len();
    data.resize(data.len() + padding, 0);
    data.extend([step, minimum].into_iter().flat_map(f32::to_le_bytes));
    data.extend([0, padding as u8]);
    data
}
