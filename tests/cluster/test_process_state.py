"""What task processes and their programs keep, lose or outlive."""

import io
import os
import signal
import subprocess
import zipfile

import dask
import dask.dataframe as dd
import pandas as pd
import pytest

from tests.deploy.processes import descendants, eventually, is_running, signal_all


def test_a_task_with_a_handler_takes_no_part_of_a_programs_output_for_the_whole(fleet):
    client, began = fleet.start(1), fleet.folder / "began"

    def dump():
        signal.signal(signal.SIGTERM, lambda *_: None)
        script = f"echo a; [ -e {began} ] || {{ touch {began}; exec sleep 100; }}; echo b"
        return subprocess.run(["sh", "-c", script], capture_output=True).stdout

    dumped = client.submit(dump)
    eventually(began.exists)
    fleet.worker("w1", machine=1)
    client.wait_for_workers(2, timeout=120)
    fleet.signal("w0", signal.SIGTERM)
    assert dumped.result(120) == b"a\nb\n"


def test_a_tasks_own_handler_is_called(client):
    def interrupt():
        heard = []
        signal.signal(signal.SIGTERM, lambda number, _: heard.append(number))
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE):
            signal.raise_signal(signal.SIGTERM)
        return heard

    assert client.submit(interrupt).result(120) == [signal.SIGTERM]


def test_a_frame_that_is_still_alive_lends_no_divisions_to_another_job(client):
    def load(part):
        return pd.DataFrame({"id": [int(os.environ["LOWEST"]) + part]})

    frames = []
    for first in 1000, 0:
        with client.job_environment({"LOWEST": str(first)}), dask.config.set(scheduler=client.get):
            frames.append(dd.from_map(load, range(2), meta={"id": int}).set_index("id"))
            assert frames[-1].divisions[0] == first


def test_a_module_of_set_up_reads_its_data_file_again(fleet):
    client, data, module = fleet.start(1), fleet.folder / "rate.txt", fleet.folder / "rates.py"
    module.write_text(
        "import pathlib; RATE = pathlib.Path(__file__).with_name('rate.txt').read_text()"
    )

    def rate():
        return __import__("rates").RATE

    data.write_text("1")
    client.upload_file(data), client.upload_file(module)
    client.run(rate)
    data.write_text("2")
    client.upload_file(data), client.upload_file(module)
    assert client.submit(rate).result(120) == "2"


@pytest.mark.parametrize("member_is_open", [False, True])
def test_an_archive_that_a_task_left_open_is_closed_with_its_process(fleet, member_is_open):
    client, path = fleet.start(1), fleet.folder / "rows.zip"

    def add():
        os.archive = zipfile.ZipFile(path, "w")
        os.member = io.TextIOWrapper(os.archive.open("row", "w"))
        os.member.write("1")
        member_is_open or os.member.close()

    client.submit(add).result(120)
    fleet.stop("w0")
    with zipfile.ZipFile(path) as archive:
        assert archive.read("row") == b"1"


def test_a_scripts_child_dies_with_the_worker_and_its_guard(fleet):
    fleet.start(1, cap="512MiB")
    pids, script = fleet.folder / "pids", fleet.folder / "night.py"
    child = f"echo $$ $PPID > {pids}.new; mv {pids}.new {pids}; exec sleep 100"
    script.write_text(f"import subprocess; subprocess.run(['sh', '-c', {child!r}])")
    fleet.command("submit", f"--address={fleet.address}", str(script))
    eventually(pids.exists)
    spared, worker = list(map(int, pids.read_text().split())), fleet.processes["w0"].pid
    ours = [pid for pid in (worker, *descendants(worker)) if pid not in spared]
    signal_all(ours, signal.SIGSTOP), signal_all(ours, signal.SIGKILL)
    try:
        eventually(lambda: not is_running(spared[0]), 5)
    finally:
        signal_all(spared[:1], signal.SIGKILL)
