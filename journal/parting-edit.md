# A killed script's last changes

## The problem

A script sends most changes only with its next `Simulate`, or at its end. A pool ends its workers by a signal, so a task's last changes never reached its kept run ([bug 534](bugs/534-kept-run-drops-last-changes.md)).

## The design

With `--out`, each call that may change the model works out the edit that a `Simulate` would send, undoes what that took of streams and names, and leaves the text in a temporary file with its step.
When the script is gone, or a signal stops the run, the first rank logs that edit before the log's end, unless the log has gone on to another step or ends with the same text.
No stored format changes. The log is, byte for byte, that of a script which ended well.

## Loops of sets

The edit holds all changes since the last `Simulate`, so a loop of single changes at first took quadratic time ([bug 744](bugs/744-quadratic-loop-of-sets.md)).
Now, after 32 `set`s of nodes in a row, the script forks an understudy, and only sends it each further one. The understudy repeats them, and writes the edit once: when the script does anything else to the model, when it is gone, or when the program asks through a named pipe.
It blocks all signals. If SIGKILL ends it, the script's next change writes the edit itself. If the script is killed before that, the program finds a pipe without a reader, and the run fails.

## What it costs

Without `--out` nothing is written. Seconds on a busy machine, one run each:

| After a `Simulate` | Without `--out` | With it | Before the understudy |
| --- | ---: | ---: | ---: |
| `I_e` of 4,000 neurons, one by one | 0.21 | 0.44 | 12.7 |
| Of 100,000 | 4.4 | 6.9 | |
| The rates of 784 generators, one by one | 0.13 | 1.3 | 16.8 |

The understudy does not help a loop that also sets connections, creates or connects, which stays quadratic: 1,000 static weights took 8.1 s instead of 2.4 s.
Nor does it help a closed loop: 1,000 turns of one rate among 784 and a `Simulate` took 14.7 s instead of 6.6 s.

At first, renaming the file took 1 to 1.5 ms, probably since ext4 then writes it out. Its room is now allocated beforehand.

## What was weighed

These were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| Send each change at once | Each would rebuild the synapses, and a rate that is set twice would take two streams of noise. |
| A handler for SIGTERM | It misses SIGKILL and a cancelled job, whose program stops at the same time. A pool's worker can also miss the signal just before it blocks. |
| Write the file from a thread, a moment after a loop | It would end the cost, but a pool kills its worker within that moment. |
| Only mark the run as incomplete | A closed loop that is killed could then seldom be branched. |
| Append each change to the file | A generator's stream of noise and its name depend on which others change, so an edit is no sum of small ones. |
