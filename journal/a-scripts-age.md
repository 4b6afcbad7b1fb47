# A recovery that hardly grows with a script's age

**Problem.** A killed rank cost a closed loop a third of all its time so far ([bug 2621](bugs/2621-a-scripts-recovery-grows-with-its-age.md)). After 754 calls that each set 40,000 currents, the new rank took 25 s of CPU, and read and wrote 6.4 GB for a log of 0.58 GB.
There were two causes: it parsed and applied every edit again, and it checked, wrote and sent every log anew. Only the chosen options were built.

## The edited model

| Option | Against |
| --- | --- |
| Store the `Model` as bytes in the checkpoint | It has expressions, layers, NESTML models and surveys of edge files. Each would need a second reader and writer, in a format that must open for good. |
| Store the text that `branch` makes of the log | It has no dormant projections, and to load it reads all edge files again. The first rank would keep the whole first text parsed. |
| Note which entries still matter, and apply only those | An edit names sections by their positions, so none can be left out. Single values never replace a whole entry. |
| Combine the edits into one, in a file beside the log (chosen) | The first rank keeps the parsed sections that still count. An edit that adds or removes connections stays whole, as it stays in the model. |

`CombinedEdits` notes for each section of the model which edit it came from. That moves parsed tables and copies none, so a call costs no more. Single values and weights are taken from the model itself.
The result is an ordinary edit, so the same code reads it. It carries the digest of the model that it must give, and a rank that gets another drops the summary and takes an earlier one, or the log.

So a summary is only a cache. It is no part of a checkpoint, needs no copies or sync, and counts only for the release that wrote it. No stored format changed, and runs of earlier releases go on.
Without its first machine's disk, a run applies the whole log once.

A summary is written at a save if the log has grown by four times its size. To write one takes about as long as to parse as much, so that costs the first rank at most a quarter of its parsing, and a recovery parses at most five summaries' worth before its checkpoint.

## The logs

| Option | Against |
| --- | --- |
| Cut each log into numbered files, and never touch a full one again | Every reader, `gather`, the conversions and `reference --changes` take one file. Users copy that file too. |
| Keep the synced length in the launcher's memory | A further machine that restarts would get the whole log again. |
| Trust any synced beginning | A later job would no longer find and mend old damage before it adds days of work to it. |
| A seal beside the file, which counts only while the first machine's command lives, and spares any look at the sealed part | Damage outlasted a recovery, and one lost disk then ended the script: [bug 2950](bugs/2950-damage-to-a-sealed-log-outlasts-a-recovery.md). |
| Such a seal, but each recovery checks the sealed part (chosen) | It reads every log once. |

Each epoch used to write every copy anew, since after a failed sync the bytes may be in memory only. That holds only for what follows the last good sync, so that part is now written again in place.

**A wrong guess.** Files below 64 KiB got no seal. A loop without spikes then had unsealed answers, whose check reads the whole log: 206 MB in place of 35. The log's size now counts for them too.

## Numbers

A killed rank cost that loop 0.26 s after 754 calls, where 0.11.0 took 26.6 s. That was without the check of the sealed parts, whose cost is in [bug 2930](bugs/2930-a-restarted-program-reads-all-answers.md).

## How it was tested

Besides `tests/python/test_nest_old_loops.py`, a build sealed and summarised at every save, and restored each summary at once beside the live model. It ran 27 of the scripts' test files, and all of about 900 summaries gave the same digest.
Six tests failed in it, all because a pattern for the logs or the model's files also matched the new ones. So those have other names, and lie outside `model/`.

## What is left

A program that starts anew trusts no seal, which is [bug 2930](bugs/2930-a-restarted-program-reads-all-answers.md). A later job runs the script from its first line anyway.
