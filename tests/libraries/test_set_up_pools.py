"""A pool that a worker's one set-up has used serves its tasks too."""

import sqlalchemy as sa

from slackwater import WorkerPlugin, get_worker
from tests.libraries.databases import postgres


def session_of(engine):
    with engine.connect() as connection:
        return connection.exec_driver_sql("select pg_backend_pid()").scalar()


def test_sqlalchemy_connects_again_in_a_task_process_and_spares_its_parents_session(fleet):
    class Database(WorkerPlugin):
        scope = "worker"

        def setup(self, worker):
            worker.engine = sa.create_engine(uri.format("owner"))
            worker.first = session_of(worker.engine)

    def sessions():
        return get_worker().first, session_of(get_worker().engine), session_of(get_worker().engine)

    client = fleet.start(1, cap="512MiB")
    with postgres() as uri:
        client.register_plugin(Database())
        first, own, again = client.submit(sessions).result(60)
        assert first != own == again
        assert list(client.run(sessions).values()) == [3 * (first,)]
