//! A drain waits only for the pods that it finds, so a node lists its gateway as one, which stays until the host is safe to
//! stop.

use crate::backend::Backend;
use crate::render::{self, Rendered};

/// The start of such a pod's name, which no member's can have.
pub const GATEWAY: &str = "gateway.";

/// `None` if a drain has nothing to wait for there.
pub async fn on(app: &impl Backend, node: &str) -> Option<Rendered> {
    app.hosts().await.iter().find(|row| row.name == node && !(row.retiring && row.safe_to_stop))?;
    Some(render::gateway(app.objects().hosts.get(node)?, format!("{GATEWAY}{node}")))
}
