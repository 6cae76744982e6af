//! Aligned columns.

use unicode_width::UnicodeWidthStr;

use crate::output::one_line;

/// A wider cell is printed whole, but does not push every other row out.
const MAX_PADDED_WIDTH: usize = 80;
const GAP: &str = "  ";

pub struct Cell {
    text: String,
    is_number: bool,
}

pub fn text(text: impl AsRef<str>) -> Cell {
    Cell { text: one_line(text.as_ref()).into(), is_number: false }
}

pub fn number(number: impl ToString) -> Cell {
    Cell { is_number: true, ..text(number.to_string()) }
}

pub fn table(titles: &[impl AsRef<str>], rows: impl IntoIterator<Item = Vec<Cell>>) -> String {
    let mut rows: Vec<_> = rows.into_iter().collect();
    rows.insert(0, titles.iter().map(text).collect());
    let rule = widths(&rows).into_iter().map(|width| text("-".repeat(width))).collect();
    rows.insert(1, rule);
    columns(&rows)
}

/// With no titles.
pub fn columns(rows: &[Vec<Cell>]) -> String {
    let widths = widths(rows);
    let pad = |(cell, width): (&Cell, &usize)| {
        let space = " ".repeat(width.saturating_sub(cell.text.width()));
        if cell.is_number { space + &cell.text } else { cell.text.clone() + &space }
    };
    let line = |row: &Vec<Cell>| {
        row.iter().zip(&widths).map(pad).collect::<Vec<_>>().join(GAP).trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

fn widths(rows: &[Vec<Cell>]) -> Vec<usize> {
    let widest = |column| {
        rows.iter().filter_map(|row| row.get(column)).map(|cell: &Cell| cell.text.width()).max()
    };
    (0..).map_while(widest).map(|width| width.min(MAX_PADDED_WIDTH)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_line_up_by_what_is_seen() {
        let rows = [vec![text("日本"), number(7)], vec![text("a\nb"), number(100)]];
        assert_eq!(table(&["x", "n"], rows), "x     n\n----  ---\n日本    7\na\\nb  100");
    }
}
