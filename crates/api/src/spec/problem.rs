//! What is wrong with a spec.

/// What is wrong with a spec, and the key to point at.
pub(super) struct Problem {
    pub key: &'static str,
    pub message: String,
}

pub(super) fn problem(key: &'static str, message: String) -> Option<Problem> {
    Some(Problem { key, message })
}
