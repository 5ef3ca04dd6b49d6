//! Reads an export: RESP commands of the form `SET key value [PXAT milliseconds]`.
//!
//! A collection is `MULTI`, `DEL key`, one `HSET`, `SADD`, `ZADD` or `RPUSH`, any `HPEXPIREAT key milliseconds FIELDS 1
//! field`, perhaps `PEXPIREAT key milliseconds`, and `EXEC`.
//!
//! `ebb export` puts an `ECHO` before and after them, which any server takes, and which shows whether they are all there.

use std::io::{self, BufRead, Read};

use anyhow::{Context, Result, bail, ensure};
use ebb_protocol::slots::MAX_VALUE_BYTES;
use ebb_protocol::value::ValueType;
use ebb_resp::maker_of;

use crate::{COLLECTION_TOO_LARGE, Deadline, Item, VALUE_TOO_LONG, Value};

pub const FIRST_MARK: &str = "ebb export begins";
const LACKS_KEYS: &str = "the export was cut short, so it lacks keys";
const CUT_SHORT: &str = "the file ends inside it";
const NO_COLLECTION: &str =
    "it is not MULTI, DEL, then HSET, SADD, ZADD or RPUSH, any deadlines, and EXEC, on one key";
const LONGEST_LINE: u64 = 32;

pub fn last_mark(keys: usize) -> String {
    format!("ebb export ends, keys: {keys}")
}

enum Command {
    Set(Item),
    Echo(Vec<u8>),
}

struct Reader<R> {
    input: R,
    offset: u64,
}

pub fn read_export(input: impl BufRead, mut take: impl FnMut(Item) -> Result<()>) -> Result<()> {
    let mut reader = Reader { input, offset: 0 };
    let start = reader.input.fill_buf().context("cannot read the file")?;
    let magic: [&[u8]; 5] = [b"\x1f\x8b", b"\x28\xb5\x2f\xfd", b"\xfd7zXZ", b"BZh", b"PK"];
    ensure!(!magic.iter().any(|it| start.starts_with(it)), "the file is compressed; unpack it into `-f -`");
    ensure!(
        !start.starts_with(b"REDIS") && !start.starts_with(b"VALKEY"),
        "this is an RDB file; start a server on it, and import from that with --from"
    );
    let (mut keys_since_mark, mut is_whole) = (None, true);
    for number in 1_u64.. {
        let offset = reader.offset;
        match reader.command().with_context(|| format!("cannot read command {number}, at byte {offset}"))? {
            Some(Command::Set(item)) => {
                keys_since_mark = keys_since_mark.map(|keys| keys + 1);
                take(item)?;
            }
            Some(Command::Echo(mark)) if mark == FIRST_MARK.as_bytes() => {
                is_whole &= keys_since_mark.replace(0).is_none();
            }
            Some(Command::Echo(mark)) => {
                is_whole &= keys_since_mark.take().is_some_and(|keys| mark == last_mark(keys).as_bytes());
            }
            None if number == 1 => bail!("the input is empty, so whatever was to write it may have failed"),
            None => break,
        }
    }
    ensure!(is_whole && keys_since_mark.is_none(), LACKS_KEYS);
    Ok(())
}

impl<R: BufRead> Reader<R> {
    fn command(&mut self) -> Result<Option<Command>> {
        // Editors and shells add a last empty line.
        while let [b'\r' | b'\n', ..] = self.input.fill_buf()? {
            self.input.consume(1);
            self.offset += 1;
        }
        if self.input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let (words, name) = self.start()?;
        if words == 2 && name == b"ECHO" {
            return Ok(Some(Command::Echo(self.word()?.unwrap_or_default())));
        } else if words == 1 && name.eq_ignore_ascii_case(b"MULTI") {
            return self.collection().map(|item| Some(Command::Set(item)));
        }
        ensure!(
            name.eq_ignore_ascii_case(b"SET"),
            "it is {}, and only SET and MULTI are taken",
            shown(&name)
        );
        ensure!(matches!(words, 3 | 5), "it is not SET key value [PXAT milliseconds]");
        let (key, bytes) = (self.word()?.context("its key has over 8 MiB")?, self.word()?);
        let deadline = (words == 5).then(|| self.deadline()).transpose()?;
        let value = bytes.map(|bytes| Value::string(bytes, deadline.map(Deadline::UnixMillis)));
        Ok(Some(Command::Set((key, value.ok_or_else(|| VALUE_TOO_LONG.into())))))
    }

    /// A command's number of words, and its name.
    fn start(&mut self) -> Result<(u64, Vec<u8>)> {
        Ok((self.number(b'*')?, self.word()?.unwrap_or_default()))
    }

    /// What follows `MULTI`.
    fn collection(&mut self) -> Result<Item> {
        let is = |name: &[u8], wanted: &str| name.eq_ignore_ascii_case(wanted.as_bytes());
        ensure!(matches!(self.start()?, (2, name) if is(&name, "DEL")), NO_COLLECTION);
        let key = self.word()?.context("its key has over 8 MiB")?;
        let (count, name) = self.start()?;
        let value_type =
            ValueType::ALL.into_iter().find(|it| *it != ValueType::String && is(&name, maker_of(*it)));
        let value_type = value_type.filter(|_| count > 2).context(NO_COLLECTION)?;
        ensure!(self.word()?.as_ref() == Some(&key), NO_COLLECTION);
        // One that is far too large is passed over, and not kept.
        let (mut words, mut room) = (Vec::new(), Some(MAX_VALUE_BYTES));
        for _ in 2..count {
            let word = self.word()?;
            room = room.and_then(|room| room.checked_sub(word.as_ref()?.len() + 2));
            words.extend(word.filter(|_| room.is_some()));
        }
        let (mut next, mut deadline) = (self.start()?, None);
        let mut field_deadlines = Vec::new();
        while next.0 == 6 && is(&next.1, "HPEXPIREAT") && value_type == ValueType::Hash {
            ensure!(self.word()?.as_ref() == Some(&key), NO_COLLECTION);
            let (time, option, count) = (self.time()?, self.word()?.unwrap_or_default(), self.word()?);
            ensure!(is(&option, "FIELDS") && count.is_some_and(|it| it == b"1"), NO_COLLECTION);
            let field = self.word()?;
            room = room.and_then(|room| room.checked_sub(field.as_ref()?.len() + 2));
            field_deadlines
                .extend(field.filter(|_| room.is_some()).map(|it| (it, Deadline::UnixMillis(time))));
            next = self.start()?;
        }
        if next.0 == 3 && is(&next.1, "PEXPIREAT") {
            ensure!(self.word()?.as_ref() == Some(&key), NO_COLLECTION);
            (deadline, next) = (Some(Deadline::UnixMillis(self.time()?)), self.start()?);
        }
        ensure!(next.0 == 1 && is(&next.1, "EXEC"), NO_COLLECTION);
        let words = room.map(|_| words).ok_or_else(|| COLLECTION_TOO_LARGE.into());
        let value = words.and_then(|words| Value::collection(value_type, words, deadline));
        Ok((key, value.map(|value| Value { field_deadlines, ..value })))
    }

    fn deadline(&mut self) -> Result<u64> {
        let option = self.word()?.unwrap_or_default();
        ensure!(option.eq_ignore_ascii_case(b"PXAT"), "it has {}, and only PXAT is taken", shown(&option));
        self.time()
    }

    fn time(&mut self) -> Result<u64> {
        let time = self.word()?.unwrap_or_default();
        decimal(&time).with_context(|| format!("{} is no time in milliseconds", shown(&time)))
    }

    /// `None` for one that is too long to keep.
    fn word(&mut self) -> Result<Option<Vec<u8>>> {
        let length = self.number(b'$')?;
        let mut word = (length <= MAX_VALUE_BYTES as u64).then(|| Vec::with_capacity(length as usize));
        let mut rest = (&mut self.input).take(length);
        self.offset += match &mut word {
            Some(word) => rest.read_to_end(word)? as u64,
            None => io::copy(&mut rest, &mut io::sink())?,
        };
        ensure!(self.line()?.is_empty(), "a word is longer than the {length} bytes that it announces");
        Ok(word)
    }

    fn number(&mut self, sign: u8) -> Result<u64> {
        let line = self.line()?;
        let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line);
        let number = line.strip_prefix(&[sign]).and_then(decimal);
        number.with_context(|| format!("it has {} where RESP has {} and a number", shown(line), sign as char))
    }

    /// Or the start of one that is too long.
    fn line(&mut self) -> Result<Vec<u8>> {
        let mut line = Vec::new();
        self.offset += (&mut self.input).take(LONGEST_LINE).read_until(b'\n', &mut line)? as u64;
        match line[..] {
            [.., b'\r', b'\n'] if !line.ends_with(b"\r\r\n") => line.truncate(line.len() - 2),
            [.., b'\n'] => {
                bail!("its line endings were converted, which also spoils values; copy the export as it is")
            }
            _ => ensure!(line.len() as u64 == LONGEST_LINE, CUT_SHORT),
        }
        Ok(line)
    }
}

fn decimal(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn shown(word: &[u8]) -> String {
    format!("\"{}\"", word[..word.len().min(LONGEST_LINE as usize)].escape_ascii())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$2\r\n\r\n\r\n";
    const SECOND: &str = "*5\r\n$3\r\nset\r\n$0\r\n\r\n$0\r\n\r\n$4\r\nPXAT\r\n$2\r\n17\r\n";

    fn read(input: &str) -> (Vec<Item>, String) {
        let mut items = Vec::new();
        let outcome = read_export(input.as_bytes(), |item| {
            items.push(item);
            Ok(())
        });
        (items, outcome.err().map(|error| format!("{error:#}")).unwrap_or_default())
    }

    #[test]
    fn a_byte_order_mark_and_a_last_empty_line_change_nothing() {
        let item = |key: &str, bytes: &str, deadline| (key.into(), Ok(Value::string(bytes.into(), deadline)));
        let expected =
            (vec![item("a", "\r\n", None), item("", "", Some(Deadline::UnixMillis(17)))], String::new());
        assert_eq!(read(&format!("\u{feff}{FIRST}{SECOND}\n")), expected);
    }

    #[test]
    fn a_cut_anywhere_in_a_command_is_reported_with_its_place() {
        for cut in 1..SECOND.len() {
            let (items, error) = read(&format!("{FIRST}{}", &SECOND[..cut]));
            let expected = format!("cannot read command 2, at byte {}: {CUT_SHORT}", FIRST.len());
            assert_eq!((items.len(), error), (1, expected));
        }
    }

    #[test]
    fn an_export_that_lacks_any_part_fails_even_among_others() {
        let echo = |mark: &str| format!("*2\r\n$4\r\nECHO\r\n${}\r\n{mark}\r\n", mark.len());
        let parts = [echo(FIRST_MARK), FIRST.into(), SECOND.into(), echo(&last_mark(2))];
        let whole = parts.concat();
        let (items, error) = read(&format!("{whole}{FIRST}{whole}"));
        assert_eq!((items.len(), &error[..]), (5, ""));
        (1..whole.len()).for_each(|cut| assert_ne!(read(&whole[..cut]).1, "", "{cut}"));
        for part in parts {
            assert_eq!(read(&(whole.replace(&part, "") + &whole)).1, LACKS_KEYS);
        }
    }

    #[test]
    fn a_collection_is_taken_only_whole_and_on_one_key() {
        let file = |commands: &str| {
            let words = commands.split("; ").map(|it| ebb_resp::command(&Vec::from_iter(it.split(' '))));
            String::from_utf8(words.flatten().collect()).unwrap()
        };
        let whole = file("MULTI; DEL k; HSET k f v; HPEXPIREAT k 9 FIELDS 1 f; PEXPIREAT k 17; EXEC");
        let value =
            Value::collection(ValueType::Hash, vec!["f".into(), "v".into()], Some(Deadline::UnixMillis(17)));
        let value =
            value.map(|it| Value { field_deadlines: vec![("f".into(), Deadline::UnixMillis(9))], ..it });
        assert_eq!(read(&whole), (vec![("k".into(), value)], String::new()));
        (1..whole.len()).for_each(|cut| {
            assert!(
                matches!(read(&whole[..cut]), (items, error) if items.is_empty() && error.contains(CUT_SHORT))
            )
        });
        for rest in ["SADD j m", "SADD k", "SET k v", "SADD k m; SADD k n", "SADD k m; PEXPIREAT j 1"] {
            assert!(read(&file(&format!("MULTI; DEL k; {rest}; EXEC"))).1.ends_with(NO_COLLECTION), "{rest}");
        }
        for bytes in [1 << 20, 9 << 20] {
            let (items, _) = read(&file(&format!("MULTI; DEL k; RPUSH k {}; EXEC", "x".repeat(bytes))));
            assert_eq!(items, [("k".into(), Err(COLLECTION_TOO_LARGE.into()))]);
        }
    }

    #[test]
    fn a_file_that_is_no_export_gets_the_cause() {
        let converted = FIRST.replace('\r', "");
        let cases = [
            ("", "empty"),
            ("\n", "empty"),
            (&converted[..], "line endings"),
            ("REDIS0011", "RDB"),
            ("*1\r\n$3\r\nDEL\r\n", "\"DEL\""),
        ];
        for (input, cause) in cases {
            assert!(read(input).1.contains(cause), "{input}");
        }
    }
}
