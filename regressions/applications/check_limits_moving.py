"""limits, with a moving window, which it keeps in a list."""

from limits.strategies import MovingWindowRateLimiter
from windows import check

check(MovingWindowRateLimiter)
