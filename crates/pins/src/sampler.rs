//! Makes up values of any type, private ones too, by answering its `Deserialize`.
//!
//! Every option is present, every list has one item, and every number follows from its field's name, so that two
//! fields can't swap places unnoticed. Every enum has its first variant, but for those on the way to one that is to be
//! shown. So a new variant adds samples, and changes none. Nor does a field that `formats/added-fields.txt` lists.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::LazyLock;

use serde::de::value::{Error, StrDeserializer};
use serde::de::{self, DeserializeSeed, Deserializer, Visitor};

/// For types that parse their text or their bytes.
const TEXTS: [&str; 8] =
    ["a1", "2030-01-02T03:04:05Z", "10.0.0.1:7", "10.0.0.1", "1h", "1GiB", "info", "ebb/v1"];
const BYTES: [&[u8]; 2] = [b"bytes", &[1, 2, 0, 0]];

static ADDED_FIELDS: LazyLock<String> = LazyLock::new(|| {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../formats/added-fields.txt");
    std::fs::read_to_string(file).expect("the list is there")
});

/// An enum's Rust type, its short name, and a variant.
type Variant = (&'static str, &'static str, &'static str);

#[derive(Default)]
pub struct Sampler {
    is_human_readable: bool,
    wanted: Vec<Variant>,
    /// Where a type has refused what it was given, how many times.
    refusals: BTreeMap<String, usize>,
    /// The fields and variants that lead here.
    path: Vec<String>,
    /// The enums on that path, any of which may contain itself.
    open: Vec<&'static str>,
    /// The latest place at which something else could have been given.
    last_choice: Option<String>,
    met: Vec<Variant>,
}

impl Sampler {
    /// Each with the variants that it is for.
    pub fn all<T: de::Deserialize<'static>>(
        is_human_readable: bool,
        covered: &mut BTreeSet<&'static str>,
    ) -> Vec<(String, T)> {
        let (mut due, mut samples) = (VecDeque::from([Vec::<Variant>::new()]), Vec::new());
        while let Some(wanted) = due.pop_front() {
            let name =
                String::from_iter(wanted.last().map(|(_, name, variant)| format!(" with {name}::{variant}")));
            let mut sampler = Sampler { is_human_readable, wanted, ..Sampler::default() };
            let value = sampler
                .one()
                .unwrap_or_else(|error| panic!("no {}{name}: {error}", std::any::type_name::<T>()));
            let mut news = BTreeSet::new();
            for variant in sampler.met.into_iter().filter(|it| !covered.contains(it.0) && news.insert(*it)) {
                due.push_back([&sampler.wanted[..], &[variant]].concat());
            }
            covered.extend(news.into_iter().map(|(of, ..)| of));
            samples.push((name, value));
        }
        samples
    }

    fn one<T: de::Deserialize<'static>>(&mut self) -> Result<T, Error> {
        loop {
            (self.path, self.open, self.met) = Default::default();
            match (T::deserialize(&mut *self), self.last_choice.take()) {
                (Err(_), Some(place)) => *self.refusals.entry(place).or_default() += 1,
                (outcome, _) => return outcome,
            }
        }
    }

    fn choose<T: Copy>(&mut self, candidates: &[T]) -> T {
        let place = self.path.join(".");
        let refused = self.refusals.get(&place).copied().unwrap_or(0);
        if refused + 1 < candidates.len() {
            self.last_choice = Some(place);
        }
        candidates[refused]
    }

    /// A wide one takes two bytes, which tells it from a `u8`.
    fn number(&mut self, is_wide: bool) -> u64 {
        let mut near = self.path.iter().rev().take(2).flat_map(|name| name.bytes());
        let hash = near.by_ref().fold(0, |hash, byte| (hash * 31 + u64::from(byte)) % 9973);
        self.choose(&[if is_wide { 128 + hash } else { 2 + hash % 120 }, 4, 1, 0])
    }

    fn inside<T>(&mut self, name: impl ToString, sample: impl FnOnce(&mut Self) -> T) -> T {
        self.path.push(name.to_string());
        let value = sample(self);
        self.path.pop();
        value
    }

    fn parts(&mut self, names: impl IntoIterator<Item = impl ToString>) -> Parts<'_> {
        Parts(self, names.into_iter().map(|name| Some(name.to_string())).collect())
    }
}

macro_rules! numbers {
    ($is_wide:literal: $($method:ident)+) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.visit_u64(self.number($is_wide))
        }
    )+};
}

impl Deserializer<'static> for &mut Sampler {
    type Error = Error;

    numbers!(false: deserialize_u8 deserialize_i8);
    numbers!(true: deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 deserialize_f32 deserialize_f64);
    numbers!(true: deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128);
    serde::forward_to_deserialize_any!(<V: Visitor<'static>> char str string identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        self.is_human_readable
    }

    fn deserialize_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_str(self.choose(&TEXTS))
    }

    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(self.choose(&BYTES))
    }

    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    /// JSON leaves out many that are false.
    fn deserialize_bool<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.is_human_readable || self.number(true) % 2 == 1)
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.choose(&[true, false]) {
            self.inside("", |it| visitor.visit_some(it))
        } else {
            visitor.visit_none()
        }
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.choose(&[1, 0]);
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(0..length))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.choose(&[2, 0]);
        visitor.visit_map(self.parts(0..length))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let is_added = |field| ADDED_FIELDS.lines().any(|line| line.split_once('.') == Some((name, field)));
        let given = |field| (!(self.is_human_readable && is_added(field))).then(|| field.to_string());
        let fields = fields.iter().copied().map(given).collect();
        visitor.visit_seq(Parts(self, fields))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: &'static [&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let of = std::any::type_name::<V::Value>();
        self.met.extend(variants[1..].iter().map(|variant| (of, name, *variant)));
        let wanted = self.wanted.iter().find(|it| it.0 == of && !self.open.contains(&of));
        let variant = wanted.map_or(variants[0], |it| it.2);
        self.open.push(of);
        let value = self.inside(variant, |it| visitor.visit_enum(it));
        self.open.pop();
        value
    }
}

impl de::EnumAccess<'static> for &mut Sampler {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let name = self.path.last().expect("it is inside the variant");
        Ok((seed.deserialize(StrDeserializer::<Error>::new(name))?, self))
    }
}

impl de::VariantAccess<'static> for &mut Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'static>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(fields))
    }
}

/// The fields or items that are still to come. A map's are its keys and values in turn. `None` leaves one out.
struct Parts<'a>(&'a mut Sampler, VecDeque<Option<String>>);

impl de::SeqAccess<'static> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.1.pop_front().flatten().map(|name| self.0.inside(name, |it| seed.deserialize(it))).transpose()
    }
}

impl de::MapAccess<'static> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_key_seed(seed)?.expect("a key has its value"))
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use crate::Pins;

    macro_rules! lines {
        ($($item:item)+) => {{
            $(#[derive(Serialize, Deserialize)] $item)+
            let mut pins = Pins::default();
            pins.postcard::<Root>("Root");
            pins.lines
        }};
    }

    #[test]
    fn a_swap_deep_inside_changes_a_line_and_a_new_variant_only_adds_one() {
        let first = lines!(
            enum Root {
                A,
                B(Vec<Inner>),
            }
            enum Inner {
                C,
                D { x: u64, y: u64 },
            }
        );
        let swapped = lines!(
            enum Root {
                A,
                B(Vec<Inner>),
            }
            enum Inner {
                C,
                D { y: u64, x: u64 },
            }
        );
        let grown = lines!(
            enum Root {
                A,
                B(Vec<Inner>),
            }
            enum Inner {
                C,
                D { x: u64, y: u64 },
                E(Box<Root>),
            }
        );
        assert!(first.len() == 3 && first[..2] == swapped[..2] && first[2] != swapped[2]);
        assert!(grown.len() == 4 && grown.starts_with(&first));
    }
}
