"""A script that starts again resumes whole, starts over whole, or fails with its data intact."""

import os
import sqlite3
import textwrap
from contextlib import closing

import pytest

STARTS_OVER, UNCLEARED = "it starts over", "was not seen to clear"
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

def repeatable(*call):
    with dask.annotate(repeatable=True):
        return client.submit(*call).result()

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

    def run(source, restarts=1, status=0, says=""):
        os.mkfifo(pipe := tmp_path / "runs")
        (script := tmp_path / "night.py").write_text(PREAMBLE + textwrap.dedent(source))
        words = f"--address={shared_fleet.address}", f"--restarts={restarts}", "--follow"
        with open(os.open(pipe, os.O_RDWR), "r+b", buffering=0) as runs:
            ended = shared_fleet.command("submit", *words, str(script), str(tmp_path))
            said = ended.stdout + ended.stderr
            assert ended.returncode == status and says in said, said
            assert status or f"run {restarts + 1} begins" in said
            assert (STARTS_OVER in said) == (says == STARTS_OVER), said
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


@pytest.mark.parametrize(
    "source",
    [
        "answers(abs, RUN)",
        "answers(lambda: Setting.value)",
        "answers(eval(f'lambda: {RUN}'))",
        "answers(len, client.scatter([[0] * RUN])[0])",
        "answers(lambda data: data[-1], bytes(100_000) + bytes([RUN]))",
        "with client.job_environment({'RUN': str(RUN)}): answers(lambda: int(os.environ['RUN']))",
        "(FOLDER / 'input').write_text(str(RUN)); "
        "answers(lambda folder: int((folder / 'input').read_text()), FOLDER)",
        "(FOLDER / 'uploaded.py').write_text(f'def run(): return {RUN}'); "
        "client.upload_file(FOLDER / 'uploaded.py'); answers(lambda: __import__('uploaded').run())",
        "slackwater.Variable('run').set(RUN); answers(lambda: slackwater.Variable('run').get())",
    ],
    ids=["argument", "class", "code", "scattered", "large", "variable", "file", "upload", "shared"],
)
def test_a_submission_that_differs_gets_no_old_answer(night, source):
    runs = night(
        f"""
        def answers(function, *arguments):
            assert client.submit(function, *arguments).result() == RUN, function

        class Setting:
            value = RUN

        fetched = client.submit(os.urandom, 50_000).result()  # and freed, so it may differ
        client.submit(ran, "same").result()
        {source}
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
        """,
        says=STARTS_OVER,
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
        assert read(folder / "part") == ["first"]
        client.submit(write, folder, "later").result()
        lose()
        """
    )


def test_nor_does_one_of_a_folder_that_is_written_and_read_in_turns(night):
    night(
        """
        import dask.bag as db

        for text in "first", "later":
            client.submit(lambda at: (at / "part").write_text(text), FOLDER).result()
            assert db.read_text(str(FOLDER / "part"), blocksize=100).compute() == [text]
        lose()
        """
    )


@pytest.mark.parametrize("mode", ["w", "a"])
def test_an_input_that_the_script_has_changed_makes_it_start_over(night, tmp_path, mode):
    night(
        f"""
        with open(FOLDER / "input", "{mode}") as file:
            file.write("first" if RUN == 1 else "later")
        repeatable(shutil.copy, FOLDER / "input", FOLDER / "copy")
        lose()
        """,
        says=STARTS_OVER,
    )
    assert (tmp_path / "copy").read_text() == (tmp_path / "input").read_text()


def test_so_does_its_own_copy_of_a_file_that_a_later_task_has_replaced(night, tmp_path):
    night(
        """
        repeatable((FOLDER / "file").write_text, "first")
        shutil.copy(FOLDER / "file", FOLDER / "copy")
        repeatable((FOLDER / "file").rename, FOLDER / "old")
        repeatable(shutil.move, shutil.copy(__file__, FOLDER / "new"), FOLDER / "file")
        lose()
        """,
        says=STARTS_OVER,
    )
    assert (tmp_path / "copy").read_text() == "first"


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


def test_a_once_task_that_died_stays_failed_and_what_came_before_it_stands(night, tmp_path):
    (tmp_path / "input").write_text("head ")
    night(
        """
        def add_and_die(path):
            append(path, "row")
            os._exit(1)

        client.submit(shutil.copy, FOLDER / "input", FOLDER / "copy").result()
        with dask.annotate(once=True):
            assert client.submit(add_and_die, FOLDER / "input").exception()
        lose()
        """
    )
    assert [(tmp_path / each).read_text() for each in ("copy", "input")] == ["head ", "head row "]


ONCE = """
def mail(settings):
    ran("mail")
    append(settings.with_name("mails"), settings.read_text())

{before}
with contextlib.suppress(Exception), dask.annotate(once=True):
    client.submit(mail, FOLDER / "settings").result()
{after}
lose()
"""


@pytest.mark.parametrize(
    ("before", "after", "says"),
    [
        ("(FOLDER / 'settings').write_text(str(RUN))", "", "it has changed"),
        ("client.submit(append, FOLDER / 'log', RUN).result()", "", "it submits append"),
        ("(FOLDER / 'mails').write_text('')", "", "`once` task mail"),
        ("", "(FOLDER / 'mails').rename(FOLDER / 'sent')", "`once` task mail"),
    ],
    ids=["other input", "new effect", "clears first", "clears afterwards"],
)
def test_one_that_cannot_resume_never_repeats_a_once_task(night, tmp_path, before, after, says):
    (tmp_path / "settings").write_text("1")
    assert night(ONCE.format(before=before, after=after), status=125, says=says) == ["mail"]
    assert (tmp_path / ("sent" if after else "mails")).read_text() == "1 "


def test_changes_that_leave_its_tasks_work_alone_do_not_keep_it_from_resuming(night, tmp_path):
    for name in "old1", "old2":
        (tmp_path / name).touch()
    before = """
import logging
logging.basicConfig(filename=FOLDER / "log", filemode="w")
logging.warning(RUN)
append(FOLDER / "diary", RUN)
(FOLDER / "settings").write_text("same")
"""
    after = "(FOLDER / f'old{RUN}').unlink(); slackwater.Variable('done').set(True)"
    assert night(ONCE.format(before=before, after=after)) == ["mail"]


def test_a_run_never_takes_what_the_run_before_it_had_left_behind(night, tmp_path):
    (tmp_path / "file").write_text("old")
    night(
        """
        if RUN > 1:
            client.submit((FOLDER / "file").write_text, "new").result()
        lose(2)
        assert client.submit((FOLDER / "file").read_text).result() == ("new" if RUN > 1 else "old")
        lose(1)
        """,
        restarts=2,
    )


def test_a_plugin_that_clears_makes_the_script_start_over(night, tmp_path):
    night(
        """
        class Header(slackwater.WorkerPlugin):
            def setup(self, worker):
                (FOLDER / "rows").write_text("head ")

        client.register_plugin(Header(), name=f"header{RUN}")
        client.submit(append, FOLDER / "rows", "row").result()
        client.unregister_worker_plugin(f"header{RUN}")
        lose()
        """,
        says=STARTS_OVER,
    )
    assert (tmp_path / "rows").read_text() == "head row "


@pytest.mark.parametrize(("clearing", "says"), [("", UNCLEARED), ("rows.unlink()", STARTS_OVER)])
def test_so_does_work_that_another_process_of_its_has_submitted(night, tmp_path, clearing, says):
    (tmp_path / "rows").touch()
    night(
        f"""
        rows = FOLDER / "rows"
        {clearing}
        add = f"lambda: print('row', file=open('{{rows}}', 'a'), flush=True)"
        code = f"import slackwater; slackwater.Client().submit({{add}}).result()"
        __import__("subprocess").run([sys.executable, "-c", code])
        lose()
        """,
        status=125 * (says == UNCLEARED),
        says=says,
    )
    assert (tmp_path / "rows").read_text() == "row\n"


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


def test_nothing_runs_again_for_a_file_that_is_rewritten_with_the_same_bytes(night, tmp_path):
    night(
        """
        (FOLDER / "settings").write_text("same")
        client.submit(lambda at: append(at.with_name("out"), "row"), FOLDER / "settings").result()
        lose()
        """
    )
    assert (tmp_path / "out").read_text() == "row "


def test_nor_for_a_database_whose_rows_the_script_has_not_read(night, tmp_path):
    with closing(sqlite3.connect(tmp_path / "db")) as database:
        database.executescript("pragma journal_mode = wal; create table t (a)")
    runs = night(
        """
        import sqlite3

        def insert(path):
            ran("insert")
            sqlite3.connect(path).executescript("insert into t values (1)").connection.close()

        (database := sqlite3.connect(FOLDER / "db")).execute("create table if not exists t (a)")
        database.execute("select * from sqlite_master").fetchall()
        client.submit(insert, FOLDER / "db").result()
        database.close()
        lose()
        """
    )
    assert runs == ["insert"]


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
    for name in "first", "second":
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
        fewer = dd.from_dict({"key": range(1)}, npartitions=1)
        fewer.to_parquet(FOLDER / "second", overwrite=True)
        lose()
        assert dd.read_csv(FOLDER / "log.csv", header=None)[1].sum().compute() == 38_000
        """
    )
    assert runs == ["enrich"] * 20 + ["part"] * 20
    assert os.listdir(tmp_path / "second") == ["part.0.parquet"]


@pytest.mark.parametrize("is_append", [False, True])
def test_a_write_that_differs_is_made_afresh_unless_it_appends(night, tmp_path, is_append):
    how = "append" if is_append else "overwrite"
    night(
        f"""
        import dask.dataframe as dd

        count = 2 if RUN == 1 else 1
        frame = dd.from_dict({{"key": range(count)}}, npartitions=count)
        frame.to_parquet(FOLDER / "out", {how}=True, write_index=False)
        lose()
        """,
        status=125 * is_append,
        says=UNCLEARED if is_append else STARTS_OVER,
    )
    assert len(os.listdir(tmp_path / "out")) == 1 + is_append


def test_futures_complete_in_the_order_that_the_earlier_run_saw(night, tmp_path):
    night(
        """
        def after(turn):
            slackwater.Event(f"{FOLDER} {turn}").wait()
            return turn

        slackwater.Event(f"{FOLDER} 1").set()
        waiting = slackwater.as_completed(client.map(after, range(2)), with_results=True)
        for at, (_, turn) in enumerate(waiting):
            client.submit(append, FOLDER / "rows", f"{at}:{turn}").result()
            if turn == 0:
                lose()
            slackwater.Event(f"{FOLDER} {turn - 1}").set()
        """
    )
    assert (tmp_path / "rows").read_text() == "0:1 1:0 "


def test_a_sort_is_seeded_alike_in_every_run(night):
    runs = night(
        """
        import dask.dataframe as dd, fsspec, pandas as pd

        def note(frame):
            ran("note")
            append(FOLDER / "rows", "row")
            return frame

        (FOLDER / "a.csv").write_text("key\\n3\\n1\\n")
        read = lambda path, system: pd.read_csv(system.open(path))
        frame = dd.from_map(read, [f"{FOLDER}/a.csv"] * 2, system=fsspec.filesystem("file"))
        frame.set_index("key").map_partitions(note, meta={}, enforce_metadata=False).compute()
        lose()
        """
    )
    assert runs == ["note"] * 2
