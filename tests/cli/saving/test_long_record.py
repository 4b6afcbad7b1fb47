"""A record that is large enough to be spread over the disks."""

import resource
import shutil

import pytest
from cluster import Cluster
from lab import SANITIZED

# 40 million spikes, of a byte each.
MODEL = """[simulation]
duration_ms = 1600
step_ms = 1.0
[[population]]
name = "E"
size = 50000
model = "iaf_psc_delta"
params = { t_ref = 1.0, I_e = 10000.0 }
[[projection]]
source = 1
target = 2
rule = "one_to_one"
delay = 10.0
"""


@pytest.mark.parametrize("saves", ["auto", "never"])
def test_the_first_disk_gets_a_spread_record_back_and_a_damaged_copy_is_mended(lab, saves):
    (lab.path / "busy.toml").write_text(MODEL)
    cluster = Cluster(lab, 5)  # Of four, each would hold all stripes.
    options = ("--threads", 1, "--checkpoint-every", saves)
    runs = [cluster.run(each, *options, model="busy.toml") for each in cluster.all]
    assert [run.end() for run in runs] == [0] * 5
    digest = lab.report()["record_digest"]
    spikes = lab.call("spikes", "run", "--neurons", 77).stdout
    assert spikes.count("\n") == 800
    segments = [sorted((lab.path / folder).glob("record/*.spikes")) for folder in cluster.folders]
    sizes = [sum(file.stat().st_size for file in files) for files in segments]
    assert min(sizes) > 0
    assert 2.1 * sizes[0] < sum(sizes[1:]) < 3 * sizes[0]  # two copies of the head, and three of the rest
    # Where the segments end depends on the saves' timing, so one more disk may happen to get them all.
    for folder, size in zip(cluster.folders[1:], sizes[1:], strict=True):
        done = lab.call("spikes", folder, "--neurons", 77, expect=None)
        if done.returncode == 0:
            assert (size, done.stdout) == (sizes[0], spikes)
        else:
            assert done.returncode == 2 and "--host-index 0" in done.stderr

    with segments[2][0].open("r+b") as file:
        file.seek(100)
        file.write(b"rotten")
    shutil.rmtree(lab.path / "run")
    cluster.resume_until(1600)
    assert not segments[2][0].exists()
    assert (lab.report()["first_step"], lab.report()["record_digest"]) == (1600, digest)
    assert lab.call("spikes", "run", "--neurons", 77).stdout == spikes


@pytest.mark.skipif(SANITIZED, reason="a sanitizer needs the address space")
@pytest.mark.parametrize("limit", [(resource.RLIMIT_AS, 200 << 20), (resource.RLIMIT_STACK, 1 << 45)])
def test_readers_do_without_threads_that_they_cannot_have(lab, limit):
    kind, size = limit
    if resource.getrlimit(kind)[1] != resource.RLIM_INFINITY:
        pytest.skip("the limit is already set")
    (lab.path / "busy.toml").write_text(MODEL)
    lab.call("run", "busy.toml", "--out", "run", "--duration", 200, "--threads", 1)
    limited = {"preexec_fn": lambda: resource.setrlimit(kind, (size, size))}
    assert lab.call("spikes", "run", "--neurons", 77, **limited).stdout.count("\n") == 100
    assert "5000000 spikes" in lab.call("compare", "run", "run", **limited).stdout


@pytest.mark.skipif(SANITIZED, reason="a sanitizer needs the address space")
def test_statistics_need_no_address_space_for_each_core(lab):
    if resource.getrlimit(resource.RLIMIT_AS)[1] != resource.RLIM_INFINITY:
        pytest.skip("the limit is already set")
    (lab.path / "busy.toml").write_text(MODEL)
    lab.call("run", "busy.toml", "--out", "run", "--duration", 1000, "--threads", 1)
    limited = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30))}
    assert lab.call("stats", "run", **limited).stdout == lab.call("stats", "run").stdout
