//! Stores a field of the state as JSON within postcard, so that a new field of its type needs only a default value.

use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

pub(super) fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    Some(serde_json::to_string(value).map_err(ser::Error::custom)?).serialize(serializer)
}

/// Returns the default if the state ends before the field, as that of an earlier database format does.
pub(super) fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    let Ok(Some(json)) = Option::<String>::deserialize(deserializer) else { return Ok(T::default()) };
    serde_json::from_str(&json).map_err(de::Error::custom)
}
