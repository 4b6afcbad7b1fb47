"""The folders that earlier releases wrote, and what the converter must make of each."""

import json
import shutil

from lab import MODEL, ROOT
from trees import snapshot

DATA = ROOT / "tests/data"
ACCEPT = "--accept-earlier-results"
DOUBT = "results of an earlier release that may be wrong"

ALL = sorted(
    str(file.parent.relative_to(DATA)).removeprefix("release-") for file in DATA.glob("release-*/**/run.json")
)
MISREAD = [f"0.5.1/{name}" for name in ("edges", "edges-branch", "host0", "host1")]  # It dropped a row.
SAFE = [
    *(f"0.4.0/{name}" for name in ("static", "clipped", "unused")),
    *(f"0.5.0/{name}" for name in ("static", "brief", "branch", "overfull")),
    *(
        name
        for name in ALL
        if name.startswith(("0.5.1/", "0.6", "0.7")) and name not in ["0.5.1/from-doubtful", *MISREAD]
    ),
]
DOUBTFUL = [name for name in ALL if name not in SAFE]
CONTINUED = json.loads((DATA / "release-0.5.1/continued.json").read_text())
CONTINUED_BY_OWN_RELEASE = {
    name: digests
    for release in ("0.6.0", "0.7.0")
    for name, digests in json.loads((DATA / f"release-{release}/continued.json").read_text()).items()
}


def stored(lab, name, to="run"):
    return shutil.copytree(DATA / f"release-{name}", lab.path / to)


def earlier_model(lab):
    """MODEL as the stored folders hold it, with no synapse type for the relay."""
    shutil.copy(MODEL.with_name("plastic_edges.csv"), lab.path)
    return shutil.copy(DATA / "release-0.5.1/brief/model/given.toml", lab.path / "earlier.toml")


def files_of(folder):
    """But for those that any command leaves."""
    return snapshot(folder, leave_out=("lock", "status"))


def manifest_of(folder):
    return json.loads((folder / "run.json").read_text())
