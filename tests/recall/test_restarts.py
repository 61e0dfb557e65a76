"""A script that starts again takes over what its earlier run did, and nothing else."""

import os
import sqlite3
import textwrap
from contextlib import closing

import pytest

PREAMBLE = """
import contextlib, dataclasses, os, pathlib, shutil, signal, sys
import dask, slackwater

FOLDER = pathlib.Path(sys.argv[1])
RUN = int(os.environ["SLACKWATER_JOB_RUN"])
client = slackwater.Client()

def ran(name, pipe=str(FOLDER / "runs")):
    os.write(file := os.open(pipe, os.O_WRONLY), name.encode() + b" ")
    os.close(file)

def append(path, row):
    with open(path, "a") as file:
        file.write(f"{row} ")

def lose(run=1):
    if RUN == run:
        os.kill(os.getppid(), signal.SIGKILL)  # its driver
        signal.pause()
"""


@pytest.fixture(scope="module")
def shared_fleet(tmp_path_factory):
    from tests.cluster.fleet import Fleet

    with Fleet(tmp_path_factory.mktemp("fleet")) as fleet:
        fleet.start(1, cap="1GiB", slots=2)
        yield fleet


@pytest.fixture
def night(shared_fleet, tmp_path):
    """Runs a script to its end, and gives the names that its tasks gave to `ran`, sorted."""

    def run(source, restarts=1):
        os.mkfifo(pipe := tmp_path / "runs")
        (script := tmp_path / "night.py").write_text(PREAMBLE + textwrap.dedent(source))
        words = f"--address={shared_fleet.address}", f"--restarts={restarts}", "--follow"
        with open(os.open(pipe, os.O_RDWR), "r+b", buffering=0) as runs:
            ended = shared_fleet.command("submit", *words, str(script), str(tmp_path))
            assert ended.returncode == 0, ended.stdout + ended.stderr
            assert f"run {restarts + 1} begins" in ended.stdout
            runs.write(b" ")
            return sorted(runs.read(1 << 16).decode().split())

    return run


def test_nothing_that_had_finished_runs_again(night, tmp_path):
    (tmp_path / "ledger").write_text("head ")
    runs = night(
        """
        @dataclasses.dataclass
        class Model:
            weights: bytes

        def fit(step, *_):
            ran(f"fit{step}")
            return Model(os.urandom(50_000))

        def size(model):
            ran("size")
            return len(model.weights)

        for row in (1, 1, 2):
            client.submit(append, FOLDER / "ledger", row, pure=False).result()
        with dask.annotate(once=True):
            client.submit(append, str(FOLDER / "mails"), "mail").result()
        assert dask.delayed(size)(dask.delayed(fit)("A")).compute() == 50_000
        model = client.scatter(b"start")
        for step in range(3):
            slackwater.wait(model := client.submit(fit, step, model, pure=False))
        lose(1)
        client.submit(append, FOLDER / "ledger", 1, pure=False).result()
        lose(2)
        assert type(model.result()) is Model
        assert client.submit(size, model).result() == 50_000
        """,
        restarts=2,
    )
    assert runs == ["fit0", "fit1", "fit2", "fitA", "size", "size"]
    assert (tmp_path / "ledger").read_text() == "head 1 1 2 1 "
    assert (tmp_path / "mails").read_text() == "mail "


def test_a_submission_that_differs_gets_no_old_answer(night, tmp_path):
    runs = night(
        """
        def answers(function, *arguments):
            assert client.submit(function, *arguments).result() == RUN, function

        class Setting:
            value = RUN

        answers(abs, RUN)
        answers(lambda: RUN)
        answers(lambda: Setting.value)
        answers(eval(f"lambda: {RUN}"))
        answers(len, client.scatter([[0] * RUN])[0])
        answers(lambda data: data[-1], bytes(100_000) + bytes([RUN]))
        with client.job_environment({"RUN": str(RUN)}):
            answers(lambda: int(os.environ["RUN"]))
        (FOLDER / "input").write_text(str(RUN))
        answers(lambda path: int(path.read_text()), FOLDER / "input")
        answers(lambda folder: int((folder / "input").read_text()), FOLDER)
        answers(lambda: len(client_files := os.urandom(RUN)))
        fetched = client.submit(os.urandom, 50_000).result()  # and freed, so it may differ
        client.submit(ran, "same").result()
        (FOLDER / "uploaded.py").write_text(f"def run(): return {RUN}")
        client.upload_file(FOLDER / "uploaded.py")
        answers(lambda: __import__("uploaded").run())
        lose()
        """
    )
    assert runs == ["same"]


def test_files_that_the_script_clears_away_are_written_again(night, tmp_path):
    night(
        """
        def write(number):
            (pathlib.Path(sys_argv) / "out" / str(number)).write_text("row")

        sys_argv = sys.argv[1]
        shutil.rmtree(FOLDER / "out", ignore_errors=True)
        os.mkdir(FOLDER / "out")
        client.gather(client.map(write, range(5)))
        lose()
        """
    )
    assert len(os.listdir(tmp_path / "out")) == 5


def test_a_read_never_gets_what_was_written_only_after_it(night):
    night(
        """
        import dask.bag as db

        def write(place, text):
            (place / "part" if place.is_dir() else place).write_text(text)

        def read(path):
            return db.read_text(str(path), blocksize=100).compute()

        (folder := FOLDER / "folder").mkdir(exist_ok=True)
        client.submit(write, FOLDER / "file", "first").result()
        assert read(FOLDER / "file") == ["first"]
        client.submit(write, FOLDER / "file", "later").result()
        client.submit(write, folder, "first").result()
        try:
            assert read(folder / "part") == ["first"] and RUN == 1
        except slackwater.ClusterError as error:
            assert "wrote over" in str(error) and RUN == 2
        client.submit(write, folder, "later").result()
        lose()
        """
    )


def test_a_folder_that_is_written_and_read_in_turns_is_written_again(night):
    night(
        """
        import dask.bag as db

        for text in "first", "later":
            client.submit(lambda at: (at / "part").write_text(text), FOLDER).result()
            assert db.read_text(str(FOLDER / "part"), blocksize=100).compute() == [text]
        lose()
        """
    )


def test_a_task_with_effects_runs_again_if_its_input_has_grown(night):
    night(
        """
        append(FOLDER / "input", "row")
        client.submit(shutil.copy, FOLDER / "input", FOLDER / "copy").result()
        lose()
        assert (FOLDER / "copy").read_text() == "row row "
        """
    )


def test_so_it_does_if_a_task_has_only_opened_that_input_or_changed_its_folder(night, tmp_path):
    (tmp_path / "input").write_text("head ")
    night(
        """
        def copy(path):
            path.open("a").close(), path.parent.chmod(0o775)
            shutil.copy(path, path.with_name("copy"))

        client.submit(copy, FOLDER / "input").result()
        append(FOLDER / "input", "row")
        lose()
        """
    )
    assert (tmp_path / "copy").read_text() == "head row "


def test_nothing_runs_again_for_a_file_that_a_task_has_changed(night, tmp_path):
    ways = {
        "appended": "append(path, 'row')",
        "rewritten": "path.write_text('other')",
        "removed": "path.unlink()",
        "replaced": "(new := path.with_suffix('.new')).write_text('x'); new.replace(path)",
        "linked": "os.link(path, path.with_suffix('.link'))",
        "hidden": "path.chmod(0o600)",
        "locked.lock": "path.write_text('pid')",
        "shell": "os.system(f'echo row >> {path}')",
        "left-open": "os.write(os.open(path, os.O_WRONLY), b'row')",
        "child": "slackwater.get_client().submit(append, path, 'row').result()",
        "failed": "append(path, 'row'); 1 / 0",
    }
    for name in ways:
        (tmp_path / name).write_text("head ")
    runs = night(
        f"""
        def mail(path):
            ran(path.name)
            append(path.with_name("mails"), "mail")

        def change(code, path):
            exec(code, dict(os=os, slackwater=slackwater, append=append, path=path))

        for name in (ways := {ways!r}):
            client.submit(mail, FOLDER / name).result()
        for name, code in ways.items():
            error = client.submit(change, code, FOLDER / name).exception()
            assert (error is not None) == (name == "failed"), error
        lose()
        """
    )
    assert runs == sorted(ways)
    assert (tmp_path / "appended").read_text() == "head row "


def test_a_run_is_refused_if_an_unfinished_task_may_have_changed_an_input(night, tmp_path):
    (tmp_path / "input").write_text("head ")
    night(
        """
        def add_and_die(path):
            append(path, "row")
            os._exit(1)

        try:
            client.submit(shutil.copy, FOLDER / "input", FOLDER / "copy").result()
            assert RUN == 1
        except slackwater.ClusterError as error:
            assert RUN == 2 and f"{FOLDER / 'input'} has changed" in str(error)
            sys.exit()
        with dask.annotate(once=True):
            assert client.submit(add_and_die, FOLDER / "input").exception()
        lose()
        """
    )
    assert (tmp_path / "copy").read_text() == "head "


@pytest.mark.parametrize(
    "change",
    [
        "(FOLDER / 'settings').write_text('same')",
        "append(FOLDER / 'settings', 'row')",
        "(FOLDER / f'old{RUN}').unlink()",
        "client.submit(append, FOLDER / 'log', RUN).result()",
    ],
    ids=["rewritten", "grown", "removal", "new effect"],
)
def test_a_once_task_that_cannot_be_taken_over_is_refused(night, tmp_path, change):
    for name in "settings", "old1", "old2":
        (tmp_path / name).write_text("same")
    runs = night(
        f"""
        def mail(settings):
            ran("mail")
            append(settings.with_name("mails"), settings.read_text())

        {change}
        for _ in range(RUN):  # so a script that tries again is refused again
            try:
                with dask.annotate(once=True):
                    client.submit(mail, FOLDER / "settings").result()
                assert RUN == 1
            except slackwater.ClusterError as error:
                assert RUN == 2 and "`once` task mail" in str(error)
        lose()
        """
    )
    assert runs == ["mail"]


def test_a_once_call_may_be_made_more_often_than_in_the_earlier_run(night, tmp_path):
    night(
        """
        for turn in range(4):
            with dask.annotate(once=True):
                client.submit(append, FOLDER / "mails", "mail", pure=False).result()
            if turn == 1:
                lose()
        """
    )
    assert (tmp_path / "mails").read_text() == "mail " * 4


repeats_writers = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/restarted-script-repeats-writers.md"
)


@repeats_writers
def test_nothing_runs_again_for_a_file_that_is_rewritten_with_the_same_bytes(night, tmp_path):
    night(
        """
        (FOLDER / "settings").write_text("same")
        client.submit(lambda at: append(at.with_name("out"), "row"), FOLDER / "settings").result()
        lose()
        """
    )
    assert (tmp_path / "out").read_text() == "row "


@repeats_writers
def test_nor_for_a_database_that_the_script_has_only_queried(night, tmp_path):
    with closing(sqlite3.connect(tmp_path / "db")) as database:
        database.executescript("pragma journal_mode = wal; create table t (a)")
    runs = night(
        """
        import sqlite3

        def insert(path):
            ran("insert")
            sqlite3.connect(path).executescript("insert into t values (1)").connection.close()

        (database := sqlite3.connect(FOLDER / "db")).execute("select * from t").fetchall()
        client.submit(insert, FOLDER / "db").result()
        database.close()
        lose()
        """
    )
    assert runs == ["insert"]


@repeats_writers
def test_a_once_task_whose_input_is_made_again_does_not_run_twice(night, tmp_path):
    night(
        """
        (FOLDER / "settings").write_text("same")
        text = client.submit(pathlib.Path.read_text, FOLDER / "settings")
        with contextlib.suppress(slackwater.ClusterError), dask.annotate(once=True):
            client.submit(append, FOLDER / "mails", text).result()
        lose()
        """
    )
    assert (tmp_path / "mails").read_text() == "same "


def test_stages_that_meet_in_files(night, tmp_path):
    for name in "first", "differs":
        (tmp_path / name).mkdir()
        (tmp_path / name / "yesterday.parquet").touch()
    runs = night(
        """
        import dask.dataframe as dd, pandas as pd

        def part(day):
            ran("part")
            return pd.DataFrame({"key": range(100), "value": day})

        def enrich(frame):
            ran("enrich")
            return frame.assign(value=frame.value * 2)

        meta = {"key": "i8", "value": "i8"}
        days = dd.from_map(part, range(20), meta=meta).shuffle("key")
        days.to_parquet(FOLDER / "first", overwrite=True)
        frame = dd.read_parquet(FOLDER / "first").map_partitions(enrich, meta=meta)
        frame.to_csv(FOLDER / "log.csv", single_file=True, mode="a", index=False, header=False)
        fewer = dd.from_dict({"key": range(3 - RUN)}, npartitions=3 - RUN)
        fewer.to_parquet(FOLDER / "differs", overwrite=True)
        lose()
        assert dd.read_csv(FOLDER / "log.csv", header=None)[1].sum().compute() == 38_000
        """
    )
    assert runs == ["enrich"] * 20 + ["part"] * 20
    assert os.listdir(tmp_path / "differs") == ["part.0.parquet"]
