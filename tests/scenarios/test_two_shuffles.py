"""A wide shuffle of what another has kept, planned as a client plans it."""

from dask.task_spec import Task as Node
from dask.task_spec import TaskRef

from simulator.fleet_join import BATCH_TASKS, JoinWorker, JoinWorld, add_exchange, specs_of
from simulator.work import Habits, Task
from simulator.world import default_policies
from slackwater.config.limits import GIB
from slackwater.exchange.declaring import declare
from slackwater.protocol.base import COUNTER_BITS
from slackwater.protocol.clients import Options
from slackwater.protocol.exchanges import Directory, Partners

WORKERS, MACHINES, PARTS, PART_BYTES, LINK_RATE = 72, 9, 1152, 20_000_000, 240e6


class Watched(JoinWorker):
    partners, foreseen = frozenset(), 0

    def receive(self, messages):
        for message in messages:
            if isinstance(message, Partners):
                self.partners = frozenset(message.addresses)
            elif isinstance(message, Directory):
                holders = {address for address, _ in message.after([])}
                is_last_hop = len({each.rpartition(":")[0] for each in holders}) == MACHINES
                self.foreseen += is_last_hop and holders <= self.partners
        super().receive(messages)


class World(JoinWorld):
    worker_class = Watched


def graph_of():
    """The rows that the first keeps are counted, before the second begins."""
    parts = range(PARTS)
    graph = declare("a", [Node(None, max, n) for n in parts], joins("kept"), PARTS)
    graph |= {("len", n): Node(("len", n), max, TaskRef(("kept", n))) for n in parts}
    graph["count"] = Node("count", max, *(TaskRef(("len", n)) for n in parts))
    cuts = [Node(None, max, TaskRef(("kept", n)), TaskRef("count")) for n in parts]
    graph |= declare("b", cuts, joins("out"), PARTS)
    return graph | {"answer": Node("answer", max, *(TaskRef(("out", n)) for n in parts))}


def joins(name):
    return {n: ((name, n), max) for n in range(PARTS)}


def night():
    """Returns its world once it has ended. The first machine receives slowly."""
    world = World(1, default_policies)
    for index in range(WORKERS):
        world.add_worker(f"w{index:02}", f"m{index % MACHINES}", memory_limit=2 * GIB, slots=1)
    for host in world.hosts.values():
        host.inward.rate = host.outward.rate = LINK_RATE
    world.host("m0").inward.rate /= 1.7
    world.run_for(2.0)

    def program(client):
        specs = specs_of(graph_of(), client.session << COUNTER_BITS, (WORKERS, MACHINES))
        sections = {
            key: len(each.sections) for _, each in specs for key in each.deps if each.sections
        }
        tasks = []
        for group, spec in specs:
            deps = tuple(world.work.tasks[key] for key in spec.deps)
            if spec.sections:
                tasks.append(add_exchange(client, group, spec, deps))
                continue
            is_large = spec.key in sections or group == "kept"
            size = (sum(each.size for each in deps) or PART_BYTES) if is_large else 100
            seconds, habits = 0.1 if is_large else 0.003, Habits(sections=sections.get(spec.key, 1))
            options = Options(priority=-1) if group == "len" else spec.options  # as a later job's
            task = Task(spec.key, group, deps, size, seconds, habits, options, False)
            tasks.append(world.work.add(task))
        client.submit(tasks, tasks[-1:], BATCH_TASKS)
        assert not (yield from client.collect(tasks[-1:]))

    client = world.add_client(program)
    assert world.run_until(lambda: not client.alive, within=200.0)
    return world


def test_bytes_cross_once_on_foreseen_links_and_a_slow_reader_is_relieved():
    world = night()
    assert sum(each.inward.carried for each in world.hosts.values()) < 2.2 * PARTS * PART_BYTES
    makers = [int(each.worker[1:]) for each in world.work.tasks.values() if each.group == "kept"]
    assert sum(each % MACHINES == 0 for each in makers) < 0.8 * PARTS / MACHINES
    assert all(each.foreseen >= 2 for each in world.workers.values())  # once for each shuffle
