"""Context managers that Ctrl-C cannot leave unfinished."""

import weakref
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial, wraps
from typing import Any, ParamSpec, TypeVar, cast

P = ParamSpec("P")
T = TypeVar("T")


def safe_contextmanager(function: Callable[P, Iterator[T]]) -> Callable[P, AbstractContextManager[T]]:
    """Is `contextlib.contextmanager`, for a generator that holds locks. Call the result only in a `with` statement.

    Ctrl-C can come as `__exit__` begins, before it has resumed the generator. With contextlib alone the traceback
    then keeps the generator, and so its locks: throughout the `except` block, or in a notebook until the next error.
    Here only the `with` statement owns the generator, so Python closes it however that statement is left.
    """

    @wraps(function)
    def begin(*args: P.args, **kwargs: P.kwargs) -> AbstractContextManager[T]:
        return cast("AbstractContextManager[T]", _Owner(function(*args, **kwargs)))

    return begin


class _Owner:
    """Its methods are properties, so that no frame which a traceback can keep has it as `self`."""

    def __init__(self, generator: Iterator[Any]) -> None:
        self._generator = generator
        self._manager = _manage(weakref.proxy(generator))

    @property
    def __enter__(self) -> Callable[[], Any]:
        return self._manager.__enter__

    @property
    def __exit__(self) -> Callable[..., bool | None]:
        finish = partial(self._manager.__exit__)
        vars(finish)["generator"] = self._generator  # the statement keeps `finish` from before it enters until it ends
        return finish


@contextmanager
def _manage(generator: Iterator[T]) -> Iterator[T]:
    return generator
