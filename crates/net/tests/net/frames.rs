//! The frame parser, on good and bad bytes.

use ebb_net::frame::{FrameError, MAX_FRAME_BYTES, decode, encode};
use ebb_net::{FrameReader, FrameWriter, Gate, NetError};
use ebb_protocol::admin::AdminRequest;
use ebb_protocol::control::{Order, Report};
use proptest::prelude::*;

proptest! {
    #[test]
    fn messages_come_out_as_they_went_in_wherever_the_bytes_are_split(
        messages: Vec<(u64, String)>,
        chunk in 1..50usize,
    ) {
        let mut wire = Vec::new();
        messages.iter().for_each(|message| encode(message, &mut wire).unwrap());
        let (mut buffer, mut received) = (Vec::new(), Vec::<(u64, String)>::new());
        for bytes in wire.chunks(chunk) {
            buffer.extend(bytes);
            while let Some((message, used)) = decode(&buffer).unwrap() {
                received.push(message);
                buffer.drain(..used);
            }
        }
        prop_assert_eq!((received, buffer), (messages, Vec::new()));
    }

    #[test]
    fn a_whole_frame_of_any_bytes_is_a_message_or_an_error(payload in prop::collection::vec(0..6u8, 0..40), rest: Vec<u8>) {
        let payload = [payload, rest].concat();
        let frame = [&(payload.len() as u32 + 1).to_le_bytes()[..], &[1], &payload].concat();
        let is_decided = |used: Result<Option<usize>, FrameError>| used.is_err() || used == Ok(Some(frame.len()));
        prop_assert!(is_decided(decode::<Report>(&frame).map(|frame| Some(frame?.1))));
        prop_assert!(is_decided(decode::<Order>(&frame).map(|frame| Some(frame?.1))));
        prop_assert!(is_decided(decode::<AdminRequest>(&frame).map(|frame| Some(frame?.1))));
    }
}

#[test]
fn a_bad_length_or_version_is_refused_before_the_body_arrives() {
    let too_long = MAX_FRAME_BYTES + 1;
    assert_eq!(decode::<u8>(&(too_long as u32).to_le_bytes()), Err(FrameError::Length(too_long)));
    assert_eq!(decode::<u8>(&[0, 0, 0, 0]), Err(FrameError::Length(0)));
    assert_eq!(decode::<u8>(&[200, 0, 0, 0, 9]), Err(FrameError::Version(9)));
    assert_eq!(decode::<u8>(&[3, 0, 0, 0, 2, 7, 7]), Err(FrameError::TrailingBytes));
}

#[tokio::test]
async fn a_large_frame_crosses_a_narrow_pipe_and_the_close_is_seen() {
    let (near, far) = tokio::io::duplex(4096);
    let message = "x".repeat(3 << 20);
    let mut reader = FrameReader::new(far);
    let send = async { FrameWriter::new(near, Gate::default()).send(&message).await };
    let (sent, received) = tokio::join!(send, reader.next::<String>());
    sent.unwrap();
    assert_eq!(received.unwrap(), message);
    assert!(matches!(reader.next::<String>().await, Err(NetError::Closed)));
}

#[test]
fn a_frame_takes_the_largest_entries_of_an_earlier_release() {
    assert_eq!(decode::<u8>(&(1u32 << 30).to_le_bytes()), Ok(None));
}
