"""The steps that random tasks are made of: ordinary ways to read and change the world.

Each takes a `Spot`, and returns what it saw. A family's steps work on the same few names, so they
meet each other's output. Libraries are imported late, since most tasks need none.
"""

# ruff: noqa: SIM115

import ctypes
import fcntl
import fileinput
import gzip
import importlib
import logging.handlers
import mmap
import os
import shelve
import shutil
import sqlite3
import subprocess
import tempfile
import uuid
import zipfile
from collections import defaultdict
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import slackwater

FAMILIES = defaultdict(dict)  # steps by name
READS = set()  # the steps that change nothing
BLIND = set()  # those that write without looking, which a second run must get past
lib = importlib.import_module


@dataclass(frozen=True)
class Spot:
    folder: Path  # its name is also that of the program's prefix in S3, schema and shared names
    name: str
    other_name: str
    text: str
    s3: str
    postgres: str
    static: str

    @property
    def path(self):
        return self.folder / self.name

    @property
    def other(self):
        return self.folder / self.other_name

    @property
    def key(self):
        return f"{self.folder.name}/{self.name}"

    def file(self, suffix):
        return str(self.path) + suffix

    def frame(self):
        return lib("pandas").DataFrame({"n": [len(self.text), ord(self.text[0])]})

    def array(self):
        return lib("numpy").full(4, ord(self.text[0]))


def family(name, reads=None, blind=None, other=None):
    for steps, kind in (reads, READS), (blind, BLIND), (other, set()):
        for label, step in (steps or {}).items():
            FAMILIES[name][f"{name}: {label}"] = step
            kind.add(f"{name}: {label}")


def using(thing, act):
    with thing as entered:
        return act(entered)


# Plain files


def put(mode, opener=open):
    return lambda at: using(opener(at.path, mode), lambda file: file.write(at.text))


def by_descriptor(flags, act):
    def step(at):
        file = os.open(at.path, flags)
        try:
            act(file, at)
        finally:
            os.close(file)

    return step


def from_other(copy):
    return lambda file, at: using(at.other.open(), lambda source: copy(source.fileno(), file))


def by_draft(at):
    (draft := at.folder / f"draft-{uuid.uuid4()}").write_text(at.text)
    draft.replace(at.path)


def by_temporary(folder_of):
    def step(at):
        with tempfile.NamedTemporaryFile("w", dir=folder_of(at), delete=False) as file:
            file.write(at.text)
        shutil.move(file.name, at.path)

    return step


def by_folder(at):
    (draft := Path(tempfile.mkdtemp(dir=at.folder))).joinpath(at.name).write_text(at.text)
    shutil.rmtree(at.folder / "sub", ignore_errors=True)
    draft.rename(at.folder / "sub")


def in_subfolder(at):
    (at.folder / "sub").mkdir(exist_ok=True)
    (at.folder / "sub" / at.name).write_text(at.text)


def via_scratch(at):
    with tempfile.TemporaryDirectory() as folder:
        return Path(shutil.copy(at.path, folder)).read_bytes()


def through_scratch_link(link):
    def step(at):
        with tempfile.TemporaryDirectory() as folder:
            link(at.path, alias := Path(folder, "alias"))
            alias.write_text(at.text)

    return step


def unpacked_beside(at):
    """Scratch files in an older folder, found by a listing."""
    prefix = uuid.uuid4().hex
    (at.folder / f"{prefix}-1").write_text(at.text)
    return [(each.read_text(), each.unlink()) for each in at.folder.glob(f"{prefix}-*")]


def converted_by_static(at):
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([at.static, "w", f"{folder}/out", at.text])
        return [each.read_text() for each in Path(folder).iterdir()]


def locked_read(at):
    with open(at.file(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        return at.path.read_bytes()


def count(at):
    at.path.write_text("1" + (at.path.read_text() if at.path.exists() else ""))


def take_first(at):
    with at.path.open("r+") as file:
        rest = file.read()[1:]
        file.truncate(file.seek(0))
        file.write(rest)


def edit(at):
    with fileinput.FileInput(at.path, inplace=True) as lines:
        for line in lines:
            print(line, at.text)


def in_map(at):
    with at.path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[:1] = bytes([32 + (mapped[0] + 1) % 90])


def by_stdio(at):
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    if file := ctypes.c_void_p(libc.fopen(bytes(at.path), b"a")):
        libc.fputs(at.text.encode(), file), libc.fclose(file)


def by_folders_descriptor(at):
    folder = os.open(at.folder, os.O_RDONLY)
    try:
        put("w", lambda _, mode: open(at.name, mode, opener=within(folder)))(at)
    finally:
        os.close(folder)


def within(folder):
    return lambda name, flags: os.open(name, flags, dir_fd=folder)


def by_reopening(at):
    using(at.path.open(), lambda file: Path(f"/dev/fd/{file.fileno()}").write_text(at.text))


def by_nameless_file(at):
    with open(os.open(at.folder, os.O_TMPFILE | os.O_WRONLY, 0o644), "w") as file:
        print(at.text, file=file, flush=True)
        at.path.unlink(missing_ok=True)
        os.link(f"/proc/self/fd/{file.fileno()}", at.path, src_dir_fd=0, follow_symlinks=True)


def exchange(at):
    ctypes.CDLL(None).renameat2(-100, bytes(at.path), -100, bytes(at.other), 2)


def log(kind, **options):
    def step(at):
        with closing(kind(at.path, **options)) as handler:
            handler.handleError = lambda _: None
            handler.emit(logging.makeLogRecord({"msg": at.text}))

    return step


_handles = {}


def by_kept_handle(at):
    if at.path not in _handles:
        _handles[at.path] = at.path.open("a", buffering=1)
    _handles[at.path].write(at.text + "\n")


def shell(line, **options):
    def step(at):
        words = ["sh", "-ec", line, at.path, at.other, at.text]
        return subprocess.run(words, check=True, capture_output=True, **options).stdout

    return step


def spawned(flags):
    """The C library opens the file, between its fork and its exec."""

    def step(at):
        opening = os.POSIX_SPAWN_OPEN, 1, at.path, os.O_WRONLY | os.O_CREAT | flags, 0o644
        os.waitpid(os.posix_spawnp("echo", ["echo", at.text], {}, file_actions=[opening]), 0)

    return step


def redirected(at):
    using(at.path.open("a"), lambda file: subprocess.run(["echo", at.text], stdout=file))


def static(verb, start=lambda words: subprocess.run(words, capture_output=True).stdout):
    return lambda at: start([at.static, verb, at.path, at.other if verb == "rename" else at.text])


def spawn(words):
    os.waitpid(os.posix_spawn(words[0], words, os.environ), 0)


FILE_READS = {
    "read": lambda at: at.path.read_bytes(),
    "list": lambda at: len(os.listdir(at.folder)),
    "read a copy": via_scratch,
    "read under a lock": locked_read,
}
FILE_WRITES = {
    "w": put("w"),
    "a": put("a"),
    "draft": by_draft,
    "subfolder": in_subfolder,
}
family(
    "files",
    FILE_READS,
    FILE_WRITES
    | {
        "w+": put("w+"),
        "x": put("x"),
        "gzip": lambda at: using(gzip.open(at.file(".gz"), "at"), lambda it: it.write(at.text)),
        "new name": lambda at: (at.folder / f"{uuid.uuid4()}.part").write_text(at.text),
        "temporary beside": by_temporary(lambda at: at.folder),
        "stdio": by_stdio,
        "dir_fd": by_folders_descriptor,
        "log": log(logging.FileHandler),
        "log anew": log(logging.FileHandler, mode="w"),
        "copyfile": lambda at: shutil.copyfile(__file__, at.path) and None,
    },
    {
        "r+": put("r+"),
        "a+": put("a+"),
        "copy2": lambda at: shutil.copy2(at.other, at.path) and None,
        "temporary elsewhere": by_temporary(lambda _: None),
        "swap folder": by_folder,
        "if absent": lambda at: at.path.exists() or at.path.write_text(at.text),
        "if present": lambda at: at.other.exists() and put("a")(at),
        "count": count,
        "take first": take_first,
        "fileinput": edit,
        "mmap": in_map,
        "zip": lambda at: using(
            zipfile.ZipFile(at.file(".zip"), "a"), lambda it: it.writestr(uuid.uuid4().hex, "row")
        ),
        "rotate": log(logging.handlers.RotatingFileHandler, maxBytes=2, backupCount=2),
        "shelve": lambda at: using(shelve.open(at.file(".s")), lambda it: it.update(n=at.text)),
        "scratch beside": unpacked_beside,
        "scratch and a log": lambda at: (by_kept_handle(at), unpacked_beside(at)),
        "reopen": by_reopening,
        "O_TMPFILE": by_nameless_file,
        "O_TRUNC to read": by_descriptor(os.O_RDONLY | os.O_TRUNC, lambda *_: None),
        "kept handle": by_kept_handle,
        "pwrite": by_descriptor(os.O_WRONLY, lambda it, at: os.pwrite(it, at.text.encode(), 1)),
        "writev": by_descriptor(os.O_RDWR | os.O_CREAT, lambda it, at: os.writev(it, [b"v", b"w"])),
        "ftruncate": by_descriptor(os.O_WRONLY, lambda it, _: os.ftruncate(it, 1)),
        "fallocate": by_descriptor(os.O_WRONLY, lambda it, _: os.posix_fallocate(it, 0, 50)),
        "sendfile": by_descriptor(os.O_WRONLY, from_other(lambda a, b: os.sendfile(b, a, 0, 3))),
        "range": by_descriptor(os.O_WRONLY, from_other(lambda a, b: os.copy_file_range(a, b, 3))),
    },
)
family(
    "names",
    FILE_READS,
    FILE_WRITES,
    {
        "remove": lambda at: at.path.unlink(missing_ok=True),
        "rename": lambda at: os.rename(at.path, at.other),
        "archive": lambda at: os.renames(at.path, at.folder / "done" / at.name),
        "truncate": lambda at: os.truncate(at.path, 2),
        "clear": lambda at: shutil.rmtree(at.folder / "sub", ignore_errors=True),
        "mkdir": lambda at: (at.folder / "sub").mkdir(),
        "rmdir": lambda at: (at.folder / "sub").rmdir(),
        "move folder": lambda at: os.rename(at.folder / "sub", at.folder / "old"),
        "symlink": lambda at: at.path.symlink_to(at.other_name),
        "relink": lambda at: (
            (at.folder / "link").symlink_to(at.other_name),
            os.replace(at.folder / "link", at.folder / "latest"),
        ),
        "hard link": lambda at: os.link(at.other, at.path),
        "through a symlink": through_scratch_link(os.symlink),
        "through a hard link": through_scratch_link(os.link),
        "exchange": exchange,
        "fchmod": by_descriptor(os.O_RDONLY, lambda it, at: os.fchmod(it, 0o600 | len(at.text))),
        "touch": lambda at: at.path.touch(),
        "utime": lambda at: os.utime(at.path, (1e9, 1e9 + ord(at.text[0]))),
        "chmod": lambda at: at.path.chmod(0o700 | ord(at.text[0]) % 64),
    },
)
family(
    "programs",
    {"cat": shell('cat "$0"'), "static read": static("r")},
    {
        "w": put("w"),
        ">": shell('echo "$2" > "$0"'),
        ">>": shell('echo "$2" >> "$0"'),
        "tee": shell('echo "$2" | tee -a "$0"'),
        "stdout": redirected,
    },
    {
        "count": shell('n=$(cat "$0" || true); echo "1$n" > "$0"'),
        "sed": shell('sed -i "s/^/$2/" "$0"'),
        "cp": shell('cp "$1" "$0"'),
        "mv": shell('mv "$1" "$0"'),
        "ln": shell('ln -sf "$1" "$0"'),
        "sort": shell('sort -o "$0" "$0" "$0"'),
        "uniq": shell('echo "$2" | uniq - "$0"'),
        "dd": shell('echo "$2" | dd of="$0" conv=notrunc'),
        "awk": shell("awk -v to=\"$0\" 'BEGIN { print 1 >> to }'"),
        "touch": shell('touch "$0"'),
        "install": shell('install -m 700 "$1" "$0"'),
        "relative": shell('cd "${0%/*}"; echo "$2" >> a; echo "$2" > sub/../b'),
        "gzip": shell('gzip -f "$0"'),
        "tar": shell('cd "${0%/*}"; tar cf all.tar "${1##*/}"; tar xf all.tar'),
        "rm, no environment": shell('rm "$0"', env={"PATH": os.defpath}),
        "env -i": shell('env -i sh -c \'echo "$1" >> "$0"\' "$0" "$2"'),
        "find": shell('find "$0" -exec rm {} +'),
        "system": lambda at: os.system(f"echo {at.text} >> {at.path}"),
        "posix_spawn": spawned(os.O_TRUNC),
        "posix_spawn to append": spawned(os.O_APPEND),
        **{f"static {verb}": static(verb) for verb in ("w", "a", "remove", "rename", "truncate")},
        "static to scratch": converted_by_static,
        "static by posix_spawn": static("a", spawn),
        "static by env": static("a", lambda words: subprocess.call(["env", *words])),
        "static by system": static("a", lambda words: os.system(" ".join(map(str, words)))),
    },
)

# Libraries' formats


def with_h5(mode, act):
    return lambda at: using(lib("h5py").File(at.file(".h5"), mode), lambda file: act(file, at))


def bump(array):
    array[0] += 1


def with_dask(write):
    return lambda at: write(lib("dask.dataframe").from_pandas(at.frame(), 2), at) and None


family(
    "frames",
    {
        "read_parquet": lambda at: lib("pandas").read_parquet(at.file(".parquet")).n.tolist(),
        "read_csv": lambda at: lib("pandas").read_csv(at.file(".csv")).n.tolist(),
    },
    {
        "to_parquet": lambda at: at.frame().to_parquet(at.file(".parquet")),
        "to_csv": lambda at: at.frame().to_csv(at.file(".csv")),
        "to_csv, appending": lambda at: at.frame().to_csv(at.file(".csv"), mode="a", header=False),
        "to_feather": lambda at: at.frame().to_feather(at.file(".feather")),
        "partitioned": lambda at: at.frame().assign(m=1).to_parquet(at.path, partition_cols=["n"]),
        "polars": lambda at: lib("polars").DataFrame({"n": [1]}).write_parquet(at.file(".parquet")),
    },
    {
        "write_dataset": lambda at: lib("pyarrow.dataset").write_dataset(
            lib("pyarrow").table(at.frame()),
            at.path,
            format="parquet",
            existing_data_behavior="delete_matching",
        ),
        "Dask's to_parquet": with_dask(lambda it, at: it.to_parquet(at.path, overwrite=True)),
        "Dask's to_csv": with_dask(lambda it, at: it.to_csv(at.file("-*.csv"))),
        "Dask's to_csv, appending": with_dask(
            lambda it, at: it.to_csv(at.file(".csv"), single_file=True, mode="a")
        ),
    },
)
family(
    "arrays",
    {
        "load": lambda at: lib("numpy").load(at.file(".npy")).tolist(),
        "load a map": lambda at: lib("numpy").load(at.file(".npy"), "r+").tolist(),
        "read Zarr": lambda at: lib("zarr").open_array(at.file(".zarr"), mode="r")[:].tolist(),
    },
    {"save": lambda at: lib("numpy").save(at.file(".npy"), at.array())},
    {
        "change a map": lambda at: bump(lib("numpy").load(at.file(".npy"), "r+")),
        "tofile": lambda at: using(at.path.open("ab"), at.array().tofile),
        "new map": lambda at: bump(lib("numpy").memmap(at.path, mode="w+", shape=9)),
        "new Zarr": lambda at: (
            lib("zarr").create_array(at.file(".zarr"), data=at.array(), overwrite=True) and None
        ),
        "change Zarr": lambda at: bump(lib("zarr").open_array(at.file(".zarr"), mode="r+")),
        "extend Zarr": lambda at: lib("zarr").open_array(at.file(".zarr")).append(at.array()),
    },
)
family(
    "hdf",
    {"read": with_h5("r", lambda file, _: list(file))},
    {"w": with_h5("w", lambda file, at: file.update(n=at.array()))},
    {
        "read, open to write": with_h5("a", lambda file, _: list(file)),
        "add": with_h5("a", lambda file, at: file.update({f"n{len(file)}": at.array()})),
        "change": with_h5("r+", lambda file, _: bump(file["n"])),
        "to_hdf": lambda at: at.frame().to_hdf(at.file(".hdf"), key="t", append=True),
        "netCDF": lambda at: at.frame().to_xarray().to_netcdf(at.file(".nc")) and None,
    },
)

# Databases

CREATE = "create table if not exists {t} (n text)"
STATEMENTS = {
    "insert": [CREATE, "insert into {t} values ('{text}')"],
    "refill": [CREATE, "delete from {t}", "insert into {t} values ('{text}')"],
    "update": ["update {t} set n = n || '{text}'"],
    "replace": ["drop table if exists {t}", "create table {t} as select '{text}' as n"],
    "drain": [CREATE, "insert into {t} select * from {u}", "delete from {u}"],
    "drop": ["drop table {t}"],
    "rename": ["alter table {t} rename to {u}"],
}
SELECT = ["select * from {t} order by n"]


def sql(connect, statements):
    def step(at):
        with closing(connect(at)) as connection:
            cursor = connection.cursor()
            for each in statements:
                cursor.execute(each.format(t=at.name, u=at.other_name, text=at.text))
            rows = cursor.fetchall() if statements is SELECT else None
            connection.commit()
            return rows

    return step


def database(name, connect, reads=(), other=()):
    changes = {label: sql(connect, each) for label, each in STATEMENTS.items()}
    family(name, {"select": sql(connect, SELECT), **dict(reads)}, None, changes | dict(other))


def to_sql(uri_of, how):
    def step(at):
        sa = lib("sqlalchemy")
        engine = sa.create_engine(uri_of(at), poolclass=sa.NullPool)
        if how == "read":
            return lib("pandas").read_sql_table(at.name, engine).n.tolist()
        return at.frame().astype(str).to_sql(at.name, engine, if_exists=how, index=False)

    return step


def through_pandas(uri_of):
    changes = {f"to_sql {how}": to_sql(uri_of, how) for how in ("append", "replace")}
    return {"read_sql": to_sql(uri_of, "read")}, changes


def sqlite_with_log(at):
    (connection := sqlite3.connect(at.folder / "rows.db")).execute("pragma journal_mode = wal")
    return connection


def postgres_uri(at):
    return f"{at.postgres}&options=-csearch_path%3D{at.folder.name}"


def psycopg2(at):
    return lib("psycopg2").connect(postgres_uri(at).replace("+psycopg2", ""))


database(
    "sqlite",
    lambda at: sqlite3.connect(at.folder / "rows.db"),
    *through_pandas(lambda at: f"sqlite:///{at.folder}/rows.db"),
)
database("sqlite with a log", sqlite_with_log)
database("duckdb", lambda at: lib("duckdb").connect(at.folder / "rows.duckdb"))
database("postgres", psycopg2, *through_pandas(postgres_uri))

# S3


def s3fs(at):
    options = {"request_checksum_calculation": "when_required"}
    return lib("s3fs").S3FileSystem(
        endpoint_url=at.s3, config_kwargs=options, use_listings_cache=False
    )


_clients = {}


def boto(at):
    if at.s3 not in _clients:
        config = lib("botocore.config").Config(request_checksum_calculation="when_required")
        _clients[at.s3] = lib("boto3").Session().client("s3", endpoint_url=at.s3, config=config)
    return _clients[at.s3]


def arrow(at):
    return lib("pyarrow.fs").S3FileSystem(endpoint_override=at.s3, region="us-east-1")


def url(at, name=None):
    return f"bucket/{at.folder.name}/{name or at.name}"


family(
    "s3",
    {
        "get": lambda at: boto(at).get_object(Bucket="bucket", Key=at.key)["Body"].read(),
        "cat": lambda at: s3fs(at).cat_file(url(at)),
    },
    {
        "put": lambda at: boto(at).put_object(Bucket="bucket", Key=at.key, Body=at.text) and None,
        "upload_file": lambda at: boto(at).upload_file(__file__, "bucket", at.key),
        "w": lambda at: using(s3fs(at).open(url(at), "w"), lambda it: it.write(at.text)),
        "new name": lambda at: s3fs(at).pipe_file(url(at, uuid.uuid4()), b"row") and None,
    },
    {
        "a": lambda at: using(s3fs(at).open(url(at), "a"), lambda it: it.write(at.text)),
        "delete": lambda at: boto(at).delete_object(Bucket="bucket", Key=at.key) and None,
        "rm": lambda at: s3fs(at).rm(url(at)) and None,
        "copy": lambda at: s3fs(at).cp_file(url(at, at.other_name), url(at)),
        "move": lambda at: s3fs(at).mv(url(at, at.other_name), url(at)),
        "Arrow writes": lambda at: using(
            arrow(at).open_output_stream(url(at)), lambda it: it.write(at.text.encode())
        ),
        "Arrow deletes": lambda at: arrow(at).delete_file(url(at)),
    },
)

# The cluster's own names


def shared(kind, act):
    return lambda at: act(getattr(slackwater, kind)(at.key, client=slackwater.get_client()), at)


def publish(at):
    slackwater.get_client().publish_dataset(at.text, name=at.key, override=True)


family(
    "shared",
    {
        "is_set": shared("Event", lambda it, _: it.is_set()),
        "qsize": shared("Queue", lambda it, _: it.qsize()),
        "lock": shared("Lock", lambda it, _: using(it, lambda _: None)),
    },
    None,
    {
        "set": shared("Variable", lambda it, at: it.set(at.text)),
        "count": shared("Variable", lambda it, at: it.set(it.get(timeout=0) + at.text)),
        "delete": shared("Variable", lambda it, _: it.delete()),
        "signal": shared("Event", lambda it, _: it.set()),
        "clear": shared("Event", lambda it, _: it.clear()),
        "put": shared("Queue", lambda it, at: it.put(at.text)),
        "get": shared("Queue", lambda it, _: it.qsize() and it.get()),
        "publish": publish,
        "unpublish": lambda at: slackwater.get_client().unpublish_dataset(at.key),
    },
)

STEPS = {label: step for steps in FAMILIES.values() for label, step in steps.items()}
