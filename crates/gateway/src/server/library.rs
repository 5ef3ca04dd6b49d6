//! What a client does by default, going by the name that its library gives with `CLIENT SETINFO`.

use std::time::Duration;

use crate::forward::{PATIENCE, Patience};

const LONG_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Library {
    pub patience: Patience,
    /// It gives up on a send or a reply soon after its patience, and sends its requests again as new ones.
    pub times_out: bool,
    pub redirects: Redirects,
}

/// Where a command that it sends alone may get `MOVED`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Redirects {
    Anywhere,
    /// At a gateway that has no slots, so that the client leaves a host before that is switched off. Elsewhere it
    /// keeps the connection, and its later pipelines on that slot would have to follow the redirect.
    OffTheMap,
    Nowhere,
}

/// The blocking pipeline of redis-rs fails on a `MOVED`, and its part for one node may be a single command. The other
/// two reload their map, and close each connection to a node that has left it, with whatever is under way there.
const PATIENT: Library =
    Library { patience: Patience::of(LONG_PATIENCE), times_out: false, redirects: Redirects::Nowhere };
const KNOWN: [(&str, Library); 5] = [
    ("ioredis", PATIENT),
    ("node-redis", PATIENT),
    ("redis-rs", PATIENT),
    // It has one deadline for all of a pipeline's replies.
    ("go-redis", impatient(Patience { is_renewed: false, ..Patience::of(Duration::from_millis(2700)) })),
    ("jedis", impatient(Patience::of(Duration::from_millis(1800)))),
];

const fn impatient(patience: Patience) -> Library {
    Library { patience, times_out: true, redirects: Redirects::OffTheMap }
}

impl Library {
    /// For `redis-cli` and others that give no name. Every stock client whose timeout is over [`PATIENCE`] and that
    /// resends gives one. A person may be waiting, so a refusal that will last comes as soon as ever.
    pub const NAMELESS: Self = Self {
        patience: Patience { without_zones: PATIENCE, ..PATIENT.patience },
        redirects: Redirects::Anywhere,
        ..PATIENT
    };

    /// `is_plain` is for a client that follows no redirect. That says nothing of its timeout.
    pub fn named(name: &[u8], is_plain: bool) -> Self {
        let known = KNOWN.iter().find(|(known, _)| name.starts_with(known.as_bytes()));
        let library = match known {
            Some((_, library)) => *library,
            None if !name.is_empty() => impatient(Patience::of(PATIENCE)),
            None if is_plain => PATIENT,
            None => Self::NAMELESS,
        };
        Self { redirects: if is_plain { Redirects::Nowhere } else { library.redirects }, ..library }
    }
}
