//! Sessions over real sockets, against `rustls`'s own records.

use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::thread::{JoinHandle, spawn, yield_now};

use ebb_tls::rustls::{ClientConnection, StreamOwned};
use ebb_tls::{Authority, Session};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

type Client = StreamOwned<ClientConnection, UnixStream>;

async fn accept<T: Send + 'static>(
    client: impl FnOnce(Client) -> T + Send + 'static,
) -> (Session, UnixStream, JoinHandle<T>) {
    let authority = Authority::new(1, ebb_tls::now());
    let config = ebb_tls::config_for_api(&authority.certificate).unwrap();
    let connection = ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap()).unwrap();
    let (near, far) = UnixStream::pair().unwrap();
    let client = spawn(|| client(StreamOwned::new(connection, far)));
    near.set_nonblocking(true).unwrap();
    let mut near = tokio::net::UnixStream::from_std(near).unwrap();
    let established = ebb_tls::accept(&mut near, &authority.keyring("a").last().for_clients).await.unwrap();
    (established.session, near.into_std().unwrap(), client)
}

fn size(random: &mut StdRng) -> usize {
    let bits = random.random_range(0..19);
    random.random_range(1..=1 << bits)
}

fn or_nothing(outcome: std::io::Result<usize>) -> usize {
    outcome.unwrap_or_else(|error| {
        assert_eq!(error.kind(), ErrorKind::WouldBlock);
        yield_now();
        0
    })
}

#[tokio::test]
async fn bytes_cross_whole_through_new_keys_full_sockets_and_moves_between_processes() {
    for seed in 0..10 {
        let mut random = StdRng::seed_from_u64(seed);
        let text = Vec::from_iter((0..1 << 20).map(|_| random.random::<u8>()));
        let (sent, mut its_random) = (text.clone(), random.clone());
        let (mut session, socket, client) = accept(move |mut client| {
            let mut rest = &sent[..];
            while !rest.is_empty() {
                client.write_all(rest.split_off(..size(&mut its_random).min(rest.len())).unwrap()).unwrap();
                if its_random.random_bool(0.2) && !rest.is_empty() {
                    client.conn.refresh_traffic_keys().unwrap();
                }
            }
            let mut echo = vec![0; sent.len()];
            client.read_exact(&mut echo).map(|()| echo).unwrap()
        })
        .await;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, 20_000).unwrap();
        let (mut received, mut read, mut written) = (vec![0; text.len()], 0, 0);
        while written < text.len() {
            let before = read + written;
            if read < text.len() {
                let end = text.len().min(read + size(&mut random));
                read += or_nothing(session.read(&socket, &mut &mut received[read..end]));
                assert!(read == end || !session.is_readable(), "a short read left something behind");
            } else {
                written += or_nothing(
                    session.write(&socket, &received[written..text.len().min(written + size(&mut random))]),
                );
            }
            if read + written > before && random.random_bool(0.3) {
                session = Session::restore(&session.save()).unwrap();
            }
        }
        drop(socket);
        assert!(client.join().unwrap() == text, "seed {seed}");
    }
}

#[tokio::test]
async fn nothing_is_read_of_a_record_that_was_changed_or_repeated() {
    for flipped in (0..28).map(Some).chain([None]) {
        let (session, socket, client) = accept(move |mut client| {
            let mut record = Vec::new();
            client.flush().and_then(|()| client.conn.writer().write_all(b"INCR k")).unwrap();
            client.conn.write_tls(&mut record).unwrap();
            flipped.into_iter().for_each(|place| record[place] ^= 1);
            client.sock.write_all(&record.repeat(2)).unwrap();
        })
        .await;
        client.join().unwrap();
        let mut read = Vec::new();
        while session.read(&socket, &mut read).is_ok_and(|count| count > 0) {}
        assert_eq!(read, if flipped.is_some() { &b""[..] } else { b"INCR k" });
    }
}
