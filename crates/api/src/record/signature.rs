//! What shows that a record is this installation's, and that no host has changed it.

use serde::{Deserialize, Serialize};

use super::{RequestRecord, Serial, Subject};
use crate::RootKey;

/// It carries the text that was signed, since a release with other fields would encode the same record differently.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signed {
    json: String,
    signature: String,
}

impl RequestRecord {
    pub fn unsigned(serial: Serial, subject: Subject) -> RequestRecord {
        RequestRecord { serial, subject, signed: None }
    }

    pub fn sign(&mut self, key: &RootKey) {
        self.signed = None;
        let json = serde_json::to_string(self).expect("a record's keys are strings or numbers");
        self.signed = Some(Signed { signature: key.sign_record(&json), json });
    }

    /// The record as it was signed, if it was with this key.
    pub fn verified(&self, key: &RootKey) -> Option<RequestRecord> {
        let signed = self.signed.as_ref().filter(|it| key.has_signed_record(&it.json, &it.signature))?;
        Some(RequestRecord { signed: Some(signed.clone()), ..serde_json::from_str(&signed.json).ok()? })
    }
}

#[test]
fn a_signature_outlasts_a_change_of_fields_but_no_edit() {
    let (key, record) = (RootKey([1; 32]), RequestRecord::unsigned(Serial::new(7, 1), Subject::Term));
    let json = r#"{"subject":"term","later":1,"serial":{"term":7,"sequence":0,"draft":0}}"#;
    let serial_in = |text: &str, by: &RootKey| {
        let signed = Some(Signed { json: text.into(), signature: by.sign_record(json) });
        RequestRecord { signed, ..record.clone() }.verified(&key).map(|it| it.serial)
    };
    assert_eq!(serial_in(json, &key), Some(Serial::new(7, 0)));
    assert_eq!(serial_in(&json.replace('7', "8"), &key), None);
    assert_eq!(serial_in(json, &RootKey([2; 32])), None);
    assert_eq!(record.verified(&key), None);
}
