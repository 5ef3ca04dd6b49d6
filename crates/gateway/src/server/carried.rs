//! A request while the forwarder has it.

use std::ops::Deref;
use std::rc::Rc;

use ebb_protocol::operation::{Keys, Operation};
use ebb_protocol::store::ReadError;
use ebb_resp::Request;
use serde::{Serialize, Serializer};

/// A larger request is worth an allocation, by which [links](super::outbox) can queue it without a copy.
const SMALL_BYTES: usize = 1 << 10;

#[expect(clippy::large_enum_variant, reason = "most requests are small, and take no allocation")]
pub enum Carried {
    Small(Request),
    Large(Rc<Request>),
}

impl From<Request> for Carried {
    fn from(request: Request) -> Self {
        if request.bytes() <= SMALL_BYTES { Self::Small(request) } else { Self::Large(request.into()) }
    }
}

impl Deref for Carried {
    type Target = Request;

    fn deref(&self) -> &Request {
        match self {
            Self::Small(request) => request,
            Self::Large(request) => request,
        }
    }
}

impl Serialize for Carried {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Request::serialize(self, serializer)
    }
}

impl Operation for Carried {
    type Reply = ebb_resp::Reply;

    fn slot(&self) -> u16 {
        Request::slot(self)
    }

    fn may_write(&self) -> bool {
        Request::may_write(self)
    }

    fn may_return_values(&self) -> bool {
        Request::may_return_values(self)
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Self::Reply, ReadError> {
        Request::run(self, keys)
    }
}
