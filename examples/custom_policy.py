"""A memory policy of your own: keep two copies of every result whose name begins with "model".

Run this file, or give it to a scheduler that can import it:

    slackwater scheduler --policies default,custom_policy:TwoModels
"""

import time

from slackwater import Client, LocalCluster
from slackwater.policy import Add, Policy


class TwoModels(Policy):
    def suggest(self, view):
        for result in view.changed():
            if result.name.startswith("model") and result.copies + result.coming < 2:
                others = [node for node in view.nodes() if node.open and not node.holds(result)]
                if others:
                    yield Add(result, min(others, key=lambda node: node.load), "models are costly")


def main():
    policies = "default,custom_policy:TwoModels"
    with (
        LocalCluster(n_workers=2, memory_limit="256MiB", policies=policies) as cluster,
        Client(cluster) as client,
    ):
        model = client.submit(bytes, 1_000_000, key="model")
        while len(holders := client.who_has([model])["model"]) < 2:
            time.sleep(0.1)
        print("The model is on", " and ".join(holders))


if __name__ == "__main__":
    main()
