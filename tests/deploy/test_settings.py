import os

import pytest

from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SchedulerSettings, SettingError, WorkerSettings
from slackwater.deploy import machine, scratch
from slackwater.deploy.sources import load
from slackwater.runtime import StartError
from slackwater.system.folders import is_in_memory


@pytest.mark.parametrize(
    ("text", "size"),
    [
        *((text, 256_000_000) for text in ("256MB", "256 mb", "256M", "2.56e8", "256_000_000")),
        *((text, 256 * MIB) for text in ("256 MiB", "256mib", "0.25GiB", " 256Mi ", ".25 GiB")),
        (268435456, 256 * MIB),
        ("268435456B", 256 * MIB),
        (4e9, 4_000_000_000),
        ("auto", 0),
    ],
)
def test_sizes_as_people_type_them(text, size):
    assert load(WorkerSettings, {"memory_limit": text}).memory_limit == size


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("memory_limit", text) for text in ("lots", "-1GB", "1,5GB", "0.5", "256", "1e999", "")),
        ("slots", "0"),
        ("slots", "1.5"),
        ("slots", True),
        ("port", "70000"),
        ("spill_at", "88"),
        ("spill_at", "0.99"),
        ("pause_at", "nan"),
        ("drain_timeout", "-1"),
        ("drain_timeout", "soon"),
        ("host", " "),
        ("host", "tcp://127.0.0.1"),
        ("host", "127.0.0.1:8786"),
        ("policy_interval", "0"),
        ("worker_timeout", "0.1"),
    ],
)
def test_impossible_values_are_refused_by_name(name, value):
    with pytest.raises(SettingError, match=name):
        load(WorkerSettings, {name: value})
        load(SchedulerSettings, {name: value})


@pytest.mark.parametrize(
    ("name", "text", "value"),
    [
        *(("drain_timeout", text, 120) for text in ("120", "120 s", "2min", "2 Minutes", "2m")),
        ("drain_timeout", "500ms", 0.5),
        ("spill_at", "80 %", 0.8),
        ("host", "[::1]", "::1"),
    ],
)
def test_times_shares_and_hosts_as_people_type_them(name, text, value):
    assert getattr(load(WorkerSettings, {name: text}), name) == value


@pytest.mark.parametrize("text", ["6M", "6m", "6 M "])
def test_an_age_that_could_be_months_or_minutes_is_refused(text):
    with pytest.raises(SettingError, match="months or minutes"):
        load(SchedulerSettings, {"history_age": text})
    assert load(SchedulerSettings, {"history_age": "6min"}).history_age == 360


def test_flags_beat_the_environment_which_beats_the_file(tmp_path, monkeypatch):
    config = tmp_path / "settings.toml"
    config.write_text(
        '\ufeff[worker]\r\nslots = 2\r\nname = "file"\r\nmemory-limit = "1GiB"\r\n'
        'preload = ["a", "b"]\n[scheduler]\npolicies = ["spread", "trim"]\n'
    )
    monkeypatch.setenv("SLACKWATER_CONFIG", str(config))
    monkeypatch.setenv("SLACKWATER_SLOTS", "3")
    monkeypatch.setenv("SLACKWATER_NAME", "environment")
    monkeypatch.setenv("SLACKWATER_SCHEDULER_PORT", "9000")
    expected = WorkerSettings(name="flag", slots=3, memory_limit=GIB, preload="a,b")
    assert load(WorkerSettings, {"name": "flag", "slots": None}) == expected
    assert load(SchedulerSettings, {}) == SchedulerSettings(port=9000, policies="spread,trim")


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("[worker]\nmemory_limt = 1", "memory_limt; did you mean memory_limit"),
        ("[workers]\nslots = 1", "workers; did you mean worker"),
        ("slots = 1", "slots in .* must be under"),
        ("[worker]\nmemory_limit = 1GB", "can't read settings .* line 2"),
        ("[worker]\nslots = 'many'", r"slots in \[worker\] must be a whole number"),
    ],
)
def test_mistakes_in_the_file_are_named(tmp_path, content, message):
    (tmp_path / "settings.toml").write_text(content)
    with pytest.raises(SettingError, match=message):
        load(WorkerSettings, {}, str(tmp_path / "settings.toml"))


def test_a_misspelt_variable_is_refused_but_kubernetes_own_are_not(monkeypatch):
    monkeypatch.setenv("SLACKWATER_SCHEDULER_PORT", "tcp://192.0.2.1:8786")
    monkeypatch.setenv("SLACKWATER_SCHEDULER_SERVICE_HOST", "192.0.2.1")
    monkeypatch.setenv("SLACKWATER_PORT_8786_TCP_PROTO", "tcp")
    assert load(SchedulerSettings, {}) == SchedulerSettings()
    monkeypatch.setenv("SLACKWATER_MEM_LIMIT", "1GB")
    with pytest.raises(SettingError, match="MEM_LIMIT; did you mean SLACKWATER_MEMORY_LIMIT"):
        load(WorkerSettings, {})


@pytest.mark.parametrize(
    ("membership", "root", "mount", "limits"),
    [
        ("0::/a/b", "/", "cgroup2 cgroup2 rw", {"a/b/memory.max": "max", "a/memory.max": GIB}),
        ("0::/", "/", "cgroup2 cgroup2 rw", {"memory.max": GIB}),
        ("4:memory:/a\n0::/", "/", "cgroup cgroup rw,memory", {"a/memory.limit_in_bytes": GIB}),
        ("4:memory:/pod/a", "/pod/a", "cgroup cgroup rw,memory", {"memory.limit_in_bytes": GIB}),
    ],
)
def test_the_default_cap_is_the_cgroups(tmp_path, membership, root, mount, limits):
    (tmp_path / "cgroup").write_text(membership)
    (tmp_path / "mountinfo").write_text(f"1 0 0:1 {root} {tmp_path}/c\\040g rw - {mount}\n")
    assert machine.memory_limit(tmp_path) == os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE")
    for name, limit in limits.items():
        (tmp_path / "c g" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "c g" / name).write_text(f"{limit}\n")
    assert machine.memory_limit(tmp_path) == GIB
    assert machine.default_cap(tmp_path) == GIB - (32 << 20)


def test_the_default_folder_avoids_memory_and_is_removed(monkeypatch):
    assert is_in_memory("/dev/shm")
    monkeypatch.setattr(scratch.tempfile, "tempdir", "/dev/shm")
    with scratch.scratch_folder() as folder:
        assert not is_in_memory(folder)
        (folder / "result").touch()
    assert not folder.exists()


def test_only_an_abandoned_folder_is_swept(tmp_path):
    with scratch.scratch_folder(str(tmp_path)) as in_use:
        abandoned, foreign = in_use.with_name(in_use.name + "x"), tmp_path / "photos"
        for folder in (in_use, abandoned, foreign):
            folder.mkdir(exist_ok=True)
            os.utime(folder, (0, 0))
        with scratch.scratch_folder(str(tmp_path)) as new:
            assert set(tmp_path.iterdir()) == {in_use, foreign, new}


def test_a_folder_that_cannot_be_made_is_named(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(StartError, match="file/spill"):
        scratch.scratch_folder(str(tmp_path / "file/spill")).__enter__()


def test_a_worker_still_takes_the_compress_setting_of_version_0_4():
    assert load(WorkerSettings, {"compress": "links,spill", "slots": "2"}).slots == 2
