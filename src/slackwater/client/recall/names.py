"""Names each task from the payload that a worker would run, so nothing that it is sent is missed.

Left out is only what differs between equal tasks: their keys, the way in which a shared part is
sent, and the file and lines of a function.
"""

from __future__ import annotations

import secrets
import zlib
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from xxhash import xxh3_128_digest

from slackwater import program
from slackwater.client.recall.files import Files, PlainURL, Stamp, Unknown
from slackwater.client.recall.modules import Modules
from slackwater.client.recall.values import Seen, look_at, without_tokens
from slackwater.config.limits import MIB
from slackwater.graph import Batch
from slackwater.graph.nodes import ATOMS, FEW_ITEMS, is_plain
from slackwater.program import (
    CACHED,
    CALL,
    CONSTANT,
    FRESH,
    INDIRECT,
    INPUT,
    LIST,
    SUBGRAPH,
    UNPACKED,
)
from slackwater.protocol.clients import TaskSpec
from slackwater.protocol.covers import Cover
from slackwater.protocol.recall import NAME
from slackwater.serialization import deserialize, serialize
from slackwater.system.versions import digest_of

MOST_PASSED_ON = 64  # entries of a cover
MOST_COVER_BYTES = 16 * MIB  # in a batch
_DICT = CACHED, serialize(dict).tobytes()


def stamp_set_up(files: Files, set_up: Sequence[Seen]) -> Stamp:
    """What has no version is left uncovered, which matters only if it is read."""
    stamps, cover = [], Cover()
    for each in set_up:
        cover.modules |= each.modules
        with suppress(Unknown):
            stamps.append(files.stamp([each]))
    for stamp in stamps:
        cover.add(stamp.cover)
    return Stamp(digest_of([each.digest for each in stamps]), cover)


class Name(NamedTuple):
    form: bytes
    files: int
    code: int
    is_lasting: bool  # another process could give the same
    has_url: bool = False  # a plain one, as has a task before it, so it is not lasting
    cover: Cover = Cover()  # as much of its own as the tasks that take it are given

    def packed(self) -> bytes:
        return NAME.pack(self.form, self.files, self.code)


class Namer:
    """For one submission. It is shown each value as that is pickled, and then each batch."""

    def __init__(
        self,
        modules: Modules,
        files: Files | None,
        surroundings: int,
        set_up: Sequence[Seen] = (),
        plugins: Sequence[str] = (),
        packages: Sequence[int] = (),
    ) -> None:
        """With `files`, names have their versions, and each payload is given its `Cover`."""
        self.names: dict[int, Name] = {}  # by the key of each result
        self.literals: dict[int, Seen] = {}
        self._modules, self._files = modules, files
        self._of_set_up = stamp_set_up(files, set_up) if files else Stamp(0, Cover())
        self._surroundings = digest_of(surroundings, [each.code for each in set_up])
        self._submission, self._plugins = secrets.randbits(63), set(plugins)
        self._packages = list(packages)
        self._room = 0  # for the covers of the batch at hand
        self._pickles: dict[bytes, Seen] = {}
        self._by_digest: dict[bytes, Seen] = {}  # the literals
        self._forms = Counter[bytes]()
        self._parts: list[Seen] = []  # of the task or body at hand
        self._strings: list[str] = []

    def note(self, sent_as: bytes | int, value: Any) -> None:
        """That is its pickle, or its literal's key."""
        if isinstance(sent_as, int):
            self.literals[sent_as] = look_at(value, self._modules)
        elif sent_as not in self._pickles:
            self._pickles[sent_as] = look_at(value, self._modules)

    def name_all(self, batch: Batch) -> None:
        uploads, self._room = dict(batch.uploads), MOST_COVER_BYTES
        for task in batch.tasks:
            if task.literal is not None and task.key not in self.literals:  # it is an expression
                data = uploads[task.key].tobytes() if task.key in uploads else task.payload
                self.literals[task.key] = self._seen_in(deserialize(memoryview(data)))
            name = self.names[task.key] = self._name(task)
            for at, section in enumerate(task.sections[1:], 1):
                self.names[task.key + at] = name._replace(form=_form((name.form, section)))
        if self._files:
            self._files.settle()

    def _name(self, task: TaskSpec) -> Name:
        self._parts, self._strings = [], []
        forms, files, code = [], [self._of_set_up.digest], [self._surroundings]
        inputs, is_lasting, has_url = [], True, False
        for key in [task.key] if task.literal else task.deps:
            if seen := self.literals.get(key):
                forms.append(seen.digest)
                self._by_digest[seen.digest] = seen
            elif name := self.names.get(key):
                forms.append(name.form)
                inputs.append(name)
                files.append(name.files)
                code.append(name.code)
                is_lasting &= name.is_lasting
                has_url |= name.has_url
            else:
                forms.append(key.to_bytes(8))
        if task.literal or task.sections:
            calls: Any = [*map(self._input, forms)], task.sections
        else:
            steps = program.steps_in(task.payload)
            calls = [(self._walk(each[2], forms), *each[3:]) for each in steps]
        if (its := task.options) is not None:
            places = its.workers, its.allow_other_workers, its.resources, its.gang
            calls = calls, places, its.once, its.repeatable, its.cache
        parts, form = self._end_parts(), _form(calls)
        if any(each.is_nameless for each in parts):
            form, is_lasting = secrets.token_bytes(len(form)), False
        cover = Cover()
        if self._files and not (its and its.writes):  # nothing from a writer on is cached
            try:
                digest, cover = self._covered(task, parts, inputs)
                files.append(digest)
            except Unknown as error:
                files.append(secrets.randbits(63))
                is_lasting, has_url = False, has_url or type(error) is PlainURL
        code += (each.code for each in parts if each.code)
        self._forms[form] += 1
        if (count := self._forms[form]) > 1:  # two equal calls may each draw their own numbers
            form = _form((form, count))
        return Name(form, hash(tuple(files)), hash(tuple(code)), is_lasting, has_url, cover)

    def _covered(self, task: TaskSpec, parts: list[Seen], inputs: list[Name]) -> Stamp:
        """Adds its cover to its payload. An input may be a path that an earlier task was given."""
        assert self._files is not None
        digest, own = self._files.stamp(parts)
        cover = Cover()
        for each in inputs:
            cover.modules |= each.cover.modules
            if len(cover) < MOST_PASSED_ON:
                cover.add(each.cover)
        cover.add(own)
        for seen in parts:
            cover.modules |= seen.modules
        if not (task.literal or task.sections):
            functions = digest_of([each.functions for each in parts if each.functions])
            whole = Cover(functions=functions, submission=self._submission, plugins=self._plugins)
            whole.packages = self._packages
            whole.add(self._of_set_up.cover)
            whole.add(cover)
            if len(packed := whole.packed()) > self._room and len(whole) > MOST_PASSED_ON:
                raise Unknown
            self._room -= len(packed)
            task.payload += packed
        return Stamp(
            digest, cover if len(cover) <= MOST_PASSED_ON else Cover(modules=cover.modules)
        )

    def _meet(self, seen: Seen) -> bytes:
        if seen.matters:
            self._parts.append(seen)
        return seen.digest

    def _end_parts(self) -> list[Seen]:
        if self._strings:
            (own := Seen()).add_strings(self._strings, self._modules)
            self._meet(own)
        return self._parts

    def _walk(self, expression: Any, inputs: Any) -> Any:
        """Gives it with digests for its values, and with what `inputs` has for each position."""
        if (kind := type(expression)) is not tuple:  # a cast may have a container as it is
            return expression if kind in ATOMS else self._value(expression)
        operation = expression[0]
        if operation in (CACHED, FRESH):
            return self._meet(self._pickles[expression[1]])
        if operation == INPUT:
            return (self._input(inputs[expression[1]]),)
        if operation == INDIRECT:
            return expression, [*map(self._input, inputs)]
        if operation == CONSTANT:
            return self._value(expression[1])
        if operation == SUBGRAPH and (body := self._body(expression[1], inputs)):
            return self._meet(body), [self._walk(expression[2 + at], inputs) for at in body.inputs]
        if operation == UNPACKED:
            return *expression[:3], inputs, self._walk(expression[3], _Positions())
        if operation == CALL and expression[2] == _DICT and (made := _dict_in(expression)):
            return self._value(made)
        start, walk = 2 if operation == CALL else 1, self._walk
        return expression[:start], [walk(each, inputs) for each in expression[start:]]

    def _input(self, form: Any) -> Any:
        return self._meet(self._by_digest[form]) if form in self._by_digest else form

    def _value(self, value: Any) -> Any:
        """The same as if the encoder had written it."""
        if is_plain(value):
            for each in value if type(value) is tuple else (value,):
                inner = each if type(each) is tuple else (each,)
                self._strings += [it for it in inner if type(it) is str]
            return CONSTANT, value
        if type(value) is list and len(value) <= FEW_ITEMS and ATOMS.issuperset(map(type, value)):
            return (LIST,), value
        return self._meet(look_at(value, self._modules))

    def _body(self, body: Any, inputs: Any) -> Seen | None:
        """None if it is an argument of the subgraph around it."""
        if type(body) is list:
            return self._seen_in(body)
        if body[0] == INPUT:
            return self._by_digest.get(inputs[body[1]])
        if (seen := self._pickles.get(data := body[1])) is None:
            loaded = deserialize(memoryview(zlib.decompress(data)))
            seen = self._pickles[data] = self._seen_in(loaded)
        return seen

    def _seen_in(self, body: Any) -> Seen:
        """A subgraph's, or else an expression that was too large for its payload."""
        outer, self._parts, self._strings = (self._parts, self._strings), [], []
        inputs = _Positions()
        if type(body) is list:
            calls: Any = [(at, self._walk(step, inputs)) for at, step, _ in body]
        else:
            calls = self._walk(body, inputs), list(inputs)
        whole = Seen(_form(calls), inputs=list(inputs))
        for each in self._end_parts():
            whole.add(each)
        self._parts, self._strings = outer
        return whole


class _Positions(dict[int, int]):
    """Numbers a subgraph's inputs in the order of their use. Its own values keep theirs."""

    def __missing__(self, position: int) -> int:
        return position if position < 0 else self.setdefault(position, len(self))


def _dict_in(call: Any) -> dict[str, Any] | None:
    """The one that it makes, if all its values are plain. A cast has that instead."""
    names, values = call[1], call[3:]
    if len(names) != len(values) or any(type(e) is tuple and e[0] != CONSTANT for e in values):
        return None
    return {name: e[1] if type(e) is tuple else e for name, e in zip(names, values, strict=True)}


def _form(calls: Any) -> bytes:
    return xxh3_128_digest(without_tokens(ascii(calls).encode()))
