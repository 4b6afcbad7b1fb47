# A script gets NEST's result or a refusal

## The problem

Five scripts showed that 0.5.1 could part from NEST in silence, or end in a bare `TypeError`: a list of weights that was set by position, `normal(0.7, 0)`,
`allow_multapses=False` with `pairwise_poisson`, `GetStatus(output="json")`, and `from_nest` under NEST 3.11. A published model caught a refusal, ran without its
generator and exited with 0. Each stood for a kind, so mending the five would have left their siblings.

## How the siblings were found

A generated list of 5,294 single calls ran under NEST 3.10, NEST 3.11 and `spikemux.nest`, each in a fresh process. It crossed every key that NEST reports for our
neurons, devices, synapses and the kernel with up to 15 odd values, and did the like for rules, indices, containers, `Parameter`s and output formats.

| Calls | 0.5.1 | After |
| --- | ---: | ---: |
| Ended in a raw error of Python's | 437 | 4, where NEST raises a `TypeError` too |
| Were accepted, although both versions of NEST raise | 693 | 261 |
| Gave another value than either version | 94 | 47 |

Nearly all of the 261 are values that NEST rejects for their type alone and that have one meaning, such as a NumPy bool or an array without dimensions. They stay.
The 47 are the last digits of a `V_m`, which NEST stores relative to `E_L`, generators of keys that NEST uses up too early, how an infinite `V_min` or a collection prints, and
lists such as `node_models`. The list also showed wrong networks that nobody had reported:

- `neurons[:0]` is all neurons in NEST, and was none here.
- NEST takes a pandas column's values by their labels, and we took them by position.
- NEST ignores `allow_autapses=False` for arrays of ids, and we heeded it.
- `nest.math.min(normal(5, 0.1), 0.7)` has one value too, and missed a threshold of 0.7. So did the 58% of `nest.math.max(normal(0.5, 1), 0.7)` that lie on the bound.

`tests/data/pynest/calls.txt` keeps about 450 of the calls, with NEST's outcomes.

## The design

**One boundary.** Every public function and method is wrapped. An error that passes to the script is one of three things: a mistake that NEST rejects too, a refusal,
which is noted, or an unforeseen error of Python's, which becomes a refusal. Noting refusals where they are made was the first idea, but the package makes some that it never raises.
To tell a mistake from a refusal, `nest_rules/names.py` lists the names that NEST has. PyNN needs that: it catches the errors of `nest.Install`, of `nest.ll_api.sr` and of
setting `I_syn_ex`, and NEST raises all three.

**One conversion.** The values of nodes, synapses, rules and the kernel take the type of their default, or are refused. Before, `bool("False")` and `int(1.5)` went through.
The first version refused `True` as a number, which NEST takes; the list of calls showed it.

**One value is a number.** A `Parameter` knows whether it varies. If it does not, its own formula gives the number, so the digits are NEST's. A weight that varies but piles up on
a value which float32 lacks is listed, if it goes onto `iaf_psc_delta`. A model file's `std = 0` still rounds, as its manual says, since model files keep their records.

**Positions.** Each order that a NEST may give is a ranking of the collection, with ties. A border between two positions is firm if every ranking respects it, and values may differ
only across firm borders. An earlier refusal [had failed](bugs/366-order-of-connections.md) for want of a way out; now reading the collection is one, and an option another.
Of 700 drawn scripts, with devices, threads, filters and several synapse models, 554 were accepted, and each built the network of both versions. Of the 146 refused, 81 differed between
the two installed versions. The other 65 agreed in that one run of two builds with Boost; the rule also allows for other builds and for racing threads.

## Two costly readings

`get()` without keys started the program to learn a drawn `V_m`, about 70 ms for each population, although the multi-area models want only `global_id`. Drawing in NumPy would have changed
the seeds' meaning, and a copy of the program's draws in Python would be the same logic twice. So the dict fetches that value when it is looked at.

The engine does not count unrecorded spikes. `local_spike_counter` therefore comes from the record, and if that lacks some neurons, the last stage is repeated with all recorded.

## On the real models

Both ran with their NEST calls unchanged, beside NEST 3.11, on three cores of a busy machine. Trust only the large factors among the times.

| Model | spikemux | NEST 3.11 |
| --- | --- | --- |
| Macaque multi-area model at 1% (41,174 neurons, 2 s), without the mean-field step: mean rate after 500 ms, four seeds | 12.05, 11.94, 12.29, 12.21 Hz | 12.67, 12.17, 12.23, 12.41 Hz |
| Its `Simulate` | 4.1 to 5.0 s | 38 to 107 s |
| PyNN's `VAbenchmarks.py CUBA` with `spike_precision="on_grid"`: the two rates | 5.93344 and 5.74125 Hz | The same |
| Its simulation, on one thread | 2.7 s | 0.7 s |

The 254 populations' mean rates correlate at 0.992 between the two, and at 0.984 between two pairs of NEST's seeds. PyNN makes a `Connect` for each target, which probably
explains why it is slower here. The 18 examples of NEST 3.11 that ran before still end with status 0.
