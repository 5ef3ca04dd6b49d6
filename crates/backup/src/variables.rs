//! The `AWS_*` variables. A pod goes by its agent's, which may have been restarted with new keys.

use std::collections::BTreeMap;

use ebb_protocol::backup::{STORE_VARIABLES_AT, own_store_variables};

/// A store's errors may quote these.
const SECRETS: [&str; 3] = ["AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_ACCESS_KEY_ID"];

pub type Variables = BTreeMap<String, String>;

/// An agent that was started with none takes none away.
pub fn current() -> Variables {
    let file = std::env::var_os(STORE_VARIABLES_AT).and_then(|path| std::fs::read(path).ok());
    let of_agent = file.and_then(|bytes| serde_json::from_slice::<Variables>(&bytes).ok());
    of_agent.filter(|it| !it.is_empty()).unwrap_or_else(own_store_variables)
}

pub fn without_secrets(text: String) -> String {
    let all = current().into_iter().chain(own_store_variables());
    let secrets = all.filter(|(name, value)| SECRETS.contains(&name.as_str()) && !value.is_empty());
    secrets.fold(text, |text, (_, secret)| text.replace(&secret, "***"))
}
