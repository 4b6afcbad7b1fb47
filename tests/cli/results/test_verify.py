"""The reference checks a sample of a run's neurons."""

from lab import MODEL

UNRECORDED = """
[simulation]
duration_ms = 50
[[population]]
name = "a"
size = 10
model = "iaf_psc_exp"
params = { I_e = 500.0 }
record = 9
[[projection]]
source = "a"
target = "a"
rule = "all_to_all"
"""


def test_a_resumed_run_agrees_in_all_its_spikes_and_deliveries(lab):
    lab.call("run", MODEL, "--out", "run", "--processes", 3, "--duration", 30)
    lab.call("resume", "run", "--processes", 2, "--duration", 90)
    report = lab.report()
    whole = f"got {report['synaptic_events']} deliveries and fired {report['spikes']} spikes in 900 steps"
    assert whole in lab.call("verify", "run", "--neurons", 1_000_000).stdout
    samples = [
        lab.call("verify", "run", "--neurons", 9, "--to", 45, "--seed", seed).stdout for seed in (1, 1, 2)
    ]
    assert samples[0] == samples[1] != samples[2]
    assert " 9 neurons" in samples[0]
    assert "in 450 steps" in samples[0]


def test_what_cannot_be_verified_is_refused(lab):
    assert "holds no run" in lab.call("verify", "run", expect=2).stderr
    (lab.path / "model.toml").write_text(UNRECORDED)
    lab.call("run", "model.toml", "--out", "run")
    assert "recorded together with all its sources" in lab.call("verify", "run", expect=2).stderr
    assert "at least 1" in lab.call("verify", "run", "--neurons", 0, expect=2).stderr
    assert "no saved step" in lab.call("verify", "run", "--to", 0, expect=2).stderr
    lab.call("branch", "run", "--out", "branch", "--duration", 60)
    assert "is a branch" in lab.call("verify", "branch", expect=2).stderr
