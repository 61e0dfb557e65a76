"""Scripts that are safe to run twice, end as a plain run of theirs would, or are refused."""

import os
import sqlite3
from contextlib import closing, suppress

import pytest

from .test_restarts import PREAMBLE, shared_fleet  # noqa: F401

REFUSED = 125


@pytest.fixture
def succeeds(shared_fleet, tmp_path):  # noqa: F811
    """Whether the script ends well. A refusal is allowed, and so is starting over."""

    def run(*lines):
        (script := tmp_path / "night.py").write_text(PREAMBLE + "\n".join(lines))
        words = f"--address={shared_fleet.address}", "--restarts=1", "--follow"
        ended = shared_fleet.command("submit", *words, str(script), str(tmp_path))
        if ended.returncode not in (0, REFUSED):
            raise RuntimeError(ended.stdout + ended.stderr)
        return not ended.returncode

    return run


def test_a_once_child_of_a_task_that_outlasts_the_lost_run(succeeds, tmp_path):
    succeeds(
        "def parent():",
        "    with dask.annotate(once=True):",
        "        slackwater.get_client().submit(append, FOLDER / 'mails', 'mail').result()",
        "    slackwater.Event(f'{FOLDER} sent').set()",
        "    slackwater.Event(f'{FOLDER} again').wait()",
        "if RUN > 1:",
        "    slackwater.Event(f'{FOLDER} again').set()",
        "future = client.submit(parent)",
        "slackwater.Event(f'{FOLDER} sent').wait()",
        "lose()",
        "future.result()",
    )
    assert (tmp_path / "mails").read_text() == "mail "


def test_a_task_for_each_file_that_is_left(succeeds, tmp_path):
    (inbox := tmp_path / "inbox").mkdir()
    for name in "abcd":
        (inbox / name).touch()
    is_done = succeeds(
        "inbox = FOLDER / 'inbox'",
        "for at, _ in enumerate(os.listdir(inbox)):",
        "    client.submit(lambda: min(inbox.iterdir()).unlink(), pure=False).result()",
        "    if at == 1:",
        "        lose()",
    )
    assert not (is_done and os.listdir(inbox))


def test_a_link_that_points_to_a_fresh_folder(succeeds, tmp_path):
    is_done = succeeds(
        "(FOLDER / str(RUN)).mkdir()",
        "(FOLDER / 'current').unlink(missing_ok=True)",
        "(FOLDER / 'current').symlink_to(FOLDER / str(RUN))",
        "client.submit((FOLDER / 'current' / 'part').write_text, 'row').result()",
        "lose()",
    )
    assert not is_done or os.listdir(tmp_path / "current") == ["part"]


def test_a_file_in_shared_memory(succeeds):
    part = f"/dev/shm/test-mixed-runs-{os.getpid()}"
    try:
        is_done = succeeds(
            f"(part := pathlib.Path({part!r})).unlink(missing_ok=True)",
            "client.submit(part.write_text, 'row').result()",
            "lose()",
        )
        assert not is_done or os.path.exists(part)
    finally:
        with suppress(FileNotFoundError):
            os.unlink(part)


def test_an_insert_into_another_table_clears_nothing(succeeds, tmp_path):
    with closing(sqlite3.connect(tmp_path / "db")) as database:
        database.executescript("create table runs (a); create table sales (a)")
        succeeds(
            "import sqlite3",
            "def insert(table):",
            "    with contextlib.closing(sqlite3.connect(FOLDER / 'db')) as link, link:",
            "        link.execute(f'insert into {table} values (1)')",
            "insert('runs')",
            "client.submit(insert, 'sales').result()",
            "lose()",
        )
        assert database.execute("select * from sales").fetchall() == [(1,)]
