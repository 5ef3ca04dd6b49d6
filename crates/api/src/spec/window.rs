//! The hours of the week in which a drain may run.

use std::{fmt, str::FromStr, time::Duration};

use jiff::Timestamp;
use jiff::civil::{Date, Time};
use jiff::tz::{AmbiguousOffset, TimeZone, TimeZoneDatabase};

const DAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
const EXAMPLE: &str = "write one such as 'Mon-Fri 01:00-05:00 Europe/London', or any";
/// Work that would take longer than this has no end worth naming.
const MOST_DAYS_AHEAD: usize = 3660;
/// Windows repeat each week, so those that share no hour in two are taken to share none.
const TWO_WEEKS: Duration = Duration::from_hours(14 * 24);

/// Written `Mon-Fri 01:00-05:00 Europe/London`, by default for every day and in UTC, or `any`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Window {
    text: String,
    hours: Option<Hours>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Hours {
    /// Those on which it opens, from Monday.
    days: [bool; 7],
    opens: Time,
    /// On the next day, unless it is later than `opens`.
    closes: Time,
    zone: TimeZone,
}

impl Window {
    pub fn any() -> Window {
        Window { text: "any".into(), hours: None }
    }

    /// The first moment from `now` at which all of them are open, if there is one.
    pub fn first_shared(windows: &[Window], now: Timestamp) -> Option<Timestamp> {
        let mut at = now;
        while let Some(later) = windows.iter().filter_map(|it| it.opens_after(at)).max() {
            at = Some(later)
                .filter(|it| windows.len() == 1 || it.duration_since(now).unsigned_abs() < TWO_WEEKS)?;
        }
        Some(at)
    }

    pub fn is_any(&self) -> bool {
        self.hours.is_none()
    }

    /// The times between which it is open, leaving out all before `now`.
    fn spans(&self, now: Timestamp) -> impl Iterator<Item = (Timestamp, Timestamp)> {
        let spans = self.hours.iter().flat_map(move |hours| {
            let yesterday = hours.zone.to_datetime(now).date().yesterday().ok();
            let dates = std::iter::successors(yesterday, |date| date.tomorrow().ok());
            dates.take(MOST_DAYS_AHEAD).filter_map(|date| hours.span_on(date))
        });
        let spans = spans.chain(self.is_any().then_some((now, Timestamp::MAX)));
        spans.map(move |(opens, closes)| (opens.max(now), closes)).filter(|(opens, closes)| opens < closes)
    }

    /// `None` while it is open.
    pub fn opens_after(&self, now: Timestamp) -> Option<Timestamp> {
        self.spans(now).next().map(|(opens, _)| opens).filter(|opens| *opens > now)
    }

    /// How long it is closed, from now until this much work has been done in it.
    pub fn delay_of(&self, mut work: Duration, now: Timestamp) -> Duration {
        let (mut delay, mut last) = (Duration::ZERO, now);
        for (opens, closes) in self.spans(now) {
            delay += opens.duration_since(last).unsigned_abs();
            match work.checked_sub(closes.duration_since(opens).unsigned_abs()) {
                Some(left) if !left.is_zero() => (work, last) = (left, closes),
                _ => break,
            }
        }
        delay
    }
}

impl Hours {
    fn span_on(&self, date: Date) -> Option<(Timestamp, Timestamp)> {
        let last = if self.closes > self.opens { date } else { date.tomorrow().ok()? };
        let is_its_day = self.days[date.weekday().to_monday_zero_offset() as usize];
        let ([early, late], [closes, _]) =
            (self.moments(date, self.opens)?, self.moments(last, self.closes)?);
        // When the clocks go back, they leave the window's hours again after its early opening.
        is_its_day.then_some((if late < closes { late } else { early }, closes))
    }

    /// The first and the last moment at which the zone's clocks reach this time. If they skip it, that is the skip.
    fn moments(&self, date: Date, time: Time) -> Option<[Timestamp; 2]> {
        let moment = self.zone.to_ambiguous_timestamp(date.to_datetime(time));
        let [early, late] = [moment.earlier().ok()?, moment.later().ok()?];
        match moment.offset() {
            AmbiguousOffset::Gap { .. } => {
                self.zone.following(early).next().map(|skip| [skip.timestamp(); 2])
            }
            _ => Some([early, late]),
        }
    }

    fn parse(words: &[&str]) -> Result<Hours, String> {
        let times = words.iter().position(|word| word.starts_with(|it: char| it.is_ascii_digit()));
        let (days, (times, zone)) = match words.split_at(times.ok_or("it has no hours")?) {
            (days, [times]) => (days, (times, &"UTC")),
            (days, [times, zone]) => (days, (times, zone)),
            _ => return Err("only a time zone may follow the hours".into()),
        };
        let (opens, closes) = times.split_once('-').ok_or(format!("{times:?} is not a range of hours"))?;
        let hours = Hours {
            days: if days.is_empty() { [true; 7] } else { parse_days(&days.concat())? },
            opens: parse_time(opens)?,
            closes: if closes == "24:00" { Time::midnight() } else { parse_time(closes)? },
            // The program's own copy, so that every host reads a window alike, whatever it has installed.
            zone: TimeZoneDatabase::bundled()
                .get(zone)
                .map_err(|_| format!("{zone:?} is not a time zone"))?,
        };
        if hours.opens == hours.closes && closes != "24:00" {
            return Err("it closes when it opens".into());
        }
        Ok(hours)
    }
}

fn parse_time(text: &str) -> Result<Time, String> {
    let time = Time::strptime("%H:%M", text).or_else(|_| Time::strptime("%H:%M:%S", text));
    time.map_err(|_| format!("{text:?} is not a time of day"))
}

fn parse_days(text: &str) -> Result<[bool; 7], String> {
    let day = |name: &str| {
        let is_it = |day: &&str| day.eq_ignore_ascii_case(name) || day[..3].eq_ignore_ascii_case(name);
        DAYS.iter().position(is_it).ok_or(format!("{name:?} is not a day"))
    };
    let mut days = [false; 7];
    for range in text.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last) = (day(first)?, day(last)?);
        (first..=first + (last + 7 - first) % 7).for_each(|day| days[day % 7] = true);
    }
    Ok(days)
}

impl FromStr for Window {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let words = Vec::from_iter(text.split_whitespace());
        let hours = (words != ["any"]).then(|| Hours::parse(&words)).transpose();
        let hours = hours.map_err(|why| format!("{text:?} is not a window: {why}; {EXAMPLE}"))?;
        Ok(Window { text: words.join(" "), hours })
    }
}

impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn opens(window: &str, now: &str) -> Option<String> {
        window.parse::<Window>().unwrap().opens_after(now.parse().unwrap()).map(|it| it.to_string())
    }

    #[test]
    fn it_follows_its_zones_clocks_and_runs_past_midnight() {
        let nights = "Mon-Fri 01:00-05:00 Europe/London";
        assert_eq!(opens(nights, "2026-03-27T04:59:59Z"), None);
        assert_eq!(opens(nights, "2026-03-27T05:00:00Z").unwrap(), "2026-03-30T00:00:00Z");
        assert_eq!(opens("fri-mon 22:00-02:00", "2026-03-31T01:00:00Z"), None);
        assert_eq!(opens("Sat, Sunday 22:00-02:00", "2026-03-28T01:00:00Z").unwrap(), "2026-03-28T22:00:00Z");
        assert_eq!(opens("00:00-24:00", "2026-03-28T00:00:00Z"), None);
        assert_eq!(opens("any", "2026-03-28T00:00:00Z"), None);
    }

    #[test]
    fn it_is_open_only_in_its_hours_on_the_nights_when_the_clocks_change() {
        let (early, late) = ("00:00-01:30 Europe/London", "01:30-02:30 Europe/London");
        assert_eq!(opens(early, "2027-03-28T00:59:59Z"), None);
        assert_eq!(opens(early, "2027-03-28T01:00:00Z").unwrap(), "2027-03-28T23:00:00Z");
        assert_eq!(opens(late, "2027-03-28T00:30:00Z").unwrap(), "2027-03-28T01:00:00Z");
        assert_eq!(opens(late, "2027-10-31T01:10:00Z").unwrap(), "2027-10-31T01:30:00Z");
        assert_eq!(opens("01:30-01:45 Europe/London", "2027-10-31T00:35:00Z"), None);
    }

    #[test]
    fn several_windows_open_when_all_are_open() {
        let shared = |texts: [&str; 2]| {
            let windows = texts.map(|it| it.parse().unwrap());
            Window::first_shared(&windows, "2026-01-05T03:00:00Z".parse().unwrap()).map(|it| it.to_string())
        };
        assert_eq!(shared(["01:00-05:00", "Sun 04:00-09:00"]).unwrap(), "2026-01-11T04:00:00Z");
        assert_eq!(shared(["01:00-05:00", "05:00-09:00"]), None);
    }

    #[test]
    fn long_work_waits_out_every_closed_hour() {
        let (window, now) =
            ("01:00-05:00".parse::<Window>().unwrap(), "2026-01-05T03:00:00Z".parse().unwrap());
        let delays = [1, 2, 3, 7].map(|hours| window.delay_of(Duration::from_hours(hours), now));
        assert_eq!(delays, [0, 0, 20, 40].map(Duration::from_hours));
    }

    #[test]
    fn a_refusal_names_the_bad_part() {
        for (text, part) in [
            ("", "no hours"),
            ("Mon-Fry 01:00-05:00", "\"Fry\" is not a day"),
            ("01:00-25:00", "\"25:00\" is not a time"),
            ("01:00", "not a range"),
            ("01:00-01:00", "closes when it opens"),
            ("01:00-05:00 Mars/Olympus", "\"Mars/Olympus\" is not a time zone"),
            ("01:00-05:00 UTC x", "only a time zone"),
        ] {
            assert!(text.parse::<Window>().unwrap_err().contains(part), "{text}");
        }
    }
}
