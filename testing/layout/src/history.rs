//! The objects that a record's history names, found with none of a node's code.

use std::collections::BTreeSet;

use roost_format::{AtHome, DatabaseRecord, LayerRef, Manifest, ObjectRef, keys};

#[derive(Default)]
pub struct Named {
    pub own: BTreeSet<String>,
    pub on_loan: Vec<String>,
}

impl Named {
    pub fn all(self) -> BTreeSet<String> {
        self.own.into_iter().chain(self.on_loan).collect()
    }
}

/// The keys of the parts of these layers that are on loan to `record`, at their homes.
fn keys_on_loan<'a>(
    record: &'a DatabaseRecord,
    layers: &'a [LayerRef],
) -> impl Iterator<Item = String> {
    let at_home = layers.iter().filter(|it| it.id.is_on_loan()).map(|it| it.at_home(&record.name));
    at_home.flat_map(|(home, object)| object.parts().map(move |part| keys::part(&home, part)))
}

/// The keys of all their parts, and of the layers on loan that they or the record name. `get` gives a part's bytes. The error is the key of one that cannot be read.
pub fn keys_in_history<B: AsRef<[u8]>>(
    record: &DatabaseRecord,
    get: impl Fn(&str) -> Option<B>,
) -> Result<Named, String> {
    let (history, key) = (record.history(), |part| keys::part(&record.name, part));
    let mut objects = Vec::from_iter(history.open.iter().flat_map(|span| span.objects()));
    let layers = [&record.layers].into_iter().chain(history.open.iter().map(|span| &span.layers));
    let mut on_loan = Vec::from_iter(layers.flat_map(|layers| keys_on_loan(record, layers)));
    let mut unread = history.closed.clone();
    while let Some(closed) = unread.pop() {
        let (mut plain, mut blamed) = (Default::default(), keys::database(&record.name));
        if let Some((section, start)) = closed.piece() {
            objects.push(section.object);
            let mut stored = Vec::new();
            for (part, within) in section.object.locate(section.place(start..section.bytes)) {
                blamed = key(part);
                let bytes = get(&blamed).ok_or(&blamed)?;
                let piece = bytes.as_ref().get(within.start as usize..within.end as usize);
                stored.extend_from_slice(piece.ok_or(&blamed)?);
            }
            plain = section.decrypt(start, &stored).or(Err(&blamed))?;
        }
        match closed.manifest(&plain).or(Err(blamed))? {
            Manifest::Span(span) => {
                objects.extend(span.objects());
                on_loan.extend(keys_on_loan(record, &span.layers));
            }
            Manifest::Group(entries) => unread.extend(entries),
        }
    }
    let own = objects.into_iter().flat_map(ObjectRef::parts).map(key).collect();
    Ok(Named { own, on_loan })
}
