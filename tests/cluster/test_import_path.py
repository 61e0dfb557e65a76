"""A task runs its own job's code: the newest, and nothing that an earlier job has imported."""

import subprocess
import sys
import threading
import zipfile

import pytest

from slackwater import Client, get_worker
from slackwater.task.setup import Callback
from tests.cluster.rig import MIB, Rig


@pytest.fixture
def client():
    with Rig(1, cap=384 * MIB) as rig:
        yield rig.client


@pytest.fixture
def write(tmp_path):
    def write(name, text):
        (path := tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path

    return write


def rate(client, *inputs):
    return client.submit(lambda *_: __import__("rates").RATE, *inputs, pure=False).result(60)


def test_the_newest_upload_wins_in_a_task_and_in_its_programs(client, write, tmp_path):
    command = [sys.executable, "-c", "import rates; print(rates.RATE)"]
    names = "a.zip", "b.zip", "rates.py", "c.zip", "lib", "rates.py", "more", "d.zip", "rates"
    for number, name in enumerate(names):
        text = f"RATE = {number}"
        if name.endswith(".zip"):
            with zipfile.ZipFile(tmp_path / name, "w") as archive:
                archive.writestr("rates.py", text)
        else:
            write(name + {"rates.py": "", "rates": "/__init__.py"}.get(name, "/rates.py"), text)
        client.upload_file(tmp_path / name)
        assert rate(client) == number
        assert int(client.submit(subprocess.check_output, command, pure=False).result()) == number


def test_an_inner_blocks_package_wins(client, write):
    first, outer, inner = (write(f"lib{n}/rates.py", f"RATE = {n}").parent for n in range(3))
    client.upload_file(first)
    with client.job_environment(packages=outer):
        with client.job_environment(packages=inner):
            assert rate(client) == 2
        assert rate(client) == 1
    assert rate(client) == 0


@pytest.mark.parametrize("must_stay", [False, True])
def test_a_module_reads_the_data_that_was_uploaded_last(client, write, must_stay):
    lock = must_stay and client.submit(threading.Lock)
    client.upload_file(write("rates.py", "RATE = open(__file__[:-2] + 'txt').read()"))
    for text in "121":
        client.upload_file(write("rates.txt", text))
        assert rate(client, lock) == text


@pytest.mark.parametrize(
    "reader",
    [
        "TEXT = open(__file__[:-2] + 'txt').read(); text = lambda: TEXT",
        "import functools; text = functools.cache(lambda: open(__file__[:-2] + 'txt').read())",
        "import os; text = os.popen(f'cat {os.path.dirname(__file__)}/table.txt').read().strip",
    ],
    ids=["import", "cache", "program"],
)
def test_new_data_reaches_what_was_made_from_it_beside_an_unpicklable_result(client, write, reader):
    lock = client.submit(threading.Lock)
    client.upload_file(write("table.py", reader))
    client.upload_file(write("rates.py", "from table import text; RATE = text()"))
    for text in "12":
        client.upload_file(write("table.txt", text))
        client.submit(lambda _: __import__("table").text(), lock, pure=False).result(60)
        assert rate(client, lock) == text


@pytest.mark.parametrize("by_set_up", [False, True])
def test_a_version_that_comes_back_registers_itself_again(client, write, by_set_up):
    def look():
        return __import__("rates").sys.registered

    for number in 1, 2, 1:
        client.upload_file(write("rates.py", f"import sys; sys.registered = {number}"))
        if by_set_up:
            client.run(look)
        assert client.submit(look, pure=False).result(60) == number


def test_what_set_up_did_to_a_module_lasts_until_that_module_is_edited(client, write):
    def configure(dask_worker):
        dask_worker.rates = __import__("rates")
        dask_worker.rates.RATE = 100

    client.upload_file(write("rates.py", "RATE = 1"))
    client.register_worker_callbacks(configure)
    for number in 1, 2:
        client.upload_file(write("other.py", f"N = {number}"))
        assert client.submit(lambda: __import__("other").N).result(60) == number
        assert rate(client) == 100
    client.upload_file(write("rates.py", "RATE = 22"))
    assert client.submit(lambda: get_worker().rates.RATE).result(60) == rate(client) == 22


READS_A_VARIABLE = "import os; RATE = os.getenv('RATE', 'usual')"


def test_jobs_that_share_an_unpicklable_input_have_their_own_variables(client, write):
    client.upload_file(write("rates.py", READS_A_VARIABLE))
    lock = client.submit(threading.Lock)
    for variables in {"RATE": "trial"}, {}, {"RATE": "trial"}:
        with client.job_environment(variables):
            assert rate(client, lock) == variables.get("RATE", "usual")


def test_an_installed_module_that_has_read_another_jobs_variable_is_named(write, monkeypatch):
    monkeypatch.syspath_prepend(write("rates.py", READS_A_VARIABLE).parent)
    with Rig(1) as rig:
        lock = rig.client.submit(threading.Lock)
        with rig.client.job_environment({"RATE": "trial"}):
            assert rate(rig.client, lock) == "trial"
        with pytest.raises(RuntimeError, match="module rates has read another job's RATE"):
            rate(rig.client, lock)


def test_a_plugin_that_is_registered_again_is_set_up_again(client, write, tmp_path):
    class Prices:
        def setup(self, worker):
            worker.price = (tmp_path / "price").read_text()

    plugin = Prices()
    for price in "10", "25":
        write("price", price)
        client.register_plugin(plugin, name="prices")
        assert client.submit(lambda: get_worker().price, pure=False).result(60) == price


def test_set_up_reaches_a_module_that_was_uploaded_after_a_folder(client, write):
    client.upload_file(write("library/__init__.py", "").parent)
    client.upload_file(write("rates.py", "RATE = 1"))
    client.register_worker_callbacks(lambda: setattr(__import__("rates"), "RATE", 100))
    assert rate(client) == 100


@pytest.mark.parametrize(
    "holds",
    [
        pytest.param(lambda model: model.rates() == [5], id="globals"),
        pytest.param(lambda model: isinstance(model, __import__("rates").Model), id="class"),
    ],
)
def test_an_unpicklable_result_is_unchanged_by_an_edit_of_another_upload(client, write, holds):
    def load():
        rates = __import__("rates")
        rates.RATES.append(5)
        model = rates.Model()
        model.read()
        model.lock = threading.Lock()
        return model

    methods = "rates = lambda _: RATES; read = lambda _: open(__file__[:-8] + 'notes.txt')"
    client.upload_file(write("rates.py", f"RATES = []\nclass Model: {methods}"))
    client.upload_file(write("notes.txt", "1"))
    assert client.submit(holds, model := client.submit(load), pure=False).result(60)
    client.upload_file(write("notes.txt", "2"))
    assert client.submit(holds, model, pure=False).result(60)


def test_an_unpicklable_result_imports_the_module_that_it_has_filled(client, write):
    class Model:
        def __init__(self):
            self.lock = threading.Lock()
            __import__("rates").RATE = 5

        def rate(self):
            return __import__("rates").RATE

    client.upload_file(write("rates.py", "RATE = 0"))
    client.upload_file(write("notes.txt", "1"))
    before = client.submit(Model.rate, model := client.submit(Model), pure=False).result(60)
    client.upload_file(write("notes.txt", "2"))
    assert (before, client.submit(Model.rate, model, pure=False).result(60)) == (5, 5)


def test_an_uploaded_zip_leaves_one_copy_of_a_part_that_set_up_imported(
    write, tmp_path, monkeypatch
):
    def settings():
        return __import__("store.tax.settings").tax.settings

    with zipfile.ZipFile(tmp_path / "store.zip", "w") as archive:
        for name in "store/__init__.py", "store/tax/__init__.py", "store/tax/settings.py":
            archive.write(write(name, ""), name)
    monkeypatch.syspath_prepend(tmp_path)
    with Rig(1) as rig:
        rig.client.run(lambda dask_worker: setattr(dask_worker, "kept", settings()))
        rig.client.upload_file(tmp_path / "store.zip")
        assert rig.client.submit(lambda: get_worker().kept is settings()).result(60)


def test_the_installed_version_takes_back_what_an_upload_registered(write, monkeypatch):
    text = "import sys; sys.registered = [{}]"
    monkeypatch.syspath_prepend(write("site/rates.py", text.format(1)).parent)
    with Rig(1) as rig, Client(rig.client.scheduler.address, name="bob") as bob:
        rig.client.run(lambda: __import__("rates").__name__)
        rig.client.upload_file(write("rates.py", text.format(2)))
        assert list(rig.client.run(lambda: sys.registered).values()) == [[2]]
        assert bob.submit(lambda: sys.registered).result(60) == [1]


@pytest.fixture
def operator(fleet, write):
    """Has uploaded version 2 of a module whose version 1 a plugin has imported."""
    text = "import sys; vars(sys).setdefault('registered', []).append({})"
    fleet.environment["PYTHONPATH"] += f":{write('site/rates.py', text.format(1)).parent}"
    operator = fleet.start(workers=1)
    operator.register_plugin(Callback(lambda: __import__("rates"), False), "rates")
    operator.upload_file(write("trial/rates.py", text.format(2)))
    return operator


def user(fleet):
    return fleet.client(token=fleet.command("user", "add", "bob").stdout.strip())


def registered(client, **options):
    return client.submit(lambda: sys.registered, pure=False, **options).result(60)


def test_an_operators_upload_registers_nothing_for_another_user(fleet, operator, write):
    bob = user(fleet)
    for set_up in operator.run, operator.register_worker_callbacks:
        with pytest.raises(RuntimeError, match="would replace the installed module rates"):
            set_up(int)
    assert (registered(bob), registered(operator)) == ([1], [1, 2])
    fleet.worker("late")
    assert registered(bob, workers=["late"]) == [1]
    other = fleet.client(name="other")
    for version in 1, 2:  # an upload that hides nothing is everyone's
        other.upload_file(write("trial/codec.py", f"VERSION = {version}"))
        assert set(other.run(lambda: __import__("codec").VERSION).values()) == {version}
    operator.unregister_worker_plugin("rates")
    bob.upload_file(write("bob/rates.py", "import sys; sys.registered.append(3)"))
    assert list(bob.run(lambda: sys.registered).values()) == [[1, 3]] * 2


def test_a_user_who_is_added_later_is_told_that_an_upload_has_run(fleet, operator):
    operator.run(int)
    bob = user(fleet)
    with pytest.raises(RuntimeError, match=r"installed module rates.*restart the worker"):
        registered(bob)
    assert registered(operator) == [1, 2]
    fleet.worker("restarted")
    assert registered(bob, workers=["restarted"]) == [1]
