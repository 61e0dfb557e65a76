from random import Random

from simulator.space import Content, Space
from slackwater.config.limits import PAGE


def test_space_agrees_with_a_page_by_page_model():
    random, disturbed = Random(0), set()
    space, resident, intact = Space(disturbed), set(), {}
    for key in range(1, 3000):
        first, count = random.randrange(60), random.randint(1, 8)
        pages = set(range(first, first + count))
        hit = {each for each, theirs in intact.items() if theirs & pages}
        intact = {each: theirs for each, theirs in intact.items() if each not in hit}
        if random.random() < 0.5:
            space.write(first * PAGE, Content(key, key, count * PAGE - random.randrange(PAGE)))
            resident |= pages
            intact[key] = pages
        else:
            space.punch(first * PAGE, count * PAGE)
            resident -= pages
        assert space.resident == len(resident) * PAGE
        assert disturbed == hit
        assert all(space.holds(min(theirs) * PAGE, each, each) for each, theirs in intact.items())
        disturbed.clear()
