//! Names of clusters, hosts, zones and members. They appear in paths, URLs and terminals, so few characters
//! are allowed.

use ebb_protocol::MemberId;

use crate::{Error, Result};

/// The operator's pod. No member can have this name, because theirs end in a number.
pub const OPERATOR_POD: &str = "ebb-operator";

/// How `kubectl` shows a zone.
pub const ZONE_LABEL: &str = "topology.kubernetes.io/zone";
/// Where `kubectl apply` keeps a copy of its file. No person sets it.
pub const LAST_APPLIED: &str = "kubectl.kubernetes.io/last-applied-configuration";
/// Setting this annotation with `kubectl` asks for the undo of a change. It isn't stored.
pub const UNDO_ANNOTATION: &str = "ebb/undo";
pub const MOST_HOST_LABELS: usize = 32;

const LONGEST: usize = 63;

/// Accepts letters and digits, with `-`, `_` or `.` between them. `what` is "cluster", "host" or "zone".
pub fn validate_name(what: &str, name: &str) -> Result<()> {
    let edge = |c: char| c.is_ascii_alphanumeric();
    let inner = |c: char| edge(c) || matches!(c, '-' | '_' | '.');
    if name.len() <= LONGEST && name.starts_with(edge) && name.ends_with(edge) && name.chars().all(inner) {
        return Ok(());
    }
    let shown: String = name.chars().take(LONGEST + 1).collect();
    Err(Error::invalid(format!(
        "{shown:?} is not a valid {what} name: use 1 to {LONGEST} letters and digits, with '-', '_' or '.' \
         only between them"
    )))
}

/// For a host's label, or a term of a `hostSelector`. A key may have a prefix, as in `example.com/pool`.
pub fn validate_label(key: &str, value: &str) -> Result<()> {
    if key == ZONE_LABEL {
        return Err(Error::invalid(format!("{key:?} is a host's zone, which no label or hostSelector sets")));
    }
    key.splitn(2, '/').try_for_each(|part| validate_name("label", part))?;
    if value.is_empty() { Ok(()) } else { validate_name("label value", value) }
}

/// The name of a member, of its pod and of its volume.
pub fn member_name(cluster: &str, member: MemberId) -> String {
    format!("{cluster}-{}", member.0)
}

/// The inverse of [`member_name`].
pub fn split_member_name(name: &str) -> Option<(&str, MemberId)> {
    let (cluster, number) = name.rsplit_once('-')?;
    let member = MemberId(number.parse().ok()?);
    (member_name(cluster, member) == name).then_some((cluster, member))
}

/// The candidate that `typed` is most likely a slip for.
pub fn closest<'a>(typed: &str, candidates: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    let typed = typed.to_lowercase();
    let scored =
        candidates.into_iter().map(|word| (strsim::jaro_winkler(&typed, &word.to_lowercase()), word));
    scored.filter(|(score, _)| *score > 0.8).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, word)| word)
}

/// Sorts by members' numbers, so that `db-2` comes before `db-10`.
pub fn in_member_order<T>(objects: &std::collections::BTreeMap<String, T>) -> impl Iterator<Item = &T> {
    let mut named: Vec<_> = objects.iter().collect();
    named.sort_by_cached_key(|(name, _)| split_member_name(name));
    named.into_iter().map(|(_, object)| object)
}
