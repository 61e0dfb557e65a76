"""Random scripts, lost at a random point, end as a plain run would."""

import random
import subprocess
import sys

import pytest

from .test_restarts import PREAMBLE, STARTS_OVER, shared_fleet  # noqa: F401

NAMES = "abc"
STATEMENTS = """
def write(path, text):
    path.write_text(f"{text} ")

def read(path):
    return path.read_text() if path.exists() else ""

def copy(source, target):
    write(target, read(source))

def remove(path):
    path.unlink(missing_ok=True)

def move(source, target):
    if source.exists():
        source.replace(target)

def task(function, *arguments, once=False):
    with dask.annotate(once=once):
        return client.submit(function, *arguments, pure=False).result()

def own(function, *arguments):
    return function(*arguments)

a, b, c = (FOLDER / each for each in "abc")
seen = 0
"""
PLAIN = """
import contextlib, os, pathlib, sys, types
FOLDER = pathlib.Path(sys.argv[1])
dask = types.SimpleNamespace(annotate=lambda once: contextlib.nullcontext())
submit = lambda function, *given, pure: types.SimpleNamespace(result=lambda: function(*given))
client = types.SimpleNamespace(submit=submit)

def append(path, row):
    with open(path, "a") as file:
        file.write(f"{row} ")
"""


def statement(draw, number):
    """The script appends nothing itself, as its own statements must be safe to run twice."""
    one, other = draw.sample(NAMES, 2)
    changes = [
        f"write, {one}, f'{number}:{{seen}}'",
        f"copy, {one}, {other}",
        f"move, {one}, {other}",
        f"remove, {one}",
    ]
    return draw.choice(
        [
            f"own({draw.choice(changes)})",
            f"task({draw.choice(changes)})",
            f"task(append, {one}, f'{number}:{{seen}}', once={draw.random() < 0.2})",
            f"task(append, {one}, {number})",
            f"seen = len(task(read, {one}))",
        ]
    )


def files_in(folder):
    return {name: (folder / name).read_text() for name in NAMES if (folder / name).exists()}


def plainly(folder, *runs):
    """What those runs leave, one after the other, with no cluster."""
    folder.mkdir()
    (folder / "a").write_text("old ")
    for lines in runs:
        source = PLAIN + STATEMENTS + "\n".join(lines)
        subprocess.run([sys.executable, "-Sc", source, folder], check=True)
    return files_in(folder)


@pytest.mark.parametrize("seed", range(12))
def test_a_lost_script_never_mixes_two_runs(shared_fleet, tmp_path, seed):  # noqa: F811
    draw = random.Random(seed)
    lines = [statement(draw, number) for number in range(draw.randint(3, 8))]
    done = lines[: draw.randint(2, len(lines))]
    source = "\n".join([*done, "lose()", *lines[len(done) :]])
    (script := tmp_path / "night.py").write_text(PREAMBLE + STATEMENTS + source)
    plainly(folder := tmp_path / "lost")
    words = f"--address={shared_fleet.address}", "--restarts=1", "--follow"
    ended = shared_fleet.command("submit", *words, str(script), str(folder))
    said = ended.stdout + ended.stderr
    # A run that is ended has repeated some of the script's own statements.
    repeated = [[e for e in done[:at] if e.startswith("own")] for at in range(len(done) + 1)]
    if ended.returncode:
        assert "can't resume" in said, said
        ways = [[done, each] for each in repeated]
    elif STARTS_OVER in said:
        assert not any("once=True" in each for each in done)
        ways = [[done, each, lines] for each in repeated]
    else:
        ways = [[lines]]
    plain = (plainly(tmp_path / str(at), *runs) for at, runs in enumerate(ways))
    assert files_in(folder) in plain, f"{source}\n{said}"
