"""What a whole status holds in place of a value that only NEST has."""

from collections.abc import Callable
from typing import Any, NoReturn, Self

from .boundary import entries, entry

_ARITHMETIC = ("add", "sub", "mul", "truediv", "floordiv", "mod", "pow")
_USES = (
    *("bool", "int", "float", "index", "round", "abs", "neg", "lt", "le", "gt", "ge"),
    *_ARITHMETIC,
    *(f"r{each}" for each in _ARITHMETIC),
)


@entries
class Unavailable(str):
    """Scripts print and store whole statuses, so it is a text that says so. To compute with it is refused."""

    refuse: Callable[[], NoReturn]

    def __new__(cls, refuse: Callable[[], NoReturn]) -> Self:
        self = super().__new__(cls, "unsupported")
        self.refuse = refuse
        return self

    def __format__(self, spec: str) -> str:
        try:
            return format(str(self), spec)
        except ValueError:  # It is one for a number.
            return format(float(self), spec)

    def __eq__(self, other: object) -> bool:
        return str(self) == str(other) if other is None or isinstance(other, str) else bool(self)

    def __ne__(self, other: object) -> bool:
        return not self == other

    __hash__ = str.__hash__

    def __deepcopy__(self, memo: object = None) -> Self:
        return self

    __copy__ = __deepcopy__

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickled status opens without this package."""
        return str, (str(self),)


def stand_in_of(value: Any) -> Unavailable | None:
    """The value may be one of several members."""
    first = value[0] if type(value) is tuple and value else value
    return first if isinstance(first, Unavailable) else None


@entry
def _use(self: Unavailable, *_: object) -> NoReturn:
    self.refuse()


for _name in _USES:
    setattr(Unavailable, f"__{_name}__", _use)
