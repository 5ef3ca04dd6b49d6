//! The wire form of a list of routes. Every member is sent them all, so neighbouring shards share one id.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{MemberId, ShardId};

type Route = (ShardId, MemberId);

pub fn serialize<S: Serializer>(routes: &[Route], serializer: S) -> Result<S::Ok, S::Error> {
    let runs = routes.chunk_by(|(before, _), (shard, _)| before.0.checked_add(1) == Some(shard.0));
    let runs = runs.map(|run| (run[0].0, run.iter().map(|(_, primary)| *primary).collect()));
    runs.collect::<Vec<(ShardId, Vec<MemberId>)>>().serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Route>, D::Error> {
    let runs = Vec::<(ShardId, Vec<MemberId>)>::deserialize(deserializer)?;
    Ok(runs
        .into_iter()
        .flat_map(|(first, primaries)| (first.0..=u16::MAX).map(ShardId).zip(primaries))
        .collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::MapUpdate;

    #[test]
    fn routes_arrive_as_they_were_sent_and_a_whole_map_takes_two_bytes_a_shard() {
        let sent = |shards: &[u16]| {
            let routes =
                shards.iter().map(|&shard| (ShardId(shard), MemberId(u32::from(shard % 1000)))).collect();
            let update = MapUpdate { routes, ..MapUpdate::default() };
            let bytes = postcard::to_stdvec(&update).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(update));
            bytes.len()
        };
        sent(&[]);
        sent(&[7, 8, 9, 3, 3, 500, u16::MAX, 0]);
        assert!(sent(&Vec::from_iter(0..8192)) <= 2 * 8192);
    }
}
