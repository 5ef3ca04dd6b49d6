//! Reading spec files, with errors that give the line and the likely fix.

use std::collections::BTreeSet;

use super::Manifest;
use super::problem::Problem;
use crate::{Error, Result, closest};

const LARGEST_FILE: usize = 4 << 20;

#[derive(serde::Deserialize)]
struct Kind {
    kind: String,
}

/// How `kubectl` prints several objects.
#[derive(serde::Deserialize)]
struct List {
    items: Vec<Manifest>,
}

/// Parses and validates every document of a YAML or JSON file.
pub fn parse_manifests(file: &[u8]) -> Result<Vec<Manifest>> {
    if file.len() > LARGEST_FILE {
        return Err(Error::invalid("the file is over 4 MiB, which no spec is; check its name"));
    }
    let text = std::str::from_utf8(file)
        .map_err(|_| Error::invalid("the file is not UTF-8 text; save it as that"))?;
    let text = text.trim_start_matches('\u{feff}');
    let manifests = match serde_saphyr::from_str::<Kind>(text) {
        Ok(Kind { kind }) if kind.ends_with("List") => {
            serde_saphyr::from_str(text).map(|List { items }| items)
        }
        _ => serde_saphyr::from_multiple(text),
    };
    let manifests: Vec<Manifest> = manifests.map_err(|error| explain(&error))?;
    if manifests.is_empty() {
        return Err(Error::invalid("the file holds no spec; one starts with `apiVersion: ebb/v1`"));
    }
    let mut names = BTreeSet::new();
    for manifest in &manifests {
        let name = &manifest.metadata.name;
        if let Some(problem) = manifest.problem() {
            return Err(locate(text, names.len(), problem));
        }
        if !names.insert(name) {
            return Err(Error::invalid(format!("the file has two specs for cluster {name}; keep one")));
        }
    }
    Ok(manifests)
}

fn explain(error: &serde_saphyr::Error) -> Error {
    let mut message = error.render_with_formatter(&serde_saphyr::UserMessageFormatter);
    if let Some(fix) = likely_fix(error.original_error()) {
        message = format!("{}\n{fix}", message.trim_end());
    }
    let printable = message.trim_start_matches("error: ").chars().filter(|c| *c == '\n' || !c.is_control());
    Error::invalid(printable.collect::<String>())
}

fn likely_fix(error: &serde_saphyr::Error) -> Option<String> {
    use serde_saphyr::Error::*;
    Some(match error {
        SerdeUnknownField { field, expected, .. } => match field.as_str() {
            "replicas" | "size" | "nodes" if expected.contains(&"members") => {
                "did you mean `members`?".into()
            }
            "logLevel" | "cacheSize" => "put it under `config:`, in `spec:`".into(),
            "members" if expected.contains(&"spec") => "indent it under `spec:`".into(),
            _ => format!("did you mean `{}`?", closest(field, expected.iter().copied())?),
        },
        SerdeMissingField { field, .. } => format!("add `{field}:`, and check the indentation"),
        InvalidScalar { .. } => {
            "write a whole number that is not negative, without quotes, such as 15".into()
        }
        NullIntoString { .. } => "this key needs a value".into(),
        Unexpected { .. } => {
            "check that the lines here are `key: value`, indented with plain spaces under their parent".into()
        }
        _ => return None,
    })
}

/// Prefixes a problem with the line of its key in the `document`th spec of the file.
fn locate(text: &str, document: usize, Problem { key, message }: Problem) -> Error {
    let has_key = |line: &str, key: &str| {
        let code = line.split('#').next().unwrap_or_default();
        code.contains(&format!("{key}:")) || code.contains(&format!("\"{key}\""))
    };
    let lines = || text.lines().enumerate();
    // Every spec has exactly one apiVersion, and starts at the separator before it.
    let anchor =
        lines().filter(|(_, line)| has_key(line, "apiVersion")).nth(document).map_or(0, |(at, _)| at);
    let start =
        lines().take(anchor).filter(|(_, line)| line.starts_with("---")).last().map_or(0, |(at, _)| at);
    match lines().skip(start).find(|(_, line)| has_key(line, key)) {
        Some((at, _)) => Error::invalid(format!("line {}: {message}", at + 1)),
        None => Error::invalid(message),
    }
}
