# How a checkpoint is committed and found

## The problem

"Saved" must be true after any crash and the loss of any one disk, with no master, and without a round on the
interval's path: an interval can be 20 µs, and an `fsync` takes about a millisecond.

## Commit

1. The ballot of an interval, or the step itself, says "save here". The host's items go into `partN.state.tmp`.
2. In the background: sync, rename, copy to the next site, sync the folders.
3. A barrier: now the checkpoint is whole on disk.
4. One process per folder creates the mark and syncs the folder. A second barrier. Only now is the step reported.
5. Each process removes its files of the third-newest checkpoint.

A checkpoint is valid because all its parts are there and intact, not because a commit record says so. A commit record
would be one more thing to lose, and a run is deterministic, so any whole checkpoint is a right one. The mark only
limits what readers see, gives `status` its step, and lets a recovery say what was lost. The second barrier exists so
that `status` of a dead run never shows less than was reported.

Renaming after the sync looks needless beside checksums. But after a failed `fsync`, Linux may keep the pages in its
cache, marked clean: a resume on the same boot would verify them and call them saved.

The fault simulation found one hole: only newly made ancestors of the run's folder were synced. A process killed between
`mkdir` and the sync left one unsynced for ever, and a later power loss took the whole run. Now every start syncs them all.

| Carrying the acknowledgement | Verdict |
| --- | --- |
| In the ballot's `least`, with the next frames | No messages, but the news stops when the intervals do: the final save and a simulation that waits for the previous checkpoint would need a second mechanism. Not built. |
| Barriers on a channel of their own | Chosen. Two logarithmic rounds per checkpoint, none per interval. |

Measured with `bench_checkpoint` on a busy 32-core machine with ext4: run() costs 53 ns an interval when nothing is due.
Saving every interval took 2 to 6 ms with a small state, before the mark got a sync of its own; five syncs follow each other in it.

## Recovery

| Option | Verdict |
| --- | --- |
| Gather every folder's listing on every process | P² names in a shared folder. Not built. |
| Repair file by file, and load other layouts through a separate path | Three mechanisms, two of them rarely run. Not built. |
| Reduce 16 bytes per part; unless all is in place, write the checkpoint anew in the new epoch | Chosen. |

Rewriting sends each item to its owner of today and then commits as usual, so a lost disk, a damaged copy and a new
layout are one case, and loading always reads one local file. The price is that one lost disk makes all processes write.
With 1 GB of state, a resume in place took 0.2 to 0.5 s, and one with rewriting 2.0 to 2.3 s. With 256 ranks as threads,
each with a folder of its own, the figures were 0.17 s and 0.37 s.

Every file is verified before it is relied on, copies too. Verifying only while loading would be faster, but a damaged
copy would then be found only when it was needed.
