# Stored format 5: facts in place of inferences

## The problem

Up to 0.5.1 the library worked out four things that it could have written down.

| What | How it was inferred | What that cost |
| --- | --- | --- |
| A branch's first step and origin | By trying which step gave the digest of its files | A branch was locked out once its origin's only disk was lost (bug 454), and ten earlier bugs |
| Whose a file is | By the model's digest | Two runs of one model took each other's files |
| Which segments are the record | By the latest epoch, above a floor in the mark | Unsaved segments were taken seven times; the last was bug 439 |
| An origin's last saved step | By the marks that were left | A branch began one save early (bug 318) |

## The run's name

Every description ends with tagged fields, of which the first two are the run's id and its origin. The part before them is that of
version 4, but for the mark. So the digest keeps its place and its value, and old and new files of one run agree.
An odd tag must be understood and an even one may be skipped. Placements by blocks, a place in a log of changes, or where the
copies lie can each take a tag, and need no new version.

A host that gives no id writes 0, which fits any run. Drawing an id in the library was rejected: after a crash in the very first
start, one disk could keep an id that the others never learned, and would be refused when it came back.

## The list of segments

Three designs were thought through, and the third was built.

1. **One entry for each file.** A run of 60 million spikes a second writes about 15 segments for each second of model time, so a mark would
   list 54,000 files after an hour, and be rewritten at every save. Every merge would need a new mark, from the task that collects the record, while another task writes the
   marks of checkpoints. With `--checkpoint-every never` there would be no mark to wait for.
2. **A segment keeps the epoch that computed its steps,** through all copies and merges. Then one list would serve all disks. But files of different
   epochs could never be merged, so a host with 10,000 calls would have 10,000 files. A fallback also recomputes steps whose later checkpoint the user may bring back, so
   the comparison of digests would have had to stay.
3. **Stretches of steps, each with the one epoch whose files count.** An epoch has one version of each step, so this names the files exactly, but for how they are cut.
   An entry takes 12 bytes, and there is about one for each recovery since the last merge.

The floor of 0.5.1 looked like the third, but let any later epoch count. That was needed because a replaced process in a shared folder
may wake, merge earlier epochs' segments and remove them. Two rules make the list exact instead. A running epoch merges only its own
segments. A recovery merges any, but removes them only after the barrier behind its mark, which a replaced process does not pass.

A recovery still has to use segments that no mark lists: a backup's, an old disk's, or any if the marks are lost. Refusing those would lose data
that 0.5.1 recovers. So they fill gaps only, and the checkpoint's digests must prove them. Where the list is whole, and of the checkpoint's
own epoch, nothing is decoded. 0.5.1 decoded all spikes in most recoveries after the first.

The first version asked all processes three more questions in each recovery. That moved the start of
`LargeRuns.NameThePausedRankSoonAfterTheirOwnPauses`, whose rank was then named after 2.209 s, against a limit of 2.2 s. The three
answers now travel with collectives that were there already, and the test passes. Its margin evidently depends on the phase of the start.

## The samples' digest

It is a sum of one term for each sample, like that of the spikes, and is added up while a portion is in the cache. On a loaded machine it took 3.2 ns a sample. A run that
did little but take 50 million samples on one thread used 1.06 to 1.12 s of user time against 0.88 to 0.97 s in 0.5.1, in five pairs, and simulated for 1.33 to 1.52 s against 1.38 to 1.49 s.
A term with one mixing in place of two took 2.3 ns, which did not seem worth the weaker key.
Counts of earlier versions lack it. A recovery then sums the record's samples once, so that such a run reports the same digest as its reference.
Samples that were saved before that have nothing to be checked against.

## When a branch asks for its step

Each disk writes its mark without hearing from another, but only after all have stored their parts. So if any disk has reported a step, every intact disk has parts of it.
A branch therefore asks if, and only if, some folder has parts of a step beyond all marks that it sees. A mark that says *ended*, or *one disk*, rules that out.

Counting the disks that are present does not help. A snapshot from just before a disk's mark looks like a plain crash, so all disks can be there and the step still be open.
Asking after every crash on several disks would have been simpler, but most crashes are not in the middle of a save, and the manual lets such an origin lose a disk.

## Not done: a checkpoint at every end

If `never` meant "only at the end", summaries, `needs_final_state` and `unsaved_end` could go. But a folder of 0.5.1 that ended with a summary
would then be simulated again from its last checkpoint, perhaps from step 0, by any `resume`; or else the code that reads summaries stays, and little is won.
Users of `never` would also need room for a checkpoint. Version 5 does not stand in the way: it would only stop writing one kind of file.

## In the fault simulation

Two runs of 100,000 seeds gave no wrong spike and lost no saved step. In the second, at commit 7e8e5dc2, seeds 270072 and 290545 failed otherwise:
in outages of 11.5 s and 10.4 s, a rank gave up 0.1 ms and 0.3 s before the 10 s were over. The exchange, which counts that time, had not changed.
Both were mended with [bug 457](bugs/457-step-between-two-cuts.md).

Of the planted bugs, two are new: a recovery that removes segments before its mark, and a mark that does not list a copy. Both are caught.
