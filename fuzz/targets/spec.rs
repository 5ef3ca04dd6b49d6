//! Spec files, and the sizes, rates and times in them. What is accepted is stored as text, so it must read back
//! the same. A refusal is fit to print on a terminal.

#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use ebb_api::{DrainRate, Period, Size, parse_manifests};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    match parse_manifests(input) {
        Ok(manifests) => {
            for manifest in manifests {
                let stored = serde_json::to_vec(&manifest).unwrap();
                assert_eq!(serde_json::from_slice::<ebb_api::Manifest>(&stored).unwrap(), manifest);
            }
        }
        Err(error) => assert!(!error.message.chars().any(|it| it.is_control() && it != '\n'), "{error:?}"),
    }
    if let Ok(text) = str::from_utf8(input) {
        reads_back::<Size>(text);
        reads_back::<DrainRate>(text);
        reads_back::<Period>(text);
    }
});

fn reads_back<T: FromStr<Err = String> + Display + Debug + PartialEq>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse(), Ok(value));
    }
}
