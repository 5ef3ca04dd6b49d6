#!/usr/bin/env python3
"""Tries rules for a disk's ceiling on a model of a capped disk that also stalls at random. See journal/byte-pace.md.

It prints the share of the cap that each rule gets, and the percent of the time in which the cap holds a sync for over 5 ms.
Rates are in MB/s, and times in seconds.
"""

import random
from dataclasses import dataclass

HEARTBEAT, SLICE, TOLERATED, CATCH_UP = 0.25, 0.1, 0.008, 0.005


@dataclass
class Beat:
    rate: float
    # The two slowest pieces, the slower first.
    longest: list[float]
    # The time that is still to be made up, and the least that was.
    owed: float
    least_owed: float


class AnyStall:
    """Every stall lowers the ceiling."""

    # How many times as fast it goes after a stall, until it has made up for it.
    peak = 1.0

    def __init__(self) -> None:
        self.ceiling, self.step, self.stalled_at, self.last, self.highest = (
            120.0,
            0.15,
            0.0,
            0.0,
            0.0,
        )

    def smooth(self, beat: Beat) -> float:
        rate, self.last = (beat.rate + self.last) / 2, beat.rate
        self.highest = max(rate, self.highest * 0.997)
        return rate

    def cut(self, to: float, slowdown: float = 4) -> None:
        self.stalled_at, self.ceiling, self.step = (
            to,
            max(to * 0.94, 4),
            max(self.step / slowdown, 0.004),
        )

    def climb(self, headroom: float = 2, past: float = 1.05) -> None:
        if self.ceiling > self.stalled_at * past:
            self.step = min(self.step * 2, 0.15)
        self.ceiling = min(
            self.ceiling * (1 + self.step), max(120, headroom * self.highest)
        )

    def observe(self, beat: Beat) -> None:
        rate = self.smooth(beat)
        if beat.longest[0] <= TOLERATED:
            self.climb()
        elif rate < 0.98 * self.ceiling:
            self.cut(
                max(rate, 0.9 * min(self.highest, self.ceiling), 0.75 * self.highest)
            )


class MakesUp(AnyStall):
    """Only a stall that can't be made up for within a heartbeat does."""

    peak = 1.25

    def observe(self, beat: Beat) -> None:
        self.smooth(beat)
        if (
            beat.least_owed > 0
            and beat.longest[0] > TOLERATED
            and beat.rate < self.ceiling
        ):
            self.cut(beat.rate, 16)
            beat.owed = 0
        elif beat.owed > CATCH_UP:
            self.ceiling *= 0.96
        else:
            self.climb(past=1.1)
            self.ceiling = max(
                self.ceiling, (self.ceiling + 0.94 * self.stalled_at) / 2
            )


class TwoStalls(AnyStall):
    """Only two in a heartbeat do. Under the rate of the last cut, that must happen twice in a row."""

    noise_factor = 0.0
    noise, stalls = 0.0, 0

    def observe(self, beat: Beat) -> None:
        rate, is_safe = self.smooth(beat), self.ceiling < self.stalled_at
        worst, excess = (took - TOLERATED for took in beat.longest)
        has_stalled = (
            excess > self.noise_factor * self.noise and rate < 0.98 * self.ceiling
        )
        if is_safe and beat.rate > 0.7 * self.ceiling:
            self.noise += 0.05 * (max(excess, 0) - self.noise)
        else:
            self.noise *= 0.99
        self.stalls = self.stalls + 1 if has_stalled else 0
        if self.stalls > is_safe:
            self.cut(
                max(
                    rate,
                    0.9 * min(self.highest, self.ceiling) if self.stalls < 3 else 0,
                )
            )
        elif not has_stalled and (is_safe or worst <= self.noise_factor * self.noise):
            self.climb(headroom=1.3)


class Shipped(TwoStalls):
    """They must also outlast the stalls that come at safe rates."""

    noise_factor = 6.0


def run(
    rule: AnyStall, cap: float, hiccups: float, seconds: float, seed: int
) -> tuple[float, float]:
    dice = random.Random(seed)
    now = turn = total = harm = began = moved = 0.0
    beat, tokens, refill, hiccup = (
        Beat(0, [0, 0], 0, 0),
        2 * cap * SLICE,
        SLICE,
        dice.expovariate(hiccups),
    )
    while now < seconds:
        turn = max(turn, now - CATCH_UP)
        now = start = max(now, turn)
        piece = min(1, rule.ceiling / 200)
        paid = min(beat.owed, piece / rule.ceiling * (1 - 1 / rule.peak))
        turn, beat.owed = turn + piece / rule.ceiling - paid, beat.owed - paid
        beat.least_owed = min(beat.least_owed, beat.owed)
        while refill <= now or tokens < piece:
            now, tokens, refill = (
                max(now, refill),
                min(tokens + cap * SLICE, 2 * cap * SLICE),
                refill + SLICE,
            )
        harm, tokens, now = (
            harm + max(0, now - start - 0.005),
            tokens - piece,
            now + piece / 1000,
        )
        while hiccup < now:
            now += dice.expovariate(1 / 0.015)
            hiccup = now + dice.expovariate(hiccups)
        beat.owed = min(beat.owed + max(0, now - turn - CATCH_UP), HEARTBEAT)
        beat.longest = sorted([*beat.longest, now - start], reverse=True)[:2]
        moved, total = moved + piece, total + piece
        if now >= began + HEARTBEAT:
            beat.rate = moved / (now - began)
            rule.observe(beat)
            beat, began, moved = Beat(0, [0, 0], beat.owed, beat.owed), now, 0
    return total / cap / seconds, 100 * harm / seconds


print("A cap of 250 MB/s for 60 s, with 0, 0.5, 2 and 8 stalls of about 15 ms a second")
for kind in (AnyStall, MakesUp, TwoStalls, Shipped):
    cells = []
    for hiccups in (1e-9, 0.5, 2, 8):
        shares, harms = zip(
            *(run(kind(), 250, hiccups, 60, seed) for seed in range(8)), strict=True
        )
        cells.append(f"{sum(shares) / 8:.2f}; {sum(harms) / 8:.1f}")
    print(f"{kind.__name__:10}", " | ".join(cells))
