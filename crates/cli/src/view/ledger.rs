//! The ledger as an audit trail: each operation, its members, and their stages.

use std::collections::BTreeMap;

use ebb_api::{ProofSummary, Record};

use super::units::{count, time};
use super::{indent, table};

pub fn audit_trail(records: &[Record]) -> String {
    let mut operations = BTreeMap::<u64, Vec<&Record>>::new();
    for record in records {
        operations.entry(record.operation).or_default().push(record);
    }
    if operations.is_empty() {
        return "No removal has been recorded.\n".into();
    }
    operations.into_values().map(operation).collect::<Vec<_>>().join("\n")
}

fn operation(mut records: Vec<&Record>) -> String {
    let title = format!("Operation {}, asked for by {}", records[0].operation, records[0].by);
    records.sort_by_key(|record| record.member_id);
    let mut said = None;
    let rows = records.iter().map(|record| {
        let reason = (&record.member, &record.reason);
        let why = match &record.proof {
            Some(summary) => proof(summary),
            None if said.replace(reason) == Some(reason) => String::new(),
            None => record.reason.clone(),
        };
        let why = match &record.folder_remains_on {
            Some(host) => format!("its folder is still on {host}; {why}"),
            None => why,
        };
        [record.member.clone(), record.stage.to_string(), time(record.at), why]
    });
    format!("{title}\n{}", indent(&table(["MEMBER", "STAGE", "AT", "WHY"], rows)))
}

fn proof(proof: &ProofSummary) -> String {
    let age = proof.ticket_age_ms.map_or(String::new(), |age| format!(", on a ticket {age} ms old"));
    let (shards, witnesses) = (count(proof.shards, "shard"), count(proof.witnesses, "member"));
    format!("proof {}: its {shards} synced in 3 zones by {witnesses}{age}", proof.nonce)
}
