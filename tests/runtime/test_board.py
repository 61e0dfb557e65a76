"""The board's memory, with processes that race for its cards and are killed at any moment."""

import random
import subprocess
import sys
from itertools import count

import pytest

from slackwater.config.limits import MIB, MOST_OFFERS
from slackwater.core.worker.effects import Offer
from slackwater.protocol.slots import Execute
from slackwater.runtime.worker.board import SharedBoard

# It notes each key before it would run the task, and gives the key as the result's checksum.
TAKER = """
import os, sys
from msgspec.msgpack import decode, encode
from slackwater.system.board import BoardMap
board, home = BoardMap(os.open(sys.argv[1], os.O_RDWR)), int(sys.argv[2])
card = home
while True:
    key = decode(board.body(card, b""))[1]
    os.write(1, b"%d " % key)
    body = encode([["Result", 1, key, 0.0, bytes(key % 9_000)], 0, 0, 0, 0.0])
    arguments = board.address, home, card, body, len(body), 1, 0
    while not (card := board.native.slackwater_go_on(*arguments) >> 16):
        os.sched_yield()
"""


def order(key):
    return Execute(key, b"", [], 0, 0, 0, suit=1)


@pytest.mark.parametrize("seed", range(2))
def test_the_worker_knows_exactly_which_tasks_each_process_began_and_ended(seed, tmp_path):
    draw, board, keys = random.Random(seed), SharedBoard(8 * MIB), count(1)
    takers, begun, offered, withdrawn = [], {}, {}, []
    spare, cards = list(range(1, 40)), {}

    def collect():
        for step in board.collect():
            assert step.outcome[0].checksum == begun[step.slot][-1]
            begun[step.slot].append(offered.pop(step.card))
            spare.extend(filter(None, [cards.get(step.slot)]))
            cards[step.slot] = step.card

    try:
        for slot in range(3):
            board.join(slot)
            begun[slot] = [next(keys)]
            home = board.deal(slot, order(begun[slot][0])).card
            with open(tmp_path / str(slot), "w") as log:
                command = sys.executable, "-c", TAKER, board.path, str(home)
                takers.append(subprocess.Popen(command, stdout=log))
        while alive := [slot for slot, each in enumerate(takers) if each.poll() is None]:
            fresh = [(spare.pop(), order(next(keys))) for _ in range(draw.randint(0, len(spare)))]
            offered |= {card: each.key for card, each in fresh}
            board.offer(Offer(fresh, draw.sample(list(offered), len(offered))))
            for card in draw.sample(list(offered), len(offered) // 4):
                if card in offered and board.withdraw(card):
                    withdrawn.append(offered.pop(card))
                    spare.append(card)
                else:
                    collect()
                    assert card not in offered
            collect()
            for slot in [each for each in alive if len(begun[each]) > 300 * (each + 1)]:
                takers[slot].kill()
    finally:
        for each in takers:
            each.kill()
            each.wait()
    collect()
    assert not board.listen(MOST_OFFERS) and all(map(board.withdraw, offered)) and withdrawn
    for slot, known in begun.items():
        noted = list(map(int, (tmp_path / str(slot)).read_text().split()))
        assert len(known) > 300 and noted in (known, known[:-1])
    board.close()
