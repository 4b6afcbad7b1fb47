# A killed script's last changes

## The problem

A script sends most changes only with its next `Simulate`, or at its end. A pool ends its workers by a signal, so a task's last changes never reached its kept run ([bug 534](bugs/534-kept-run-drops-last-changes.md)).

## The design

With `--out`, each call that may change the model works out the edit that a `Simulate` would send, undoes what that took of streams and names, and leaves the text in the run's folder, as `unsent-changes-STEP`.
When the script is gone, or a signal stops the run, the first rank logs that edit before the log's end, unless the log has gone on to another step or ends with the same text.
After a SIGKILL of the whole job, `resume` does that. The log is, byte for byte, that of a script which ended well.

## Loops of sets

The edit holds all changes since the last `Simulate`, so a loop of single changes at first took quadratic time ([bug 744](bugs/744-quadratic-loop-of-sets.md)).
Now only the first 100 changes after a `Simulate` work it out. The next one empties the file, and the others cost nothing. The next `Simulate`, or any orderly end, sends them all.
Setting learned weights starts the count anew, since those are sent at once.
A count was chosen over a share of the elapsed time, so that what a killed script leaves does not depend on the machine's load.

The file is also emptied if the model is faulty for the moment, or if the text finds no room. While a file of the log's last step is not in the log, which includes an edit that the program has refused, `resume` and `branch` refuse to go beyond that step.
If not even an empty file can be made, the script says so and goes on.

## Patches

A `set` of some neurons' numbers is a sum of small edits after all: `[[values]]` and `[[state]]` act in their order, and draw nothing. So such a call appends its own sections to the file, with their own checksum, and is not counted.
A loop of any length then loses nothing, and [40 `set`s in a turn](cheap-calls.md) take 6 ms in place of 95. A killed script's log has the same effect as that of one that ended well, but no longer the same bytes.

A file of patches alone may act twice, so a `Simulate` need not replace it by the text that it sends. A first text of at most one page is written without a draft, since a rename and the removal of an allocated file took 0.6 ms.
Earlier releases take a file with patches for a damaged one, and so refuse to go on.

## What counts as a change

At first every call counted, so a loop that only cleared recorders [marked a whole run](bugs/852-clearing-recorders-marks-a-run.md). Now a call gives its *footprint*: the part of the model that it can reach, such as the given parameters of its own nodes.
If that is the same before and after, nothing is worked out or counted. A call without a footprint counts, so an oversight refuses a whole run, and never passes an incomplete one.
`Connect`, a `set` of connections, and a `set` of a neuron's state or lists have none. Changes that cancel each other count too.

To count only the calls that alter the edit's text was weighed. It needs the edit after each idle call, which is the quadratic time again.

## Who knows of it

The file is the last part of the log, and goes wherever the log's end goes ([bug 850](bugs/850-only-the-first-disk-knows-of-lost-changes.md)): to the first rank in a resume, out of a gathered folder, and to every machine before the entry that ends the log.
So no disk has a finished log without the sign of what it lacks. A job that is killed outright and also loses its first disk goes on from its last save, and loses these changes like all others since that save.

A new kind of entry in the log would have been copied for free. But 0.8.0 tells users to remove the file, and its folders have only the file.

Whoever needs the model after the last `Simulate` calls `require_parting_edit`, and the readers of the record and of learned weights only mention the lack ([bug 851](bugs/851-weights-ignores-lost-changes.md)).

## What failed

For a while, a forked copy of the script, the understudy, repeated each `set` of a long loop and wrote the edit once. It never learned of a `Create`, and [hung the script](bugs/790-understudy-hangs.md).
Its death [went unnoticed](bugs/792-lost-last-changes-untold.md), and a closed loop [forked in every turn](bugs/799-fork-in-every-turn.md). It was deleted before any release.

## What it costs

Without `--out` nothing is written. Seconds on a busy machine, one run each:

| After a `Simulate` | Without `--out` | With it | If every change works out the edit |
| --- | ---: | ---: | ---: |
| `I_e` of 4,000 neurons, one by one | 0.17 | 0.58 | 12.7 |
| The rates of 784 generators, one by one | 0.14 | 0.80 | 16.8 |

The limit does not help a closed loop with few changes in a turn: 100 turns of 40 `set`s and a `Simulate` took 11.8 s instead of 0.3 s.

A script that a signal ends after more than 100 changes must be run again before its run can go on with them.

At first, renaming the file took 1 to 1.5 ms, probably since ext4 then writes it out. Its room is now allocated beforehand.

## What was weighed

These were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Send each change at once | Each would rebuild the synapses, and a rate that is set twice would take two streams of noise. |
| A handler for SIGTERM | It misses SIGKILL and a cancelled job, whose program stops at the same time. A pool's worker can also miss the signal just before it blocks. |
| Write the file from a thread, a moment after a loop | It would end the cost, but a pool kills its worker within that moment. |
| Mark the run as incomplete from the first change on | A closed loop that is killed could then seldom be branched. |
| Append each change to the file | A generator's stream of noise and its name depend on which others change, so an edit is no sum of small ones. |
