"""A seeded simulator: the real state machines on a fake clock, network and disks."""

from slackwater.sim.client import Client, Program, Wait
from slackwater.sim.clock import Violation
from slackwater.sim.faults import Faults
from slackwater.sim.work import Habits, Task
from slackwater.sim.world import Pace, World

__all__ = ["Client", "Faults", "Habits", "Pace", "Program", "Task", "Violation", "Wait", "World"]
