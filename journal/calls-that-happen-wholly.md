# A script's call happens wholly or not at all

## The problem

0.7.1 moved the clock and the events together, in a block that Ctrl-C cannot enter. But a `Simulate` changes more than that. It began the recorders' files before that block
([535](bugs/535-ctrl-c-empties-a-file.md), [622](bugs/622-ctrl-c-leaves-a-file.md)), took streams of noise before it ([623](bugs/623-interrupted-call-changes-noise.md)), and wrote files within it, where an error
left half of the work done ([536](bugs/536-full-disk-loses-samples.md)). Changes also reached the program in another order than the script made them ([534](bugs/534-kept-run-drops-last-changes.md), [624](bugs/624-weight-meets-the-old-wmax.md)).

## The design

A call has one `ExitStack`, named `pending`. The files, the stimuli, the streams and the transcript each enter a context into it. All that can fail for lack of room is done while it is open.
Closing it only moves pointers, and text within a file ([at first it renamed files](bugs/672-open-file-keeps-the-old-trial.md)), and the clock follows in the same uninterrupted block.

Every request that changes the run passes `LiveRun._send_after_edit`, which first sends how the script's model differs from the program's.

## What was weighed

These were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Copy the whole kernel before each call | A closed loop would pay for the size of its network in each call. |
| Create the files only at the call's end | Two jobs without `overwrite_files` would both pass the check, and a missing folder would show only after a long simulation. |
| Let a call count if only a file fails | That file's events would be lost. |
| Send the whole model ahead of each new learned weight | A rate that is set twice would take two streams, so scripts that are right today would get other noise. A loop that sets both kinds of weights would rebuild the synapses in each turn. The program checks learned weights only against their type, so only the types go ahead. |

The program does not compare its log with the transcript beyond the number of each request. If its launcher has ended, another is started and gets the whole transcript.
