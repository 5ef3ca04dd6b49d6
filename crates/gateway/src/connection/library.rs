//! What a client does by default, going by the name that its library gives with `CLIENT SETINFO`.

use std::time::Duration;

use ebb_resp::Session;

use super::greeting::Greeting;
use crate::forward::{PATIENCE, Patience};

const LONG_PATIENCE: Duration = Duration::from_secs(30);
/// Less than the shortest timeout after which a library sends a request again, which is Jedis's.
const LEAST_PATIENCE: Duration = Duration::from_millis(1800);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Library {
    pub patience: Patience,
    /// It gives up on a send or a reply soon after its patience, and sends its requests again as new ones.
    pub times_out: bool,
    /// Nothing says whether it does, so it is read at a least [pace](super::pace).
    pub may_time_out: bool,
    /// That timeout may start anew with each part of a pipeline, and no part is larger than a value.
    pub sends_in_parts: bool,
    /// It may have one timeout for a whole send, as redis-py's asyncio client has, so its pipeline starts only when whole.
    pub is_gathered: bool,
    /// A connection carries one pipeline at a time, and the next only once every reply is in.
    pub is_pooled: bool,
    /// Another thread can change its map while it routes a pipeline. It resends redirected requests one by one.
    pub may_split_a_pipeline: bool,
    /// A pipeline takes its connections to all nodes before it sends to any.
    pub connects_first: bool,
    /// It gives up on what it can't send.
    pub is_read_ahead: bool,
    /// It may read no reply until it has sent a whole pipeline, and never times out, so only the budget bounds that.
    pub may_block_on_its_send: bool,
    /// When its connection ends amid a pipeline, it resends none of the requests that were answered.
    pub resends_only_unanswered: bool,
    /// It opens a connection for each redirected request, and puts one back in its queue if a connection that it had
    /// turns out to be dead. So its pilot is one request, and goes to a gateway that it doesn't know.
    pub resends_in_any_order: bool,
    /// It moves all its slots at one redirect, and so makes a [stopover](super::stopover).
    pub stops_over: bool,
    /// So a gateway to which it hasn't said `READONLY` is its primary, whatever address it comes from.
    pub has_no_standby: bool,
    /// No library is. They hold a map, and a `MOVED` makes them load another while they work: redis-py then sends one
    /// pipeline's writes of a key to two nodes, and ioredis and node-redis close connections that are in use.
    pub is_redirected: bool,
    /// Its timeout for a reply starts anew at a notice, as that of redis-py's asyncio client does.
    pub heeds_notices: bool,
}

const PATIENT: Library = Library {
    patience: Patience::of(LONG_PATIENCE),
    times_out: false,
    may_time_out: false,
    sends_in_parts: false,
    is_gathered: false,
    is_pooled: false,
    may_split_a_pipeline: false,
    connects_first: false,
    is_read_ahead: false,
    may_block_on_its_send: false,
    resends_only_unanswered: false,
    resends_in_any_order: false,
    stops_over: false,
    has_no_standby: false,
    is_redirected: false,
    heeds_notices: false,
};
const UNKNOWN: Library =
    Library { patience: Patience::of(PATIENCE), times_out: true, is_read_ahead: true, ..PATIENT };
const POOLED: Library = Library {
    patience: Patience { is_for_all: true, ..UNKNOWN.patience },
    is_pooled: true,
    may_split_a_pipeline: true,
    is_gathered: true,
    ..UNKNOWN
};
const KNOWN: [(&str, Library); 6] = [
    ("ioredis", Library { resends_only_unanswered: true, ..PATIENT }),
    ("node-redis", Library { is_read_ahead: true, resends_only_unanswered: true, ..PATIENT }),
    ("redis-rs", Library { may_block_on_its_send: true, resends_in_any_order: true, ..PATIENT }),
    ("redis-py", Library { sends_in_parts: true, ..POOLED }),
    // It has one deadline for all of a pipeline's replies.
    (
        "go-redis",
        Library {
            patience: Patience {
                is_renewed: false,
                is_for_all: true,
                ..Patience::of(Duration::from_millis(2700))
            },
            may_split_a_pipeline: false,
            ..POOLED
        },
    ),
    ("jedis", Library { patience: Patience::of(LEAST_PATIENCE), ..UNKNOWN }),
];

pub fn stops_over(session: &Session) -> bool {
    session.seems_to_be_ioredis()
}

/// valkey-glide takes one slot's replicas for those of all its primary's slots.
pub fn shares_replicas(session: &Session) -> bool {
    session.library().is_some_and(|name| name.starts_with(b"Glide")) && !session.is_proxied()
}

impl Library {
    /// For `redis-cli`, and for the libraries that pass for it: Jedis 4, go-redis 8 and redis-rb 4.
    pub const NAMELESS: Self =
        Self { patience: Patience::of(LEAST_PATIENCE), may_time_out: true, is_redirected: true, ..PATIENT };

    pub fn of(session: &Session, greeting: &Greeting, ignores_redirects: bool) -> Self {
        let stops_over = stops_over(session);
        let has_no_standby = stops_over || session.library().is_some_and(|it| it.starts_with(b"node-redis"));
        // A guess gets no more patience, since a client that was mistaken for ioredis would time out and resend.
        Self { stops_over, has_no_standby, ..Self::named(session, greeting, ignores_redirects) }
    }

    /// It must outlast a stopover. ioredis 5 doesn't mark the end of one if its map comes while it is logging in.
    pub fn longest_wait_in_a_move(self) -> Duration {
        if self.stops_over { self.patience.usual.max(PATIENCE) } else { self.patience.usual }
    }

    fn named(session: &Session, greeting: &Greeting, ignores_redirects: bool) -> Self {
        let Some(name) = session.library() else {
            let is_redirected = !session.is_proxied();
            let patience = match (session.has_no_timeout(), is_redirected) {
                (false, _) => Self::NAMELESS.patience,
                // A person may be waiting, so a refusal that will last comes early.
                (true, true) => Patience { without_zones: PATIENCE, ..PATIENT.patience },
                (true, false) => PATIENT.patience,
            };
            let nameless =
                Self { patience, may_time_out: !session.has_no_timeout(), is_redirected, ..PATIENT };
            return if ignores_redirects { PATIENT } else { nameless };
        };
        let heeds_notices = greeting.is_awaited() && session.speaks_resp3();
        let known = KNOWN.iter().find(|(known, _)| name.starts_with(known.as_bytes()));
        // redis-py's asyncio client with its name changed or turned off. ioredis may seem to await its greeting too.
        if known.is_none() && greeting.is_awaited() && !session.logs_in_in_lower_case() {
            return Self { heeds_notices, ..POOLED };
        }
        let library = known.map_or(UNKNOWN, |(_, library)| *library);
        let is_blocking_redis_py = library.sends_in_parts && greeting.is_pipelined();
        Self {
            is_gathered: library.is_gathered && !is_blocking_redis_py,
            connects_first: is_blocking_redis_py,
            heeds_notices: library.sends_in_parts && heeds_notices,
            ..library
        }
    }
}
