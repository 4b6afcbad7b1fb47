# Leads of the last tests of 0.5.1

Models that tested the version before its release saw or read these. None was shown to repeat as a broken promise, and nobody has followed them up.

## Clusters and jobs

- A save can be noted in memory and not marked. A resume without one host and with a `--duration` below that save may then be refused with an empty reason.
- Evicted hosts that are taken back give up their votes as new disks do. A crash before they join may block the next resume.
- "Stopped on request before the run started" exits with 3, but prints no line on how to go on.
- `branch --resume` of a finished run on two hosts once gave 0 on one and 3 on the other, under heavy load.
- One crash in MPI's own start, with three ranks on a node, did not recur in 70 tries.
- The `job.sh` of an attempt that was cut off might requeue its healthy successor.

## Folders

- A copy of a linked folder that is made between the user's word and the next command passes if it has the same inode, as on a cloned disk ([bug 448](bugs/448-copy-passes-without-a-note.md)).
- A second mount with other inode numbers, such as sshfs, is probably still refused as a copy. Without times of birth, `cp -al` once got the original refused.
- After an older backup was copied over a later folder, `weights` said "ended without a checkpoint" until the next `resume`.
- A branch that is made while an earlier release's origins are away keeps wrong counts of recorded neurons after they are back.
- `run --resume` accepts a model whose populations have swapped their names, and keeps the old names.
- Two runs that went through earlier releases had the right record, but another `delivery_digest` than the reference.

## Edge files

- Between spaces, a row with both a quoted cell of several words and a ditto mark once joined the next row in silence, as in 0.5.0.
- With tabs, some indented comments that have the header's width are refused, which 0.5.0 skipped.

## Library and scripts

- A host that waits in `exchange()` while its peers have cancelled the interval before waits out the progress timeout. So may one that destroys a cancelled `Exchange` before the next `connect()`.
- A branch from a running origin may reopen segments that the origin has merged away.
- An evicted host 0 whose script catches the error still reads `Rank()` as 0. Other evicted hosts often keep their temporary folder.
- With a shared `--out`, a cut of host 0 at a run's end once made the others exit with "is in use". It did not recur in 27 tries.
- Learned weights below 1e-7 with `mu = 0` were 1e-15 from independently written equations in 2 of 346 models, probably by the cut at 28 `tau_plus`.
