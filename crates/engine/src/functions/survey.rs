//! A look at a `REGEXP` pattern before it is compiled.

use std::convert::Infallible;

use regex_syntax::ast::{
    self, AssertionKind, Ast, ClassBracketed, ClassPerl, ClassPerlKind, ClassSet, ClassSetItem,
    Span,
};
use regex_syntax::hir::translate::TranslatorBuilder;
use regex_syntax::hir::{Class, HirKind};

/// Counts what is slow to compile, and finds `\d`, `\s`, `\w` and `\b`. Those mean only ASCII in
/// libSQL, and all of Unicode in the `regex` crate.
#[derive(Default)]
pub struct Survey {
    pub ignores_case: bool,
    pub classes: usize,
    /// In the pattern's order.
    replacements: Vec<(Span, Replacement)>,
    flags: Flags,
    /// Those that apply again after each of the open groups.
    outer_flags: Vec<Flags>,
    /// The latest class has a `\w` or a `\W`.
    has_word: bool,
}

#[derive(Clone, Copy, Default)]
struct Flags {
    ignores_case: bool,
    is_ascii: bool,
}

enum Replacement {
    Text(String),
    Folded(ClassSetItem),
}

impl Survey {
    /// It may fold the case of classes, which is slow.
    pub fn rewrite(&self, pattern: &str) -> String {
        let (mut rewritten, mut copied) = (String::new(), 0);
        for (span, replacement) in &self.replacements {
            let text = match replacement {
                Replacement::Text(text) => Some(text.clone()),
                Replacement::Folded(item) => folded(pattern, item),
            };
            let text = text.as_deref().unwrap_or(&pattern[span.start.offset..span.end.offset]);
            rewritten.extend([&pattern[copied..span.start.offset], text]);
            copied = span.end.offset;
        }
        rewritten + &pattern[copied..]
    }

    /// Under `(?i)` a class with `\w` would take in U+017F and U+212A, which fold to `s` and `k`. So such
    /// a class is made to heed case, and its other items are folded one by one.
    fn end_class(&mut self, span: Span) {
        let first = self.replacements.partition_point(|(it, _)| it.end <= span.start);
        let mut own = self.replacements.split_off(first);
        if std::mem::take(&mut self.has_word) && self.flags.ignores_case && !self.flags.is_ascii {
            let is_slow = |it: &Replacement| matches!(it, Replacement::Folded(ClassSetItem::Range(it)) if !it.end.c.is_ascii());
            self.classes += own.iter().filter(|(_, it)| is_slow(it)).count();
            own.insert(0, (Span::splat(span.start), Replacement::Text("(?-i:".into())));
            own.push((Span::splat(span.end), Replacement::Text(")".into())));
        } else {
            own.retain(|(_, it)| matches!(it, Replacement::Text(_)));
        }
        self.replacements.append(&mut own);
    }

    fn replace_class(&mut self, class: &ClassPerl) {
        let name = match class.kind {
            ClassPerlKind::Digit => "digit",
            ClassPerlKind::Space => "space",
            ClassPerlKind::Word => "word",
        };
        let not = if class.negated { "^" } else { "" };
        self.has_word |= class.kind == ClassPerlKind::Word;
        self.replacements.push((class.span, Replacement::Text(format!("[[:{not}{name}:]]"))));
    }

    fn replace_boundary(&mut self, assertion: &ast::Assertion) {
        use AssertionKind as Is;
        let spelling = match assertion.kind {
            Is::StartLine | Is::EndLine | Is::StartText | Is::EndText => return,
            Is::WordBoundary => r"\b",
            Is::NotWordBoundary => r"\B",
            Is::WordBoundaryStart | Is::WordBoundaryStartAngle => r"\<",
            Is::WordBoundaryEnd | Is::WordBoundaryEndAngle => r"\>",
            Is::WordBoundaryStartHalf => r"\b{start-half}",
            Is::WordBoundaryEndHalf => r"\b{end-half}",
        };
        self.replacements.push((assertion.span, Replacement::Text(format!("(?-u:{spelling})"))));
    }

    fn note_flags(&mut self, flags: &ast::Flags) {
        let Flags { ignores_case, is_ascii } = &mut self.flags;
        *ignores_case = flags.flag_state(ast::Flag::CaseInsensitive).unwrap_or(*ignores_case);
        *is_ascii = flags.flag_state(ast::Flag::Unicode).map_or(*is_ascii, |unicode| !unicode);
        self.ignores_case |= *ignores_case;
    }
}

impl ast::Visitor for Survey {
    type Output = Self;
    type Err = Infallible;

    fn finish(self) -> Result<Self, Infallible> {
        Ok(self)
    }

    fn visit_pre(&mut self, node: &Ast) -> Result<(), Infallible> {
        match node {
            Ast::ClassPerl(class) => self.replace_class(class),
            Ast::Assertion(assertion) => self.replace_boundary(assertion),
            Ast::ClassUnicode(_) | Ast::ClassBracketed(_) => self.classes += 1,
            Ast::Flags(set) => self.note_flags(&set.flags),
            Ast::Group(group) => {
                self.outer_flags.push(self.flags);
                group.flags().into_iter().for_each(|it| self.note_flags(it));
            }
            _ => {}
        }
        Ok(())
    }

    fn visit_post(&mut self, node: &Ast) -> Result<(), Infallible> {
        match node {
            Ast::ClassPerl(_) | Ast::ClassBracketed(_) => self.end_class(*node.span()),
            Ast::Group(_) => self.flags = self.outer_flags.pop().unwrap_or_default(),
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        match item {
            ClassSetItem::Perl(class) => self.replace_class(class),
            ClassSetItem::Bracketed(_) => self.classes += 1,
            ClassSetItem::Empty(_) | ClassSetItem::Union(_) => {}
            _ => {
                self.classes += usize::from(matches!(item, ClassSetItem::Unicode(_)));
                self.replacements.push((*item.span(), Replacement::Folded(item.clone())));
            }
        }
        Ok(())
    }

    fn visit_class_set_binary_op_pre(
        &mut self,
        _: &ast::ClassSetBinaryOp,
    ) -> Result<(), Infallible> {
        self.classes += 2;
        Ok(())
    }
}

/// A class of what `item` matches if case is ignored. `None` if that is one character, or `item` is invalid.
fn folded(pattern: &str, item: &ClassSetItem) -> Option<String> {
    let kind = ClassSet::Item(item.clone());
    let alone = Ast::class_bracketed(ClassBracketed { span: *item.span(), negated: false, kind });
    let mut translator = TranslatorBuilder::new().case_insensitive(true).build();
    let meaning = translator.translate(pattern, &alone).ok()?;
    let HirKind::Class(Class::Unicode(class)) = meaning.kind() else { return None };
    let ranges = class
        .iter()
        .map(|it| format!("{}-{}", it.start().escape_unicode(), it.end().escape_unicode()));
    Some(format!("[{}]", String::from_iter(ranges)))
}
