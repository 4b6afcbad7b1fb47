# Spares, and machines that come back

## The problem

An evicted machine could not rejoin before the next `resume`, so each fault made a long run slower for good, and no machine could wait to take a lost one's place.

## The design

A spare and a returned machine are the same thing: a launcher that the generation lacks. It stays in its start, without terms, and calls the leader.
Once a generation has it, it goes the way of any machine that comes back with an empty or old disk. So no new path touches a file, and the ranks know nothing of spares.

| Question | Answer | What was wrong with the others |
| --- | --- | --- |
| When does a spare join? | In the generation of the eviction | Going on without it first costs a second build, and the model may not fit meanwhile. With two working machines, one disk would be left. |
| When does a machine fill a free place? | Right after a save | At once loses all unsaved steps. A stop with a save would need a third kind of ending in the ranks. With `--checkpoint-every never`, it waits for the next fault. |
| Does a machine that wakes after its eviction return by itself? | No, it exits with 3 | It may hang or be half cut off, and would cost a timeout and two builds each time. |
| Which machines are the spares at a `resume`? | Those with the oldest marks, but never the first, and no holder of the state unless the user raises `--spares` | The last of the list may by now hold the state. The first leads the start, and readers expect the record there. Leaving one holder out for it used up the disk that promise 6 lets a run lose (bug 1720). |
| How does a waiting machine learn of the end? | The first launcher tells it, for half a second at most | Its timeout would hold a shared folder's lock for five minutes. |

Only a launcher that knows which generation ran last may add machines. Otherwise the half that has lost the witness's record would add itself again.

## Scripts

Since 0.10.0, a script's launchers wait and are taken in by the same code. Only [the crew](one-script-many-machines.md) and the log needed new rules.

| Question | Answer | Why |
| --- | --- | --- |
| Which of the machines that a run has ended without stay in the crew? | Those whose launcher has not failed, and ends within 10 s | The run's status lists spares and evicted machines alike. To keep all would cost a script of many runs an eviction in each. |
| What if a machine comes back that the run's list lacks? | It waits for the next run | A start needs its whole list, so the list cannot keep a place for a dead machine. Each machine that the list lacks takes one off `--spares`. |
| How does an evicted machine's command end? | Its launcher has an exit status for that | The command used to stay until the end of the run, and held the port that its successor needs. |
| Which save is the last, after which nobody is taken in? | The one after the script has released the run | The job's duration is only that of the first `Simulate`, so every later save passed for the last. |
| Does a newcomer's log count? | Up to its last `Simulate`, like that of [any disk that has missed a job](bugs/2401-an-old-end-passes-for-another-history.md) | A script that goes on in a later job takes back the log's end. At first a newcomer's log was ignored, which did not help at a start, and left [its checkpoint](bugs/2400-a-spare-keeps-a-taken-back-checkpoint.md). |

## Not built

Shards do not move to the newcomer while the run simulates: a new generation builds the network again on all machines.

## Tests

`story_of_spares` in `tests/simulation/generations` loses and returns drawn machines, and demands that all places are filled in time by one new generation. `tests/cli/evictions/test_spares.py` runs the program, and `tests/python/test_nest_spares.py` scripts.
