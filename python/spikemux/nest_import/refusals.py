"""Collects all that cannot be expressed, so that the user learns of it at once."""

from ..errors import UnsupportedError


class Refusals:
    def __init__(self, ignore_recorders: bool) -> None:
        self._ignore_recorders = ignore_recorders
        self._first_node: dict[str, int | None] = {}

    def add(self, feature: str, node: int | None = None) -> None:
        self._first_node.setdefault(feature, node)

    def add_recording(self, feature: str, node: int | None = None) -> None:
        if not self._ignore_recorders:
            self.add(f"{feature}, which ignore_recorders=True leaves out", node)

    def raise_if_any(self) -> None:
        lines = [text if node is None else f"{text} (node {node})" for text, node in self._first_node.items()]
        if lines:
            raise UnsupportedError("\n- ".join(["a spikemux model cannot express:", *lines]))
