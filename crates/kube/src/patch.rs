//! JSON patches, within bounds. One `copy` can double a document's size or its depth.

use ebb_api::{Error, Result};
use json_patch::Patch;
use serde_json::Value;

const MOST_OPERATIONS: usize = 1000;
const MOST_BYTES: usize = 1 << 20;
const DEEPEST: usize = 32;

pub fn apply(object: &mut Value, Patch(operations): &Patch) -> Result<()> {
    if operations.len() > MOST_OPERATIONS {
        return Err(Error::invalid(format!("a patch may have {MOST_OPERATIONS} operations")));
    }
    for (number, operation) in operations.iter().enumerate() {
        json_patch::patch(object, std::slice::from_ref(operation)).map_err(|error| {
            Error::invalid(format!("operation {number} failed at {}: {}", error.path, error.kind))
        })?;
        if bytes(object, DEEPEST).is_none_or(|bytes| bytes > MOST_BYTES) {
            return Err(Error::invalid(format!("a patched object may have 1 MiB, and {DEEPEST} levels")));
        }
    }
    Ok(())
}

/// About how much memory it takes, or `None` if it has more levels.
fn bytes(value: &Value, levels: usize) -> Option<usize> {
    let inner = |value| bytes(value, levels.checked_sub(1)?);
    let content = match value {
        Value::String(text) => text.len(),
        Value::Array(items) => items.iter().map(inner).sum::<Option<_>>()?,
        Value::Object(fields) => {
            fields.iter().map(|(key, value)| Some(key.len() + inner(value)?)).sum::<Option<_>>()?
        }
        _ => 0,
    };
    Some(size_of::<Value>() + content)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn patched(operations: impl IntoIterator<Item = Value>) -> Result<Value> {
        let mut object = json!({"x": {}});
        apply(&mut object, &serde_json::from_value(Value::from_iter(operations)).unwrap()).map(|()| object)
    }

    #[test]
    fn copies_may_neither_deepen_nor_widen_an_object_without_end() {
        let deep = |n: u32| json!({"op": "copy", "from": "/x", "path": format!("/x{}", "/a".repeat(1 << n))});
        let wide = |n: u32| json!({"op": "copy", "from": "/x", "path": format!("/x/{n}")});
        assert_eq!(patched((0..1).map(deep)).unwrap(), json!({"x": {"a": {}}}));
        assert!(patched((0..8).map(deep)).unwrap_err().message.contains("levels"));
        assert!(patched((0..18).map(wide)).unwrap_err().message.contains("1 MiB"));
    }
}
