"""What a second run may do to files, if its first run was seen to leave none."""

import ctypes
import fcntl
import logging.handlers
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest
from task.fake_worker import Died
from task.second_runs import STOPPED, files_in, first_run, new_process, outcome, second_run, worker

from slackwater.protocol.base import Fence
from slackwater.system import writes

__all__ = ["worker"]


def shell(line, **options):
    return lambda path: subprocess.run(["sh", "-ec", line, path], check=True, **options).returncode


def replace(path):
    (draft := path.with_name("draft")).write_text("new")
    draft.replace(path)


def patch(path):
    with path.open("r+") as file:
        file.write("new")


def extend(path):
    with path.open("r+") as file:
        file.seek(0, os.SEEK_END), file.write("new")


def in_place(write):
    def harm(path):
        with path.open("r+") as target, tempfile.TemporaryFile() as new:
            os.pwrite(new.fileno(), b"new", 0)
            write(target.fileno(), new.fileno())

    return harm


def mapped(path):
    import numpy as np

    return np.memmap(path)


def spawn(path):
    actions = [(os.POSIX_SPAWN_OPEN, 1, str(path), os.O_WRONLY | os.O_TRUNC, 0o666)]
    os.waitpid(os.posix_spawnp("echo", ["echo", "new"], os.environ, file_actions=actions), 0)


def by_execl(path):
    if not (child := os.fork()):
        ctypes.CDLL(None).execle(b"/bin/sh", b"sh", b"-c", b'rm "$0"', bytes(path), None, None)
    os.waitpid(child, 0)


IN_PLACE = {  # which no replay can leave out either, as it may go on to read the file
    "hole": shell('fallocate --punch-hole --length 2 "$0"'),
    "pwritev": in_place(lambda target, _: os.pwritev(target, [b"new"], 0)),
    "sendfile": in_place(lambda target, new: os.sendfile(target, new, 0, 3)),
    "copy_file_range": in_place(lambda target, new: os.copy_file_range(new, target, 3)),
    "posix_fallocate": in_place(lambda target, _: os.posix_fallocate(target, 0, 9)),
    "patch": patch,
    "extend": extend,
    "truncate": lambda path: os.truncate(path, 1),
    "map": lambda path: mapped(path).fill(0),
}
HARMS = IN_PLACE | {
    "pwrite at the end": lambda path: os.pwrite(os.open(path, os.O_WRONLY), b"new", 4),
    "freopen": shell('echo new | uniq - "$0"'),
    "rewrite": lambda path: path.write_text("new"),
    "replace": replace,
    "clear": lambda path: shutil.rmtree(path.parent),
    "no environment": shell('rm "$0"', env={"PATH": os.defpath}),
    "env": shell('env -i rm "$0"'),
    "execle": by_execl,
    "posix_spawn": spawn,
    "move": shell('mv "${0%/*}" "${0%/*}.old"'),
    "sed": shell('sed -i s/rows/new/ "$0"'),
}


@pytest.fixture
def path(tmp_path):
    (path := tmp_path / ".cache" / "export" / "part").parent.mkdir(parents=True)
    path.write_text("rows")
    return path


def looking_at(path):
    return lambda: files_in(path.parent)[path]


@pytest.mark.parametrize("name", HARMS)
def test_it_is_stopped_before_it_harms_an_older_file(path, name):
    assert second_run(partial(HARMS[name], path), Fence.ON, looking_at(path)) == STOPPED


@pytest.mark.parametrize("name", HARMS)
def test_a_replay_does_no_such_harm_either(path, tmp_path, name):
    found = second_run(partial(HARMS[name], path), Fence.REPLAY, partial(files_in, tmp_path))
    assert (found == STOPPED) == (name in IN_PLACE) and not isinstance(found, Exception)


def test_an_empty_file_is_not_its_own_either(path):
    path.write_text("")
    assert second_run(partial(path.write_text, "new"), Fence.ON, looking_at(path)) == STOPPED


def test_a_file_that_is_younger_than_the_run_is_not_its_own(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    path = tmp_path / "part"
    with subprocess.Popen(["sh", "-c", f"exec 3> {pipe}; echo rows > {path}"]):
        assert second_run(lambda: (pipe.read_text(), path.unlink()), Fence.ON, int) == STOPPED
    assert path.exists()


@pytest.mark.parametrize("fence", [Fence.ON, Fence.REPLAY])
def test_an_older_file_keeps_its_mode_and_time(path, fence):
    def touch():
        path.touch(), path.chmod(0o600), shell('touch -c "$0"; chmod +x "$0"')(path)

    assert second_run(touch, fence, looking_at(path)) is None


@pytest.mark.parametrize("fence", [Fence.ON, Fence.REPLAY])
def test_a_stream_of_libcs_cannot_write_unseen(path, fence):
    def write():
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        stream = ctypes.c_void_p(libc.fopen(bytes(path), b"r+"))
        return libc.fputs(b"new", stream), libc.fclose(stream)

    assert second_run(write, fence, looking_at(path))[1] == -1
    line = ["bash", "-c", 'exec 3<> "$0"; echo new >&3', path]
    assert second_run(partial(subprocess.call, line), fence, looking_at(path)) == 1


@pytest.mark.parametrize("fence", [Fence.ON, Fence.REPLAY])
def test_it_may_read_lock_log_and_use_temporary_files(path, fence):
    for name in ("part.lock", "log"):
        path.with_name(name).write_text("old")

    def read():
        with path.with_name("part.lock").open("w") as lock, path.with_name("log").open("a") as log:
            fcntl.flock(lock, fcntl.LOCK_EX)
            log.write(str(mapped(path).sum()))
            os.unlink(lock.name)
        with tempfile.TemporaryDirectory() as folder:
            replace(Path(shutil.copy(path, folder)))
            os.symlink("part", f"{folder}/link")
            return Path(folder, "link").read_text()

    assert second_run(read, fence, looking_at(path)) == "new"


def log(kind, path, **options):
    with closing(kind(path, **options)) as handler:
        handler.emit(logging.makeLogRecord({"msg": "line"}))


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        (logging.FileHandler, {"mode": "w"}),
        (logging.handlers.RotatingFileHandler, {"maxBytes": 5, "backupCount": 1}),
    ],
)
def test_it_adds_to_a_log_that_a_first_run_would_empty_or_rotate(worker, path, kind, options):
    deed = partial(log, kind, path, **options)
    assert second_run(deed, Fence.ON, partial(os.listdir, path.parent)) is None
    assert path.read_text() == "rowsline\n"
    first_run(worker, deed)
    assert path.read_text() == "line\n"


@pytest.mark.parametrize("fence", [Fence.ON, Fence.QUIET, Fence.REPLAY])
@pytest.mark.parametrize(
    ("kind", "options", "names"),
    [
        (logging.FileHandler, {"mode": "w"}, ["log"]),
        (logging.handlers.RotatingFileHandler, {"maxBytes": 7, "backupCount": 1}, ["log", "log.1"]),
    ],
)
def test_but_it_empties_or_rotates_a_log_of_its_own(path, fence, kind, options, names):
    def read():
        with tempfile.TemporaryDirectory() as folder:
            for _ in range(3):
                log(kind, f"{folder}/log", **options)
            return {each.name: each.read_text() for each in Path(folder).iterdir()}

    assert second_run(read, fence, looking_at(path)) == dict.fromkeys(names, "line\n")


def test_it_may_read_an_hdf_store_that_is_open_for_appending(worker, tmp_path):
    pd, _ = pytest.importorskip("pandas"), pytest.importorskip("tables")

    def use(act):
        with pd.HDFStore(tmp_path / "rows.h5") as store:
            return act(store)

    first_run(worker, partial(use, lambda store: store.put("rows", pd.Series([1]))))
    read, remove = (lambda store: list(store["rows"])), (lambda store: store.remove("rows"))
    assert second_run(partial(use, read), Fence.ON, partial(files_in, tmp_path)) == [1]
    assert second_run(partial(use, remove), Fence.ON, partial(files_in, tmp_path)) == STOPPED


def test_it_may_download_a_file_that_another_has_just_put_in_place(path):
    replace(path)
    assert second_run(partial(replace, path), Fence.ON, partial(files_in, path.parent)) is None
    assert second_run(lambda: (replace(path), path.unlink()), Fence.ON, looking_at(path)) == STOPPED


def test_only_a_run_that_may_be_the_first_can_be_unfenced(path):
    def write():
        with writes.unfenced():
            patch(path)

    for fence in Fence.ON, Fence.REPLAY:
        assert second_run(write, fence, looking_at(path)) == STOPPED
    assert second_run(lambda: (write(), path.unlink()), Fence.IN_DOUBT, int) == STOPPED
    assert path.read_text() == "news"


def test_it_may_read_a_map_of_others_and_leave_it_to_a_later_task(worker, path):
    def read():
        sys.kept_map = mapped(path)
        return bytes(sys.kept_map)

    assert outcome(worker, read, Fence.ON) == b"rows"
    first_run(worker, lambda: sys.kept_map.fill(ord("x")))
    assert path.read_text() == "xxxx"


@pytest.mark.parametrize("fence", [Fence.ON, Fence.REPLAY])
def test_it_is_stopped_before_it_writes_to_a_map_that_was_there(path, fence):
    with new_process() as worker:
        first_run(worker, lambda: setattr(sys, "kept_map", mapped(path)))
        assert outcome(worker, lambda: sys.kept_map.fill(0), fence) == STOPPED
    assert path.read_text() == "rows"


def test_a_crash_beside_such_a_map_is_still_a_crash(path):
    with new_process() as worker:
        with pytest.raises(Died, match=f"-{signal.SIGSEGV:d}"):
            worker.run(lambda: (mapped(path), ctypes.string_at(8)), fence=Fence.ON)
        assert not worker.gate.overreached


def test_only_an_index_of_fsspecs_is_free_for_being_named_cache(worker, path):
    def read(name):
        import fsspec

        options = {"target_protocol": "file", "cache_storage": str(path.with_name("copies"))}
        return fsspec.filesystem("filecache", **options).cat(str(path.with_name(name)))

    (cache := path.with_name("cache")).write_text("later")
    first_run(worker, partial(read, "part"))
    whole = partial(files_in, path.parent)
    assert second_run(partial(read, "cache"), Fence.REPLAY, whole) == b"later"
    assert second_run(partial(read, "cache"), Fence.ON, int) == b"later"
    assert second_run(partial(cache.write_text, "first"), Fence.ON, looking_at(cache)) == STOPPED


PROGRAM = r"""
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
#ifdef AS_GO
__attribute__((section(".note.go.buildid"), aligned(4), used))
static const struct { int owner_size, size, type; char owner[4]; } note = {4, 0, 4, "Go"};
#endif
int main(int count, char **words) {
    char first;
    read(open(words[1], O_RDONLY), &first, 1);
    for (int at = 1; at < count; at++)
        syscall(SYS_openat, AT_FDCWD, words[at], O_WRONLY | O_CREAT | O_TRUNC, 0600);
    syscall(SYS_truncate, words[1], 1), syscall(SYS_unlinkat, AT_FDCWD, words[1], 0);
    return first;
}
"""
STARTS = {
    "execve": subprocess.call,
    "shell": lambda words: subprocess.call(" ".join(words), shell=True),
    "execvp": lambda words: subprocess.call(
        ["env", f"PATH={Path(words[0]).parent}", "static", *words[1:]]
    ),
    "posix_spawn": lambda words: os.waitpid(os.posix_spawn(words[0], words, {}), 0)[1] >> 8,
}


@pytest.fixture(scope="module", params=["-static", "-DAS_GO"])
def static(tmp_path_factory, request):
    program = tmp_path_factory.mktemp("programs") / "static"
    words = ["cc", request.param, "-xc", "-", "-o", program]
    subprocess.run(words, input=PROGRAM.encode(), check=True)
    return str(program)


@pytest.mark.parametrize(
    ("start", "fence"),
    [*((each, Fence.REPLAY) for each in STARTS), ("execve", Fence.ON), ("shell", Fence.IN_DOUBT)],
)
def test_a_program_that_bypasses_libc_can_read_but_not_write(path, static, start, fence):
    def run():
        first = STARTS[start]([static, str(path), f"{path}.new"])
        with tempfile.NamedTemporaryFile():  # its task is not sealed
            return chr(first)

    has_landlock = ctypes.CDLL(None).syscall(444, None, 0, 1) >= 3
    expected = "r" if has_landlock and fence is Fence.REPLAY else STOPPED
    assert second_run(run, fence, partial(files_in, path.parent)) == expected


def test_such_a_program_marks_its_first_run(worker, path, static):
    _, fence = first_run(worker, partial(subprocess.call, [static, path, f"{path}.new"]))
    assert fence is Fence.REPLAY and worker.end.sent and not path.exists()
