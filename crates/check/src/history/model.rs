//! What a pair of keys would do on a single server that runs one command at a time.

use rand::Rng;

use crate::{CallError, Client, Value};

/// Which key of the pair: 0 or 1.
type Side = usize;

/// Values are numbers, so that sets and increments can meet on one key.
#[derive(Clone, Copy, Debug)]
pub(super) enum Command {
    Get(Side),
    GetBoth,
    Set(Side, i64),
    SetIfAbsent(Side, i64),
    SetIfEqual {
        side: Side,
        expected: i64,
        new: i64,
    },
    SetBoth(i64),
    Delete(Side),
    Take(Side),
    Increment(Side),
    /// A transaction that moves an amount from the first key to the second.
    Transfer(i64),
}

#[derive(Clone, Debug)]
pub(super) struct Call {
    pub command: Command,
    /// `None` for an uncertain write.
    pub reply: Option<Value>,
}

#[derive(Clone, Debug)]
pub(super) struct Pair;

impl porcupine_rs::Model for Pair {
    type State = [Option<i64>; 2];
    type Op = Call;
    type Metadata = ();

    fn init() -> Self::State {
        [None, None]
    }

    fn step(state: &Self::State, call: &Call) -> (bool, Self::State) {
        let mut next = *state;
        let expected = call.command.apply(&mut next);
        (call.reply.as_ref().is_none_or(|reply| *reply == expected), next)
    }
}

impl Command {
    /// Comparing with the `latest` command's value lets some conditional writes succeed.
    pub fn random(random: &mut impl Rng, latest: Option<Self>) -> Self {
        let (side, new) = (random.random_range(0..2), random.random_range(1..1 << 40));
        match (random.random_range(0..12), latest) {
            (0..4, Some(Self::Set(side, expected))) => Self::SetIfEqual { side, expected, new },
            (0 | 1, _) => Self::Get(side),
            (2 | 3, _) => Self::GetBoth,
            (4, _) => Self::Set(side, new),
            (5, _) => Self::SetIfAbsent(side, new),
            (6, _) => Self::SetBoth(new),
            (7, _) => Self::Delete(side),
            (8, _) => Self::Take(side),
            (9 | 10, _) => Self::Increment(side),
            _ => Self::Transfer(new % 1000),
        }
    }

    pub fn is_write(self) -> bool {
        !matches!(self, Self::Get(_) | Self::GetBoth)
    }

    pub fn send(self, client: &mut Client, keys: &[String; 2]) -> Result<Value, CallError> {
        let [a, b] = keys;
        let line = match self {
            Self::Get(side) => format!("GET {}", keys[side]),
            Self::GetBoth => format!("MGET {a} {b}"),
            Self::Set(side, new) => format!("SET {} {new}", keys[side]),
            Self::SetIfAbsent(side, new) => format!("SET {} {new} NX", keys[side]),
            Self::SetIfEqual { side, expected, new } => format!("SET {} {new} IFEQ {expected}", keys[side]),
            Self::SetBoth(new) => format!("MSET {a} {new} {b} {new}"),
            Self::Delete(side) => format!("DEL {}", keys[side]),
            Self::Take(side) => format!("GETDEL {}", keys[side]),
            Self::Increment(side) => format!("INCR {}", keys[side]),
            Self::Transfer(amount) => {
                let amount = amount.to_string();
                return client.transaction(&[["DECRBY", a, &amount], ["INCRBY", b, &amount]]);
            }
        };
        client.call(&line.split(' ').collect::<Vec<_>>())
    }

    fn apply(self, pair: &mut [Option<i64>; 2]) -> Value {
        let ok = || Value::Status("OK".into());
        let bulk =
            |value: Option<i64>| value.map_or(Value::Null, |number| Value::Bulk(number.to_string().into()));
        let add =
            |value: &mut Option<i64>, amount| Value::Integer(*value.insert(value.unwrap_or(0) + amount));
        match self {
            Self::Get(side) => bulk(pair[side]),
            Self::GetBoth => Value::Array(pair.map(bulk).into()),
            Self::SetIfAbsent(side, _) if pair[side].is_some() => Value::Null,
            Self::SetIfEqual { side, expected, .. } if pair[side] != Some(expected) => Value::Null,
            Self::Set(side, new) | Self::SetIfAbsent(side, new) | Self::SetIfEqual { side, new, .. } => {
                pair[side] = Some(new);
                ok()
            }
            Self::SetBoth(new) => {
                *pair = [Some(new); 2];
                ok()
            }
            Self::Delete(side) => Value::Integer(pair[side].take().is_some().into()),
            Self::Take(side) => bulk(pair[side].take()),
            Self::Increment(side) => add(&mut pair[side], 1),
            Self::Transfer(amount) => {
                Value::Array(vec![add(&mut pair[0], -amount), add(&mut pair[1], amount)])
            }
        }
    }
}
