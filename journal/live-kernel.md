# A program that lives between a script's calls

**Problem.** After any change, a `Simulate` started the program, built the network and branched through the disk. A closed loop of 2 ms calls on 4,000 neurons took 0.21 s a
call, where NEST takes a few milliseconds. Reading 20 neurons' learned weights listed the whole projection, and setting some was refused. Running ahead
[helped only loops without a change](pynest-scripts.md#many-short-simulates).

**Choice.** A run is its first model and a log of entries: advance, edit, set weights. The first rank takes the next entry from the log if there is one, and otherwise from the
script. So a live call, a recovery and a `resume` are one path of code, and the reference reads the same log. The other ranks only get entries from the first.
They do not need the script, so [other machines serve](one-script-many-machines.md) in the same way.

Unless a table says otherwise, only the chosen option was built.

## Where the run waits

| Option | Against |
| --- | --- |
| An extension module | The launcher forks and restarts ranks, and one wheel serves every Python. |
| Split `run()` into open, advance, save and close | Recovery is a loop around the whole of `run()`, and each caller would have to repeat it. A checkpoint could fall between two calls, and would have to hold spikes that have not passed. |
| Wait inside `Simulation::advance` (chosen) | The library needs one more question, `last_step()`. |

The run's interval is a multiple of NEST's slice, and a call always ends with its last slice held. So the script is only ever heard *inside* an interval, and checkpoints
lie between intervals. The stored format did not change. The background tasks go on saving while the run waits. Idle ranks meet ten times a second, which shows them a lost
rank and keeps the progress timeout away.

## NEST's timing

NEST passes a slice's spikes through their synapses when the next slice begins, and so after the script's changes.

| Option | Against |
| --- | --- |
| Repeat the last slice when a change needs it, as before | Learned weights cannot be taken back without a checkpoint. |
| Stop the run a slice early, and show the script a copy that goes on | It copies all state and pending sums in each call. |
| Exchange the spikes, and leave them undelivered | Several calls can end within one slice, and only one exchange can be open. |
| Update the neurons, and keep the spikes on their own rank (chosen) | One more exchange in each call. |

This also ended a special case. A branch needs `tau_minus_at_spikes`, since a new `tau_minus` acts on the held spikes' reading of a trace, but not on the traces that those steps
have added. With held spikes that follows by itself. A source's own trace must wait with them, though, or a new `tau_plus` would miss it.

A multimeter's new window reaches back into the held slice too. So in those steps all multimeters sample whatever their window. The script judges by the
window that NEST would use, and the record keeps what the window of that time let through.

## The log and the checkpoints

The plan was a field in each checkpoint that names its place in the log. It proved needless: the log only grows, so the step names the place, which is the first advance
that passes it. The log is synced only before a checkpoint. An entry that is merely written outlives a killed rank, and after a power loss no script is left that has seen its effect.

A recovery cannot compute the events before its checkpoint, so those are sent to the script first. Each request says which events the script has and how many entries it knows of, so
it can be repeated. Each epoch has a new socket, so no half message outlives a rank.

Such a run has no brief checkpoints, since a replay knows only one set of parameters and no weights that were set. That costs large learning runs saving time, within the usual budget.

Whatever takes the program away from the script's clock has one remedy: start another, and send it the same requests. That replaced the repeated stages, and the claims that kept
runs for forked workers. It is dearer than before after a Ctrl-C late in a script with many changes, since it begins at step 0.

## Weights

Learned weights are doubles in rows by source. For few targets, the wiring is drawn for just those, and tells which rows to read. Setting them needs no gain any more, so they are exactly
the script's. The old factor could miss their last digits, and within the first slice it rounded them to float32.

A static weight may have no bits at all in its record, and the grid of the sums follows the weights. So a change of those builds the synapses again, from state in memory.
There were three ways to set only some of them.

| Option | Against |
| --- | --- |
| Start anew with those synapses as learning ones whose `lambda` is 0 | The past is simulated again on another grid, so it could differ from what the script has seen. Each synapse takes eight more bytes. |
| Leave cut synapses out of the wiring | No bound changes, but it can only give 0, and the exports would lack them. |
| A list of exceptions inside the projection's gain (chosen) | The bounds, the grid, the record's format and the wiring must all know of it. |

The log, branches and spikes in flight already follow the gain, so they needed nothing. An exception names sources and targets, so a lesion lists no connection.

## New neurons and connections

[rewiring](rewiring.md) has replaced this section.

`Create` and `Connect` of neurons stay refused after a `Simulate`, since NEST has no single result there. Four parrots were given one connection, from the second to the third, and a call
ended with a spike of the second still held. After a `Connect` from the first to the fourth, NEST 3.11 delivered that spike to the third, and NEST 3.10 to the fourth.

A part of it would be cheap: start anew with the final network, and give later static connections a gain of 0 until their time. But each addition would then repeat the whole past, and later
neurons and plastic synapses would need their state reset. Doing it in place needs a placement that changes within an epoch. Neither was built.

## What the random scripts found

Seeded scripts ran against NEST 3.11, against the reference, against 0.6.0, and with ranks killed between and within calls. The kills found two faults, both in a rank that
survived. It delivered what a failed exchange had left before it took back its edits. And going back to step 0, it kept the initial potentials of the edited model.

Two threads of a script that read at the same time mixed up their answers on the socket. A script's calls now take turns, as they do in NEST.

## Times

[The performance page](../docs/performance.md#pynest-scripts) has the loops beside NEST. Beside 0.6.0, in three turns on 32 shared vCPUs, the closed loop took these milliseconds a call:

| Network | 0.6.0 | Now |
| --- | ---: | ---: |
| 4,000 neurons, calls of 2 ms, three cores | 121 (104–135) | 1.6 (1.4–2.0) |
| 100,000 neurons × 1,000, calls of 10 ms, 32 cores | 575 (519–686) | 22 (12–57) |

The aim for the second was 10. A loop without changes took 17 (11–52) there, and the slowest run's vCPUs waited 118 s for real ones. On three cores of a Zen 5, one run took
19.6 ms a call, against 18.1 for the same time within one long `Simulate`. So the calls cost about 1.5 ms, and the rest is the simulation on 32 threads, which was not looked into.

## Making calls cheaper

These are milliseconds a call on a busy Zen 5. The first three rows are medians of three turns, on 4,000 neurons in calls of 2 ms; NEST's are from another series.

| Change | Loop | Before | After | NEST 3.11 |
| --- | --- | ---: | ---: | ---: |
| An edit names single neurons, and no longer repeats their population. | One neuron's `V_m` and `I_e` | 8.7 | 1.6 | 4.2 |
| A generator's connections are described once, and an edit has its new values in columns. | New rates for 784 generators | 154 | 23 | 9.1 |
| The same | One rate among those | 11 | 5.6 | 5.2 |
| Spikes are matched by a table, and ordered only when they are read. | Python's part in the spikes of 100,000 neurons in 10 ms | 2.2 | 0.4 | |
| The run's interval is a common multiple of the slice and the shortest delay. | 20,000 neurons, calls of 10 ms, two cores, two runs | 7.2, 7.4 | 6.0, 6.0 | |

The last was a surprise. A `spike_recorder`'s default delay of 1 ms sets NEST's slice, so a network with delays from 1.5 ms made an exchange every millisecond.

Hundreds of new rates remain slower than in NEST. Each generator still gets a section of its own, which costs about 14 µs in Python and 8 in the program. A stimulus with a rate for each
target would mend that, but would change the scripts' noise.

The short edits first had two wrong results. Python took `record = true` for equal to `record = 1`, which a comparison of random scripts with the long form showed. And a single neuron's new
potential was written among the model's initial values, so a later reset of all gave it that potential again. Only other random scripts, compared with NEST, showed that.

On a quiet Zen 3 of 32 vCPUs, the closed loop of 100,000 neurons took 12.5 ms (11.6–15.9) before the last two changes. In further runs it took 11.9 ms with 32 threads, and 10.3 with 30, which leave
the script a core. With the spikes' table it took 10.5 ms with the default threads, in one run.

In 0.7.1 it took 5.5 ms (5.5–6.3) there, which is real time. [every-feature.md](every-feature.md#in-071) has the later mends.
