//! One statement's result, as a table or as JSON.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::error::Result;
use crate::output::Output;
use crate::table::{self, Cell};

#[derive(Serialize, Deserialize)]
pub struct Rows {
    #[serde(rename(deserialize = "cols"))]
    columns: Vec<Column>,
    pub rows: Vec<Vec<Value>>,
    #[serde(rename(deserialize = "affected_row_count"))]
    pub changes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String")]
struct Column {
    name: Option<String>,
}

impl From<Column> for String {
    fn from(column: Column) -> Self {
        column.name.unwrap_or_default()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, try_from = "WireValue")]
pub enum Value {
    Null,
    /// As it was sent, since `1e999` stands for infinity and fits no type.
    Number(Box<RawValue>),
    Text(String),
    Blob {
        base64: String,
    },
}

#[derive(Deserialize)]
struct WireValue {
    #[serde(rename = "type")]
    kind: String,
    value: Option<Box<RawValue>>,
    base64: Option<String>,
}

impl TryFrom<WireValue> for Value {
    type Error = serde_json::Error;

    fn try_from(wire: WireValue) -> serde_json::Result<Self> {
        Ok(match (wire.kind.as_str(), wire.value, wire.base64) {
            ("integer", Some(digits), _) => {
                Self::Number(RawValue::from_string(serde_json::from_str(digits.get())?)?)
            }
            ("float", Some(number), _) => Self::Number(number),
            ("text", Some(text), _) => Self::Text(serde_json::from_str(text.get())?),
            ("blob", _, Some(base64)) => Self::Blob { base64 },
            ("null", ..) => Self::Null,
            _ => return Err(serde::de::Error::custom("a value has no known type")),
        })
    }
}

impl Value {
    /// `None` for NULL.
    pub fn text(&self) -> Option<String> {
        Some(match self {
            Self::Null => return None,
            Self::Number(number) => number.get().into(),
            Self::Text(text) => text.clone(),
            Self::Blob { base64 } => {
                let bytes = STANDARD.decode(base64).unwrap_or_default();
                let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
                format!("x'{hex}'")
            }
        })
    }

    fn cell(&self) -> Cell {
        match self {
            Self::Number(number) => table::number(number.get()),
            _ => table::text(self.text().as_deref().unwrap_or("NULL")),
        }
    }
}

impl Rows {
    pub fn is_query(&self) -> bool {
        !self.columns.is_empty()
    }

    pub fn titles(&self) -> Vec<String> {
        self.columns.iter().cloned().map(String::from).collect()
    }

    pub fn show(&self, output: Output) -> Result<()> {
        output.show(self, || {
            if !self.is_query() {
                return String::new();
            }
            table::table(
                &self.titles(),
                self.rows.iter().map(|row| row.iter().map(Value::cell).collect()),
            )
        })
    }
}
