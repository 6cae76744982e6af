//! Pages that are written and not yet published.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use roost_format::{PAGE_BYTES, Page, PageNo};

static ZERO_PAGE: LazyLock<Page> = LazyLock::new(|| Page::new(&[0; PAGE_BYTES]));

/// It holds every page by which the file has grown, so a page that was cut off and has come back
/// never shows what lay beneath.
#[derive(Clone)]
pub struct Overlay {
    pub page_count: u32,
    pub pages: BTreeMap<PageNo, Page>,
}

impl Overlay {
    pub fn over(page_count: u32) -> Self {
        Self { page_count, pages: BTreeMap::new() }
    }

    pub fn write(&mut self, number: PageNo, page: Page) {
        if number.0 > self.page_count {
            self.resize(number.0);
        }
        self.pages.insert(number, page);
    }

    pub fn resize(&mut self, page_count: u32) {
        for number in self.page_count + 1..=page_count {
            self.pages.insert(PageNo(number), ZERO_PAGE.clone());
        }
        while self.pages.last_key_value().is_some_and(|(last, _)| last.0 > page_count) {
            self.pages.pop_last();
        }
        self.page_count = page_count;
    }

    /// Takes in an overlay that was written on top of this one.
    pub fn absorb(&mut self, later: Self) {
        self.resize(later.page_count);
        self.pages.extend(later.pages);
    }
}
