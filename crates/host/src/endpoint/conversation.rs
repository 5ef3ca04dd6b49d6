//! Follows a client's connection just closely enough to know when it can move to another member.
//!
//! It can when every request has been answered and no transaction is open. The commands that set the
//! connection up are then sent again, and nothing else ever is. In any doubt, the connection stays put.

use ebb_resp::Frames;

/// Enough for any command that sets a connection up.
const KEPT_BYTES: usize = 2048;
const MOST_SETUP_COMMANDS: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Conversation {
    requests: Frames,
    replies: Frames,
    /// The start of the request being read.
    request: Vec<u8>,
    unanswered: i64,
    in_transaction: bool,
    pinned: bool,
    setup: Vec<Vec<u8>>,
}

impl Conversation {
    pub fn client_sent(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let end = self.requests.end_in(bytes);
            let (part, rest) = bytes.split_at(end.unwrap_or(bytes.len()));
            self.request.extend(part.iter().take(KEPT_BYTES - self.request.len()));
            if end.is_some() {
                self.finish_request();
            }
            bytes = rest;
        }
    }

    fn finish_request(&mut self) {
        self.unanswered += 1;
        let request = std::mem::take(&mut self.request);
        let name = request.split(|&byte| byte == b'\n').nth(2).unwrap_or_default();
        match &name.trim_ascii().to_ascii_uppercase()[..] {
            b"MULTI" => self.in_transaction = true,
            b"EXEC" | b"DISCARD" if request.starts_with(b"*1\r") => self.in_transaction = false,
            b"AUTH" | b"HELLO" | b"CLIENT" => {
                self.setup.retain(|earlier| *earlier != request);
                self.pinned |= self.in_transaction
                    || request.len() == KEPT_BYTES
                    || self.setup.len() == MOST_SETUP_COMMANDS;
                if !self.pinned {
                    self.setup.push(request);
                }
            }
            b"QUIT" | b"RESET" | b"WATCH" | b"" => self.pinned = true,
            _ => {}
        }
    }

    pub fn member_sent(&mut self, mut bytes: &[u8]) {
        while let Some(end) = self.replies.end_in(bytes) {
            self.unanswered -= 1;
            self.pinned |= self.unanswered < 0;
            bytes = &bytes[end..];
        }
    }

    pub fn can_move(&self) -> bool {
        let at_rest = self.requests.is_between_frames() && self.replies.is_between_frames();
        at_rest && self.unanswered == 0 && !self.in_transaction && !self.pinned
    }

    /// The commands that bring a new connection to this one's state.
    pub fn setup(&self) -> &[Vec<u8>] {
        &self.setup
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AUTH: &[u8] = b"*2\r\n$4\r\nauth\r\n$2\r\npw\r\n";
    const GET: &[u8] = b"*2\r\n$3\r\nGET\r\n$4\r\n*1\r\n\r\n";

    #[test]
    fn a_connection_moves_only_once_every_byte_of_every_reply_has_come() {
        let mut conversation = Conversation::default();
        let replies = b"+OK\r\n%1\r\n$1\r\nk\r\n*3\r\n$-1\r\n*0\r\n$0\r\n\r\n";
        for byte in [AUTH, GET].concat() {
            conversation.client_sent(&[byte]);
            assert!(!conversation.can_move());
        }
        for byte in replies {
            assert!(!conversation.can_move());
            conversation.member_sent(&[*byte]);
        }
        assert!(conversation.can_move());
        assert_eq!(conversation.setup(), [AUTH]);
    }

    #[test]
    fn an_open_transaction_holds_its_connection() {
        let mut conversation = Conversation::default();
        conversation.client_sent(b"*1\r\n$5\r\nMULTI\r\n");
        conversation.member_sent(b"+OK\r\n");
        assert!(!conversation.can_move());
        conversation.client_sent(b"*1\r\n$4\r\nEXEC\r\n");
        conversation.member_sent(b"*0\r\n");
        assert!(conversation.can_move());
    }

    #[test]
    fn a_stream_that_cannot_be_followed_never_moves() {
        let mut conversation = Conversation::default();
        conversation.client_sent(b"MULTI\r\n");
        conversation.member_sent(b"+OK\r\n");
        assert!(!conversation.can_move());
    }
}
