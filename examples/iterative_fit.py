"""Fits a logistic regression by Newton's method, with the data kept on the cluster.

    python examples/iterative_fit.py [PARTS]

Uses the cluster at SLACKWATER_ADDRESS, or starts one. Each round's model is a future that all
the parts read, and it is freed when the next round replaces it.
"""

import sys

import numpy as np

from slackwater import Client

TRUE_WEIGHTS = np.array([1.5, -2.0, 0.5, 0.0, 1.0])
ROWS_PER_PART = 50_000
MAX_ROUNDS = 20

Part = tuple[np.ndarray, np.ndarray]


def chances(features: np.ndarray, weights: np.ndarray) -> np.ndarray:
    return 1 / (1 + np.exp(-features @ weights))


def load(index: int) -> Part:
    random = np.random.default_rng(index)
    features = random.normal(size=(ROWS_PER_PART, len(TRUE_WEIGHTS)))
    return features, random.random(ROWS_PER_PART) < chances(features, TRUE_WEIGHTS)


def derivatives(part: Part, weights: np.ndarray) -> Part:
    features, labels = part
    predicted = chances(features, weights)
    return features.T @ (predicted - labels), (features.T * predicted * (1 - predicted)) @ features


def improve(weights: np.ndarray, parts: list[Part]) -> np.ndarray:
    gradient, hessian = map(sum, zip(*parts, strict=True))
    return weights - np.linalg.solve(hessian, gradient)


def main(client: Client, count: int = 32) -> np.ndarray:
    parts = client.map(load, range(count))
    model = client.submit(np.zeros, len(TRUE_WEIGHTS))
    for _ in range(MAX_ROUNDS):
        before = model.result()
        model = client.submit(improve, model, client.map(derivatives, parts, weights=model))
        if np.allclose(model.result(), before, rtol=0, atol=1e-8):
            break
    return model.result()


if __name__ == "__main__":
    with Client() as client:
        print("fitted:", main(client, *map(int, sys.argv[1:])).round(3))
        print("true:  ", TRUE_WEIGHTS)
