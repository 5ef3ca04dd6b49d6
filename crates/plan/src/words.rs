//! Small helpers for the sentences that people read.

use ebb_api::member_name;
use ebb_protocol::MemberId;

/// `a, b, c`, cut short if there are many.
pub fn list(items: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    const MOST: usize = 9;
    let items: Vec<_> = items.into_iter().collect();
    let shown = items.iter().take(MOST).map(AsRef::as_ref).collect::<Vec<_>>().join(", ");
    if items.len() > MOST { format!("{shown} and {} more", items.len() - MOST) } else { shown }
}

/// `1 shard`, `2 shards`.
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub fn bytes(bytes: u64) -> String {
    bytesize::ByteSize(bytes).to_string()
}

/// Puts names in place of the `{member:ID}` in a text from the coordinators.
pub fn name_members(cluster: &str, text: &str) -> String {
    const OPENING: &str = "{member:";
    let mut pieces = text.split(OPENING);
    let mut named = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        named += &match piece.split_once('}').and_then(|(id, rest)| Some((id.parse().ok()?, rest))) {
            Some((id, rest)) => member_name(cluster, MemberId(id)) + rest,
            None => format!("{OPENING}{piece}"),
        };
    }
    named
}

#[test]
fn members_in_a_text_get_their_names() {
    assert_eq!(name_members("pay", "{member:3} and {member:x} wait"), "pay-3 and {member:x} wait");
}
