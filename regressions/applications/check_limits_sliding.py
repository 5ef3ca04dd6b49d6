"""limits, with a sliding window of two counters."""

from limits.strategies import SlidingWindowCounterRateLimiter
from windows import check

check(SlidingWindowCounterRateLimiter)
