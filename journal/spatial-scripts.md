# `nest.spatial` in scripts

## The problem

Fourteen of NEST's examples and the mesocircuit stopped at `nest.spatial`. The way round was `from_nest`, which took 52 s for 4.4 million connections,
so the full model was out of reach. Scripts also ask about positions and masks before anything is simulated, and expect NEST's errors at the `Connect`.

## Only the program knows masks

A second geometry in NumPy would answer small questions at once. But whether a neuron on a mask's edge belongs to it depends on the order of the arithmetic,
and two copies would have to agree on that for ever. It was not built. A script writes a model of just the two layers, with parrots in place of
its nodes, and asks the program for positions, bounds and pairs. That also serves layers of devices and `SelectNodesByMask`, which a model file cannot express.
The price is a process for each question.

NumPy only evaluates a `Parameter` at given positions, for `apply`, the plots, the values of neurons, and listed connections.
Even that small copy disagreed once: it lacked the fold of positions under a mask over joined edges, so a script read other weights than were simulated.
Since the mend, both gave equal weights for 493 random pairs of layers and rules.

## What a question costs

Most of it was loading the program's 66 libraries. So the program now stays loaded, and forks for each question, which keeps the commands free of each other's state.
These are milliseconds a call, in loops of 40 over a layer of 900 nodes (100 for `Create`), on four cores of a very busy Zen 5:

| Call | A new process, one run | A fork, two runs | NEST 3.11 |
| --- | ---: | ---: | ---: |
| `Create` | 25 | 9 to 11 | 0.7 |
| `Connect` of one node | 24 | 8 to 10 | 0.1 |
| The same with a weight and a delay by distance | 78 | 30 | 0.1 |
| `SelectNodesByMask` | 56 | 20 to 21 | 0.01 |

Half of the rest is the fork with its command, and a quarter the temporary folder. Loops over single nodes thus stay far slower than NEST's.

`nest.num_connections` counted each random rule by a process of its own, which took about 12 s for 457 rules. It now counts all new ones in one model.

## Small calls stay rules too

Without positions, a `Connect` of up to 20,000 connections may be listed, since that is cheaper than a projection. The first version did the same with positions.
The small mesocircuit has 457 calls, because it repeats each to get multapses. On two cores of a busy Zen 5, in single runs:

| Version | Seconds to connect |
| --- | ---: |
| NEST 3.11 | 5.7 |
| Small calls listed, each by a `run` and a `weights` | 64 |
| All as rules, and the answer for a repeated call remembered | 3.7 |

In a profile of the first version, the lists took 37 s and the questions 12 s.

A weight by distance is delivered as a float32, like a number. A script reads it with all its digits, again like a number, so its output equals NEST's.
Small calls onto `iaf_psc_delta` and `izhikevich` are still listed, since the last bit of a jump can decide a spike.

## Reading part of a large rule

`PlotTargets` of one neuron listed the whole rule, and so was refused above 20 million connections. The hidden command `connections` now draws the chosen targets
and keeps only the chosen sources. Two such queries of a rule of 23 million take 0.55 s together on two cores, and 0.39 s in NEST, which has them stored.
It also replaced the run that every listing needed: for half a million connections, 0.06 to 0.11 s in place of 0.12 to 0.19 s, with equal rows.

## Checks

NEST 3.11's own 238 spatial tests were run on this package, and 229 pass. Seven others expect a class of error that is not raised here, one expects an error
for a single node without an extent, and one expects the count of NEST's own seed to within a third of a standard deviation.
