//! Starts each target's corpus with what Ebb itself writes.

use std::fs;
use std::io::{Read, Write};
use std::path::Path;

use ebb_coordinator::quorum::{Coordinator, Input, Output, RaftInput, RaftOutput, Recovered, Settings};
use ebb_fuzz::SEPARATOR;
use ebb_fuzz::storage::{Home, SHARD, TINY, at, put};
use ebb_protocol::admin::MemberSpec;
use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId, Time};
use ebb_storage::Limits;

const SPEC: &str = "apiVersion: ebb/v1\nkind: Cluster\nmetadata:\n  name: db\nspec:\n  members: 5\n  \
    zones: {a: 2, b: 2, c: 1}\n  coordinators: 3\n  volumeSize: 1.5GiB\n  drainRate: 50MB/s\n  \
    replaceAfter: 1h 30m\n  config: {logLevel: info, cacheSize: 4096}\n";
const SCRIPTS: [&str; 10] = [
    "return cjson.encode(cjson.decode(ARGV[1]))",
    "return {cmsgpack.pack(cmsgpack.unpack(ARGV[1]))}",
    "return {cmsgpack.unpack_limit(cmsgpack.pack({1, -200, 0.5, a = ARGV[1]}, 2^40), 2, 0)}",
    "return {struct.pack(ARGV[2], struct.unpack(ARGV[2], ARGV[1], 1))}, struct.size('>!4i2c3d')",
    "return {ARGV[1]:find(ARGV[2], -3), ARGV[1]:gsub(ARGV[2], ARGV[1], 9), ARGV[1]:gsub(ARGV[2], string.upper)}",
    "for a, b in ARGV[1]:gmatch(ARGV[2]) do redis.pcall('set', a, b or 1) end return ('%q'):format(ARGV[1]):rep(3)",
    "local t = {3, 1, 2} table.insert(t, 1, 9) table.sort(t) table.remove(t, 2) return {unpack(t, -1, 5)}",
    "local function f(n, ...) return n > 0 and pcall(f, n - 1, n, ...) end return xpcall(function() f(50) end, tostring)",
    "redis.setresp(3) return {map = {[bit.tohex(math.random(9), -4)] = redis.call('cold' .. 1)}, {double = 1 / 0}}",
    "local t = setmetatable({}, {__index = _G, __mode = 'k'}) for k, v in pairs(t.redis) do rawset(t, k, v) end error(t)",
];

fn main() {
    save("spec", "whole", SPEC.as_bytes());
    let commands =
        "AUTH secret\r\nMULTI\r\nSET k \"a\\x41\" NX GET\r\nINCRBY k 2\r\nEXEC\r\nSCAN 0 MATCH [a-k]*\r\n";
    save("resp", "inline", format!("\x03{commands}").as_bytes());
    save("resp", "framed", b"\x83*3\r\n$4\r\nMSET\r\n$1\r\nk\r\n$1\r\n1\r\n*2\r\n$5\r\nHELLO\r\n$1\r\n3\r\n");
    for (number, script) in SCRIPTS.into_iter().enumerate() {
        let input = [script.as_bytes(), b"{\"a\": [1.5, \"\\u00e9\"]}", b"(%w+)[^%s]-%b()%f[a]"].join(SEPARATOR);
        save("lua", &number.to_string(), &input);
    }
    let collections: [(&[u8], &str); 4] = [
        (b"\x01\0f\x01\x001", "HSET k g 2 f 3;HINCRBY k f 2;HSCAN k 0 MATCH *;HRANDFIELD k -2 WITHVALUES;HPEXPIRE k 9 FIELDS 1 g;HDEL k f"),
        (b"\x01\0a", "SADD k b 1;SPOP k 1;SUNIONSTORE {k}2 k k;SMOVE k {k}2 b;SINTERCARD 2 k {k}2 LIMIT 1"),
        (b"\x01\0a\0\0\0\0\0\0\xf0?", "ZADD k GT 2 b;ZRANGE k (1 inf BYSCORE LIMIT 0 1;ZUNIONSTORE k 1 k WEIGHTS 2;ZRANK k b"),
        (b"\x01\0a", "RPUSH k a b;LMOVE k k LEFT RIGHT;LREM k -2 a;LPOS k b RANK -1;LTRIM k 0 1;RENAME k {k}2"),
    ];
    for (number, (elements, commands)) in collections.into_iter().enumerate() {
        let commands = format!("{commands};MULTI;{commands};EXEC;").replace(';', "\n");
        for (name, packed) in [("new", Vec::new()), ("packed", [b"\0\x01\0\0\0", elements].concat())] {
            let input = [&[number as u8], &packed[..], SEPARATOR, commands.as_bytes()].concat();
            save("collection", &format!("{name}{number}"), &input);
        }
    }
    save("handshake", "hello", &[&[6, 40, 1, 1, 0, 1, 7, 2, 7, 0][..], &[7; 32]].concat());
    save("coordinator_log", "bootstrap", &bodies_of(&coordinator_log(), 16, usize::MAX));
    for writes in [3, 300] {
        let home = Home::new();
        let mut running = home.open(Limits { segment_bytes: 1 << 10, ..TINY });
        running.write(SHARD, 1..=writes);
        running.store.start_log(ShardId(1), at(2, 5));
        running.store.append(ShardId(1), &[put(at(3, 6), "gone", None)]);
        running.sync();
        let path = home.files("log").pop().unwrap();
        let (segment, (frames, _)) = (fs::read(&path).unwrap(), ebb_fuzz::storage::layout(&path));
        let frames = Vec::from_iter(frames.into_iter().flat_map(|frame| segment[frame].to_vec()));
        save("log", &writes.to_string(), &bodies_of(&frames, ebb_files::log::HEADER_BYTES, usize::MAX));

        let (export, (mut sending, mut receiving)) =
            (running.store.export(SHARD, 0).unwrap(), ebb_fuzz::storage::socket_pair());
        let sender = std::thread::spawn(move || {
            export.send(&mut sending, &mut ebb_storage::Unlimited).map(|()| sending)
        });
        receiving.write_all(&ebb_fuzz::storage::all_is_wanted()).unwrap();
        let sending = sender.join().unwrap().unwrap();
        sending.shutdown(std::net::Shutdown::Write).unwrap();
        let mut stream = Vec::new();
        receiving.read_to_end(&mut stream).unwrap();
        // The header, one lot of rows, and the empty lot.
        save("copy", &writes.to_string(), &bodies_of(&stream, 16, 3));
    }
}

fn save(target: &str, name: &str, bytes: &[u8]) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join(name), bytes)).unwrap();
}

/// In all three formats, a header has its body's length in bytes 4 to 8.
fn bodies_of(mut bytes: &[u8], header_bytes: usize, most: usize) -> Vec<u8> {
    let mut input = Vec::new();
    for _ in 0..most {
        let Some((header, rest)) = bytes.split_at_checked(header_bytes) else { break };
        let length = u32::from_le_bytes(header[4..8].try_into().unwrap()) as usize;
        let Some((body, rest)) = rest.split_at_checked(length).filter(|_| header[0] != 0) else {
            return input;
        };
        input.extend([body, SEPARATOR].concat());
        bytes = rest;
    }
    [&input, bytes].concat()
}

fn coordinator_log() -> Vec<u8> {
    let (member, found) = (MemberId(1), Recovered::read(&[], &[]).unwrap());
    let mut core = Coordinator::new(Time::ZERO, member, 0, found, Settings::default()).unwrap();
    let seed = MemberSpec { id: member, zone: "a".into(), host: "a-1".into(), capacity_bytes: 1 };
    let call = ebb_net::admin::DirectCall::Bootstrap { seed, fence: 1 };
    core.handle(Time::ZERO, Input::Direct { id: 0, call, has_session: false });
    let mut log = Vec::new();
    for now in (0..100).map(|step| Time::from_millis(10 * step)) {
        for output in core.poll(now) {
            let Output::Raft(RaftOutput::Write(write)) = output else { continue };
            log = if write.replaces_log { write.bytes } else { [log, write.bytes].concat() };
            core.handle(now, Input::Raft(RaftInput::Written(write.id)));
        }
    }
    log
}
