"""The manual's example of a branch from a kept step."""

import shlex

from lab import ROOT


def test_its_commands_work_with_a_hundredth_of_the_neurons(lab):
    blocks = (ROOT / "docs/branching.md").read_text().split("```")
    run, *others = next(each for each in blocks if "--keep-every" in each).splitlines()[1:]
    (lab.path / "models").symlink_to(ROOT / "models")
    lab.call(*shlex.split(run)[1:], "--set=population.E.size=80", "--set=population.I.size=20", "--threads=1")
    outputs = [lab.call(*shlex.split(line, comments=True)[1:]).stdout for line in others]
    assert all(step in outputs[0] for step in ("15000", "30000", "45000"))
