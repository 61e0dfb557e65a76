"""Policies that a careless user might write."""

from slackwater.policy import Add, Drop, Policy


class Raises(Policy):
    def suggest(self, view):
        raise SystemExit("no ideas")

    def offered(self, view, result, node):
        raise KeyError(result.name)


class Loops(Policy):
    def suggest(self, view):
        while True:
            try:
                while True:
                    pass
            except Exception:
                pass


class Sleeps(Policy):
    def suggest(self, view):
        import time

        time.sleep(3600)


class Babbles(Policy):
    def suggest(self, view):
        yield "drop it"


class CopiesEverything(Policy):
    def suggest(self, view):
        for result in view.changed():
            for node in view.nodes():
                yield Add(result, node, "more is better")


class DropsEverything(Policy):
    def suggest(self, view):
        for node in view.nodes():
            for result in node.results():
                yield Drop(result, node, "less is better")

    def offered(self, view, result, node):
        return "less is better"
