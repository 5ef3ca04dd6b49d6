//! Lua scripts on real processes.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use ebb_check::{Connection, Value};

use super::gateways::{host_at, map_at, map_of};
use crate::support::{Ebb, eventually, gateways, log_in, log_in_as_proxy, noise};

const BANKS: usize = 24;
/// Moves money between two of a bank's four accounts, and returns their total and the number of its moves.
const TRANSFER: &str = "
    local function balance(number) return tonumber(redis.call('hget', KEYS[1] .. number, 'balance')) or 100 end
    if ARGV[1] == 'move' then
      local from, to = math.random(4), math.random(4)
      local amount = math.random(0, balance(from))
      redis.call('hset', KEYS[1] .. from, 'balance', balance(from) - amount)
      redis.call('hset', KEYS[1] .. to, 'balance', balance(to) + amount)
      redis.call('incr', KEYS[1])
    end
    return {balance(1) + balance(2) + balance(3) + balance(4), tonumber(redis.call('get', KEYS[1])) or 0}";
const RELEASE: &str = "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end";

fn integer(reply: &Value) -> i64 {
    let Value::Integer(integer) = reply else { panic!("{reply:?} is no integer") };
    *integer
}

fn error(reply: Value) -> String {
    let Value::Error(error) = reply else { panic!("{reply:?} is no error") };
    error
}

/// Returns how many moves were acknowledged, and how many more may have run.
fn move_money(url: &str, bank: &str, (moves, is_over): (&AtomicU64, &AtomicBool)) -> (i64, i64) {
    let (mut client, mut last, mut acknowledged, mut in_doubt) = (log_in_as_proxy(url), 0, 0, 0);
    let hash = load(&mut client);
    while !is_over.load(SeqCst) {
        match client.call(&["EVALSHA", &hash, "1", bank, "move"]) {
            Ok(Value::Array(books)) => {
                let count = integer(&books[1]);
                acknowledged += 1;
                assert_eq!(books[0], Value::Integer(400), "{bank}");
                assert!(count > last && (acknowledged..=acknowledged + in_doubt).contains(&count), "{bank}");
                last = count;
                moves.fetch_add(1, SeqCst);
            }
            Ok(Value::Error(error)) if error.starts_with("NOSCRIPT") => _ = load(&mut client),
            Ok(Value::Error(error)) if error.starts_with("CLUSTERDOWN") => {}
            Ok(other) => {
                assert!(error(other).starts_with("UNCERTAIN"));
                in_doubt += 1;
            }
            Err(_) => (client, in_doubt) = (log_in_as_proxy(url), in_doubt + 1),
        }
    }
    (acknowledged, in_doubt)
}

fn load(client: &mut Connection) -> String {
    let Value::Bulk(hash) = client.call(&["SCRIPT", "LOAD", TRANSFER]).unwrap() else { panic!("no hash") };
    String::from_utf8(hash).unwrap()
}

/// Ends the clients even if the test fails.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn scripts_keep_each_total_and_run_once_through_a_split_and_a_shrink_with_every_pod_deleted() {
    let ebb = Ebb::up_with("a=2,b=2,c=2");
    ebb.create("db", "members: 6, coordinators: 3, shards: 4");
    let (url, banks) = (ebb.endpoint("db"), Vec::from_iter((0..BANKS).map(|bank| format!("{{bank{bank}}}"))));
    let (moves, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let await_moves = || {
        let before = moves.load(SeqCst);
        eventually("more moves", || (moves.load(SeqCst) > before + 200).then_some(()));
    };
    let counts = std::thread::scope(|scope| {
        let ending = Ending(&is_over);
        let clients = Vec::from_iter(
            banks.iter().map(|bank| scope.spawn(|| move_money(&url, bank, (&moves, &is_over)))),
        );
        await_moves();
        ebb.apply("db", "members: 3, coordinators: 3, shards: 16");
        await_moves();
        ebb.ok("delete pods --all");
        await_moves();
        ebb.wait("db");
        drop(ending);
        Vec::from_iter(clients.into_iter().map(|client| client.join().unwrap()))
    });
    // Every account is then read from the disk.
    ebb.kill_everything();
    ebb.ok("up");
    ebb.wait("db");
    let mut client = log_in_as_proxy(&ebb.endpoint("db"));
    for (bank, (acknowledged, in_doubt)) in banks.iter().zip(counts) {
        let Value::Array(books) = client.call(&["EVAL_RO", TRANSFER, "1", bank]).unwrap() else {
            panic!("{bank}")
        };
        assert_eq!(books[0], Value::Integer(400));
        assert!((acknowledged..=acknowledged + in_doubt).contains(&integer(&books[1])), "{bank}");
    }
}

#[test]
fn a_loaded_script_reaches_every_gateway_and_follows_its_clients() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 3, coordinators: 3, shards: 4");
    let url = ebb.endpoint("db");
    let knows = |gateway, hash: &str| {
        let reply = log_in(gateway, &url).call(&["SCRIPT", "EXISTS", hash]).unwrap();
        (reply == Value::Array(vec![Value::Integer(1)])).then_some(())
    };
    let first = eventually("three gateways", || Some(gateways(&url)).filter(|all| all.len() == 3));
    let mut at_the_endpoint = log_in_as_proxy(&url);
    for gateway in &first {
        eventually("the script", || knows(*gateway, &load(&mut at_the_endpoint)));
    }

    // The others are then as if they had just started.
    let own = map_of(&url)[0];
    let hash = load(&mut log_in(own, &url));
    let others = Vec::from_iter(first.into_iter().filter(|gateway| *gateway != own));
    others.iter().for_each(|other| _ = log_in(*other, &url).call(&["SCRIPT", "FLUSH"]).unwrap());
    let mut client = log_in(own, &url);
    map_at(&mut client);
    client.call(&["EVALSHA", &hash, "1", "{bank}"]).unwrap();
    ebb.ok(&format!("maintenance {} --for 5m --force", host_at(&ebb, own)));
    eventually("its successor to have it", || others.iter().find_map(|other| knows(*other, &hash)));
}

#[test]
fn a_full_cluster_releases_a_lock_and_refuses_a_script_that_adds_data() {
    let ebb = Ebb::up_with("a=1,b=1,c=1");
    ebb.create("db", "members: 3, coordinators: 3, volumeSize: 2MiB, shards: 1");
    let mut client = log_in_as_proxy(&ebb.endpoint("db"));
    client.call(&["SET", "lock", "mine"]).unwrap();
    let mut keys = 0..;
    eventually("a refusal", || {
        let key = keys.next().unwrap();
        let reply = client.call(&["SET", &key.to_string(), &noise(key, 256 << 10)]).unwrap();
        matches!(reply, Value::Error(error) if error.starts_with("OOM ")).then_some(())
    });
    let both = "redis.call('del', KEYS[1]) redis.call('set', '{lock}other', 1)";
    assert!(error(client.call(&["EVAL", both, "1", "lock"]).unwrap()).starts_with("OOM "));
    assert_eq!(client.call(&["EVAL", RELEASE, "1", "lock", "mine"]).unwrap(), Value::Integer(1));
    assert_eq!(client.call(&["EXISTS", "lock", "{lock}other"]).unwrap(), Value::Integer(0));
}

#[test]
fn a_flood_of_endless_scripts_leaves_every_member_running() {
    let (ebb, url) = super::small_cluster();
    let pids = || Vec::from_iter(ebb.member_pods().into_iter().map(|pod| pod["pid"].clone()));
    let (before, endless) = (pids(), "redis.call('set', KEYS[1], 1) while true do pcall(error) end");
    std::thread::scope(|scope| {
        for key in (0..16).map(|key| key.to_string()) {
            let mut client = log_in_as_proxy(&url);
            scope.spawn(move || {
                // On a starved machine, some wait too long for their turn.
                let is_halted = |reply| error(reply).contains("ran too long").then_some(());
                (0..5).for_each(|_| {
                    eventually("a halt", || is_halted(client.call(&["EVAL", endless, "1", &key]).unwrap()))
                });
                let read =
                    || Some(client.call(&["GET", &key]).unwrap()).filter(|it| !matches!(it, Value::Error(_)));
                assert_eq!(eventually("a read", read), Value::Null);
            });
        }
    });
    assert_eq!(pids(), before);
}
