"""The trace that shows who waited for whom."""

import json
from collections import Counter

from lab import MODEL


def test_a_trace_has_every_rank_and_both_ends_of_every_frame(lab):
    lab.call("run", MODEL, "--out", "run", "--processes", 3, "--threads", 2, "--audit", "--trace", 5)
    lab.check()
    events = json.loads((lab.path / "run/trace.json").read_text())
    slices = [event for event in events if event["ph"] == "X"]
    assert all(event["ts"] >= 0 and event["dur"] >= 0 for event in slices)
    steps = {event["args"]["step"] for event in slices}
    assert len(steps) == 5 and max(steps) == lab.report()["last_step"]
    for rank in range(3):
        names = Counter(event["name"] for event in slices if event["pid"] == rank + 1)
        assert names["compute"] >= 4 and names["deliver"] >= 4
        for peer in {0, 1, 2} - {rank}:
            assert names[f"to rank {peer}"] == names[f"from rank {peer}"] == 5
    starts, ends = ([event["id"] for event in events if event["ph"] == end] for end in "sf")
    assert len(set(starts)) == 5 * 3 * 2 and sorted(starts) == sorted(ends)

    def bound_slice(end):
        """As Perfetto binds an arrow: to the innermost slice around it."""
        track = [each for each in slices if each["tid"] == end["tid"]]
        around = [each for each in track if each["ts"] <= end["ts"] < each["ts"] + each["dur"]]
        return max(around, key=lambda each: each["ts"])

    starts, ends = ({event["id"]: event for event in events if event["ph"] == end} for end in "sf")
    for frame, start in starts.items():  # Perfetto drops or turns an arrow unless both hold.
        assert start["ts"] < ends[frame]["ts"]
        assert bound_slice(start)["ts"] < bound_slice(ends[frame])["ts"]
