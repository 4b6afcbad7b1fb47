"""The stages whose runs are gone, for a change that has all of them simulated again."""

import pickle
from collections.abc import Iterator
from pathlib import Path

from .stages import Stage, keeping_spikes_like


class PastStages:
    """They are in files, since a long loop of trials may give each its own arrays."""

    def __init__(self) -> None:
        self._files: dict[int, Path] = {}  # By their last step, which ascends.

    def add(self, stage: Stage, folder: Path) -> None:
        projections = [
            each | {"file": None} if "file" in each else each for each in stage.document["projection"]
        ]
        file = folder / f"stage-{stage.last_step}.pickle"
        document = stage.document | {"projection": projections}
        file.write_bytes(pickle.dumps(Stage(document, stage.restarts, stage.last_step)))
        self._files[stage.last_step] = file

    def before(self, following: Stage) -> Iterator[Stage]:
        """All stages have the same edges and keep the same spikes, so this one gives those."""
        for file in (file for step, file in self._files.items() if step < following.last_step):
            stage: Stage = pickle.loads(file.read_bytes())
            for own, other in zip(
                stage.document["projection"], following.document["projection"], strict=True
            ):
                if "file" in own:
                    own["file"] = other["file"]
            yield keeping_spikes_like(following.document, stage)
