//! The objects that a record's history names, found with none of a node's code.

use std::collections::BTreeSet;

use roost_format::{DatabaseRecord, Manifest, ObjectRef, keys};

/// The keys of all their parts. `get` gives a part's bytes. The error is the key of one that cannot be read.
pub fn keys_in_history<B: AsRef<[u8]>>(
    record: &DatabaseRecord,
    get: impl Fn(&str) -> Option<B>,
) -> Result<BTreeSet<String>, String> {
    let (history, key) = (record.history(), |part| keys::part(&record.name, part));
    let mut objects = Vec::from_iter(history.open.iter().flat_map(|span| span.objects()));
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
            Manifest::Span(span) => objects.extend(span.objects()),
            Manifest::Group(entries) => unread.extend(entries),
        }
    }
    Ok(objects.into_iter().flat_map(ObjectRef::parts).map(key).collect())
}
