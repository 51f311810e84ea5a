//! A YAML document as a tree in which every scalar but null is its text: `007` is not the number 7.

use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value};
use serde_saphyr::{NonFiniteFloatPolicy, Options};
use std::fmt;

/// How far aliases may expand a document beyond its own size, in parser events and in bytes of scalars.
const MAX_EXTRA_EVENTS: usize = 1_000_000;
const MAX_EXTRA_BYTES: usize = 64 << 20;

/// The parser returns a scalar's text only when asked for a string, so a first pass finds the scalars.
pub(super) fn parse_document(text: &str) -> Result<Value, serde_saphyr::Error> {
    let shape: Value = serde_saphyr::from_str_with_options(text, create_options(text.len()))?;
    serde_saphyr::with_deserializer_from_str_with_options(text, create_options(text.len()), |deserializer| {
        TextSeed(&shape).deserialize(deserializer)
    })
}

fn create_options(byte_count: usize) -> Options {
    let max_count = 2 * byte_count + MAX_EXTRA_EVENTS;
    serde_saphyr::options! {
        // Otherwise the keys `y` and `yes` are both true.
        strict_booleans: true,
        non_finite_float_policy: NonFiniteFloatPolicy::AsString,
        alias_limits: serde_saphyr::alias_limits! { max_total_replayed_events: max_count },
        budget: serde_saphyr::budget! {
            enforce_alias_anchor_ratio: false,
            max_events: max_count,
            max_nodes: max_count,
            max_aliases: max_count,
            max_anchors: max_count,
            max_merge_keys: max_count,
            max_recorded_anchor_events: max_count,
            max_total_scalar_bytes: byte_count + MAX_EXTRA_BYTES,
        },
    }
}

/// Deserializes a node that the first pass read as the given value.
struct TextSeed<'a>(&'a Value);

impl<'de> DeserializeSeed<'de> for TextSeed<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        match self.0 {
            Value::Null => IgnoredAny::deserialize(deserializer).map(|_| Value::Null),
            Value::Array(_) => deserializer.deserialize_seq(self),
            Value::Object(_) => deserializer.deserialize_map(self),
            // A scalar with a tag such as `!!int` is not available as text.
            _ => Ok(String::deserialize(deserializer).unwrap_or_else(|_| self.0.to_string()).into()),
        }
    }
}

impl<'de> Visitor<'de> for TextSeed<'_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list or a mapping")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut access: A) -> Result<Value, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = access.next_element_seed(TextSeed(&self.0[items.len()]))? {
            items.push(item);
        }
        Ok(items.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut access: A) -> Result<Value, A::Error> {
        let mut entries = Map::new();
        while let Some(key) = access.next_key::<String>()? {
            let value = access.next_value_seed(TextSeed(&self.0[&key]))?;
            entries.insert(key, value);
        }
        Ok(entries.into())
    }
}
