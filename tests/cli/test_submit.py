"""Submitted scripts, as their users meet them."""

import json
import os
import random
import signal
import sys
import venv
from pathlib import Path

import pytest

from slackwater import LocalCluster
from slackwater.cli import main
from slackwater.client import driver
from slackwater.net.tokens import new_ticket, user_token
from slackwater.protocol.scripts import HEAD_BYTES, TAIL_BYTES
from tests.cluster.fleet import TOKEN, Fleet, host_of
from tests.deploy.processes import eventually

# It says that it has begun, and goes on once the file that it is given exists.
GATED = """
import os, sys, time, slackwater
client = slackwater.Client()
held = client.submit(bytes, 100_000)
print("run", os.environ["SLACKWATER_JOB_RUN"])
while not os.path.exists(sys.argv[1]):
    time.sleep(0.02)
print(client.submit(len, held).result())
sys.exit(7)
"""


class User:
    def __init__(self, address, folder, capture, monkeypatch, token=TOKEN):
        self.folder, self.capture = folder, capture
        monkeypatch.setenv("SLACKWATER_ADDRESS", address)
        monkeypatch.setenv("SLACKWATER_TOKEN", token)

    def run(self, *words):
        status = main(list(map(str, words)))
        out, error = self.capture.readouterr()
        return status, out, error.decode()

    def submit(self, source, *arguments, flags=(), name="script.py"):
        (path := self.folder / name).write_bytes(source.encode())
        status, out, error = self.run("submit", *flags, path, *arguments)
        assert status == 0, error
        return out.decode().strip()

    def outcome(self, job):
        return self.run("wait", "--follow", "--timeout=2min", job)

    def view(self, job):
        return json.loads(self.run("jobs", "--json", "--timeout=60", job)[1])[0]

    def await_output(self, job, text):
        eventually(lambda: text in self.run("logs", "--timeout=60", job)[1])


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    with Fleet(tmp_path_factory.mktemp("small")) as fleet:
        fleet.operator = fleet.start(workers=1, cap="384MiB")
        yield fleet


@pytest.fixture
def user(small, tmp_path, capsysbinary, monkeypatch):
    return User(small.address, tmp_path, capsysbinary, monkeypatch)


@pytest.fixture
def owner(fleet, tmp_path, capsysbinary, monkeypatch):
    return User(fleet.address, tmp_path, capsysbinary, monkeypatch)


def test_a_script_runs_as_python_would_run_it(user):
    source = (
        "\ufeffimport os, sys\r\nprint(__name__, 'é', [*map(os.fsencode, sys.argv[1:])])\r\n1/0"
    )
    job = user.submit(source, "--wait", "", os.fsdecode(b"\xff"), name="my \x1b[2J script.py")
    status, out, error = user.outcome(job)
    assert out.decode().startswith("__main__ é [b'--wait', b'', b'\\xff']\nTraceback")
    assert status == 1 and out.count(b"File ") == 1 and "exited with status 1" in error
    assert "\x1b" not in error and b"my \\x1b[2J script.py" in user.run("jobs")[1]
    assert json.loads(user.run("report", "--json", job)[1])["job"]["state"] == "failed"


@pytest.mark.parametrize(
    ("ending", "status"),
    [("sys.exit()", 0), ("sys.exit('no')", 1), ("os._exit(9)", 9), ("os.killpg(0, 15)", 143)],
)
def test_wait_exits_as_the_script_did(user, ending, status):
    job = user.submit(f"import os, sys; print(end='last'); {ending}", flags=["--restarts=1"])
    got, out, _ = user.outcome(job)
    assert (got, out.count(b"last")) == (status, 1)


def test_the_report_of_a_running_script_does_not_blame_another_job(user, tmp_path):
    job = user.submit(GATED, tmp_path / "go")
    try:
        user.await_output(job, b"run")
        eventually(lambda: b"as a script" in b" ".join(user.run("report", job)[1].split()))
        status, out, _ = user.run("report", job)
    finally:
        (tmp_path / "go").touch()
    assert user.outcome(job)[0] == 7
    assert status == 0 and b"another job" not in b" ".join(out.split())


def test_huge_binary_output_keeps_its_start_and_its_end(user):
    source = "import random, sys; sys.stdout.buffer.write(random.Random(1).randbytes(30 << 20))"
    job = user.submit(source, flags=["--wait"])
    _, out, error = user.run("logs", job)
    printed = random.Random(1).randbytes(30 << 20)
    assert out.startswith(printed[:HEAD_BYTES]) and out.endswith(printed[-TAIL_BYTES:])
    assert f"{len(printed) - len(out):,} bytes of output are not kept" in error


def test_output_cannot_drive_a_terminal(user, monkeypatch):
    job = user.submit(r"import os; os.write(2, b'\x1b[2J\xc3\xa9\xff\t\n')")
    monkeypatch.setattr(sys.stdout, "isatty", lambda: True)
    assert user.run("logs", "-f", job)[1].decode() == "\\x1b[2Jé\\xff\t\n"


LARGE = "print(sum(each.count(b'x') for each in [b'x' * 2**24 for _ in range(64)]))"


def test_a_script_past_the_cap_is_paged(user):
    status, out, _ = user.outcome(user.submit(LARGE))
    assert (status, int(out)) == (0, 2**30)


def test_a_script_past_the_cap_and_the_disk_fails_and_says_so(owner, fleet):
    fleet.start(workers=1, cap="384MiB", flags=["--spill-limit=64MiB"])
    status, _, error = owner.outcome(owner.submit(LARGE))
    assert status == 125 and "cap of 384 MiB" in error


def test_scripts_take_turns_on_one_slot_but_never_wait_for_their_own(user, tmp_path):
    (inner := tmp_path / "inner.py").write_text(GATED)
    outer = "import sys; from slackwater.cli import main; exit(main(['submit', *sys.argv[1:]]))"
    jobs = [user.submit(outer, "-f", inner, tmp_path / "go")]
    jobs += [user.submit("") for _ in range(4)]
    (tmp_path / "go").touch()
    (status, out, _), *others = map(user.outcome, jobs)
    assert status == 7 and b"run 1\n100000\n" in out and others == [(0, b"", "")] * 4
    assert sorted(jobs, key=lambda job: user.view(job)["started"]) == jobs


def test_variables_and_folders_reach_the_script_and_its_tasks(user, tmp_path, monkeypatch):
    (project := tmp_path / "my project" / "bin").mkdir(parents=True)
    (project / "beside.py").touch()
    (project.parent / "rates.txt").write_text("5%")
    (project.parent / "steps.py").write_text("import os\ndef read(name): return os.environ[name]")
    (tmp_path / "extra.py").write_text("def two(): return 2")
    source = """
import beside, extra, steps, slackwater
client = slackwater.Client()
print(steps.read("A"), *client.gather(client.map(steps.read, "AB")), open("rates.txt").read())
print(client.submit(extra.two).result(), file=open("rates.txt", "w"))
"""
    monkeypatch.setenv("B", "secret")
    flags = ["--env=A=b=c", "--env=B", "--package", tmp_path / "extra.py"]
    flags += ["--working-dir", project.parent]
    for _ in range(2):
        job = user.submit(source, flags=flags, name="my project/bin/night.py")
        status, out, _ = user.outcome(job)
        assert out.startswith(b"b=c b=c secret 5%\n") and status == 0
        assert out.endswith(b"deleted, with 1 file that it wrote, such as 'rates.txt'\n")


def test_another_python_that_a_script_starts_keeps_its_own_packages(user, tmp_path):
    venv.create(tmp_path / "bare", symlinks=True)
    look = "import importlib.util; print(importlib.util.find_spec('dask'))"
    source = "import dask, subprocess, sys; subprocess.run(sys.argv[1:])"
    job = user.submit(source, tmp_path / "bare/bin/python", "-c", look)
    assert user.outcome(job)[:2] == (0, b"None\n")


def test_a_killed_scripts_working_copy_is_deleted(small, user, tmp_path):
    (project := tmp_path / "project").mkdir()
    source = "import time; open('model.bin', 'w'); print('up'); time.sleep(600)"
    user.await_output(job := user.submit(source, flags=["--working-dir", project]), b"up")

    def is_there():
        return any("model.bin" in files for _, _, files in os.walk(small.folder))

    assert is_there() and user.run("cancel", job)[0] == 0
    eventually(lambda: not is_there())


def test_unlike_workers_refuse_a_script_unless_versions_are_ignored(user, monkeypatch):
    monkeypatch.setattr("slackwater.client.connection.versions", lambda: {"python": "3.99.0"})
    status, _, error = user.run("submit", __file__)
    assert status == 1 and "not 3.99" in error
    job = user.submit(GATED, user.folder, flags=["--ignore-versions"])
    assert user.outcome(job)[0] == 7


def test_a_repeated_submit_gives_the_first_job(user, tmp_path):
    source, flags = "import sys; open(sys.argv[1], 'a').write('x')", ["--id=a night", "--wait"]
    jobs = {user.submit(source, tmp_path / "runs", flags=flags) for _ in range(2)}
    assert jobs == {user.view("a night")["job"]} and (tmp_path / "runs").read_text() == "x"
    assert "another script" in user.run("submit", *flags, tmp_path / "script.py")[2]


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_its_end_frees_its_graphs_and_its_processes(small, user, monkeypatch, is_cancelled):
    tokens = {name: user.run("user", "add", name)[1].decode() for name in ("ann", "bob")}
    source = """
import os, subprocess, sys, time, slackwater
client = slackwater.Client()
slow = client.submit(time.sleep, 600)
print(client.name, subprocess.getoutput("setsid sleep 600 >/dev/null 2>&1 & echo $!"), "up")
while not os.path.exists(sys.argv[1]):
    time.sleep(0.02)
os._exit(0)
"""
    monkeypatch.setenv("SLACKWATER_TOKEN", tokens["ann"])
    user.await_output(job := user.submit(source, user.folder / "go"), b"up")
    name, daemon, _ = user.run("logs", job)[1].decode().split()
    assert name == "ann" and Path("/proc", daemon).exists()
    assert user.run("wait", "--timeout=0.1", job)[0] == 124
    monkeypatch.setenv("SLACKWATER_TOKEN", tokens["bob"])
    assert [user.run(verb, job)[0] for verb in ("logs", "cancel", "wait")] == [1, 1, 126]
    monkeypatch.setenv("SLACKWATER_TOKEN", tokens["ann"])
    if is_cancelled:
        assert user.run("cancel", job)[:2] == (0, f"Cancelled {job}\n".encode())
    else:
        (user.folder / "go").touch()
    assert user.outcome(job)[0] == (125 if is_cancelled else 0)
    eventually(lambda: not small.operator.ask("status")["tasks"])
    eventually(lambda: not Path("/proc", daemon, "exe").exists())
    assert "is not running" in user.run("cancel", job)[2]


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["submit"], "give a script"),
        (["submit", "no such.py"], "can't read the script 'no such.py'"),
        (["submit", "--id=12-3", __file__], "not look like a job's number"),
        (["submit", "--restarts=-1", __file__], "restarts must be"),
        (["submit", "--resources=GPU", __file__], "names with amounts"),
        (["submit", "--env=NOT_SET_HERE", __file__], "env must be"),
        (["submit", "--working-dir", __file__, __file__], "must be a folder"),
        (["wait", "--timeout=soon", "x"], "timeout must be"),
    ],
)
def test_a_mistake_is_named(user, words, complaint):
    status, _, error = user.run(*words)
    assert status == 2 and complaint in error


def test_a_script_and_its_waiter_outlive_the_scheduler(fleet, owner, tmp_path):
    fleet.start(1, "--worker-timeout=20", cap="384MiB")
    owner.await_output(job := owner.submit(GATED, tmp_path / "go"), b"run 1\n")
    waiter = fleet.spawn("waiter", "wait", "-f", job, f"--address={fleet.address}")
    eventually(lambda: "run 1" in fleet.log("waiter"))
    fleet.kill("scheduler")
    (tmp_path / "go").touch()
    fleet.restart("scheduler")
    assert waiter.wait(120) == 7 and fleet.log("waiter").startswith("run 1\n100000\n")
    fleet.restart("scheduler")
    assert owner.outcome(job)[:2] == (7, b"run 1\n100000\n")


def test_a_lost_script_fails_by_name_and_runs_again_only_if_asked(fleet, owner, tmp_path):
    fleet.start(workers=1, cap="512MiB", flags=["--resources=scripts=2"])
    plain = owner.submit(GATED, tmp_path / "go")
    hardy = owner.submit(GATED, tmp_path / "go", flags=["--restarts=1"])
    for job in plain, hardy:
        owner.await_output(job, b"run 1\n")
    fleet.kill("w0")
    (tmp_path / "go").touch()
    fleet.worker("w1", cap="384MiB", machine=1)
    status, out, error = owner.outcome(plain)
    assert (status, out) == (125, b"run 1\n") and f"its worker w0 on {host_of(0)} was lost" in error
    assert b"its worker w0" in owner.run("report", "--timeout=60", plain)[1]
    status, out, error = owner.outcome(hardy)
    assert status == 7, error
    assert out.startswith(b"run 1\n") and out.endswith(b"lost\nrun 2\n100000\n")


def test_retiring_waits_for_a_script_and_stopping_says_what_it_ended(fleet, owner, tmp_path):
    client = fleet.start(workers=2, cap="384MiB", flags=["--drain-timeout=3"])
    first, second = (
        owner.submit(GATED, tmp_path / name, flags=["--worker", name]) for name in ("w0", "w1")
    )
    for job in first, second:
        owner.await_output(job, b"run 1\n")
    retiring = fleet.spawn("retiring", "retire", "w0", f"--address={fleet.address}", "--timeout=60")
    eventually(lambda: client.ask("workers", names=["w0"])[0]["state"] == "retiring")
    (tmp_path / "w0").touch()
    assert owner.outcome(first)[0] == 7 and retiring.wait(120) == 0
    assert f"w0 stays until job {first}" in fleet.log("retiring")
    assert "no other worker could run its tasks" in owner.run("retire", "w1")[2]
    fleet.processes["w1"].send_signal(signal.SIGTERM)
    status, _, error = owner.outcome(second)
    assert status == 125 and f"its worker w1 on {host_of(1)} was told to stop" in error


def test_scaling_down_keeps_a_scripts_worker(tmp_path, capsysbinary, monkeypatch):
    with LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="384MiB") as cluster:
        user = User(cluster.scheduler_address, tmp_path, capsysbinary, monkeypatch, cluster.token)
        job = user.submit(GATED, tmp_path / "go", flags=["--worker=1"])
        user.await_output(job, b"run 1\n")
        cluster.scale(1)
        (tmp_path / "go").touch()
        assert list(cluster.workers) == ["1"] and user.outcome(job)[0] == 7


@pytest.mark.parametrize("seed", range(20))
def test_a_backlog_drops_only_what_would_not_be_kept(seed, monkeypatch):
    monkeypatch.setattr(driver, "HEAD_BYTES", 100)
    monkeypatch.setattr(driver, "TAIL_BYTES", 300)
    monkeypatch.setattr(driver, "PIECE_BYTES", 30)
    rng = random.Random(seed)
    start = rng.choice([0, 0, 60, 150])
    backlog, printed, pieces = driver.Backlog(start), bytes(start), []
    for _ in range(rng.randrange(1, 40)):
        backlog.add(data := rng.randbytes(rng.choice([1, 10, 90, 400])))
        printed += data
        pieces += [backlog.take()] if rng.random() < 0.5 else []
    backlog.end()
    pieces += iter(backlog.take, None)
    sent = [each for at, data in pieces for each in enumerate(data, at)]
    assert sent == sorted(set(sent)) and all(printed[at] == byte for at, byte in sent)
    due = {at for at in range(start, len(printed)) if not 100 <= at < len(printed) - 300}
    assert due <= dict(sent).keys()


PRICES = """
import pathlib, pricing, slackwater
client = slackwater.Client()
print(pricing.rate(), client.submit(pricing.rate).result())
pathlib.Path("pricing.py").write_text("def rate(): return 'uploaded'")
client.upload_file("pricing.py")
print(client.submit(pricing.rate).result())
"""


@pytest.mark.parametrize("home", ["project", "project/jobs"])
def test_tasks_import_what_their_script_does_until_it_uploads_another(user, tmp_path, home):
    for name in "libs", "project", "project/jobs":
        (tmp_path / name).mkdir()
        (tmp_path / name / "pricing.py").write_text(f"def rate(): return {name!r}")
    (tmp_path / home / "__init__.py").touch()
    flags = "--working-dir", tmp_path / "project", "--package", tmp_path / "libs"
    _, out, _ = user.outcome(user.submit(PRICES, flags=flags, name=f"{home}/night.py"))
    assert out.decode().split()[:3] == [home, home, "uploaded"]


def test_an_id_is_refused_once_a_package_has_changed(user, tmp_path):
    (package := tmp_path / "fees.py").write_text("FEE = 1")
    flags = "--id=fees", "--package", package
    assert user.submit("", flags=flags) == user.submit("", flags=flags)
    assert user.outcome("fees")[0] == 0
    package.write_text("FEE = 2")
    assert user.run("submit", *flags, tmp_path / "script.py")[0] != 0


def test_a_script_has_nothing_that_earlier_tasks_left(fleet, owner):
    client = fleet.start(1, cap="384MiB")
    client.submit(lambda: os.environ.update(LEFT="behind")).result(60)
    assert owner.outcome(owner.submit("import os; print(os.getenv('LEFT'))"))[1] == b"None\n"


def test_the_kernel_is_to_kill_a_script_with_its_driver(user):
    source = """
import ctypes
ctypes.CDLL(None).prctl(2, ctypes.byref(number := ctypes.c_int()))  # PR_GET_PDEATHSIG
print(number.value)
"""
    assert int(user.outcome(user.submit(source))[1]) == signal.SIGKILL


def test_a_script_goes_on_after_an_operators_plugin_that_its_user_must_inherit(fleet, owner):
    class Table:
        scope = "worker"

        def setup(self, worker):
            worker.table = {}

    operator = fleet.start(1, cap="768MiB")
    operator.ask("set_user", name="ann", ticket=(ticket := new_ticket()))
    os.environ["SLACKWATER_TOKEN"] = token = user_token(TOKEN, ticket)  # which `owner` puts back
    fleet.client(token=token).register_worker_callbacks(lambda: None)
    job = owner.submit(GATED, owner.folder / "go")
    owner.await_output(job, b"run")
    operator.register_plugin(Table())
    (owner.folder / "go").touch()
    assert owner.outcome(job)[0] == 7


ENDS_UNHEARD = """
import os, sys, time
print("begun")
while not os.path.exists(sys.argv[1]):
    time.sleep(0.02)
print("x" * int(sys.argv[3]))
sys.exit(int(sys.argv[2]))
"""


@pytest.mark.filterwarnings("ignore:a task was stopped")
@pytest.mark.parametrize("size", [100_000, 3_000_000])
def test_scripts_that_exit_in_a_long_outage_keep_status_and_output(fleet, owner, tmp_path, size):
    def outlast_the_lease(note):
        note.write_text(str(os.getpid()))
        signal.pause()

    client = fleet.start(2, "--longest-outage=10", cap="384MiB", slots=2)
    gates = {code: tmp_path / f"go-{code}" for code in (0, 7)}
    jobs = [
        owner.submit(ENDS_UNHEARD, gates[code], code, size, flags=["--restarts=1"])
        for code in gates
    ]
    for job in jobs:
        owner.await_output(job, b"begun")
    witness = client.submit(outlast_the_lease, note := tmp_path / "pid")
    eventually(lambda: note.exists() and note.read_text())
    fleet.kill("scheduler")
    witness.release()
    for gate in gates.values():
        gate.touch()
    eventually(lambda: not Path("/proc", note.read_text()).exists())
    fleet.restart("scheduler")
    whole = b"begun\n" + b"x" * size + b"\n"
    outcomes = [(status, out == whole) for status, out, _ in map(owner.outcome, jobs)]
    assert outcomes == [(0, True), (7, True)]
