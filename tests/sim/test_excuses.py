"""The checker allows an error only where a fault accounts for it."""

from scenarios.stage import Stage, make

from simulator.world import Pace
from slackwater.protocol.base import Cause


def test_a_long_blockade_excuses_only_what_needs_a_copy_behind_it():
    stage = Stage(2, pace=Pace())

    def program(client):
        readers = []
        for name in stage.names:
            readers.append(client.task("read", [(yield from make(client, name))]))
        stage.cause.block_data("w0", 1000.0)
        yield from client.sleep(stage.settings.holder_timeout - 1)
        assert not stage.may_fail(readers, Cause.LOST)
        yield from client.sleep(2.0)
        assert [stage.may_fail([each], Cause.LOST) for each in readers] == [True, False]

    stage.add_client(program)
    stage.run()
