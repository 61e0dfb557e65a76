"""Jobs whose tasks name teams, as the parts of an array do."""

from scenarios.stage import Stage

from slackwater.config.limits import MIB
from slackwater.protocol.clients import Options


def played(program, machines):
    stage = Stage(0)
    for name in machines:
        stage.add_worker(name, host=name)
    stage.run_for(1.1)
    stage.play(program)
    return stage.totals


def test_a_root_with_no_team_does_not_wait_for_the_teams_backlogs():
    def program(client):
        edge = client.task("edge")
        blocks = [client.task("block", options=Options(team=(n % 2, 2))) for n in range(200)]
        client.submit([edge, *blocks], [edge, *blocks])
        yield from client.wait([edge])
        assert sum(block.finishes for block in blocks) < 20

    Stage(2).play(program)


def test_a_block_that_its_own_team_splits_is_never_copied():
    def program(client):
        tasks = []
        for team in range(4):
            options = Options(team=(team, 4))
            tasks.append(block := client.task("read", size=64 * MIB, seconds=1, options=options))
            tasks += [
                client.task("piece", [block], seconds=0.05, options=options) for _ in range(64)
            ]
        pieces = [task for task in tasks if task.deps]
        client.submit(tasks, pieces)
        yield from client.wait(pieces)

    assert played(program, "abcd").bytes_copied == 0


def test_a_teams_later_roots_wait_while_its_blocks_are_held_up():
    def program(client):
        options, slow, tasks = Options(team=(0, 2)), Options(team=(1, 2)), []
        for _ in range(6):
            blocks = [client.task("read", size=8 * MIB, options=options) for _ in range(12)]
            halos = [
                client.task("halo", [each], 2048, 0.001, options=options) for each in blocks * 8
            ]
            steps = [client.task("step", seconds=0.1, options=slow) for _ in range(20)]
            mean = client.task("mean", halos + steps, options=options)
            tasks += [*blocks, *halos, *steps, mean]
            tasks += [client.task("less", [each, mean], options=options) for each in blocks]
        wanted = [task for task in tasks if task.group == "less"]
        client.submit(tasks, wanted)
        yield from client.wait(wanted)

    assert played(program, "ab").bytes_spilled < 4 * 8 * MIB
