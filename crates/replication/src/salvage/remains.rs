//! Puts together what the holders still have of a hole that none of them can fill.
//!
//! A value is *certain* to be its key's last if a lookup finds it, or if a layer has it and others cover every later entry.
//! Failing that, an older tree or an earlier release's table may have the very value that the bad block had, or one that it
//! replaced. `ebb recover` names the members that have such *doubtful* values. A value beneath a bad run is not even that:
//! a lookup would have found it, unless that run's filter had the key.

use std::collections::BTreeMap;

use ebb_protocol::MemberId;
use ebb_protocol::log::dedup_rank;
use ebb_protocol::store::{Layer, Place, RowPage};
use ebb_protocol::token::Token;
use ebb_protocol::value::Value;

/// All start at one place.
#[derive(Default)]
pub(super) struct Remains {
    /// The last answer of each holder that has given all that it can: an older tree's rows, or those that lookups find
    /// in a hole.
    pub rests: BTreeMap<MemberId, Option<RowPage>>,
    /// Each once, though it may be sent again.
    layers: BTreeMap<(MemberId, [u64; 3]), Layer>,
}

impl Remains {
    pub fn add_layer(&mut self, member: MemberId, layer: Layer) {
        // Of two that claim no entries, the first is the newer.
        self.layers.entry((member, [layer.after, layer.through, layer.page.index])).or_insert(layer);
    }

    /// `own` has what the primary's lookups find, and `is_absent` says whether one shows that a key doesn't exist.
    pub fn page(
        &self,
        primary: MemberId,
        own: &RowPage,
        mut is_absent: impl FnMut(&[u8]) -> bool,
    ) -> RowPage {
        let rests = self.rests.iter().filter_map(|(member, page)| Some((*member, page.as_ref()?)));
        let (current, older): (BTreeMap<_, _>, BTreeMap<_, _>) = (rests.chain([(primary, own)]))
            .filter(|(_, page)| page.index <= own.index)
            .partition(|(_, page)| page.index == own.index);
        let as_layer = |page: &RowPage| Layer {
            after: 0,
            through: page.index.max(1),
            page: page.clone(),
            deleted: Vec::new(),
        };
        let trees = Vec::from_iter(older.iter().map(|(member, page)| (*member, as_layer(page))));
        let given = self.layers.iter().map(|((member, _), layer)| (*member, layer));
        let mut layers = Vec::from_iter(given.chain(trees.iter().map(|(member, layer)| (*member, layer))));
        layers.retain(|(_, layer)| layer.page.index <= own.index);
        layers.sort_by_key(|(_, layer)| layer.through);

        let pages = layers.iter().map(|(_, layer)| &layer.page).chain(current.values().copied());
        let next = pages.filter_map(|page| page.next.clone()).min();
        let last_missing = (layers.iter().rev())
            .fold(own.index, |gap, (_, layer)| if layer.through >= gap { gap.min(layer.after) } else { gap });
        let is_doubtful = |layer: &Layer| layer.through < last_missing;
        // Nothing older shows through a layer that lists no deletions, or through one beneath a bad run.
        let is_floor = |it: &Layer| it.after == 0 || (it.page.index == own.index && is_doubtful(it));
        let floor = layers.iter().rfind(|(_, it)| is_floor(it)).map_or(0, |(_, it)| it.through);
        layers.retain(|(member, it)| {
            it.through >= floor.max(1) && (!is_doubtful(it) || older.contains_key(member))
        });
        let (doubtful, certain) = layers.split_at(layers.partition_point(|(_, it)| is_doubtful(it)));

        let mut rows = if floor == 0 { self.agreed_rows(&current) } else { BTreeMap::new() };
        let is_hidden = |(rank, key): &Place| dedup_rank(key) == Some(*rank);
        let is_inside = |place: &Place| next.as_ref().is_none_or(|next| place < next);
        stack(&mut rows, doubtful);
        rows.retain(|place, _| is_inside(place) && (is_hidden(place) || !is_absent(&place.1)));
        stack(&mut rows, certain);
        // The slot's deduplication records start again. A token is true at any age.
        rows.retain(|place, _| !is_hidden(place) || Token::from_key(&place.1).is_some());
        rows.extend(current.values().flat_map(|page| page.rows.iter().cloned()));
        rows.retain(|place, _| is_inside(place));
        RowPage { index: own.index, from: own.from.clone(), rows: rows.into_iter().collect(), next }
    }

    /// An earlier release's runs don't say which entries they have. A row of theirs may be the bad block's if all who can
    /// read the key agree on it, and one of the `current` trees has it nowhere else.
    fn agreed_rows(&self, current: &BTreeMap<MemberId, &RowPage>) -> BTreeMap<Place, Value> {
        let mut readings = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((member, ..), layer) in self.layers.iter().filter(|(_, layer)| layer.through == 0) {
            let rows = layer.page.rows.iter().map(|(place, value)| (place, Some(value)));
            for (place, value) in rows.chain(layer.deleted.iter().map(|place| (place, None))) {
                readings.entry(place).or_default().insert(*member, value);
            }
        }
        let agreed = |(place, read): (&Place, BTreeMap<MemberId, Option<&Value>>)| {
            let value = (*read.values().next()?)?;
            (read.values().all(|it| *it == Some(value)) && current.keys().any(|it| !read.contains_key(it)))
                .then(|| (place.clone(), value.clone()))
        };
        readings.into_iter().filter_map(agreed).collect()
    }
}

fn stack(rows: &mut BTreeMap<Place, Value>, oldest_first: &[(MemberId, &Layer)]) {
    for (_, layer) in oldest_first {
        layer.deleted.iter().for_each(|place| _ = rows.remove(place));
        rows.extend(layer.page.rows.iter().cloned());
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    /// The primary's last entry.
    const LAST: u64 = 100;

    fn page(index: u64, value: Option<&'static str>) -> RowPage {
        let rows = Vec::from_iter(value.map(|value| ((1, "key".into()), Bytes::from(value).into())));
        RowPage { index, from: Place::default(), rows, next: None }
    }

    /// Of a current tree. An empty value deletes the key.
    fn layer(after: u64, through: u64, value: Option<&'static str>) -> Layer {
        let deleted = Vec::from_iter((value == Some("")).then(|| (1, "key".into())));
        Layer { after, through, page: page(LAST, value.filter(|it| !it.is_empty())), deleted }
    }

    /// Members 1 to 3 are current, and none can look the key up.
    fn remains(layers: Vec<(u32, Layer)>, older: Option<RowPage>) -> Remains {
        let rests = [(2, Some(page(LAST, None))), (3, Some(page(LAST, None))), (4, older)];
        let mut remains =
            Remains { rests: rests.map(|(id, it)| (MemberId(id), it)).into(), ..Remains::default() };
        layers.into_iter().for_each(|(member, layer)| remains.add_layer(MemberId(member), layer));
        remains
    }

    fn kept(layers: Vec<(u32, Layer)>, older: Option<RowPage>) -> Option<Bytes> {
        let mut page = remains(layers, older).page(MemberId(1), &page(LAST, None), |_| false);
        page.rows.pop().map(|(_, value)| value.bytes)
    }

    #[test]
    fn an_older_copy_brings_back_no_key_that_a_lookup_shows_to_be_gone() {
        let remains = remains(Vec::new(), Some(page(50, Some("old"))));
        assert!(remains.page(MemberId(1), &page(LAST, None), |_| true).rows.is_empty());
    }

    #[test]
    fn an_older_copys_value_is_kept_unless_anything_shows_a_later_write() {
        let older = || Some(page(50, Some("old")));
        assert_eq!(kept(vec![(1, layer(80, LAST, None))], older()).unwrap(), "old");
        assert_eq!(kept(vec![(1, layer(0, 40, Some("older")))], older()).unwrap(), "old");
        assert_eq!(kept(vec![(1, layer(80, LAST, Some("")))], older()), None);
        assert_eq!(kept(vec![(2, layer(0, 60, Some("old")))], older()), None);
    }

    #[test]
    fn a_value_beneath_a_bad_run_is_kept_only_if_another_layer_covers_that_run() {
        let beneath = || (1, layer(20, 60, Some("value")));
        assert_eq!(kept(vec![beneath(), (2, layer(61, LAST, None))], None), None);
        assert_eq!(kept(vec![beneath(), (2, layer(60, LAST, None))], None).unwrap(), "value");
    }

    #[test]
    fn an_earlier_releases_row_is_kept_if_its_readers_agree_and_one_tree_lacks_it() {
        let read = |values: &[&'static str]| {
            kept((1..).zip(values.iter().map(|it| layer(0, 0, Some(it)))).collect(), None)
        };
        assert_eq!(read(&["a", "a"]).unwrap(), "a");
        assert_eq!([read(&["a", "b"]), read(&["a", ""]), read(&["a", "a", "a"])], [None, None, None]);
    }
}
