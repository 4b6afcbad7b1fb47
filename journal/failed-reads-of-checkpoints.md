# Failed reads of checkpoints and segments

## The problem

Up to 0.7.1, a file that could not be read counted as damaged. That lets one bad disk of several heal by itself. But a network file system fails all reads for a moment, and then
[a run gave up all its steps](bugs/495-read-errors-cost-saved-steps.md).

## The options

| Option | Verdict |
| --- | --- |
| Try the read again | No number of tries outlasts every spell, and a bad sector makes each one slow. |
| Stop at any failure | One bad sector would stop a run that has an intact copy, at every start. |
| A third answer, beside intact and damaged, from each function that reads | About twenty places pass over damage. Each would have to carry it up, and a new one could forget. |
| Note all failures at the `Disk`, and ask before any loss is concluded | **Chosen.** |

`NotingDisk` sees each open, read and listing, so no place can forget. A recovery asks it if it finds less than the marks tell of, and before it removes files on the word of an older checkpoint that it could not read.
`take_in`, `open_checkpoint` and `origin_in` ask it too.

It does not tell whether the failed file is the one that is lacking. So a true loss beside an unrelated bad sector also stops the run, and needs `--accept-lost-steps`. That option covers only the start
of its command: a later spell must not cost a live run its steps.

The first sweep passed on the old code. It ended at the first read whose failure stopped the run early, since it took the reads of that attempt for all that there are.
