use std::sync::Arc;

/// Connections on any thread keep copies of it, for as long as something holds of them.
#[derive(Clone, Default)]
pub struct InUse(Arc<()>);

impl InUse {
    pub fn is_kept(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}
