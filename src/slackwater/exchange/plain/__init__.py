"""The loops of system/native/exchange, for a client off Linux, where a local scheduler runs them.

Each takes what `native.call` is given for its namesake, and gives the same bytes.
"""

from collections.abc import Callable

from slackwater.exchange.plain import encodings, keys, rows

LOOPS: dict[str, Callable[..., int | None]] = {
    each.__name__: each for module in (rows, encodings, keys) for each in module.LOOPS
}
