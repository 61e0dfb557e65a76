"""A seeded simulator: the real state machines on a fake clock, network and disks."""

from simulator.client import Client, Program, Wait
from simulator.clock import Violation
from simulator.faults import Faults
from simulator.work import Habits, Task
from simulator.world import Pace, World

__all__ = ["Client", "Faults", "Habits", "Pace", "Program", "Task", "Violation", "Wait", "World"]
