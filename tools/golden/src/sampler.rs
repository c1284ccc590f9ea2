//! A deserializer that makes up whatever it is asked for, and writes down what it gave.
//!
//! Numbers rise, so that no two fields are equal. Options are present, and collections have one
//! element. An enum takes its first variant, and the first time that it is met, one more sample is
//! planned for each of its other variants.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Display;

use serde::Deserialize;
use serde::de::value::Error;
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};
use wire::AddedVariant;

/// Serde does not tell the length of a fixed byte array. The only one is a lane message's envelope.
const BYTES: &[u8; 28] = b"abcdefghijklmnopqrstuvwxyzAB";

type Names = &'static [&'static str];

/// Values that between them have every variant of every enum within `T`, each with its text.
pub fn samples<T: Deserialize<'static>>() -> Vec<(T, String)> {
    let (mut sampler, mut samples) = (Sampler::default(), Vec::new());
    sampler.plans.push_back(Vec::new());
    while let Some(plan) = sampler.plans.pop_front() {
        sampler = Sampler { plans: sampler.plans, met: sampler.met, plan, ..Sampler::default() };
        match T::deserialize(&mut sampler) {
            Ok(value) => samples.push((value, sampler.text.clone())),
            Err(error) if error.to_string() == AddedVariant::<0>::TOO_NEW => {}
            Err(error) => panic!("cannot make a sample: {error}, after {}", sampler.text),
        }
    }
    samples
}

#[derive(Default)]
struct Sampler {
    /// For each sample yet to be made, the variant that each of its first enums is to take.
    plans: VecDeque<Vec<usize>>,
    met: BTreeSet<(&'static str, Names)>,
    /// The plan of the present sample, and the variants that it has taken so far.
    plan: Vec<usize>,
    taken: Vec<usize>,
    count: u16,
    text: String,
}

impl Sampler {
    fn next_number(&mut self) -> u16 {
        self.count += 1;
        self.count
    }

    fn note<T: Display>(&mut self, value: T, suffix: &str) -> T {
        self.text += &format!("{value}{suffix}");
        value
    }

    fn within<T>(&mut self, [open, close]: [char; 2], fill: impl FnOnce(&mut Self) -> T) -> T {
        self.text.push(open);
        let value = fill(self);
        self.text.push(close);
        value
    }
}

/// Numbers wider than a byte start above 127, so that their varints take two bytes.
macro_rules! numbers {
    ($($method:ident $visit:ident $type:ident $base:literal,)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            let number = ($base + self.next_number()) as $type;
            visitor.$visit(self.note(number, stringify!($type)))
        }
    )*};
}

impl Deserializer<'static> for &mut Sampler {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8 0,
        deserialize_u16 visit_u16 u16 200,
        deserialize_u32 visit_u32 u32 200,
        deserialize_u64 visit_u64 u64 200,
        deserialize_i8 visit_i8 i8 0,
        deserialize_i16 visit_i16 i16 200,
        deserialize_i32 visit_i32 i32 200,
        deserialize_i64 visit_i64 i64 200,
        deserialize_f32 visit_f32 f32 200,
        deserialize_f64 visit_f64 f64 200,
    }

    fn deserialize_char<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_identifier<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("messages do not use this kind of value"))
    }

    fn deserialize_bool<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let is_even = self.next_number().is_multiple_of(2);
        visitor.visit_bool(self.note(is_even, ""))
    }

    fn deserialize_str<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let text = format!("text{}", self.next_number());
        visitor.visit_borrowed_str(self.note(text, "").leak())
    }

    fn deserialize_string<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.text += "bytes";
        visitor.visit_borrowed_bytes(BYTES)
    }

    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.text += "Some";
        self.within(['(', ')'], |sampler| visitor.visit_some(sampler))
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.within(['[', ']'], |sampler| visitor.visit_seq(Elements::new(sampler, 1, &[])))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.within(['{', '}'], |sampler| visitor.visit_map(Elements::new(sampler, 1, &[])))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.within(['(', ')'], |sampler| visitor.visit_seq(Elements::new(sampler, length, &[])))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.within(['{', '}'], |sampler| {
            visitor.visit_seq(Elements::new(sampler, fields.len(), fields))
        })
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.met.insert((name, variants)) {
            let others = (1..variants.len()).map(|other| [&self.taken[..], &[other]].concat());
            self.plans.extend(others);
        }
        let variant = self.plan.get(self.taken.len()).copied().unwrap_or(0);
        self.taken.push(variant);
        self.text += variants[variant];
        visitor.visit_enum(self)
    }
}

impl EnumAccess<'static> for &mut Sampler {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let variant = *self.taken.last().expect("a variant has just been chosen") as u32;
        Ok((seed.deserialize(variant.into_deserializer())?, self))
    }
}

impl VariantAccess<'static> for &mut Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        self.within(['(', ')'], |sampler| seed.deserialize(sampler))
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}

/// The elements of a sequence, a tuple or a map, or the fields of a struct.
struct Elements<'a> {
    sampler: &'a mut Sampler,
    indexes: std::ops::Range<usize>,
    fields: Names,
    start: usize,
}

impl<'a> Elements<'a> {
    fn new(sampler: &'a mut Sampler, length: usize, fields: Names) -> Self {
        Self { start: sampler.text.len(), sampler, indexes: 0..length, fields }
    }
}

impl SeqAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(index) = self.indexes.next() else { return Ok(None) };
        let before_label = self.sampler.text.len();
        if before_label > self.start {
            self.sampler.text += ", ";
        }
        if let Some(field) = self.fields.get(index) {
            self.sampler.note(field, ": ");
        }
        let after_label = self.sampler.text.len();
        let value = seed.deserialize(&mut *self.sampler)?;
        // A field of a later version asks for nothing, and must leave this version's file unchanged.
        if self.sampler.text.len() == after_label {
            self.sampler.text.truncate(before_label);
        }
        Ok(Some(value))
    }
}

impl MapAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.sampler.text += " => ";
        seed.deserialize(&mut *self.sampler)
    }
}
