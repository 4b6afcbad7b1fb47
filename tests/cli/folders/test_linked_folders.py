"""A run's folder may be a link. A link inside it is read, but never written through."""

import shutil
import subprocess

import pytest
from cluster import Cluster
from commands import ends, spikes
from gates import Gates, needs_gates
from lab import MODEL, PROGRAM, ROOT
from seeds import seeds
from trees import mend_links, plant, snapshot

NAMES = ["checkpoints", "record"]
PARTS = [*NAMES, "model", "checkpoints/step*", "checkpoints/step*/part0.state", "record/*.spikes"]
PARTS += ["model/model.toml", "run.json", "run.json.spare", "report.json"]


def move_behind_a_link(path, target):
    path.rename(target)
    path.symlink_to(target)


def weights(lab, folder):
    return lab.call("weights", folder, "--synapse-type", "learning").stdout


def test_the_folder_itself_may_be_a_link(lab):
    (lab.path / "large/lost+found").mkdir(parents=True)
    (lab.path / "run").symlink_to("large")
    lab.call("run", MODEL, "--out", "run", "--audit", "--duration", 50, "--processes", 2)
    lab.finish()


@pytest.mark.parametrize("part", PARTS)
def test_a_folder_with_a_link_is_read_and_goes_on_once_it_is_mended(lab, part):
    lab.call("run", MODEL, "--out", "run", "--audit", "--duration", 50)
    results = spikes(lab, "run"), weights(lab, "run")
    (lab.path / "large").mkdir()
    move_behind_a_link(max((lab.path / "run").glob(part)), lab.path / "large/moved")
    before = [snapshot(lab.path / each) for each in ("large", "run")]
    assert (spikes(lab, "run"), weights(lab, "run"), lab.status()["state"]) == (*results, "finished")
    lab.call("branch", "run", "--out", "next", "--duration", 70)
    lab.check("next")
    lab.call("run", MODEL, "--out", "run", "--resume", expect=2)
    refusal = lab.call("resume", "run", "--duration", 70, expect=2).stderr
    assert [snapshot(lab.path / each) for each in ("large", "run")] == before
    mend_links(lab, refusal)
    lab.finish()
    assert snapshot(lab.path / "large") == before[0]


@pytest.mark.parametrize("name", ["it's a $run; *", "-r"])
def test_the_mending_command_is_right_for_any_name(lab, name):
    lab.call("run", MODEL, "--out", f"./{name}", "--audit", "--duration", 50)
    move_behind_a_link(lab.path / name / "record", lab.path / "large")
    (notes,) = plant(lab.path / name, "record.copy")
    mend_links(lab, lab.call("resume", "--", name, expect=2).stderr)
    lab.call("resume", f"./{name}", "--duration", 70)
    lab.check(f"./{name}")
    assert notes.is_file()


@seeds(6)
def test_a_copy_with_drawn_links_never_changes_its_original(lab, draw):
    options = ("--audit", "--duration", 50, "--checkpoint-every", 20, "--processes", 2)
    lab.call("run", MODEL, "--out", "original", *options)
    original = lab.path / "original"
    shutil.copytree(original, lab.path / "run")
    names = [path.relative_to(original) for path in sorted(original.rglob("*"))]
    for name in sorted(draw.sample(names, draw.randint(1, 8)), reverse=True):  # the inner ones first
        print("links", name)
        subprocess.run(["rm", "-r", lab.path / "run" / name], check=True)
        (lab.path / "run" / name).symlink_to(original / name)
    before = snapshot(original)
    done = lab.call("resume", "run", "--duration", 120, expect=None)
    if done.returncode != 0:
        mend_links(lab, done.stderr)
        lab.call("resume", "run", "--duration", 120)
    assert snapshot(original) == before
    shutil.rmtree(original)
    assert lab.report()["first_step"] == 500
    lab.check()


@pytest.mark.parametrize("name", NAMES)
def test_an_earlier_releases_folder_with_a_link_opens_and_can_be_mended(lab, name):
    run = shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / "run")
    record = spikes(lab, "run")
    move_behind_a_link(run / name, lab.path / "large")
    before = snapshot(lab.path / "large")
    assert spikes(lab, "run") == record
    mend_links(lab, lab.call("resume", "run", "--duration", 150, expect=2).stderr)
    lab.call("resume", "run", "--duration", 150)
    assert spikes(lab, "run").startswith(record) and snapshot(lab.path / "large") == before


@pytest.mark.parametrize("command", ["run", "reference"])
@pytest.mark.parametrize("name", NAMES)
def test_a_new_run_takes_no_link_to_an_empty_folder(lab, name, command):
    for each in ("run", "large"):
        (lab.path / each).mkdir()
    (lab.path / "run" / name).symlink_to(lab.path / "large")
    before = snapshot(lab.path / "run")
    refusal = lab.call(command, MODEL, "--out", "run", expect=2).stderr
    assert snapshot(lab.path / "run") == before
    mend_links(lab, refusal)
    lab.call(command, MODEL, "--out", "run")
    assert not snapshot(lab.path / "large")


@pytest.mark.parametrize("name", NAMES)
def test_a_link_that_appears_while_the_run_goes_on_ends_it(lab, name):
    lab.call("run", MODEL, "--out", "other", "--duration", 10)
    before = snapshot(lab.path / "other")
    run = lab.start_endless(2)
    run.when_saved_again()
    (lab.path / "link").symlink_to(lab.path / "other" / name)
    while not (lab.path / "run" / name).is_symlink():  # The run may make the folder anew in between.
        subprocess.run(["mv", "-T", "--backup=numbered", "link", f"run/{name}"], cwd=lab.path, check=False)
    assert run.end() in (2, 3)
    assert snapshot(lab.path / "other") == before


def test_a_link_that_appears_while_a_machine_waits_for_the_others_ends_it(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    (lab.path / "run/model/model.toml.spare").unlink()  # which the first machine would write anew
    first = cluster.resume(0, "--duration", 210)
    first.when_logged("waiting for")
    move_behind_a_link(lab.path / "run/model", lab.path / "large")
    before = snapshot(lab.path / "large")
    cluster.resume(1, "--duration", 210)
    assert first.end() == 3 and "has become a link" in first.log
    assert snapshot(lab.path / "large") == before


@pytest.mark.parametrize("name", NAMES)
def test_a_link_to_a_wiped_disk_says_how_to_go_on(lab, name):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    shutil.rmtree(lab.path / "disk1" / name)
    (lab.path / "disk1" / name).symlink_to(lab.path / "wiped")
    refused = cluster.resume(1, "--duration", 210, "--timeout", 5)
    assert refused.end() == 2 and "wiped, which is missing" in refused.log
    (lab.path / "disk1" / name).unlink()
    cluster.finish()


def test_a_record_on_a_disk_that_is_not_mounted_is_not_read_as_empty(lab):
    lab.call("run", MODEL, "--out", "run")
    move_behind_a_link(lab.path / "run/record", lab.path / "large")
    (lab.path / "run/report.json").unlink()  # as after a kill
    (lab.path / "large").rename(lab.path / "away")
    assert "large, which is missing" in lab.call("spikes", "run", expect=2).stderr


@pytest.mark.parametrize("place, status", [("run/record", 2), ("run", 0)])
def test_only_the_whole_folder_may_be_a_mount(lab, place, status):
    lab.call("run", MODEL, "--out", "run")
    script = f'mount --bind {place} {place}; touch mounted; "$@"'
    private = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]
    words = [*private, PROGRAM, "resume", "run", "--duration", "210"]
    done = subprocess.run(words, cwd=lab.path, capture_output=True, text=True, timeout=600, check=False)
    if not (lab.path / "mounted").exists():
        pytest.skip("mount namespaces are not allowed")
    assert (done.returncode, "is a mount" in done.stderr) == (status, status == 2)


def test_a_copy_with_a_damaged_run_json_never_writes_into_its_originals_files(lab):
    cluster = Cluster(lab, 2)
    runs = [cluster.run(each, "--processes", 2, "--threads", 1, "--duration", 20) for each in cluster.all]
    assert ends(runs) == [0, 0]
    move_behind_a_link(lab.path / "disk1/checkpoints", lab.path / "large")
    for each in cluster.all:
        shutil.copytree(lab.path / cluster.folders[each], lab.path / f"copy{each}", symlinks=True)
        cluster.folders[each] = f"copy{each}"
    (lab.path / "copy1/run.json").write_text("x\n")
    before = snapshot(lab.path / "large")
    first, refused = (cluster.resume(each, "--duration", 40) for each in cluster.all)
    assert refused.end() == 2
    mend_links(lab, refused.log)
    assert ends([first, cluster.resume(1, "--duration", 40)]) == [0, 0]
    assert lab.report("copy0")["first_step"] == 200 and snapshot(lab.path / "large") == before


@needs_gates
def test_a_link_that_appears_while_a_folder_is_made_leaves_nothing_behind(lab, monkeypatch):
    (lab.path / "other").mkdir()
    gates = Gates(lab, monkeypatch)
    run = lab.start_endless(1)
    with gates.closed("mkdir", "checkpoints/step") as when_reached:
        when_reached()
        (lab.path / "run/checkpoints").rename(lab.path / "moved")
        (lab.path / "run/checkpoints").symlink_to(lab.path / "other")
    assert run.end() in (2, 3)
    assert not any((lab.path / "other").iterdir())
