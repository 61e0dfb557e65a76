"""A task that empties a bucket's folder or a table, and whose large result is then lost."""

import pytest

from slackwater import DataLost, wait
from tests.cluster.fleet import given_up
from tests.libraries.databases import execute
from tests.libraries.s3 import S3

LARGE = 300_000  # bytes; too many for the scheduler to keep


def after_a_loss(fleet, clear, write):
    """Writes once, loses what `clear` returned, and gives the future of a second write."""
    client = fleet.start(1, "--policies=none", "--saved-per-user=0")
    lookup = client.submit(lambda: (clear(), bytes(LARGE))[1])
    wait(first := client.submit(lambda _: write(1), lookup))
    first.result()
    fleet.worker("w1", machine=1)
    fleet.kill("w0")
    given_up(client, "w0")
    return client.submit(lambda _, __: write(2), lookup, first)


def file_system(options):
    import s3fs

    return s3fs.S3FileSystem(**options, use_listings_cache=False)


@pytest.mark.parametrize("is_own", [False, True])
def test_it_deletes_from_s3_only_what_it_has_put_there(fleet, is_own):
    with S3() as s3:
        options = s3.options

        def clear():
            file_system(options).pipe("bucket/out/draft", b"row")
            file_system(options).rm("bucket/out/draft" if is_own else "bucket/out", recursive=True)

        def write(number):
            file_system(options).pipe(f"bucket/out/{number}", b"row")

        second = after_a_loss(fleet, clear, write)
        wait(second, timeout=60)
        assert "out/1" in s3.objects
        assert second.status == "finished" if is_own else isinstance(second.exception(), DataLost)


@pytest.mark.parametrize(
    "statements",
    [
        ["delete from days"],
        ["drop table if exists days", "create table days (n int)"],
        ['create table "day" (n int)', "drop table day", "delete from days"],
        ["create temp table draft (n int)", "delete from draft", "drop table draft"],
    ],
)
def test_it_empties_only_temporary_tables(fleet, statements):
    execute(uri := f"sqlite:///{fleet.folder}/db", "create table days (n int)")

    def clear():
        import sqlalchemy

        with sqlalchemy.create_engine(uri).begin() as connection:
            for statement in statements:
                connection.exec_driver_sql(statement)

    second = after_a_loss(fleet, clear, lambda n: execute(uri, f"insert into days values ({n})"))
    wait(second, timeout=60)
    assert (1,) in execute(uri, "select n from days")
    is_own = "temp" in statements[0]
    assert second.status == "finished" if is_own else isinstance(second.exception(), DataLost)
