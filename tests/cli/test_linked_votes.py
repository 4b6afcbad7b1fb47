"""A link in place of a machine's history."""

from cluster import Cluster
from trees import mend_links


def test_what_a_linked_history_leads_to_is_left_alone(lab):
    cluster = Cluster(lab, 2)
    assert [run.end() for run in [cluster.run(each) for each in cluster.all]] == [0, 0]
    notes = lab.path / "notes"
    notes.write_text("the user's")
    (lab.path / "backup").hardlink_to(notes)
    before = notes.stat().st_mtime_ns
    (history,) = (lab.path / "disk1").glob("generation-*.json")
    history.unlink()
    history.symlink_to(notes)
    refused = cluster.resume(1)
    assert refused.end() == 2
    mend_links(lab, refused.log)
    cluster.finish(at_least=2000)
    assert (notes.read_text(), notes.stat().st_mtime_ns) == ("the user's", before)
