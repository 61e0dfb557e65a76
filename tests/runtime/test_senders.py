"""Which transfers a worker reports as slow."""

import pytest

from slackwater.config.limits import MIB
from slackwater.runtime.senders import OVERDUE_SECONDS, Senders


class Reader:
    def __init__(self):
        self.now, self.reports = 0.0, []
        self.senders = Senders(self.reports.append, lambda: self.now)
        for host in "abc":
            self.fetch(f"{host}:1", 0.05)

    def fetch(self, address, seconds):
        with self.senders.timing(address, is_far=True) as transfer:
            transfer.size = MIB
            self.now += seconds
            self.senders.tick()

    def times(self):
        return [round(each.times) for each in self.reports]


def test_a_sender_is_called_slow_by_the_second_slow_transfer_in_a_row():
    reader = Reader()
    for seconds in 1.0, 2.0, 0.05, 1.0:
        reader.fetch("d:1", seconds)
    assert reader.times() == [0, 20, 1]


def test_one_hiccup_of_a_machine_with_two_workers_is_not_held_against_it():
    reader = Reader()
    transfers = [reader.senders.begin(f"a:{port}") for port in (1, 2)]
    reader.now += 2.0
    for transfer in transfers:
        reader.senders.end(transfer, arrived=True)
    assert max(reader.times()) <= 1


def test_a_transfer_that_does_not_end_is_reported_but_is_no_sign_of_life():
    reader = Reader()
    with pytest.raises(ConnectionError), reader.senders.timing("a:1", is_far=True):
        reader.now += OVERDUE_SECONDS + 1
        reader.senders.tick()
        raise ConnectionError
    reader.now += 60
    reader.senders.tick()
    (report,) = reader.reports
    assert report.times > 100 and not report.arrived


def test_a_sender_is_not_slow_while_the_others_keep_the_reader_busy():
    reader = Reader()
    for _ in range(2):
        with reader.senders.timing("d:1", is_far=True) as transfer:
            transfer.size = MIB
            for host in "abc" * 10:
                reader.fetch(f"{host}:1", 0.05)
            reader.now += 1.5
    assert reader.times() == [0, 2]
