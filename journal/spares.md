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

## Not built

Shards do not move to the newcomer while the run simulates: a new generation builds the network again on all machines. A script's crew has its own list of members, and has neither spares nor returns.

## Tests

`story_of_spares` in `tests/simulation/generations` loses and returns drawn machines, and demands that all places are filled in time by one new generation. `tests/cli/evictions/test_spares.py` runs the program.
