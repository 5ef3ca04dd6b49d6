//! Spec files as people write them.

use ebb_api::{
    ClusterSpec, DrainRate, ErrorKind, Manifest, Size, json_schema, parse_manifests, split_member_name,
};
use ebb_protocol::{LogLevel, MemberId};

fn document(name: &str, spec: &str) -> String {
    format!("apiVersion: ebb/v1\nkind: Cluster\nmetadata:\n  name: {name}\nspec:\n{spec}\n")
}

fn spec(body: &str) -> ClusterSpec {
    parse_manifests(document("db", body).as_bytes()).unwrap().remove(0).spec
}

#[track_caller]
fn assert_rejected(file: impl AsRef<[u8]>, words: &[&str]) {
    let error = parse_manifests(file.as_ref()).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Invalid);
    for word in words {
        assert!(error.message.contains(word), "{word:?} is not in: {error}");
    }
}

#[test]
fn only_members_is_required() {
    let spec = spec("  members: 9");
    assert_eq!(spec, ClusterSpec::new(9));
    assert_eq!((spec.coordinators, spec.required_coordinator_zones()), (5, 5));
}

#[test]
fn units_and_words_may_be_written_loosely() {
    let spec = spec(
        "  members: 9\n  volumeSize: 50 gib\n  drainRate: 50MB/s\n  replaceAfter: 90S\n  config: {logLevel: DEBUG, cacheSize: 1048576}",
    );
    assert_eq!(spec.volume_size, Size(50 << 30));
    assert_eq!(spec.drain_rate, DrainRate::PerSecond(Size(50_000_000)));
    assert_eq!(spec.replace_after.0.as_secs(), 90);
    assert_eq!((spec.config.log_level, spec.config.cache_size), (LogLevel::Debug, Size(1 << 20)));
}

#[test]
fn a_backup_needs_a_url_without_secrets_and_some_time() {
    let backup = spec("  members: 9\n  backup: {to: s3://b/db}").backup;
    assert_eq!(backup, spec("  members: 9\n  backup: {to: s3://b/db, every: 6h, keep: 35d}").backup);
    for (keys, word) in
        [("to: /folder", "file:///"), ("to: 's3://key:secret@b'", "AWS_"), ("to: s3://b, keep: 0s", "keep")]
    {
        assert_rejected(document("db", &format!("  members: 9\n  backup: {{{keys}}}")), &[word]);
    }
}

#[test]
fn a_small_size_needs_its_unit() {
    for (line, key) in [
        ("volumeSize: 500", "volumeSize: 500 has no unit"),
        ("volumeSize: 1.5", "volumeSize: 1.5 has no unit"),
        ("drainRate: 50/s", "drainRate: 50 has no unit"),
        ("drainRate: 100Mb/s", "is in bits"),
        ("config: {cacheSize: '512'}", "cacheSize: 512 has no unit"),
    ] {
        assert_rejected(document("db", &format!("  members: 9\n  {line}")), &["line 7", key, "MiB"]);
    }
    assert_eq!(spec("  members: 9\n  config: {cacheSize: 512B}").config.cache_size, Size(512));
    assert_eq!("4096".parse(), Ok(DrainRate::PerSecond(Size(4096))));
}

#[test]
fn a_size_prints_as_it_was_written_and_reads_back_exactly() {
    for text in ["64MiB", "50MB", "256GiB", "1536MiB", "4097B", "0B", "3PiB"] {
        assert_eq!(text.parse::<Size>().unwrap().to_string(), text);
    }
}

#[test]
fn a_file_may_have_a_bom_crlf_and_several_documents() {
    let file = format!(
        "\u{feff}---\n{}---\n# nothing\n---\n{}",
        document("a", "  members: 5"),
        document("b", "  members: 7")
    );
    let manifests = parse_manifests(file.replace('\n', "\r\n").as_bytes()).unwrap();
    assert_eq!(manifests, [Manifest::new("a", ClusterSpec::new(5)), Manifest::new("b", ClusterSpec::new(7))]);
}

#[test]
fn a_stored_spec_is_valid_json_input() {
    let manifest =
        Manifest::new("db", spec("  members: 9\n  zones: {a: 3, n: 3, 1: 3, y: 0}\n  drainRate: 1MiB"));
    let with_tabs = serde_json::to_string_pretty(&manifest).unwrap().replace("  ", "\t");
    for file in [serde_json::to_string(&manifest).unwrap(), with_tabs] {
        assert_eq!(parse_manifests(file.as_bytes()).unwrap()[0], manifest);
    }
}

#[test]
fn an_unknown_key_is_named_with_its_line_and_the_likely_fix() {
    assert_rejected(
        document("db", "  members: 9\n  coordinaters: 3"),
        &["coordinaters", "line 7", "did you mean `coordinators`"],
    );
    assert_rejected(
        document("db", "  members: 9\n  config:\n    loglevel: info"),
        &["line 8", "did you mean `logLevel`"],
    );
    assert_rejected(document("db", "  replicas: 9"), &["line 6", "did you mean `members`"]);
    assert_rejected(document("db", "  members: 9\n  logLevel: info"), &["line 7", "under `config:`"]);
    assert_rejected(document("db", "  shards: 9").replace("spec:", "members: 9\nspec:"), &["under `spec:`"]);
}

#[test]
fn a_bad_value_is_reported_at_its_line() {
    for (line, words) in [
        ("coordinators: 4", "3, 5, 7 or 9"),
        ("coordinatorZones: 6", "up to coordinators"),
        ("zones: {a: 4, b: 4}", "add up to 8"),
        ("zones: {a/b: 9}", "not a valid zone name"),
        ("shards: 20000", "1 to 16384"),
        ("volumeSize: huge", "not a size"),
        ("volumeSize: 99999999999PiB", "not a size"),
        ("drainRate: 0", "never finish"),
        ("config: {logLevel: loud}", "not a log level"),
        ("shards: \"15\"", "whole number"),
        ("shards: 1.5", "whole number"),
        ("shards: -4", "whole number"),
        ("shards: many", "auto"),
        ("config: 3", "`key: value`"),
        ("members: 10", "members"),
    ] {
        assert_rejected(document("db", &format!("  members: 9\n  {line}")), &["line 7", words]);
    }
}

#[test]
fn a_key_left_empty_takes_its_default_or_asks_for_a_value() {
    assert_eq!(spec("  members: 9\n  zones:\n  config:"), ClusterSpec::new(9));
    assert_rejected(document("", "  members: 9"), &["line 4", "needs a value"]);
    assert_rejected(document("db", "  shards: 9"), &["add `members:`"]);
}

#[test]
fn auto_shards_are_the_default_however_it_is_written() {
    for written in ["auto", "AUTO", "\" auto\"", ""] {
        assert_eq!(spec(&format!("  members: 9\n  shards: {written}")), ClusterSpec::new(9));
    }
}

#[test]
fn a_problem_in_a_later_document_points_there() {
    let file = document("a", "  members: 9\n  coordinators: 3")
        + "---\n"
        + &document("b", "  members: 9\n  coordinators: 4");
    assert_rejected(file, &["line 15"]);
}

#[test]
fn a_file_without_exactly_one_spec_for_each_name_is_rejected() {
    assert_rejected("", &["no spec"]);
    assert_rejected(b"\xff\xfea\0", &["UTF-8"]);
    assert_rejected(
        [document("a", "  members: 5"), document("a", "  members: 7")].join("---\n"),
        &["two specs"],
    );
}

#[test]
fn a_name_cannot_leave_its_folder_or_reach_the_terminal() {
    for name in ["../x", "a/b", "..", "-x", "\"a b\"", "\"\\e[31m\"", "\"\"", &"x".repeat(64)] {
        let error = parse_manifests(document(name, "  members: 5").as_bytes()).unwrap_err();
        assert!(
            error.message.contains("not a valid cluster name") && !error.message.contains('\x1b'),
            "{error}"
        );
    }
}

#[test]
fn a_member_name_has_one_reading() {
    assert_eq!(split_member_name("eu-1-12"), Some(("eu-1", MemberId(12))));
    assert_eq!(split_member_name("db-012"), None);
    assert_eq!(split_member_name(ebb_api::OPERATOR_POD), None);
}

#[test]
fn the_schema_lists_every_key_and_forbids_others() {
    let schema = &json_schema()["$defs"]["ClusterSpec"];
    let full = ClusterSpec {
        zones: Some([].into()),
        coordinator_zones: Some(3),
        shards: Some(1),
        min_members: Some(3),
        headroom: ebb_api::Headroom::None,
        host_selector: [("pool".into(), "gold".into())].into(),
        autoscale: Some(ebb_api::Autoscale { min: 5, max: 9 }),
        window: "any".parse().ok(),
        max_p99: "50ms".parse().ok(),
        hold: "1h".parse().ok(),
        once_window: "1h".parse().ok(),
        backup: spec("  members: 9\n  backup: {to: s3://b/db}").backup,
        deletion_protection: true,
        tls: ebb_api::Tls { clients: ebb_api::ClientTls::Required },
        ..ClusterSpec::new(9)
    };
    let keys = |object: &serde_json::Value| {
        object.as_object().unwrap().keys().cloned().collect::<std::collections::BTreeSet<_>>()
    };
    assert_eq!(keys(&schema["properties"]), keys(&serde_json::json!(full)));
    assert_eq!(schema["additionalProperties"], false);
}

#[test]
fn habits_from_kubernetes_are_allowed_where_they_change_nothing() {
    let with = |namespace| {
        let metadata = format!("metadata: {{name: db, namespace: {namespace}}}");
        parse_manifests(
            format!("apiVersion: ebb/v1\nkind: Cluster\n{metadata}\nspec: {{members: 5}}").as_bytes(),
        )
    };
    assert!(with("default").is_ok());
    assert!(with("prod").unwrap_err().message.starts_with("line 3: namespace"));
    assert_eq!("0".parse(), Ok(ebb_api::Period(std::time::Duration::ZERO)));
    assert!("5".parse::<ebb_api::Period>().is_err());
}

#[test]
fn labels_and_annotations_are_limited_together() {
    let mut manifest = Manifest::new("db", ClusterSpec::new(5));
    manifest.metadata.annotations.insert("a".into(), "x".repeat((256 << 10) - 1));
    manifest.validate().unwrap();
    manifest.metadata.labels.insert("b".into(), String::new());
    assert!(manifest.validate().unwrap_err().message.contains("within 256KiB"));
}
