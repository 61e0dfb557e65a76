"""Scripts' classes in what version 0.4 stored, which hold tasks' changes."""

from tests.serialization.test_script_classes import run

SCRIPT = """
import base64, zlib, pytest
from slackwater.serialization import deserialize
stored = [zlib.decompress(base64.b64decode(each)) for each in STORED]
def look():
    units = [deserialize(memoryview(each)) for each in stored]
    return units[0].known, units[0].latest
assert client.submit(look).result() == look() == (dict(m=1, kg=2), "kg")
unit = deserialize(memoryview(stored[0]))
assert sent(unit).result().known == client.submit(getattr, unit, "known").result() == look()[0]
with pytest.raises(RuntimeError, match="Unit.count is incomplete"):
    unit.count
"""

# Results of two tasks that each added to `known` and `count` and set `latest`, the later one first.
# The third is of a task that took both.
STORED = [
    (
        "eNqNUs9LG0EUzsZsYitpQApeg4WSgIRNo269eg1IETyWYTI7cac7mQmZWUQl0B5qL3PrK4Weexakx/4fPfRvEeyb"
        "TSJRQTuHN+/n974384KSP5srxVX6GH7bmKuuaSRl2Qm1fNIxfCKoFGfUCq06TFJjuAFXz5Q+UURPyIgmHL5Cy20w"
        "qfNkLFgmeWdJB/cSkzJOTMYlt1qRAgVr3OogF9IKhYAVezr2OK5ypISFtOqqevCBM4u+zzAF95yQkU5yyQnBQjSo"
        "UKga19yhe3E3jgZ8r8u3Exa9jXivtx0PadyLduJBBAcWDsE9G+aKWa0ldquN6cTiXL7hq8enJQm1FFzDcEukTyK+"
        "1tNPV1xjNgvBoLEYRO9+FpRK57l/yFYVhQi88KZZRfHuB/vZH34PzQuf0N1qRu2FS9zgafn0VnlRU4g8RMF0ruwS"
        "ok8x4cI0a3O4N+1ZuMAqP8SamcEd6OIv70N7stf7lbU/R38vl8jeXP3evbz+VRO3PJ9o4GH9u5kH5Gs+7LXs2NRv"
        "6c89/ztABF/wc9P1KW5gjZBEM1yKgzvbkjZcnRAjtVV0xA163oMLi/eEfuDCYny/YuXsGPpl46ozvpC+zqdwAReH"
        "UfsTdP4BFsLn7A=="
    ),
    (
        "eNqNUt9rFDEQ3m27d/VHPZADHz0Q5A7k2ONa1776WihS8FFCLptj42aT45JQqh60D9aXvBkRCr7pqyA++q8V6sxu"
        "e1wtqHmYzExmvvlmMnGE5+F6fUXHyafupep7RlJWHlLL50PD54JK8YZaodWQSWoMN8FvlUofKqLnpKI5Dx9D3z9g"
        "Urt8Jlgp+XBFD74LQSUnpuSSW61IjQI5fnPihLRCAeCGPZohjt94qYQNRcu39OQ1ZxZ878Mi+NuEVDp3khMCiWBQ"
        "oUA1vrdDd7NRlk747ohv5yx9lvLxeDub0myc7mSTNOzbcBD8ralTzGotoVp7RucW+sKCj/7eLcmppcF3DLdEYhDB"
        "XKRfrPtO0wuBR2PhEbzPRRxFbx0Ost8CgWYk0DSbIF6csa9708+JuYcBoye9dHDlEhdw+hjeX7vKqYVLQDDtlF1B"
        "RGGSpXbnEm40aJ5rrLWbWI0ZX4Ou//JPaCT7rfvFnp133q2Qvfjx6+n3859tseT5jwIIi3MzN8ij6VCrzN0l+8bx"
        "v/TT8AG+tri/gP1rE5JrBiuxf21Xio7fIsRIbRWtuAHPq+CTepphL/ZJ3TwuWFyBbXyrIRuKx24RTsPpQTo4CcPf"
        "FmrmlQ=="
    ),
    (
        "eNqdU89r1EAU3mQ32SqsCyJ4XRB1FyRm3bZpr14XihS9CDJMktlmzCSz7ExaqizUg/Uy1IMjosfiWRCPiuAf5E3w"
        "ItQ3yUZXLBWcw8v7+X15b95YDXNeN8tP48B5ebRQVU8wHKV7WJKZJ8iMYkYfYUl57kUMC0GEVp0053s54jOU4Zjo"
        "F7qvLkeMF/GURikj3pKu1SVISgkSKWFE8hyVKFCjVsKCMklzAGzJ/anBUa17OZU6cZXLw4ckkuB7qudanUco43HB"
        "CEJQCAamOahC9dbwZjAM/JBsDslqHPkbPhmNVoMJDkb+WhD6ekvqba3OTYo8kpwzYGtP8UxCX4bwytndohhLrFVX"
        "EImYSUKm1vx+0lTdqhcEQSEhCN7bz61G43FhBtl3QVDLCGOKFRB33kRvx5NXjrhgEoY3ev6gdtETOH2T3rfrmlIU"
        "DoiIF7lcQnRrxK9HVz/f/LJ7/AtxfVC7KsTm34iVaZ1i2jVfecGn8X3Pjj9dv//t2lIHJ+8/rr/78aFdVv8Hn8E2"
        "sxXLDZqIaJuw0dId0Vnw3RosPFV79j/pfP0MFiC5OIctbSMU8wgWZ+uPjUq6qoOQYFzmOCMCPA+0csqZ6zPeg8SM"
        "UfMenLug7cP1D55oQ9MyML8RnF3MCqLHVhEqp5xsmWWnO3psKyszEeVWI9CJV8z1oT7c9gHM+wmg2xSv"
    ),
]


def test_their_changes_are_kept(cluster):
    run(cluster, f"STORED = {STORED}{SCRIPT}")
    run(cluster, f"STORED = {STORED[:2]}{SCRIPT.partition('with pytest')[0]}")


MEMBERS_SCRIPT = """
import base64, zlib
from slackwater.serialization import deserialize
def load(): return [deserialize(memoryview(zlib.decompress(base64.b64decode(e)))) for e in STORED]
def look(members): return [vars(type(each)).get("R") is each for each in members]
assert client.submit(lambda: look(load())).result() == [True, True]
assert look(client.submit(load).result()) == look(load()) == [True, True]
"""

# Results of two tasks that each returned `Colour.R`, of an Enum.
MEMBERS = [
    (
        "eNplUU1LAzEQ7VZtq/hxEPQqeGlFyq66rd4E8VTooXcJ2W10Y9ONbBILSsGLesnNEcQ/4+/ypDOtLQVzmMy8eW+S"
        "vAQlWp3yZCs9rbyf/6V+N1Xa9e9kOlCiuZCD32ZDPhDMDIQSVudM5G4Ib1D3y5PML19OgWfwlQuNygKy6hh80INO"
        "YHyNoV7mjIHfa0e8FUdH11F02jo540dJcnwiWqFop612HPMYuhZ64FevXZ5arZUBX73jhZVc4QF+3yieDkbciqJp"
        "RIGofOBW6hwvzI1hfW45+C0jLFNEYqQ1qMxKfotNOdg0FpuIXnw8Onp7vYJBBhSoNDUMB5/xd/i10zabRIgO98LG"
        "DJI/uOpEr5dnmklwhPUWplHomsrfhKgxVZb/K6fl/AYhvKIN2cYYTa4y1tcputf1a+ik7jslsMrWqJOLEeVLfp3+"
        "oDkD0Kr1SToUwwRtAF9LnFRW5mTojcD324JYC3BFJ7citYTOB7/QZ2wzl2fcZDzBg++5csIwuAI3xvZLL+wEz8hq"
        "/gLlLcQ8"
    ),
    (
        "eNplUU1LAzEQ7VZtq/hxEPQqeKkiZbe6rd4E8VTooXcJ2W10Y9ONbBIFpeBFveTmCOKf8Xd50pl+UTCHycyb9ybJ"
        "S1Ci1SmPt9Lzysf5NPW7qdKufyfTgRKNhRz8NhvygWBmIJSwOmcid0N4h7pfHmd++XICvICvXGhUFpBVR+CDHnQC"
        "42sM9TJnDPxeO+KtOGpeR9Fp6+SMN5Pk+ES0QtFOW+045jF0LfTAr167PLVaKwO+escLK7nCA/y+UTwdPHArioYR"
        "BaLykVupc7wwN4b1ueXgt4ywTBGJkdagMiv5LTbhYNNYbCJ68fnk6O31CgYZUKDS1DAcfsU/4fdO22wSITraCw9m"
        "kPzFVSd6vTzTjIMjrLcwjdpdU5lOaB5MlOX/ykk5v0EIb2hDtjFCk6uM9XWK7nX9Gjqp+04JrLI16uTigfIlv05/"
        "0JgBaNX6OB2KYYI2gK8lTiorczL0RuD7bUGsBbiik1uRWkLng1/pM7aZyzNuMp7gwfdcOWEYXIEbYfu1F3aCF2Q1"
        "/gDm9cQ+"
    ),
]


def test_an_enum_keeps_its_members(cluster):
    run(cluster, f"STORED = {MEMBERS}{MEMBERS_SCRIPT}")
