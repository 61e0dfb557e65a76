"""Puts a task's own versions of the uploaded files on the import path."""

from __future__ import annotations

import contextlib
import importlib.util
import os
import sys
from collections.abc import Iterator

from slackwater import program
from slackwater.protocol.kits import KIT_FILE, Kit, read_kit
from slackwater.protocol.slots import INSTALLED, Context
from slackwater.system.faults import is_disk_fault
from slackwater.task.process import s3_models
from slackwater.task.uploads.on_disk import OnDisk
from slackwater.task.uploads.reads import Reads
from slackwater.task.uploads.reloads import Reloads

# Our modules that a library's tasks name, and that would cost each process a tenth of a second.
_USED_WITH = {
    "dask.dataframe": (
        "dask_compat.batches.parquet",
        "dask_compat.batches.joins",
        "dask_compat.writing.drafts",
    )
}

ARCHIVES = (".zip", ".egg", ".whl")
MODULES = (".py", ".pyc", ".so")
_VITAL = {*sys.stdlib_module_names, "slackwater"}
_VIEW = 200  # a descriptor that is the process's own folder of links, in every process


class Code:
    """Each module comes from the first of the files that has it.

    The files in use are linked into one folder, named after the process, so that a module finds
    its data beside it. All processes share `local_directory`, where each file's name leads to the
    version of whichever process opens it.
    """

    def __init__(self, folder: str) -> None:
        self._folder = os.path.abspath(folder)
        self._files: tuple[str, ...] = ()
        self._sources: dict[str, str] = {}  # the file that each top-level module comes from
        self._in_use: list[str] = []  # the files, without those whose one module is hidden
        self._roots: set[str] = set()  # those that have modules inside: archives and plain folders
        self._of_set_up: set[str] = set()  # the uploaded modules that no task here has imported
        self._reloads, self._reads = Reloads(), Reads()
        self.on_disk = OnDisk(self._folder)
        self.own_path: list[str] = []  # what comes before the installed modules
        self._path: list[str] = []
        self._unlinked = ""  # why one of the user's own files is missing
        self.lacks_room = False  # on the disk, for its link
        self.local_directory = os.path.join(self._folder, "local")
        self._make_local_directory()
        os.dup2(opened := os.open("/proc/self/fd", os.O_PATH), _VIEW, inheritable=False)  # reserved
        os.close(opened)

    def obstacle(self) -> str:
        """Comes before each task."""
        if self._unlinked:
            self._link_files()
        return self._unlinked or self.reload()

    def reload(self) -> str:
        """Comes before any user's code, which may use a replaced module. Says why it can't."""
        return self._reloads.run()

    def use(self, files: tuple[str, ...], for_task: bool = False, afresh: bool = False) -> None:
        """What tasks have imported runs `afresh`, or if it may hold something of a file that goes.

        What set-up has imported runs again only if it is edited, or uploaded again after its data.
        """
        if files == self._files:
            return
        gone = [each for each in _own(self._files) if not (each in files or _is_kit(each))]
        newest = {os.path.basename(each): each for each in reversed(files)}
        gone = [it for it in gone if not self._are_copies(it, newest.get(os.path.basename(it)))]
        names = set(map(os.path.basename, gone))
        stale = self._imported() - self._of_set_up if for_task else set()
        if not afresh:
            going = {name for name, file in self._sources.items() if file in gone}
            stale = self._reads.outdated(stale, names, going)
        renewed = {
            module
            for name in names & newest.keys()
            for module in self._reads.on_import(name) & self._of_set_up
            if self._sources.get(module) in files[: files.index(newest[name])]
        }
        data = (name for name in newest if not name.endswith((*MODULES, *ARCHIVES, KIT_FILE)))
        self._reads.watch(set(filter(None, data)))
        sys.path[:] = [entry for entry in sys.path if entry not in self._path]
        old, self._files = self._sources, files
        self._choose_sources()
        self._link_files()
        new, own = self._sources, _own(files)
        moved = {name for name, _ in old.items() ^ new.items()}
        edited = {each for each in moved if not self._are_copies(old.get(each), new.get(each))}
        stale, edited = stale | renewed, edited | renewed
        changed = stale | edited
        # A module is put last as its import ends, so it comes after those that it needs.
        for name in dict.fromkeys([*filter(changed.__contains__, list(sys.modules)), *changed]):
            file = new.get(name, "")
            # Not a folder, which may well have another version of what a shared library needs.
            in_place = file in own and file.endswith(MODULES + ARCHIVES) and name not in _VITAL
            in_place &= afresh or name in edited  # or a result that stays would lose its globals
            self._reloads.leave(name, old.get(name, ""))
            self._reloads.enter(name, file, in_place, afresh=name in stale and bool(file))
        self._reloads.forget(lambda file: not os.path.exists(os.path.join(self._folder, file)))
        program.forget_functions()

    def use_for_set_up(self, context: Context, afresh: bool) -> list[str]:
        """Returns the installed modules in whose place an upload would run.

        What that registers with libraries can't be taken back. So where installed modules are to be
        kept, such uploads count as another user's. A call may still import one by itself.
        """
        files = context.code
        path, sys.path[:] = sys.path[:], [entry for entry in sys.path if entry not in self._path]
        hiding = {
            name: file
            for file in _own(files)
            if file.endswith(MODULES + ARCHIVES)
            for name in _modules_in(os.path.join(self._folder, file), file.endswith(ARCHIVES))
            if _is_installed(name)
        }
        sys.path[:] = path
        if context.is_for_call:
            self.use(files, afresh=afresh)
            hiding = {name: file for name, file in hiding.items() if self._reloads.replaces(name)}
        if hiding and context.keeps_installed:
            own = (file for file in _own(files) if file not in hiding.values())
            files = tuple(dict.fromkeys([*own, INSTALLED, *files]))
        self.use(files, afresh=afresh)
        return sorted(hiding)

    def path_of(self, file: str) -> str:
        return os.path.join(self._folder, file)

    def has(self, module: str) -> bool:
        return module.partition(".")[0] in self._sources

    @contextlib.contextmanager
    def setting_up(self) -> Iterator[None]:
        before = self._imported()
        yield
        self._of_set_up |= self._imported() - before

    def kit_of(self, files: tuple[str, ...]) -> tuple[Kit, str]:
        """With its path, if there is one."""
        if not (files and _is_kit(files[0])):
            return Kit(), ""
        with open(path := os.path.join(self._folder, files[0]), "rb") as file:
            return read_kit(file.read()), path

    def _are_copies(self, one: str | None, other: str | None) -> bool:
        """A small upload may also be in its client's kit, which tasks have and set-up does not."""
        import filecmp  # few processes need it

        with contextlib.suppress(OSError):  # a replaced file is removed
            if one and other:
                return filecmp.cmp(f"{self._folder}/{one}", f"{self._folder}/{other}", False)
        return False

    def _imported(self) -> set[str]:
        return self._sources.keys() & sys.modules.keys()

    def _choose_sources(self) -> None:
        files, self._sources, self._in_use, self._roots = list(self._files), {}, [], set()
        package, _, within = self.kit_of(self._files)[0].script_folder.partition("/")
        if home := next((e for e in _own(self._files) if e.partition("/")[2] == package), None):
            files.insert(files.index(home), f"{home}/{within}")
            self._roots.add(f"{home}/{within}")
        is_own, bare = True, dict[str, str]()  # folders that any other module of their name hides
        for file in files:
            is_own &= file != INSTALLED
            path = os.path.join(self._folder, file)
            is_plain = file != INSTALLED and os.path.isdir(path) and not _is_package(path)
            if is_plain or file.endswith(ARCHIVES):
                self._roots.add(file)
            modules = _modules_in(path, file in self._roots) if file != INSTALLED else {}
            is_hidden = bool(modules) and file not in self._roots
            for name, is_whole in modules.items():
                if name not in self._sources and ((is_own and is_whole) or not _is_installed(name)):
                    (self._sources if is_whole else bare).setdefault(name, file)
                    is_hidden = False
            if not is_hidden:
                self._in_use.append(file)
        self._sources = bare | self._sources

    def import_installed(self, modules: list[str]) -> None:
        """With no upload in sight, as every user's tasks will have these."""
        files = self._files
        self.use(())
        for module in modules:
            with contextlib.suppress(Exception):  # a task that needs it will say what is wrong
                importlib.import_module(module)
                if module == "s3fs":
                    s3_models.load_for_forks()
                for ours in _USED_WITH.get(module, ()):
                    importlib.import_module(f"slackwater.{ours}")
        self.use(files)

    def after_fork(self) -> None:
        self.on_disk.after_fork()
        self._of_set_up |= self._imported()
        self._link_files()  # the parent's links go when it does

    def _link_files(self) -> None:
        self._unlinked, self.lacks_room = "", False
        self._make_local_directory()
        if not (self._files or self._path):
            return
        import shutil  # which would add 0.5 MiB to every task process

        view = os.path.join(self._folder, str(os.getpid()))
        shutil.rmtree(view, ignore_errors=True)
        own = _own(self._files)
        installed = [entry for entry in sys.path if entry not in self._path]
        path = [view]
        for file in self._in_use:
            source = os.path.normpath(os.path.join(self._folder, file))
            link = os.path.join(view, os.path.basename(source))
            is_folder = os.path.isdir(source)
            if file == INSTALLED or file in self._roots:
                path.append(file and source)
            elif is_folder:  # not by way of the links, or a fork's would lead to its parent's
                path.insert(0, os.path.dirname(source))
            try:
                if file != INSTALLED and file in self._files and not _is_kit(file):
                    os.makedirs(view, exist_ok=True)
                    (os.symlink if is_folder else os.link)(source, link)
                    self._show(link)
            except OSError as error:
                if file in own:
                    self._unlinked = f"the uploaded {os.path.basename(file)} can't be used: {error}"
                    self.lacks_room = is_disk_fault(error)
            with contextlib.suppress(OSError):
                # Bytecode may lie elsewhere, and Python tells versions only by second and size.
                os.unlink(importlib.util.cache_from_source(link))
        with contextlib.suppress(OSError):  # it has no file
            os.dup2(opened := os.open(view, os.O_PATH), _VIEW, inheritable=False)
            os.close(opened)
        self._path, self.own_path = list(filter(None, path)), list(_own(tuple(path)))
        sys.path[:] = dict.fromkeys(self.own_path + installed + self._path)
        importlib.invalidate_caches()

    def _make_local_directory(self) -> None:
        with contextlib.suppress(OSError):  # the disk is full
            os.makedirs(self.local_directory, exist_ok=True)

    def _show(self, link: str) -> None:
        name = os.path.basename(link)
        with contextlib.suppress(FileExistsError):
            os.symlink(f"/proc/self/fd/{_VIEW}/{name}", os.path.join(self.local_directory, name))


def _own(files: tuple[str, ...]) -> tuple[str, ...]:
    return files[: (*files, INSTALLED).index(INSTALLED)]


def _is_kit(file: str) -> bool:
    return file.endswith(KIT_FILE)


def _modules_in(path: str, is_root: bool) -> dict[str, bool]:
    """Top-level ones. Each says whether it is whole, and not a folder without `__init__.py`."""
    if os.path.isdir(path) or not path.endswith(ARCHIVES):
        inside = [each.path for each in os.scandir(path)] if is_root and os.path.isdir(path) else []
        found = map(_module_at, inside if is_root and _is_package(path) else [path, *inside])
        return {name: is_whole for name, is_whole in sorted(found) if name not in ("", "__main__")}
    import zipfile  # few processes need it

    with contextlib.suppress(OSError, zipfile.BadZipFile), zipfile.ZipFile(path) as archive:
        code = (name for name in archive.namelist() if name.endswith((".py", ".pyc")))
        names = (name.partition("/")[0].partition(".")[0] for name in code)
        return {name: True for name in names if name != "__main__"}
    return {}


def _is_package(folder: str) -> bool:
    return os.path.exists(os.path.join(folder, "__init__.py"))


def _module_at(path: str) -> tuple[str, bool]:
    name = os.path.basename(path)
    if os.path.isdir(path):
        return name * name.isidentifier(), _is_package(path)
    return name.partition(".")[0] * name.endswith(MODULES), True


def _is_installed(name: str) -> bool:
    return any(
        finder.find_spec(name, None) for finder in sys.meta_path if hasattr(finder, "find_spec")
    )
