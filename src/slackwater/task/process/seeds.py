"""Gives each fork random numbers of its own, and leaves alone the generators that users seeded.

A generator is unseeded if its seed came from the system, which is noted as it happens. So it is
found wherever it is kept.
"""

from __future__ import annotations

import functools
import gc
import pickle
import random
import sys
import weakref
from typing import Any

# Each library's functions to read and to restore the state of its one generator for the process.
# Any earlier task may have seeded that, so only a seed from set-up is kept, and for one fork.
_GLOBAL = {
    "random": ("getstate", "setstate"),
    "numpy.random": ("get_state", "set_state"),
    "torch": ("get_rng_state", "set_rng_state"),
}
_ENTROPY_BITS = 128  # that numpy asks the system for
_FEW = 1024
_COMPARED, _AT_ONCE, _MOST_REPLAYED = 8, 1 << 14, 1 << 26  # raw numbers; the last takes 0.5 s

_unseeded: weakref.WeakValueDictionary[int, random.Random] = weakref.WeakValueDictionary()
_entropy: dict[int, int] = {}  # by id. A SeedSequence holds the very object, and so do its children


class Seeds:
    """It must be made before any user code runs."""

    def __init__(self) -> None:
        _note_seeding()
        self._before: dict[str, bytes] = {}
        self._kept: dict[str, Any] = {}
        self._of_numpy: list[Any] = []

    def before_set_up(self) -> None:
        self._before = {name: _comparable(state) for name, state in _states().items()}

    def after_set_up(self) -> None:
        states = _states().items()
        self._kept = {n: state for n, state in states if _comparable(state) != self._before.get(n)}
        self._of_numpy = _unseeded_of_numpy()

    def after_tasks(self) -> None:
        self._kept, self._of_numpy = {}, _unseeded_of_numpy()

    def after_fork(self, in_child: bool) -> None:
        if not in_child:
            self._kept = {}
            return
        for generator in list(_unseeded.values()):
            random.Random.seed(generator)
        if self._of_numpy:
            _reseed(self._of_numpy)
        for name in _GLOBAL.keys() & sys.modules.keys():
            if name in self._kept:
                getattr(sys.modules[name], _GLOBAL[name][1])(self._kept[name])
            else:
                sys.modules[name].seed()


@functools.cache
def _note_seeding() -> None:
    seed, setstate = random.Random.seed, random.Random.setstate
    draw, room = random.SystemRandom.getrandbits, _FEW

    @functools.wraps(seed)
    def noting_seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        seed(self, a, version)
        _unseeded.pop(id(self), None)
        if a is None:
            _unseeded[id(self)] = self

    @functools.wraps(setstate)
    def noting_setstate(self: random.Random, state: Any) -> None:
        setstate(self, state)
        _unseeded.pop(id(self), None)

    @functools.wraps(draw)
    def noting_draw(self: random.SystemRandom, k: int) -> int:
        nonlocal room
        number = draw(self, k)
        if k == _ENTROPY_BITS:
            _entropy[id(number)] = number
            if len(_entropy) > room:
                room = 2 * len(_entropy_in_use()) + _FEW
        return number

    kinds: Any = random.Random, random.SystemRandom
    kinds[0].seed, kinds[0].setstate = noting_seed, noting_setstate
    kinds[1].getrandbits = noting_draw


def _entropy_in_use() -> list[int]:
    for name in list(_entropy):
        if sys.getrefcount(_entropy.get(name)) <= 2:  # the table's, and the argument
            _entropy.pop(name, None)
    return list(_entropy.values())


def _unseeded_of_numpy() -> list[Any]:
    """Seed sequences, then their bit generators, and then the RandomStates that use those."""
    if (numpy := sys.modules.get("numpy.random")) is None:
        return []
    of_global = getattr(numpy.get_bit_generator().seed_seq, "entropy", None)
    level: list[Any] = [each for each in _entropy_in_use() if each is not of_global]
    found: list[Any] = []
    gc.unfreeze()
    for kind in numpy.SeedSequence, numpy.BitGenerator, numpy.RandomState:
        referrers = gc.get_referrers(*level) if level else []
        level = [each for each in referrers if issubclass(type(each), kind)]
        if kind is numpy.BitGenerator:
            level = [each for each in level if _comes_from_its_seed(each)]
        found += level
    gc.freeze()
    return found


def _restarted(bits: Any) -> Any:
    return type(bits)(bits.seed_seq)


def _comes_from_its_seed(bits: Any) -> bool:
    """False if its state was set by hand."""
    fresh = _restarted(bits)
    if stream := _stream(bits):
        return stream == _stream(fresh)
    now = _restarted(bits)
    now.state = bits.state
    ahead, drawn = now.random_raw(_COMPARED).tobytes(), b""
    for _ in range(_MOST_REPLAYED // _AT_ONCE):
        drawn = drawn[-len(ahead) :] + fresh.random_raw(_AT_ONCE).tobytes()
        if ahead in drawn:
            return True
    return False


def _stream(bits: Any) -> str:
    """The part of its state that drawing leaves, if it has one, as PCG64 and Philox do."""
    state = bits.state["state"]
    return str(state["key"] if "counter" in state else state.get("inc", ""))


def _reseed(found: list[Any]) -> None:
    numpy = sys.modules["numpy.random"]
    renewed: dict[int, int] = {}  # those that had one seed still have
    for each in found:
        if isinstance(each, numpy.SeedSequence):
            entropy = renewed.setdefault(each.entropy, numpy.SeedSequence().entropy)
            type(each).__init__(each, **each.state | {"entropy": entropy})
        elif isinstance(each, numpy.BitGenerator):
            each.state = _restarted(each).state
        else:  # it may have a normal number in hand
            each.set_state(each.get_state(legacy=False) | {"has_gauss": 0})


def _states() -> dict[str, Any]:
    loaded = _GLOBAL.keys() & sys.modules.keys()
    return {name: getattr(sys.modules[name], _GLOBAL[name][0])() for name in loaded}


def _comparable(state: Any) -> bytes:
    return pickle.dumps(state.tolist() if hasattr(state, "tolist") else state)
