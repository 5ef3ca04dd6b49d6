//! Beside each key there can be four *accounts*, among which a real Lua script moves money at each write.
//!
//! It names two of them in `KEYS`, so the others aren't read ahead. It also counts its runs, which must keep step with the
//! key's own count of writes. A second script keeps a *diary* of the latest runs, in a collection of each type.

use bytes::Bytes;
use ebb_protocol::operation::{Keys, Operation};
use ebb_protocol::store::ReadError;
use ebb_replication::Cookie;
use ebb_resp::{Reply, Request};

use crate::verdict::require;

const TOTAL: i64 = 400;
/// If `pcall` caught a cold read, the account would be opened again, and the total would change.
const TRANSFER: &str = "
    local tag, mode, balances = ARGV[1], ARGV[2], {}
    for number = 1, 4 do
      local is_read, balance = pcall(redis.call, 'get', tag .. number)
      balances[number] = is_read and tonumber(balance) or 100
    end
    if mode ~= 'read' then
      local from, to = math.random(4), math.random(4)
      local amount = math.random(0, balances[from])
      balances[from] = balances[from] - amount
      redis.call('set', tag .. from, balances[from])
      if mode == 'overreach' then
        pcall(string.rep, 'a', 1e9)
      end
      balances[to] = balances[to] + amount
      redis.call('set', tag .. to, balances[to])
      redis.pcall('incr', tag .. 'runs')
    end
    return {balances[1] + balances[2] + balances[3] + balances[4], tonumber(redis.call('get', tag .. 'runs')) or 0}";

/// Sets and sorted sets come and go, and every collection changes its key once in a while.
const DIARY: &str = "
    local hash, list, scores, odd, even, spare = unpack(KEYS)
    if ARGV[1] ~= 'read' then
      local run = redis.call('hincrby', hash, 'runs', 1)
      redis.call('rpush', list, run)
      redis.call('ltrim', list, -3, -1)
      redis.call('zpopmin', scores)
      redis.call('zadd', scores, run, run)
      if run == 1 then redis.call('sadd', even, 'mark') end
      if redis.call('smove', even, odd, 'mark') == 0 then redis.call('smove', odd, even, 'mark') end
      local moved = KEYS[1 + run % 3]
      redis.call('rename', moved, spare)
      redis.call('copy', spare, moved)
      redis.call('del', spare)
    end
    local shown = {redis.call('hget', hash, 'runs') or 0, table.concat(redis.call('lrange', list, 0, -1), ','),
      table.concat(redis.call('zrange', scores, 0, -1), ','), redis.call('scard', odd), redis.call('scard', even)}
    return table.concat(shown, ' ')";

/// `writes` counts this request's too.
pub fn transfer(
    keys: &mut dyn Keys,
    key: &[u8],
    writer: Option<Cookie>,
    writes: u64,
) -> Result<(), ReadError> {
    let name = |last: &str| Bytes::from([b"{", key, b"}account", last.as_bytes()].concat());
    let mut run = |mode: &'static str| {
        let mut request =
            Request::eval(TRANSFER.into(), vec![name("1"), name("2")], vec![name(""), mode.into()]);
        request.seed(writer.unwrap_or(0));
        request.run(keys)
    };
    // It meets a limit between its debit and its credit.
    let halted = writer.filter(|writer| writer.is_multiple_of(8)).map(|_| run("overreach")).transpose()?;
    let books = run(if writer.is_some() { "move" } else { "read" })?;
    if !keys.is_rehearsal() {
        let expected = Reply::Array(vec![Reply::Integer(TOTAL), Reply::Integer(writes as i64)]);
        require!(Linearizable, books == expected, "the books of {key:?} show {books:?}, not {expected:?}");
        require!(Invariant, matches!(halted, None | Some(Reply::Error(_))), "no limit stopped {halted:?}");
    }
    let names = ["hash", "list", "scores", "odd", "even", "spare"].map(name).into();
    let mode = if writer.is_some() { "write" } else { "read" };
    let diary = Request::eval(DIARY.into(), names, vec![mode.into()]).run(keys)?;
    if !keys.is_rehearsal() {
        let expected = Reply::Bulk(diary_after(writes).into());
        require!(Linearizable, diary == expected, "the diary of {key:?} shows {diary:?}, not {expected:?}");
    }
    Ok(())
}

fn diary_after(writes: u64) -> String {
    let latest = |count: u64| {
        Vec::from_iter((writes.saturating_sub(count) + 1..=writes).map(|run| run.to_string())).join(",")
    };
    format!("{writes} {} {} {} {}", latest(3), latest(1), writes % 2, writes.min(1) - writes % 2)
}
