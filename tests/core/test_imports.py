"""The scheduler's modules can be read from the bottom up."""

from graphlib import TopologicalSorter

import grimp


def test_no_modules_of_the_scheduler_import_each_other_in_a_cycle():
    graph = grimp.build_graph("slackwater", cache_dir=None)
    modules = graph.find_descendants("slackwater.core.scheduler")
    imports = {each: graph.find_modules_directly_imported_by(each) & modules for each in modules}
    order = list(TopologicalSorter(imports).static_order())  # which raises, and names any cycle
    assert order[-1] == "slackwater.core.scheduler.machine"
