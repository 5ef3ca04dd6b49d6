//! Whether a gateway is fit for new clients. It tells anyone that, in its refusal of a command before a login.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Ready,
    /// It hears nothing from the coordinators, so its map may be stale.
    CutOff,
    /// It is to be in no client's map.
    Leaving,
    /// It is leaving only because its host answers late, so a client can still start from it.
    Slow,
}

impl Readiness {
    pub(crate) fn refusal(self) -> &'static str {
        match self {
            Self::Ready => "NOAUTH Authentication required.",
            Self::CutOff => "NOAUTH Authentication required. This gateway is cut off.",
            Self::Leaving => "NOAUTH Authentication required. This gateway is leaving.",
            Self::Slow => "NOAUTH Authentication required. This gateway is slow.",
        }
    }

    pub fn of_refusal(text: &str) -> Option<Self> {
        [Self::Ready, Self::CutOff, Self::Leaving, Self::Slow].into_iter().find(|it| it.refusal() == text)
    }
}
