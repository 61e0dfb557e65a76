"""A script that starts again takes over what its earlier run did, and nothing else."""

import os
import textwrap

import pytest

PREAMBLE = """
import dataclasses, os, pathlib, shutil, signal, sys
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/restarted-writer-misses-a-grown-input.md",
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


def test_a_run_says_once_which_grown_files_it_takes_for_its_tasks_work(night, tmp_path):
    for name in "log", "input", "same":
        (tmp_path / name).write_text("head ")
    night(
        """
        import contextlib, io

        with contextlib.redirect_stderr(said := io.StringIO()):
            for row in 1, 2:
                client.submit(append, FOLDER / "log", row).result()
            for name in "input", "same":
                client.submit(shutil.copy, FOLDER / name, FOLDER / f"{name}.copy").result()
        append(FOLDER / "input", "row")
        lose()
        named = [line.split()[1] for line in said.getvalue().splitlines() if "has grown" in line]
        assert named == [str(FOLDER / "log"), str(FOLDER / "input")], said.getvalue()
        """
    )
    assert (tmp_path / "log").read_text() == "head 1 2 "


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
