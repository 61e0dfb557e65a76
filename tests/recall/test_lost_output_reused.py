"""However a script uses its output before clearing it, no run may build on a lost run's."""

import textwrap
from contextlib import closing

import pytest

from .test_clearing import server  # noqa: F401
from .test_restarts import PREAMBLE, shared_fleet  # noqa: F401

COUNTS = """
count = FOLDER / "count"

def fail():
    raise ValueError(count.read_text())

before = {}
count.unlink()
client.submit(count.write_text, before + "x").result()
lose()
"""


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def lost_night(shared_fleet, tmp_path):  # noqa: F811
    """It may resume, start over or be refused, so only its output is judged."""

    def run(source):
        (script := tmp_path / "night.py").write_text(PREAMBLE + textwrap.dedent(source))
        words = f"--address={shared_fleet.address}", "--restarts=1", "--follow"
        ended = shared_fleet.command("submit", *words, str(script), str(tmp_path))
        said = ended.stdout + ended.stderr
        if ended.returncode not in (0, 125) or "run 2 begins" not in said:
            pytest.fail(said)

    return run


@still_open("only a task that succeeds lists what it has read")
@pytest.mark.parametrize(
    "read",
    ["client.submit(fail).exception().args[0]", "client.run(count.read_text).popitem()[1]"],
    ids=["failing task", "set-up"],
)
def test_what_a_worker_reads_first_is_not_used_twice(lost_night, tmp_path, read):
    (tmp_path / "count").write_text("x")
    lost_night(COUNTS.format(read))
    assert (tmp_path / "count").read_text() == "xx"


@still_open("a look at a file's size is not counted as a use")
def test_nor_is_its_size(lost_night, tmp_path):
    (tmp_path / "count").write_text("x")
    lost_night(COUNTS.format("'x' * count.stat().st_size"))
    assert (tmp_path / "count").read_text() == "xx"


@still_open("a listing is not counted as a use")
def test_nor_are_the_names_in_a_folder(lost_night, tmp_path):
    (out := tmp_path / "out").mkdir()
    (out / "1").touch()
    lost_night(
        """
        latest = max(map(int, os.listdir(out := FOLDER / "out")))
        shutil.rmtree(out)
        out.mkdir()
        client.submit(append, out / str(latest + 1), "row").result()
        lose()
        """
    )
    assert [each.name for each in out.iterdir()] == ["2"]


@still_open("a hard link is not counted as a use of its source")
def test_a_backup_by_hard_link_is_kept(lost_night, tmp_path):
    (tmp_path / "rows").write_text("yesterday ")
    lost_night(
        """
        rows, backup = FOLDER / "rows", FOLDER / "backup"
        backup.unlink(missing_ok=True)
        os.link(rows, backup)
        rows.unlink()
        client.submit(append, rows, "today").result()
        lose()
        """
    )
    assert (tmp_path / "backup").read_text() == "yesterday "


@still_open("a view's tables are not among those that a query reads")
def test_a_table_that_is_read_through_a_view_is_kept(lost_night, server):  # noqa: F811
    import psycopg2

    with closing(psycopg2.connect(server)) as link, link.cursor() as cursor:
        link.autocommit = True
        cursor.execute("create table runs as select 0 as a; create view latest as table runs")
        lost_night(
            f"""
            def run(statement):
                with contextlib.closing(__import__("psycopg2").connect({server!r})) as link, link:
                    (cursor := link.cursor()).execute(statement)
                    return cursor.description and cursor.fetchone()[0]

            count = run("select a from latest")
            run("truncate runs")
            client.submit(run, f"insert into runs values ({{count + 1}})").result()
            lose()
            """
        )
        cursor.execute("table runs")
        assert cursor.fetchall() == [(1,)]
