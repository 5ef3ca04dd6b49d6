//! The coordinators know members by number, and people by name.

use ebb_api::member_name;
use ebb_protocol::MemberId;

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
