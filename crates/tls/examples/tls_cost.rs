//! What a handshake, a request and a bulk transfer cost, both ends together on one thread.

use std::os::unix::net::UnixStream;
use std::time::Instant;

use ebb_tls::rustls::ServerConfig;
use ebb_tls::{Authority, Configs, Session};

async fn handshake(configs: &Configs, server: &ServerConfig) -> [Session; 2] {
    let (mut near, mut far) = tokio::io::duplex(1 << 16);
    let ends =
        tokio::join!(ebb_tls::connect(&mut near, &configs.to_peers), ebb_tls::accept(&mut far, server));
    [ends.0, ends.1].map(|end| end.unwrap().session)
}

fn micros_to_send(bytes: usize, sessions: Option<&[Session; 2]>) -> f64 {
    let ((near, far), mut buffer, began) = (UnixStream::pair().unwrap(), vec![0; bytes], Instant::now());
    for _ in 0..20_000 {
        let received = match sessions {
            Some([sender, receiver]) => {
                sender.write(&near, &buffer).and_then(|_| receiver.read(&far, &mut &mut buffer[..])).unwrap()
            }
            None => {
                rustix::io::write(&near, &buffer).and_then(|_| rustix::io::read(&far, &mut buffer)).unwrap()
            }
        };
        assert_eq!(received, bytes);
    }
    began.elapsed().as_secs_f64() * 1e6 / 20_000.0
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let configs = Authority::new(1, ebb_tls::now()).keyring("a").last();
    let began = Instant::now();
    for _ in 0..1000 {
        handshake(&configs, &configs.for_peers).await;
    }
    println!(
        "a handshake between peers: {:.2?}; a session: {} B",
        began.elapsed() / 1000,
        size_of::<Session>()
    );
    let sessions = handshake(&configs, &configs.for_peers).await;
    for bytes in [300, 64 << 10] {
        let [plain, sealed] = [None, Some(&sessions)].map(|sessions| micros_to_send(bytes, sessions));
        println!("{bytes} B through a socket: {plain:.2} µs plain, {sealed:.2} µs under TLS");
    }
}
