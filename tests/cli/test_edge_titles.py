"""Headers whose titles could be taken for more columns than they are."""

import pytest

MODEL = """
[simulation]
duration_ms = 1
[[population]]
name = "E"
size = 9
model = "iaf_psc_exp"
[[projection]]
rule = "from_file"
file = "edges.txt"
"""


def test_an_unknown_title_of_two_words_shifts_no_column_beside_row_names(lab):
    (lab.path / "model.toml").write_text(MODEL)
    (lab.path / "edges.txt").write_text("source target weight delay path length\n1 3 4 5 2 7\n")
    assert "'path length' may be two titles" in lab.call("run", "model.toml", "--out", "run", expect=2).stderr
    (lab.path / "edges.txt").write_text('row source target weight delay "path length"\n1 3 4 5 2 7\n')
    lab.call("run", "model.toml", "--out", "run")
    assert lab.call("weights", "run", "--synapse-type", "static_synapse").stdout.endswith("\n3,4,5,2\n")


@pytest.mark.xfail(reason="bug 35: row numbers that repeat look like a source's", strict=True)
def test_an_unknown_title_of_two_words_shifts_no_column_beside_row_names_that_repeat(lab):
    (lab.path / "model.toml").write_text(MODEL)
    (lab.path / "edges.txt").write_text("source target weight delay path length\n1 3 4 5 2 7\n1 3 6 5 2 7\n")
    if lab.call("run", "model.toml", "--out", "run", expect=None).returncode != 2:
        assert lab.call("weights", "run", "--synapse-type", "static_synapse").stdout.endswith("\n3,6,5,2\n")


def test_an_empty_last_column_shifts_none_beside_the_row_names_of_r(lab):
    (lab.path / "model.toml").write_text(MODEL)
    (lab.path / "edges.txt").write_text('"source","target","weight","delay","note"\n"1",3,4,5,2,""\n')
    lab.call("run", "model.toml", "--out", "run")
    lab.call("resume", "run", "--duration", 2)
    assert lab.call("weights", "run", "--synapse-type", "static_synapse").stdout.endswith("\n3,4,5,2\n")


@pytest.mark.xfail(reason="bug 463: such a header looks like an indented comment", strict=True)
def test_an_empty_title_before_a_bare_mark_shifts_no_column(lab):
    (lab.path / "model.toml").write_text(MODEL)
    rows = "0\t5\t1\t2\t87\t1.5\t\n1\t6\t3\t4\t88\t1.5\t\n0\t7\t7\t8\t89\t1.5\t\n"
    (lab.path / "edges.txt").write_text("\t#\tsource\ttarget\tweight\tdelay\tnote\n" + rows)
    if lab.call("run", "model.toml", "--out", "run", expect=None).returncode != 2:
        built = lab.call("weights", "run", "--synapse-type", "static_synapse").stdout.split()[1:]
        assert built == ["1,2,87,1.5", "3,4,88,1.5", "7,8,89,1.5"]
