"""--output never takes the place of a run's own file."""

import shutil

import pytest
from small_runs import run

EXPORTS = [("spikes",), ("traces", "--recorder", "W"), ("weights", "--synapse-type", "own"), ("plot",)]


def files_in(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def assert_refused(lab, output, export=("spikes",)):
    assert "a run keeps its own files there" in lab.call(*export, "run", "--output", output, expect=2).stderr


def test_no_file_of_any_run_is_replaced(lab):
    for folder in "run", "other":
        run(lab, folder)
    before = files_in(lab.path)
    for file in (*files_in(lab.path / "run"), *files_in(lab.path / "other")):
        assert_refused(lab, file)
    assert files_in(lab.path) == before


@pytest.mark.parametrize("export", EXPORTS, ids=lambda export: export[0])
def test_no_export_reaches_one_through_links(lab, export):
    for folder in "run", "other":
        run(lab, folder)
    before = files_in(lab.path / "other")
    (lab.path / "inside").symlink_to("other/model")
    (lab.path / "a.svg").symlink_to("b.svg")
    (lab.path / "b.svg").symlink_to("inside/../run.json")
    (lab.path / "c.svg").symlink_to("other/trace.json")  # which is not there yet
    for output in "a.svg", "c.svg", "inside/new.svg":
        assert_refused(lab, output, export)
    assert files_in(lab.path / "other") == before


def test_files_that_a_folder_keeps_behind_links_are_its_own_too(lab):
    run(lab, "run")
    for name in "model", "record":
        shutil.move(lab.path / "run" / name, lab.path / f"linked-{name}")
        (lab.path / "run" / name).symlink_to(f"../linked-{name}")
        for file in files_in(lab.path / f"linked-{name}"):
            assert_refused(lab, file)


def test_other_names_in_a_runs_folder_and_its_names_elsewhere_are_free(lab):
    run(lab, "run")
    (lab.path / "record").mkdir()
    for output in ("run/spikes.txt", "report.json", "record/step1-epoch2.txt") * 2:
        lab.call("spikes", "run", "--output", output)
        assert (lab.path / output).read_text() == lab.call("spikes", "run").stdout
