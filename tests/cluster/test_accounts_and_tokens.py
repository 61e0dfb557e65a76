"""Workers that are not root, and programs that use two users' tokens."""

import os

from slackwater import wait

# Root then keeps to the modes of its own files, as any other account does.
NO_OVERRIDE = """
import ctypes

libc = ctypes.CDLL(None)
for capability in 1, 2, 3:  # DAC_OVERRIDE, DAC_READ_SEARCH and FOWNER
    libc.prctl(24, capability, 0, 0, 0)  # PR_CAPBSET_DROP
header, sets = (ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)()
libc.capget(header, sets)
sets[0] &= ~0b1110
libc.capset(header, sets)
"""


def test_a_scripts_working_folder_is_deleted_though_a_part_of_it_is_read_only(fleet):
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(NO_OVERRIDE)
    fleet.scheduler()
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(site)
    fleet.worker("w0", cap="1GiB")
    fleet.environment = healthy
    (job := fleet.folder / "job").mkdir()
    (job / "s.py").write_text("import os; os.makedirs('model/weights'); os.chmod('model', 0o555)")
    fleet.environment["SLACKWATER_ADDRESS"] = fleet.address
    submit = fleet.spawn("submit", "submit", "--wait", f"--working-dir={job}", str(job / "s.py"))
    assert submit.wait(120) == 0
    assert fleet.stop("w0") == 0
    left = list(fleet.folder.glob("spill-w0/**/weights"))
    for each in left:
        each.parent.chmod(0o755)
    assert not left


def test_a_client_reconnects_with_the_token_that_it_began_with(fleet, monkeypatch):
    fleet.start(1)
    ann, bob = (fleet.command("user", "add", name).stdout.strip() for name in ("ann", "bob"))
    monkeypatch.setenv("SLACKWATER_TOKEN", ann)
    client = fleet.client(token=None)
    wait(held := client.submit(bytes, 1 << 20), timeout=60)
    monkeypatch.setenv("SLACKWATER_TOKEN", bob)
    fleet.restart("scheduler")
    assert client.submit(len, held).result(60) == 1 << 20
