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


@pytest.mark.xfail(reason="bug 35: the title's second word makes up for the row names", strict=True)
def test_an_unknown_title_of_two_words_shifts_no_column_beside_row_names(lab):
    (lab.path / "model.toml").write_text(MODEL)
    (lab.path / "edges.txt").write_text("source target weight delay path length\n1 3 4 5 2 7\n")
    if lab.call("run", "model.toml", "--out", "run", expect=None).returncode != 2:
        assert lab.call("weights", "run", "--synapse-type", "static_synapse").stdout.endswith("\n3,4,5,2\n")
