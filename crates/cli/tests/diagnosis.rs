//! `ebb diagnose`, `ebb top`, `ebb clients` and `ebb slowlog`, and their counterparts at one gateway.

use ebb_check::{Connection, Value};

use crate::support::{Ebb, eventually, number, text};

fn call(connection: &mut Connection, line: &str) -> Value {
    connection.call(&Vec::from_iter(line.split(' '))).unwrap()
}

fn lines(connection: &mut Connection, line: &str) -> Vec<String> {
    let Value::Bulk(list) = call(connection, line) else { panic!("{line} gives text") };
    String::from_utf8(list).unwrap().lines().map(Into::into).collect()
}

fn connect(ebb: &Ebb, cluster: &str, gateway: usize) -> Connection {
    let url = ebb.endpoint(cluster);
    crate::support::log_in(
        eventually("the gateway", || crate::support::gateways(&url).get(gateway).copied()),
        &url,
    )
}

#[test]
fn top_names_the_hot_key_with_its_shard_its_member_and_its_client() {
    let ebb = Ebb::with_three_members(8);
    let mut connections = [0, 1].map(|gateway| connect(&ebb, "db", gateway));
    for (connection, count) in connections.iter_mut().zip([60, 20]) {
        (0..count).for_each(|_| drop(call(connection, "INCR hot\x1b[2J")));
        (0..10).for_each(|key| drop(call(connection, &format!("GET {key}"))));
    }
    let top = |by: &str| ebb.list(&format!("top db --by {by}"));
    let keys = top("key");
    assert_eq!((text(&keys[0]["name"]), keys.len()), ("hot\\x1b[2J", 11));
    let [hot, next] = [0, 1].map(|place| keys[place]["requestsPerSecond"].as_f64().unwrap());
    assert!((35.0..45.0).contains(&(hot / next)), "both gateways count: {keys:?}");

    let shards = ebb.list("shards db");
    let shard = crate::support::shard_of(&shards, "hot\x1b[2J");
    assert_eq!(top("shard")[0]["name"], shard["id"].to_string());
    // A new cluster's primaries may still be moving.
    eventually("the hot key's primary to be the top member", || {
        let primary = crate::support::shard_of(&ebb.list("shards db"), "hot\x1b[2J")["primary"].clone();
        (top("member")[0]["name"] == primary).then_some(())
    });
    let address = format!(" addr={} ", text(&top("client")[0]["name"]));
    assert!(lines(&mut connections[0], "CLIENT LIST").iter().any(|line| line.contains(&address)));
    ebb.fails(1, "top nope");
    ebb.fails(2, "top db --by zone");
}

#[test]
fn a_tag_is_counted_over_its_keys_and_named_only_to_those_who_may_see_keys() {
    let ebb = Ebb::with_three_members(8);
    let mut connection = connect(&ebb, "db", 0);
    let mut send = || {
        for key in 0..40 {
            call(&mut connection, &format!("SET {}{key}{{secret-tag}} secret-value", "long".repeat(40)));
        }
        (0..10).for_each(|key| drop(call(&mut connection, &format!("GET secret-key-{key}"))));
    };
    send();
    let tags = ebb.list("top db --by tag");
    assert_eq!((text(&tags[0]["name"]), &tags[0]["share"], tags.len()), ("{secret-tag}", &0.8.into(), 11));
    eventually("the tag's primary to be named", || {
        send();
        let primary = crate::support::shard_of(&ebb.list("shards db"), "{secret-tag}")["primary"].clone();
        let tag = ebb.json("diagnose db")["symptoms"]["tags"][0].clone();
        (tag["name"] == "{secret-tag}" && tag["member"] == primary).then_some(())
    });

    let file = ebb.home().join("bundle.json");
    ebb.ok(&format!("diagnose db --bundle {}", file.display()));
    let bundle = std::fs::read_to_string(file).unwrap();
    let parts: serde_json::Value = serde_json::from_str(&bundle).unwrap();
    assert!(parts["logs"]["db-1"][0].is_string() && parts["slowlog"]["rows"][0].is_object(), "{bundle}");
    let password = ebb_check::Endpoint::parse(&ebb.endpoint("db")).unwrap().password;
    let viewer_key = std::fs::read_to_string(ebb.home().join("viewer-key")).unwrap();
    for secret in ["secret-", "longlong", &password, viewer_key.trim()] {
        assert!(!bundle.contains(secret), "{secret} is in the bundle");
    }

    let token = ebb.home().join("viewer.token");
    std::fs::write(&token, ebb.ok("token create ana --role viewer")).unwrap();
    let url = format!(
        "https://{}",
        std::fs::read_to_string(ebb.home().join("orchestrator/address")).unwrap().trim()
    );
    let viewer = ebb_api::Client::for_url(&url, &token).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        send();
        let tags = viewer.diagnose("db", true).await.unwrap().symptoms.tags;
        assert!(tags.iter().all(|tag| tag.name.is_none()), "{tags:?}");
        let refusal = viewer.top("db", ebb_protocol::traffic::Grouping::Tag).await.unwrap_err();
        assert_eq!(refusal.kind, ebb_api::ErrorKind::Refused);
    });
}

#[test]
fn status_flags_slow_requests_and_diagnose_names_their_disks_and_then_a_frozen_gateway() {
    let ebb = Ebb::with_three_members(4);
    let mut connection = connect(&ebb, "db", 0);
    let finds = |words: &str| ebb.json("diagnose db")["findings"].to_string().contains(words).then_some(());
    ebb.ok("chaos slow all --disk 400ms");
    // It ends with the cluster.
    std::thread::spawn(move || {
        std::iter::repeat_with(|| connection.call(&["INCR", "key"])).find(Result::is_err)
    });
    eventually("the fleet's table to flag it", || ebb.ok("status").contains("SLOW").then_some(()));
    eventually("the disks to be named", || finds("disks are slow, on all 3 members"));
    ebb.ok("chaos heal");
    ebb.ok("chaos freeze b-1/gateway");
    eventually("the gateway to be named", || finds("the gateway of b-1 is frozen"));
    ebb.fails(1, "diagnose nope");
}

#[test]
fn clients_are_listed_over_all_gateways_and_only_the_one_named_is_closed() {
    let ebb = Ebb::with_three_members(4);
    ebb.create("other", "members: 3, coordinators: 3, shards: 4");
    let [mut victim, mut bystander] = [0, 1].map(|gateway| connect(&ebb, "db", gateway));
    call(&mut victim, "CLIENT SETINFO LIB-NAME odd\nlibrary");
    let clients = ebb.list("clients db");
    let row = clients.iter().find(|row| row["library"] == "odd\\nlibrary").expect("it is listed");
    assert!(
        row["user"] == "default" && clients.iter().any(|other| other["host"] != row["host"]),
        "{clients:?}"
    );

    let id = text(&row["id"]);
    ebb.fails(1, &format!("clients other --kill {id}"));
    ebb.ok(&format!("clients db --kill {id} --dry-run"));
    assert!(victim.call(&["PING"]).is_ok());
    assert!(ebb.ok(&format!("clients db --kill {id}")).contains(text(&row["address"])));
    assert!(victim.call(&["PING"]).is_err() && bystander.call(&["PING"]).is_ok());
    for id in [id, "nonsense"] {
        assert!(ebb.fails(1, &format!("clients db --kill {id}")).contains("has no client"));
    }
}

#[test]
fn client_list_and_kill_cover_all_threads_of_one_gateway() {
    let ebb = Ebb::with_three_members(4);
    let (mut elsewhere, mut asker) = (connect(&ebb, "db", 2), connect(&ebb, "db", 0));
    let mut workers = Vec::from_iter((0..6).map(|_| connect(&ebb, "db", 0)));
    for connection in workers.iter_mut().chain([&mut asker, &mut elsewhere]) {
        call(connection, "CLIENT SETNAME worker");
    }
    assert_eq!(lines(&mut asker, "CLIENT LIST TYPE normal NAME worker").len(), 7);
    assert_eq!(lines(&mut asker, "CLIENT LIST TYPE replica").len(), 0);

    let Value::Integer(id) = call(&mut workers[0], "CLIENT ID") else { panic!("an id is a number") };
    let listed = lines(&mut asker, &format!("CLIENT LIST ID {id} 999999")).concat();
    let kill =
        format!("CLIENT KILL {}", listed.split(' ').find_map(|field| field.strip_prefix("addr=")).unwrap());
    assert_eq!(call(&mut asker, &kill), Value::Status("OK".into()));
    assert_eq!(call(&mut asker, &kill), Value::Error("ERR No such client".into()));
    for wrong in
        ["KILL", "KILL ID x", "KILL USER nobody", "KILL TYPE odd", "KILL MAXAGE 0", "KILL NAME worker ID"]
    {
        assert!(matches!(call(&mut asker, &format!("CLIENT {wrong}")), Value::Error(_)), "{wrong}");
    }
    assert_eq!(call(&mut asker, "CLIENT KILL NAME worker"), Value::Integer(5));
    assert!(workers.iter_mut().all(|worker| worker.call(&["PING"]).is_err()));
    assert_eq!(call(&mut asker, "CLIENT KILL NAME worker SKIPME no"), Value::Integer(1));
    assert!(asker.call(&["PING"]).is_err() && elsewhere.call(&["PING"]).is_ok());
}

#[test]
fn the_slow_log_has_a_write_that_waited_for_a_slow_disk_but_not_its_value() {
    let ebb = Ebb::with_three_members(4);
    let mut connection = connect(&ebb, "db", 0);
    call(&mut connection, "INCR card");
    ebb.ok("chaos slow db-1 --disk 150ms");
    let slowest = eventually("the disk to slow a write", || {
        call(&mut connection, "SLOWLOG RESET");
        call(&mut connection, "SET card top-secret");
        ebb.list("slowlog db").pop().filter(|row| number(&row["replicationMicros"]) >= 150_000)
    });
    assert_eq!(
        ["command", "key", "waited"].map(|field| text(&slowest[field])),
        ["SET", "card", "replication"]
    );
    assert_eq!([ebb.list("slowlog db --since 1h").len(), ebb.list("slowlog db --since 1ms").len()], [1, 0]);
    assert!(!(ebb.ok("slowlog db") + &slowest.to_string()).contains("top-secret"));

    let Value::Array(entries) = call(&mut connection, "SLOWLOG GET -1") else { panic!("it is a list") };
    let [Value::Array(entry)] = &entries[..] else { panic!("{entries:?}") };
    assert_eq!(entry[2], Value::Integer(number(&slowest["micros"]) as i64));
    assert_eq!(entry[3], Value::Array(["SET", "card"].map(|word| Value::Bulk(word.into())).into()));
    connection.send_bytes(b"SLOWLOG LEN\r\nSLOWLOG RESET\r\nSLOWLOG LEN\r\n").unwrap();
    let replies = [(); 3].map(|()| connection.receive().unwrap());
    assert_eq!(replies, [Value::Integer(1), Value::Status("OK".into()), Value::Integer(0)]);
}

#[test]
fn status_names_an_overload_for_as_long_as_it_lasts() {
    let ebb = Ebb::with_three_members(4);
    let mut connection = connect(&ebb, "db", 0);
    let is_named =
        || ebb.status("db")["warnings"].to_string().contains("overloaded: clients send more writes");
    ebb.ok("chaos slow all --disk 300ms");
    eventually("the disks to slow a write", || {
        let began = std::time::Instant::now();
        call(&mut connection, "INCR {hot}");
        (began.elapsed().as_millis() >= 300).then_some(())
    });
    let loader = std::thread::spawn(move || {
        let value = crate::support::noise(1, 100_000);
        (0..300).for_each(|key| connection.send(&["SET", &format!("{{hot}}{key}"), &value]).unwrap());
        (0..300).all(|_| connection.receive().unwrap() == Value::Status("OK".into()))
    });
    eventually("the warning", || is_named().then_some(()));
    ebb.ok("chaos heal");
    assert!(loader.join().unwrap(), "a bulk load is never refused");
    eventually("the warning to go", || (!is_named()).then_some(()));
}
