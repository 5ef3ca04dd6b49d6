//! With the settings in docs/clients.md, a gateway's death may fail a write, but never applies one twice.

use super::counting::REPLIES;
use super::stock::{Round, User, ioredis, node_redis, redis_py, without_retries};
use crate::support::{Ebb, eventually, gateways, log_in_as_proxy};

#[test]
fn clients_with_the_documented_settings_double_no_write_when_gateways_and_a_machine_die() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1");
    ebb.create("db", "members: 4, coordinators: 3, shards: 12");
    let url = ebb.endpoint("db");
    // Slow syncs keep writes under way, so that the deaths meet some.
    ebb.ok("chaos slow all --disk 2ms");
    let users = [
        User::start("redis-py", judged(redis_py(&url, "safe"))),
        User::start("ioredis", judged(ioredis(&url, "safe"))),
        User::start("node-redis", judged(node_redis(&url))),
        User::start("redis-rs", judged(redis_rs(&url))),
    ];
    for _ in 0..4 {
        users.iter().for_each(User::await_success);
        ebb.ok("chaos kill a-1/gateway b-1/gateway c-1/gateway d-1/gateway");
    }
    users.iter().for_each(User::await_success);
    ebb.ok("chaos down a-1");
    eventually("a map without it", || (gateways(&url).len() == 3).then_some(()));
    users.iter().for_each(User::await_success);
    users.iter().for_each(|user| assert_eq!(user.results_like("wrong"), []));
}

/// Its `retry` setting doesn't stop it from sending such a pipeline again, one command at a time.
#[test]
fn redis_py_with_the_documented_settings_resends_no_pipeline_whose_connection_broke() {
    let (_ebb, url) = super::small_cluster();
    assert_eq!(redis_py(&url, "3")("lose default"), "3 4");
    let outcome = redis_py(&url, "safe")("lose safe");
    assert!(outcome.contains("the replies were lost"), "{outcome}");
    assert_eq!(log_in_as_proxy(&url).call(&["GET", "safe"]).unwrap().number(), Some(2));
}

fn judged(mut round: Round) -> Round {
    Box::new(move |key| match round(&format!("count {key}")) {
        replies if replies == REPLIES => "ok".into(),
        replies if replies.contains(char::is_alphabetic) => format!("failed: {replies}"),
        replies => format!("wrong: {replies}"),
    })
}

fn redis_rs(url: &str) -> Round {
    let mut with_connection = without_retries(url);
    Box::new(move |line| {
        let key = line.strip_prefix("count ").unwrap();
        let keys = [key; 6].map(String::from).into_iter().chain([format!("{key}:other")]);
        let counts = keys.map(|key| with_connection(redis::cmd("INCR").arg(key)).map(Option::unwrap));
        counts
            .collect::<Result<Vec<_>, _>>()
            .map_or_else(|error| error.to_string(), |counts| counts.join(" "))
    })
}
