//! The release after this one, for the tests of `ebb upgrade`. It differs in its version and in the number of its
//! format. `scripts/next-release` builds it with changed formats too.
//!
//! A test makes a faulty release by appending a line to a copy of it, such as `fault: abort member`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use ebb_protocol::format::{self, Build, THIS_RELEASE};

fn main() -> std::process::ExitCode {
    let (file, mut tail) = (File::open(ebb_release::own_file()).expect("a program can read itself"), [0; 64]);
    file.metadata().and_then(|it| file.read_exact_at(&mut tail, it.len() - 64)).expect("it is longer");
    let (tail, role) = (String::from_utf8_lossy(&tail), std::env::args().nth(2).unwrap_or_default());
    let fault = tail.rsplit_once("\nfault: ").and_then(|(_, fault)| fault.split_once(' '));

    let [major, minor, _] = ebb_api::version_numbers(THIS_RELEASE.version);
    let version = format!("{major}.{}.0", minor + if fault == Some(("skip", "version")) { 2 } else { 1 });
    let newest = *THIS_RELEASE.formats.end();
    format::declare(Build { version: version.leak(), formats: newest..=newest + 1 });

    match fault.filter(|(_, victim)| *victim == role) {
        Some(("abort", _)) => std::process::abort(),
        Some(("hang", _)) => std::thread::sleep(Duration::MAX),
        Some(("panic-later", _)) => drop(std::thread::spawn(|| {
            std::thread::sleep(Duration::from_secs(2));
            panic!("a fault that shows late")
        })),
        _ => {}
    }
    ebb::main()
}
