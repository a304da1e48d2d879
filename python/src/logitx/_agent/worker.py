"""The process in which a site's Python function runs. `function.py` starts it, as: worker.py FILE FUNCTION CLASSES.

It is a script and imports nothing of logitx. Each request is a line of JSON with paths, and so is each reply.
"""

import json
import os
import queue
import signal
import sys
import threading
import types
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np


def main() -> None:
    file, function, classes = Path(sys.argv[1]), sys.argv[2], json.loads(sys.argv[3])
    # Whatever the function reads or prints must not get mixed up with the requests and replies.
    requests = queue.SimpleQueue[list[str]]()
    threading.Thread(target=_listen, args=(os.dup(0), requests), daemon=True).start()
    replies = os.fdopen(os.dup(1), "w")
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    sys.stdout = sys.stderr  # which escapes the letters that the locale lacks

    def reply(body: dict[str, Any]) -> None:
        sys.stdout.flush()
        print(json.dumps(body), file=replies, flush=True)

    try:
        predict = _load(file, function)
    except BaseException as error:
        return reply({"failed": repr(error)})
    reply({})
    while True:
        reply(_answer(predict, requests.get(), classes))


def _listen(descriptor: int, requests: queue.SimpleQueue[list[str]]) -> None:
    """The pipe ends when the agent does, however that dies. So does this process, with any that it has started."""
    for line in os.fdopen(descriptor, "rb", buffering=0):
        requests.put(json.loads(line))
    if os.name == "posix":
        os.killpg(0, signal.SIGKILL)
    os._exit(0)


def _load(file: Path, function: str) -> Any:
    own_folder = Path(__file__).resolve().parent
    sys.path[:] = [str(file.parent), *(folder for folder in sys.path if Path(folder).resolve() != own_folder)]
    sys.argv[:] = [str(file)]
    # A worker process that is not forked finds the module's functions by importing it under this name.
    module = types.ModuleType("logitx_model" if file.stem in sys.modules else file.stem)
    module.__file__ = str(file)
    sys.modules[module.__name__] = module
    exec(compile(file.read_bytes(), file, "exec"), module.__dict__)
    return getattr(module, function)


def _answer(predict: Callable[[list[Path]], Any], paths: list[str], classes: list[str]) -> dict[str, Any]:
    try:
        output = predict(list(map(Path, paths)))
    except BaseException as error:
        return {"failed": repr(error)}
    try:
        if hasattr(output, "detach"):
            output = output.detach().cpu().float().numpy()
        if isinstance(output, list | tuple):
            output = [row._asdict() if hasattr(row, "_asdict") else row for row in output]
        if hasattr(output, "iloc") and _is_reordered(output.index, paths):
            return {"unusable": "its index shows that its rows are not in the order of the paths"}
        if isinstance(output, list) and any(hasattr(row, "keys") for row in output):
            if any(not _are(row.keys(), classes) and not _is_unnamed(row.keys()) for row in output):
                return {"unusable": f"its rows name other things than {classes}, which is classes under [model]"}
            output = [row if _is_unnamed(row.keys()) else _in_order(row, classes) for row in output]
        columns = list(getattr(output, "columns", ()))
        if _are(columns, classes):
            unused = iter(column for column in columns if column not in classes or not column)
            taken = [output[name] if name else map(_number, output[next(unused)]) for name in classes]
            output = [*zip(*taken, strict=True)]
        elif not _is_unnamed(columns):
            return {"unusable": f"its columns are {columns}, and classes under [model] is {classes}"}
        table = np.ma.array(output, np.float32).filled(np.nan)  # a mask hides what is no prediction
    except Exception as error:
        return {"unusable": str(error)}
    return {"shape": table.shape, "values": table.tobytes().hex()}


def _in_order(row: Any, classes: list[str]) -> list[Any]:
    """The outputs that are no class still count in a softmax."""
    keys = row.keys()
    unused = iter(key for key in keys if key not in classes or not key)
    return [row[name] if name else _number(row[next(unused)]) for name in classes]


def _number(value: Any) -> float:
    try:
        return np.nan if isinstance(value, str) else float(value)
    except (TypeError, ValueError):
        return np.nan


def _are(labels: Iterable[Any], classes: list[str]) -> bool:
    """A class with no name is an output that the agent leaves out, whatever the function calls it."""
    given = set(labels)
    return len(given) == len(classes) and given >= set(classes) - {""}


def _is_unnamed(labels: Iterable[Any]) -> bool:
    """Whether they are only the numbers that pandas gives by default."""
    given = list(labels)
    return given == list(range(len(given)))


def _is_reordered(index: Iterable[Any], paths: list[str]) -> bool:
    """Whether a table's index has the items, or their numbers, in another order than they were given in."""
    labels, given = list(map(str, index)), list(map(Path, paths))
    ways = paths, [path.name for path in given], [path.stem for path in given], list(map(str, range(len(paths))))
    return labels not in ways and sorted(labels) in map(sorted, ways)


if __name__ == "__main__":
    main()
