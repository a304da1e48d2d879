"""What the same models reach with no exchange. Both stop at their best test score, which flatters them."""

from __future__ import annotations

from concurrent.futures import Executor
from functools import cache

import numpy as np

from .models import Lesson, new_model, own_lesson
from .scenario import Member, Scenario
from .task import Task

_task = cache(Task)


class Baselines:
    """Starts training them all in a pool."""

    def __init__(self, scenario: Scenario, pool: Executor) -> None:
        self.pooled = pool.submit(pooled_aurocs, scenario)
        self.alone = [pool.submit(_alone, scenario, member) for member in scenario.members]


def _alone(scenario: Scenario, member: Member) -> list[float]:
    """Each class's AUROC for a site that trains on its own cases only. They overfit within a few rounds."""
    task = _task(scenario.task, scenario.seed)
    rounds = 4 if member.shape == "trees" else 30 if member.kind == "hospital" else 12
    return _best(task, member.shape, member.number, own_lesson(member.cases(task), 0), rounds, every=1)


def pooled_aurocs(scenario: Scenario) -> list[float]:
    """The same for the student's model, given every site's cases and twice the student's training."""
    task = _task(scenario.task, scenario.seed)
    lessons = [own_lesson(member.cases(task), 0) for member in scenario.members]
    everything = Lesson(np.concatenate([x.features for x in lessons]), np.concatenate([x.targets for x in lessons]))
    return _best(task, "large", 0, everything, 4 * scenario.ticks, every=4)


def _best(task: Task, shape: str, seed: int, lesson: Lesson, rounds: int, every: int) -> list[float]:
    model, scores = new_model(shape, len(task.classes), seed), []
    for done in range(1, rounds + 1):
        model.learn(lesson, None)
        if done % every == 0:
            scores.append(task.test_auroc(model.logits(task.test_features(0)), 0))
    return max(scores, key=sum)
