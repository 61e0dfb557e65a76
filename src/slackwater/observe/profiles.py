"""Reads the stacks that workers send, and merges samples of them into a tree."""

from __future__ import annotations

import linecache
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from slackwater.observe.text import printable, seconds_text
from slackwater.protocol.observing import PLUMBING

SMALLEST_SHOWN = 0.02  # of the whole
_LIBRARIES = re.compile(r"/\S*/(site-packages|dist-packages|lib/python[\d.]+)/")
_DUMPED_FRAME = re.compile(r'  File "(.*)", line (\d+|\?+) in (.*)')
_ESCAPE = re.compile(r"\\(?:x([0-9a-f]{2})|u([0-9a-f]{4})|U([0-9a-f]{8}))")


@dataclass(frozen=True, slots=True)
class Frame:
    name: str
    filename: str
    line_number: int

    @property
    def line(self) -> str:
        """From this machine's copy of the file, if it has one."""
        return linecache.getline(self.filename, self.line_number).strip()

    def __str__(self) -> str:
        place = f'  File "{self.filename}", line {self.line_number}, in {self.name}\n'
        return f"{place}\t{self.line}"


def dumped_stack(dump: str) -> list[Frame]:
    """The task's frames, outermost first, from a sample or else from `faulthandler`'s text."""
    if sampled := list(_sampled_frames(dump)):
        return _users_part(sampled)
    thread = _ESCAPE.sub(lambda found: chr(int(found[0][2:], 16)), dump.strip().split("\n\n")[-1])
    frames = [
        Frame(name, filename, int(line) if line.isdigit() else 0)
        for filename, line, name in reversed(_DUMPED_FRAME.findall(thread))
    ]
    ours = [
        at for at, frame in enumerate(frames) if frame.filename.endswith("slackwater/task/slot.py")
    ]
    return _users_part(frames[ours[-1] :] if ours else frames)


class Profile(dict[str, Any]):
    """Dask's tree of `count`, `children`, `description` and `identifier`, with `seconds` too.

    A count is hundredths of a second, as Dask's is by default.
    """

    def __init__(self, samples: Iterable[tuple[float, int, str]], source: bool = True) -> None:
        """With `source`, each frame's line of code is looked up on this machine."""
        super().__init__(_node("root", Frame("", "", 0), ""))
        merged: dict[str, float] = defaultdict(float)
        for seconds, _, stack in samples:
            merged[stack] += seconds
        for stack, seconds in merged.items():
            node = _add(self, seconds)
            for frame in _users_part(list(_sampled_frames(stack))):
                identifier = f"{frame.name};{frame.filename};{frame.line_number}"
                if identifier not in node["children"]:
                    line = frame.line if source else ""
                    node["children"][identifier] = _node(identifier, frame, line)
                node = _add(node["children"][identifier], seconds)

    def rows(self, smallest: float) -> Iterator[tuple[int, float, dict[str, Any]]]:
        """Each node's depth, and the seconds that lie to its left in a flame graph."""

        def walk(node: dict[str, Any], depth: int, left: float) -> Iterator[Any]:
            for child in sorted(node["children"].values(), key=lambda each: -each["seconds"]):
                if child["seconds"] >= smallest * self["seconds"]:
                    yield depth, left, child
                    yield from walk(child, depth + 1, left)
                    left += child["seconds"]

        return walk(self, 0, 0.0)

    def __repr__(self) -> str:
        lines = [f"{seconds_text(self['seconds'])} sampled in tasks"]
        for depth, _, node in self.rows(SMALLEST_SHOWN):
            place = "{name}  {filename}:{line_number}  {line}".format(**node["description"])
            place = _LIBRARIES.sub("", place, count=1)
            lines.append(f"{node['seconds'] / self['seconds']:4.0%} {' ' * depth}{place}".rstrip())
        return "\n".join(map(printable, lines))

    def _repr_html_(self) -> str:
        from slackwater.observe.markup import fragment  # Jinja is slow to import

        return fragment(profile=self)


def _sampled_frames(stack: str) -> Iterator[Frame]:
    for name, filename, line in re.findall(r"(.*?)\t(.*)\t(\d+)", stack):
        yield Frame(name, filename, int(line))


def _users_part(frames: list[Frame]) -> list[Frame]:
    """Leaves out the calls that lead to every task, unless that is all there is."""
    for at, frame in enumerate(frames):
        if not PLUMBING.search(frame.filename):
            return frames[at:]
    return frames[-2:]


def _node(identifier: str, frame: Frame, line: str) -> dict[str, Any]:
    description = {
        "filename": frame.filename,
        "name": frame.name,
        "line_number": frame.line_number,
        "line": line,
    }
    return {
        "count": 0,
        "seconds": 0.0,
        "children": {},
        "identifier": identifier,
        "description": description,
    }


def _add(node: dict[str, Any], seconds: float) -> dict[str, Any]:
    node["seconds"] += seconds
    node["count"] = max(round(100 * node["seconds"]), 1)
    return node
