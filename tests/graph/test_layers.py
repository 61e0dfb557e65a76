from slackwater.graph.layers import MOST_NAMESAKES, Layers


def test_layers_of_one_name_get_a_group_each():
    keys = [("cumsum-1a2b", 0), ("cumsum-3c4d", "extra", 0), ("cumsum-3c4d", 0), ("cumsum-1a2b", 1)]
    layers = Layers()
    names = [layers.group_of([key]) for key in keys]
    assert names == ["cumsum", "cumsum #2", "cumsum #3", "cumsum"]


def test_single_calls_and_a_long_loops_rounds_share_groups():
    layers = Layers()
    assert {layers.group_of([f"load-{number}"]) for number in range(50)} == {"load"}
    assert len({layers.group_of([(f"add-{number}", 0)]) for number in range(50)}) == MOST_NAMESAKES
