# Suspected losses in saving and resuming, and what came of them

A model's reading of 0.4.0 left these leads.

| Lead | Outcome |
| --- | --- |
| A failed write of the mark leaves its checkpoint shown as saved | It repeated: [bug 190](bugs/190-failed-mark-shows-as-saved.md). |
| A checkpoint's folder that is a link is unlinked in a recovery; the clean-up removes any name, also through a link | Both repeated in `Retention.RemovesNoForeignFileAndFollowsNoLink`. Only the run's own names go now, a link stays while it is needed, and only the link goes then. |
| Bases beyond the loaded step stay | A recovery removes them, unless a lost checkpoint may need them. |
| A host's process that is killed in a later `run()` mixes two calls | It hung in `Replacement.InALaterCallEndsAllWithAFault`. See [bug 6](bugs/6-second-run-mixes.md). |
| A `join` in a host's own loop drops waiting deliveries | That is now an error. See [bug 22](bugs/22-save-while-deliveries-wait.md). |
| A reader never compares the parts' digests | See [bug 39](bugs/39-readers-believe-another-model.md). |
| A checkpoint of 0.3.0 as an anchor | `tests/cli/saving/test_replay.py` does that, and it gets its copies. |
| New parents of the run's folder are not synced | By reading, no: every epoch syncs all parents of `record/` before it saves. |
| Two disks that decay between two readings lose saved steps | Not tried. Those are two faults, and more reading would only narrow the time. |

On one disk, a damaged segment took the run back behind both checkpoints: [bug 251](bugs/251-damaged-segment-loses-both-checkpoints.md).

A model's reading of 0.5.0 left these.

| Lead | Outcome |
| --- | --- |
| Flawed parameters two branches back | It repeated: [bug 288](bugs/288-flaw-two-branches-back.md). |
| `cp -a` of a run with linked folders | It repeated: [bug 289](bugs/289-copy-shares-linked-folders.md). |
| `checkpoints/` is a link to a wiped disk | It repeated: [bug 286](bugs/286-link-to-a-wiped-disk.md). |
| `branch` blames a missing checkpoint for a lost mark | It repeated: [bug 290](bugs/290-lost-mark-named-wrongly.md). |
| A host cannot list its `record/` | Tried with a link that leads to itself. That host exits with 3 and names the folder and the reason, as for any disk that cannot be written. The other waits for it until `--timeout`. Once the name is removed, both go on from the last saved step. Left as it is. |
| A sync hangs for good | Tried with rank 0's sync of its part held. Nothing shows as saved. Two processes exit with 3 after `--progress-timeout`, and name that rank. A single process has no peer to time out, and waits for its disk. |
