"""A generator's items may all refer to one large structure of objects with slots."""

from xml.dom import minidom

import dask.bag as db
import pytest
from dask import delayed

SLOW = pytest.mark.xfail(strict=True, reason="the whole document is walked for each element")


@pytest.mark.parametrize("count", [10, pytest.param(3000, marks=SLOW)])
def test_a_documents_elements_pass_to_the_next_task(fleet, count):
    def elements(_):
        text = "".join(f'<b i="{at}">t</b>' for at in range(count))
        yield from minidom.parseString(f"<a>{text}</a>").getElementsByTagName("b")

    bag = db.from_sequence([0]).map_partitions(elements)
    total = bag.map(lambda each, k: int(each.getAttribute("i")) * k, delayed(abs)(1)).sum()
    assert fleet.start(1, cap="1GiB").compute(total).result(30) == sum(range(count))
