//! Compares the bytes of messages and files with those in `formats/`, so that none changes by accident. `scripts/pin`
//! rewrites that folder.

mod sampler;

use std::collections::BTreeSet;
use std::path::Path;

use sampler::Sampler;
use serde::{Deserialize, Serialize};

/// Adds a test to a module, with a file of the module's name. It pins a value of each type for every variant of every
/// enum inside it, and the bytes that each expression gives.
#[macro_export]
macro_rules! pin {
    ($(postcard: $($binary:ty),+;)? $(json: $($text:ty),+;)? $($name:literal: $bytes:expr;)*) => {
        #[test]
        fn formats_are_as_pinned() {
            let mut pins = $crate::Pins::default();
            $($(pins.postcard::<$binary>(stringify!($binary));)+)?
            $($(pins.json::<$text>(stringify!($text));)+)?
            $(pins.bytes($name, &$bytes);)*
            pins.check(module_path!());
        }
    };
}

#[derive(Default)]
pub struct Pins {
    /// The enums whose variants have all been pinned.
    covered: BTreeSet<&'static str>,
    lines: Vec<String>,
}

impl Pins {
    pub fn postcard<T: Serialize + Deserialize<'static>>(&mut self, name: &str) {
        for (variants, value) in Sampler::all::<T>(false, &mut self.covered) {
            let bytes = postcard::to_stdvec(&value).expect("memory takes any value").leak();
            assert!(postcard::from_bytes::<T>(bytes).is_ok(), "{name}{variants} can't be read back");
            self.bytes(&format!("{name}{variants}"), bytes);
        }
    }

    pub fn json<T: Serialize + Deserialize<'static>>(&mut self, name: &str) {
        for (variants, value) in Sampler::all::<T>(true, &mut self.covered) {
            let json = serde_json::to_string(&value).expect("its keys are text");
            self.lines.push(format!("{name}{variants}: {json}"));
        }
    }

    pub fn bytes(&mut self, name: &str, bytes: &[u8]) {
        self.lines.push(format!("{name}: {}", String::from_iter(bytes.iter().map(|it| format!("{it:02x}")))));
    }

    pub fn check(self, module: &str) {
        let name = format!("formats/{}.txt", module.trim_start_matches("ebb_").replace("::", "-"));
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(&name);
        if std::env::var_os("EBB_REWRITE_PINS").is_some() {
            return std::fs::write(file, self.lines.join("\n") + "\n").expect("the folder is there");
        }
        let pinned = std::fs::read_to_string(file).unwrap_or_default();
        let (old, new) =
            (BTreeSet::from_iter(pinned.lines()), self.lines.iter().map(String::as_str).collect());
        let lost = old.difference(&new).map(|line| format!("- {line}\n"));
        let changes = String::from_iter(lost.chain(new.difference(&old).map(|line| format!("+ {line}\n"))));
        assert!(
            changes.is_empty(),
            "{name} differs. Read docs/internals/formats.md, then run scripts/pin\n{changes}"
        );
    }
}
