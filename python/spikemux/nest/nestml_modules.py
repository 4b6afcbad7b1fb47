"""What NESTML would compile into a module: here a file with the models' texts, which `Install` reads."""

import json
import os
from pathlib import Path

from ..model import Table
from ..nest_rules.definitions import Definition, describe_file
from ..saving import replace_text

ENDING = ".nestml.json"
FOLDERS = "SPIKEMUX_MODULES"  # The variable that lists further folders of modules.


def default_folder() -> Path:
    """NESTML installs into NEST's own folder, so that a later script finds the module too."""
    return Path(os.environ.get("XDG_DATA_HOME") or Path.home() / ".local/share", "spikemux/modules")


def write_module(folder: Path, name: str, models: dict[str, Table]) -> None:
    """By the names that NESTML gives them. Each has its `file`, `text` and `name`, and maybe a `delay`."""
    folder.mkdir(parents=True, exist_ok=True)
    replace_text(folder / (name + ENDING), json.dumps(models))
    earlier = os.environ.get(FOLDERS, "").split(os.pathsep)
    os.environ[FOLDERS] = os.pathsep.join(dict.fromkeys([str(folder.resolve()), *filter(None, earlier)]))


def find_module(name: str) -> dict[str, Table] | None:
    listed = os.pathsep.join(os.environ.get(each, "") for each in (FOLDERS, "LD_LIBRARY_PATH"))
    for folder in [*filter(None, listed.split(os.pathsep)), str(default_folder()), "."]:
        if (file := Path(folder, name.removesuffix(".so") + ENDING)).is_file():
            return dict(json.loads(file.read_text(encoding="utf-8")))
    return None


def definition_of(model: Table, step_ms: float) -> Definition:
    kinds = describe_file(model["file"], model["text"], step_ms).values()
    description = next(each[model["name"]] for each in kinds if model["name"] in each)
    if "delay" in model:
        description["delay"] = model["delay"]
    return Definition(model["file"], model["text"], model["name"], description)
