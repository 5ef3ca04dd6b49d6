//! Which addresses an overloaded gateway hands on.
//!
//! A move pauses clients, and costs some of them an error. So a gateway is relieved only if that takes a quarter off its
//! load and leaves no other with more. Its heaviest address always stays, so a lone one never wanders.

use ebb_protocol::MemberId;
use ebb_protocol::clients::{Clients, Place};

use super::tally::{Among, CONNECTED, Gateway, Served, Tally};

pub(super) type Moves = Vec<(Clients, Place)>;

/// Returns the tally as the moves would leave it, unless they gain too little.
pub(super) fn relieve(
    before: &Tally,
    gateway: Gateway,
    among: Among,
    may_move: impl Fn(Clients) -> bool,
) -> Option<(Tally, Moves)> {
    let loads = Vec::from_iter(before.among(among).map(|it| before.load(it.host)));
    let (most, mean) =
        (before.load(gateway.host) * 3 / 4, loads.iter().sum::<u64>().checked_div(loads.len() as u64)?);
    let movable = before.served.get(&gateway.host)?.get(1..)?;
    if loads.iter().min()? + movable.last()?.weight > most {
        return None;
    }
    let (mut tally, mut moves) = (before.clone(), Vec::new());
    for &served in movable.iter().filter(|it| may_move(it.clients)) {
        let (load, to) = (tally.load(gateway.host), tally.least_loaded(served.clients, among)?);
        if load <= mean.min(most) {
            break;
        } else if !to.is_slow && tally.load(to.host) + served.weight <= most.min(load - 1) {
            moves.push(hand_on(&mut tally, served, gateway, to));
        }
    }
    (tally.load(gateway.host) <= most).then_some((tally, moves))
}

/// Has the gateways after `newest` take the address that each coordinator's host has left, while some are idle. If that
/// gives them none, one that stays takes the heaviest address of the busiest gateway.
pub(super) fn use_growth(tally: &mut Tally, newest: MemberId, may_move: impl Fn(Clients) -> bool) -> Moves {
    let heaviest = |it: Gateway| Some((it, *tally.served.get(&it.host)?.first()?));
    let mut in_use = Vec::from_iter(tally.among(Among::All).filter_map(heaviest));
    in_use.retain(|(it, served)| it.member <= newest && may_move(served.clients));
    in_use.sort_by_key(|(it, _)| std::cmp::Reverse(tally.load(it.host)));
    let (mut moves, is_idle) = (Vec::new(), |tally: &Tally, it: &Gateway| tally.load(it.host) < CONNECTED);
    for &(from, served) in in_use.iter().filter(|(it, _)| it.coordinates) {
        let to = tally.least_loaded(served.clients, Among::After(newest));
        let to = to.filter(|to| is_idle(tally, to) && !to.coordinates);
        moves.extend(to.map(|to| hand_on(tally, served, from, to)));
    }
    if tally.among(Among::After(newest)).all(|it| is_idle(tally, &it))
        && let Some(&(from, served)) = in_use.first()
    {
        let to = tally.least_loaded(served.clients, Among::After(newest)).filter(|to| to.stays);
        moves.extend(to.map(|to| hand_on(tally, served, from, to)));
    }
    moves
}

pub(super) fn hand_on(tally: &mut Tally, served: Served, from: Gateway, to: Gateway) -> (Clients, Place) {
    tally.take_away(served.weight, from);
    (served.clients, Place { former: Some(from.member), ..tally.place(served, to) })
}
