//! A connection to each gateway and to the endpoint, which counts steadily and never reconnects.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ebb_check::{Endpoint, Value};

use crate::support::{eventually, gateways, log_in_as_proxy};

/// This many increments are always under way.
const DEPTH: i64 = 64;

pub struct Counting {
    is_over: Arc<AtomicBool>,
    counters: Vec<JoinHandle<Duration>>,
}

impl Counting {
    pub fn start(url: &str) -> Counting {
        let (Endpoint { address: endpoint, password }, is_over) =
            (Endpoint::parse(url).unwrap(), Arc::<AtomicBool>::default());
        let hosts = eventually("three gateways", || Some(gateways(url)).filter(|all| all.len() >= 3));
        let start = |address| {
            let (mut connection, is_over) =
                (log_in_as_proxy(&format!("redis://:{password}@{address}")), is_over.clone());
            // A library's connection has more to it than a proxy's.
            if address != endpoint {
                // Otherwise two of the gateways would send it to the third, if that had served its namesake first.
                connection.call(&["EXISTS", "nothing"]).unwrap();
                connection.call(&["AUTH", &password]).unwrap();
                connection.call(&["CLIENT", "SETINFO", "LIB-NAME", "ioredis"]).unwrap();
            }
            let request = ["INCR".into(), format!("count at {address}")];
            std::thread::spawn(move || {
                (0..DEPTH).for_each(|_| connection.send(&request).unwrap());
                let mut longest = Duration::ZERO;
                for count in (1..).take_while(|_| !is_over.load(Relaxed)) {
                    // Requests then arrive while others are under way, and so are left for a successor to parse.
                    std::thread::sleep(Duration::from_micros(500));
                    let began = Instant::now();
                    assert_eq!(connection.call(&request).unwrap(), Value::Integer(count), "at {address}");
                    longest = longest.max(began.elapsed());
                }
                longest
            })
        };
        Counting { counters: hosts.into_iter().chain([endpoint]).map(start).collect(), is_over }
    }

    /// Fails if a connection closed, or if an increment failed, ran twice or changed its place.
    pub fn finish(self) {
        self.is_over.store(true, Relaxed);
        let longest =
            self.counters.into_iter().map(|counter| counter.join().expect("a count went wrong")).max();
        println!("the longest wait for a reply was {:.2?}", longest.unwrap());
    }
}
