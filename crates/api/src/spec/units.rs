//! Sizes, rates, times and log levels as people write them.

use std::{borrow::Cow, fmt, str::FromStr, time::Duration};

use bytesize::ByteSize;
use ebb_protocol::LogLevel;
use jiff::SignedDuration;
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::Window;

/// A number of bytes, written `64MiB`, `50 GB` or `4096B`. It prints exactly, in the largest unit that divides it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use bytesize::{GB, GIB, KB, KIB, MB, MIB, PB, PIB, TB, TIB};
        let binary = [(PIB, "PiB"), (TIB, "TiB"), (GIB, "GiB"), (MIB, "MiB"), (KIB, "KiB")];
        let decimal = [(PB, "PB"), (TB, "TB"), (GB, "GB"), (MB, "MB"), (KB, "KB")];
        let exact = binary.into_iter().chain(decimal).filter(|(unit, _)| self.0.is_multiple_of(*unit));
        let (unit, suffix) = exact.filter(|_| self.0 > 0).max().unwrap_or((1, "B"));
        write!(f, "{}{suffix}", self.0 / unit)
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.trim().parse::<ByteSize>() {
            Ok(ByteSize(bytes)) if bytes < u64::MAX => Ok(Size(bytes)),
            _ => Err(format!("{text:?} is not a size; write one such as 64MiB or 256GiB")),
        }
    }
}

impl Size {
    /// Reads the size of a volume or a cache.
    pub fn parse_large(text: &str) -> Result<Size, String> {
        Size::parse_with_unit_below(1_000_000, text)
    }

    /// A number without a unit is taken as bytes only from `least` on. Below, it was surely meant as MiB or GiB.
    fn parse_with_unit_below(least: u64, text: &str) -> Result<Size, String> {
        let (size, text) = (text.parse::<Size>()?, text.trim());
        if (1..least).contains(&size.0) && !text.ends_with(char::is_alphabetic) {
            return Err(format!(
                "{text} has no unit; write {text}MiB or {text}GiB, or {text}B if you mean bytes"
            ));
        }
        Ok(size)
    }
}

/// How fast each member may copy data during a drain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DrainRate {
    /// As fast as client latency allows.
    #[default]
    Auto,
    PerSecond(Size),
}

impl DrainRate {
    pub fn bytes_per_second(self) -> Option<u64> {
        match self {
            DrainRate::Auto => None,
            DrainRate::PerSecond(Size(bytes)) => Some(bytes),
        }
    }
}

impl fmt::Display for DrainRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            DrainRate::Auto => f.write_str("auto"),
            DrainRate::PerSecond(size) => size.fmt(f),
        }
    }
}

impl FromStr for DrainRate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        if text.eq_ignore_ascii_case("auto") {
            return Ok(DrainRate::Auto);
        }
        if ["Kb/s", "Mb/s", "Gb/s", "Kib/s", "Mib/s", "Gib/s"].iter().any(|unit| text.ends_with(unit)) {
            return Err(format!("{text:?} is in bits; write an eighth of it in bytes, as in 50MiB"));
        }
        let size = text.trim_end_matches("/s");
        match size.parse() {
            Ok(Size(0)) => {
                Err("a drain rate of 0 would never finish; use `ebb pause` to hold a drain".into())
            }
            Ok(_) => Size::parse_with_unit_below(1024, size).map(DrainRate::PerSecond),
            Err(_) => Err(format!("{text:?} is not a drain rate; write auto, or a size such as 50MiB")),
        }
    }
}

/// A length of time, written `90s`, `5m` or `1h 30m`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Period(pub Duration);

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#}", SignedDuration::try_from(self.0).unwrap_or(SignedDuration::MAX))
    }
}

impl FromStr for Period {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.trim() == "0" {
            return Ok(Period(Duration::ZERO));
        }
        let lower_case = text.trim().to_lowercase();
        let with_days =
            || lower_case.parse::<jiff::Span>()?.to_duration(jiff::SpanRelativeTo::days_are_24_hours());
        let parsed = lower_case.parse::<SignedDuration>().or_else(|_| with_days()).ok();
        let period = parsed.and_then(|duration| Duration::try_from(duration).ok()).map(Period);
        period.ok_or_else(|| format!("{text:?} is not a length of time; write one such as 90s, 5m or 2h"))
    }
}

pub(super) const LOG_LEVELS: [&str; 5] = ["error", "warn", "info", "debug", "trace"];

/// Reads a log level in any letter case.
pub(super) fn log_level<'de, D: Deserializer<'de>>(deserializer: D) -> Result<LogLevel, D::Error> {
    let text = String::deserialize(deserializer)?;
    serde_json::from_value(text.trim().to_lowercase().into()).map_err(|_| {
        de::Error::custom(format!("{text:?} is not a log level; use one of {}", LOG_LEVELS.join(", ")))
    })
}

pub(super) fn volume_size<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Size, D::Error> {
    deserializer.deserialize_any(Text("volumeSize: ", Size::parse_large))
}

pub(super) fn cache_size<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Size, D::Error> {
    deserializer.deserialize_any(Text("cacheSize: ", Size::parse_large))
}

pub(super) fn drain_rate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<DrainRate, D::Error> {
    deserializer.deserialize_any(Text("drainRate: ", str::parse))
}

pub(super) fn hold<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Period>, D::Error> {
    deserializer.deserialize_option(Optional(Text("hold: ", str::parse)))
}

pub(super) fn max_p99<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Objective>, D::Error> {
    deserializer.deserialize_option(Optional(Text("maxP99: ", str::parse)))
}

/// `auto` is the same as no value.
pub(super) fn shards<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u32>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "shards: write a whole number, or auto")]
    enum Shards {
        Count(u32),
        Word(String),
    }
    match Option::deserialize(deserializer)? {
        Some(Shards::Count(count)) => Ok(Some(count)),
        Some(Shards::Word(word)) if !word.trim().eq_ignore_ascii_case("auto") => {
            Err(de::Error::custom(format!("shards: {word:?} is neither a whole number nor auto")))
        }
        _ => Ok(None),
    }
}

/// Reads a string or a bare number. It holds what an error starts with, and the parser.
struct Text<T>(&'static str, fn(&str) -> Result<T, String>);

impl<T> de::Visitor<'_> for Text<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a value such as 64MiB or 5m")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        self.1(text).map_err(|why| E::custom(format!("{}{why}", self.0)))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<T, E> {
        self.visit_str(&number.to_string())
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<T, E> {
        self.visit_str(&number.to_string())
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<T, E> {
        self.visit_str(&number.to_string())
    }
}

struct Optional<T>(Text<T>);

impl<'de, T> de::Visitor<'de> for Optional<T> {
    type Value = Option<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(f)
    }

    fn visit_none<E: de::Error>(self) -> Result<Option<T>, E> {
        Ok(None)
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<Option<T>, D::Error> {
        deserializer.deserialize_any(self.0).map(Some)
    }
}

macro_rules! written_as_text {
    ($type:ident, $schema:tt) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_any(Text("", str::parse))
            }
        }

        impl JsonSchema for $type {
            fn schema_name() -> Cow<'static, str> {
                stringify!($type).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!($schema)
            }
        }
    };
}

written_as_text!(Size, { "type": ["string", "integer"], "pattern": "^[0-9.]+ ?[A-Za-z]{0,3}$" });
written_as_text!(DrainRate, { "type": ["string", "integer"], "pattern": "^(auto|[0-9.]+ ?[A-Za-z]{0,3}(/s)?)$" });
written_as_text!(Period, { "type": "string", "examples": ["90s", "5m"] });
written_as_text!(Objective, { "type": "string", "examples": ["50ms", "none"] });
written_as_text!(Window, { "type": "string", "examples": ["Mon-Fri 01:00-05:00 Europe/London", "any"] });

/// The most that a latency may be, written `50ms`, or `none`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Objective(pub Option<Period>);

impl FromStr for Objective {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse::<Period>() {
            _ if text.trim() == "none" => Ok(Objective(None)),
            Ok(most) if !most.0.is_zero() => Ok(Objective(Some(most))),
            _ => Err(format!("{text:?} is not a latency; write one such as 50ms, or none")),
        }
    }
}

impl fmt::Display for Objective {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(most) => most.fmt(f),
            None => f.write_str("none"),
        }
    }
}
