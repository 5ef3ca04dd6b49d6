# Choosing a cut when dates may be wrong

A clock that was a day behind for 8 s hid every earlier cut of that day. The fix had to work for backups that were already written.

| Option | Verdict |
|---|---|
| Never date a step before the last | Not built. A clock that is briefly ahead would then spoil every date for as long as it was ahead by |
| Bisect within the series whose ends enclose the time | Not built. A short fault inside a series doesn't show at its ends |
| Date cuts by the middle one of several machines' clocks | Not built, for lack of time. It would help new backups where the operator's clock is never right |
| Compare each cut's date with its age | Chosen. Every step already has both |

Date less age is constant while the clock is steady, and an outage only raises it. Where it leaves a value and returns, the cuts between are dated anew.
Where it falls for good, nothing says which side was right, so the longer run wins and `restore` warns. An exact date always names its own cut.

The search reads every step of a series, up to 10,800 by default. Each restoring member reads those too.
