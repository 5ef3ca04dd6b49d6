//! The limits that a gateway's parser puts on a request, checked again by a member that doesn't trust that gateway.

use bytes::Bytes;
use ebb_protocol::slots::{MAX_KEY_BYTES, MAX_VALUE_BYTES, slot_of};
use ebb_protocol::token::Token;

use crate::command::{Command, Condition};
use crate::once::Once;
use crate::request::{Request, Work};

impl Request {
    /// Whether it keeps to its slot and to the limits. If it understates its size, that is corrected.
    pub fn vet(&mut self) -> bool {
        let (once, watched) = match &self.work {
            Work::One(_) | Work::Watch(..) => (None, &[][..]),
            Work::Transaction(once, _, watched) => (once.as_deref(), &watched[..]),
            Work::Scan(page) | Work::ScanOf(page, _) => return page.slot == self.slot && page.is_sound(),
            Work::AcrossSlots(_) => return false,
        };
        let (calls, mut bytes) = (self.work.calls(), self.work.padding_bytes());
        let mut fits = |word: &Bytes, most| {
            bytes += word.len();
            word.len() <= most
        };
        let is_own =
            |Once { token, .. }: &Once| token.slot == self.slot && *token != Token::of_a_loss(self.slot);
        let is_sound = (self.keys().chain(watched.iter().flat_map(|it| &it.keys)))
            .all(|key| fits(key, MAX_KEY_BYTES) && slot_of(key) == self.slot)
            && calls.iter().flat_map(|call| values(&call.command)).all(|value| fits(value, MAX_VALUE_BYTES))
            && calls.iter().filter_map(|call| call.once.as_deref()).chain(once).all(is_own)
            && calls.iter().all(|call| is_well_formed(&call.command));
        self.bytes = self.bytes.max(bytes).min(u32::MAX as usize);
        is_sound
    }
}

fn is_well_formed(command: &Command) -> bool {
    match command {
        Command::MSet(pairs) | Command::MSetNx(pairs) => pairs.len() % 2 == 0,
        Command::Collection(invocation) => invocation.is_sound(),
        _ => true,
    }
}

fn values(command: &Command) -> impl Iterator<Item = &Bytes> {
    use Command::*;
    let (own, expected) = match command {
        Set { value, condition: Condition::Equals(expected), .. } => {
            (std::slice::from_ref(value), Some(expected))
        }
        Set { value, .. } | SetRange(.., value) | DelIfEq(_, value) | AddFloat(_, value) => {
            (std::slice::from_ref(value), None)
        }
        Script(script) => (std::slice::from_ref(&script.source), None),
        MSet(pairs) | MSetNx(pairs) => (pairs.get(1..).unwrap_or_default(), None),
        _ => (&[][..], None),
    };
    let words = match command {
        Collection(invocation) => &invocation.words[..],
        Script(script) => &script.arguments,
        _ => &[],
    };
    own.iter().step_by(2).chain(expected).chain(words)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::collection::{Invocation, Verb};
    use crate::request::Call;

    #[test]
    fn only_what_a_parser_could_have_made_passes() {
        let set = |key: usize, value: usize| Request::set(vec![1; key].into(), vec![2; value].into());
        let running = |once, command| Request { work: Work::One(Call { once, command }), ..set(1, 1) };
        let key = || Bytes::from(vec![1]);
        let mut largest = Request { bytes: 0, ..set(MAX_KEY_BYTES, MAX_VALUE_BYTES) };
        assert!(largest.vet() && largest.bytes == MAX_KEY_BYTES + MAX_VALUE_BYTES);
        assert!(running(Some(Once::new(&key(), b"token").into()), Command::Add(key(), 1)).vet());

        let invoking = |verb, words| running(None, Command::Collection(Invocation { verb, words }));
        assert!(invoking(Verb::ZUnion, vec!["1".into(), key()]).vet());
        let unsound = [
            invoking(Verb::HGet, vec![key()]),
            invoking(Verb::ZUnion, vec!["2".into(), key()]),
            invoking(Verb::ZUnion, Vec::new()),
            invoking(Verb::Rename, vec![key(), "elsewhere".into()]),
            set(MAX_KEY_BYTES + 1, 1),
            set(1, MAX_VALUE_BYTES + 1),
            Request { slot: set(1, 1).slot + 1, ..set(1, 1) },
            running(None, Command::Del(vec![key(), "elsewhere".into()])),
            running(None, Command::MSet(vec![key()])),
            running(None, Command::MSet(vec![key(), key(), key(), vec![0; MAX_VALUE_BYTES + 1].into()])),
            running(Some(Once::new(b"elsewhere", b"token").into()), Command::Add(key(), 1)),
        ];
        for (place, mut request) in unsound.into_iter().enumerate() {
            assert!(!request.vet(), "{place}");
        }
    }
}
