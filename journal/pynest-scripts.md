# Running PyNEST scripts

**Problem.** The users' model is a PyNEST script. `from_nest` needs NEST to build it, and copies each edge at 15 µs: over an hour for the
microcircuit, and never for 44 billion synapses.

**Choice.** A stand-in for the `nest` module notes each call, and describes the whole as a model file at `Simulate`. The program keeps
all checks of values, and a comment in each section leads its messages back to the script's line. `hpc_benchmark.py` with 4M neurons
gives 2.3 kB in 0.6 to 0.8 s and 95 MB. Ids are arrays of 32 bits: ranges would need no memory, but every slice and sum would have two forms.

## Slices and sums

| Option | Against |
| --- | --- |
| Split populations at every slice's ends | `fixed_indegree` from a sum cannot be split without changing its distribution. Names would depend on sizes, which breaks `--rates-from`. |
| List the edges | No use at size. |
| Let a projection take any consecutive ids (chosen) | One more form in the model file. The engine needed no change, since edge files already gave it such ranges. |

Only the last two were built. Lists remain for what no rule says. A wrong guess was that a rule is always better than a list: the Sudoku example's
scattered targets became thousands of projections of a few connections each. Its 10 s took 262 s. With lists for such cases, and JSON in place of our TOML
writer to compare two models, they take 41 s. Both were changed at once, and the machine's load differed.

## A further Simulate

On one machine, [a live kernel](live-kernel.md) has replaced what this section and the next describe. The stages remain for several machines; the running ahead is gone.

Unless [a run has gone ahead](#many-short-simulates), each one is a run, a resume or a branch, so it builds the network again. That is 1.3 s of `hpc_benchmark.py`'s 5.9 s on four threads. Waiting until a
result is read would merge calls, but a script reads its `ascii` files without telling us, and would print false times. Keeping the program alive
between calls was not built.

Three things differ between a branch and NEST's `set`. Random scripts without random draws, run under both and compared line by line, checked all three.

- **Generators.** A branch treats a stimulus as if it had always been there. So a changed device's section stops, and a new one starts.
- **The last `min_delay`.** NEST passes those spikes through their synapses only in the next `Simulate`. The first version branched at the end
  all the same (commit "Let a script set potentials and scale weights between two Simulates"), and meant to document it. But two choices of durations in a
  row hit the case in a network of five neurons, and spikes moved by up to 0.5 ms. Now the last stage is repeated up to that boundary. That
  doubles its cost, but only for a script that changes synapses or reads learned weights. Reading `V_m` uses the same repetition.
- **Changes without effect.** `branch` refuses them, but a script may make them. Avoiding them in Python meant a second copy of those rules, which
  already missed a waveform that has ended. Hence `--allow-no-effect`. It is off by default since a person who types such a change has made a mistake.
  `--restart` came with it: setting the same potentials again needed `--set`, and an argument holds only 128 kB.

The comparison found two faults of ours: a repeated stage saw an array that the script had changed since, and a `Connect` that makes nothing
shortened `min_delay`. After that, 240 new scripts agreed in every line. Those leave out the `noise_generator`: when one of several that share a stimulus changes,
its next draw comes early, which the manual states.

## Many short Simulates

A script that calls `Simulate` in a loop, only to look at its recorders, paid for a start of the program each time.

| Option | Against |
| --- | --- |
| Wait until a result is read | Such a loop reads one after every call. |
| Keep the program alive | It needs a channel for commands, and changes to a built network. Only this would help a loop that changes something. |
| Run ahead, and hand out the record call by call (chosen) | Work in vain if the series ends early. |

Only the last was built. From the third call without a change, a run goes on for as many calls as the series has had, but no longer than eight
starts take. It stops where the series before it ended, so a script with a fixed rhythm wastes nothing after its first round. It is a branch, so a
change repeats only that run. If it fails, the call is made alone, since the script may never reach that step. Timing decides only where runs end,
on which no result depends.

| 100 calls of 10 ms, ms a call | Before | After | NEST 3.10 |
| --- | ---: | ---: | ---: |
| Reading `n_events` | 147 (145–160) | 17 (16–22) | 59 (49–80) |
| With new `spike_times` each time | 252 (233–307) | 251 (249–312) | 65 (37–69) |
| Reading `V_m` | 271 (254–326) | 272 (266–335) | 82 (58–87) |

These are medians of three turns of `bench/features/pynest_user.py`, with 2,500 neurons and 2.5 million synapses on one thread of a busy machine.

### Reading the state

Reading `V_m` first counted as a change, since the recorder for it names the last step. Now a run that goes ahead samples the state at
every end that it expects. A recorder samples only at multiples of its interval, so the interval is the greatest common divisor of the time so far and
the call's length. A recorder for each end would waste no samples, but would need an export for each call. A call that ends elsewhere repeats the stage.

| 100 calls of 10 ms, ms a call | Before | After | NEST 3.10 |
| --- | ---: | ---: | ---: |
| Reading `n_events` | 16 (15–17) | 15 (13–15) | 41 (40–48) |
| With new `spike_times` each time | 206 (195–221) | 204 (190–221) | 30 (29–45) |
| Reading `V_m` | 233 (228–250) | 18 (18–21) | 60 (58–70) |

The method is the same, on another day.

### A change before each call

That is still seven times NEST's time. None of it is a fixed wait or a poll: a `branch` computes for 86% of its time or more.

| Part | ms | What could be done |
| --- | ---: | --- |
| Building the network | 45 | Keep the program alive. |
| Parsing TOML, with a list of 2,500 values | 55 before, and a quarter less now | The check for old origins no longer reads the origin's two files again. Keeping parsed files would save less than that, and hold their memory. |
| Loading 65 shared libraries, for `branch` and again for `spikes` | 2 × 25 | HDF5 with curl takes about 9 ms, and Highway's timer 3. A module for HDF5 would end the program's being one file. |
| 40 `fsync`s | 25 | They keep promise 5. |
| Python's writing of the model, and removing a run | 14 | |

Only the parsing was changed. The loop does not show that beyond its noise. A branch of 200,000 neurons with a listed `I_e` takes 1.9 s (1.7–2.1)
in place of 2.3 s (2.3–3.2), in three turns. Putting off calls until a result is read would merge those that change only generators, but a
refusal would then come at a later line than its `Simulate`.

## The microcircuit's script

Of its 2.8 s at a scale of 0.2, the two `Simulate`s take 0.66 s, of which 0.35 s build and simulate. The script spends the rest, as it does under NEST: about
1.1 s to import Matplotlib and NumPy, 0.7 s to plot, and 0.5 s in `pip freeze`. Nothing was changed.

## Times beside NEST 3.10, for 0.4.0

Commit `54855c8` and NEST 3.10 (GCC 12, `-O3 -march=native`, OpenMP and Open MPI, one process) took five turns, and each went first in
every other. Both were pinned to the same one or four of a Zen 5's 32 vCPUs, with the same Python 3.11 and plots drawn by Agg. Other jobs kept the load
at 4 to 24, with a median of 9, and NEST's times vary by a factor of two. Scripts are timed whole, in seconds; loops have 100 calls, and are in ms a call.

| Script | Cores | NEST | spikemux | Ratio | Spikes/s: NEST, spikemux |
| --- | ---: | ---: | ---: | ---: | --- |
| `brunel_alpha_nest.py` | 1 | 58 (45–76) | 1.8 (1.7–2.2) | 33 | 28.54, 28.68 |
| `brunel_delta_nest.py` | 1 | 48 (29–61) | 2.0 (1.6–2.0) | 24 | 32.10, 32.00 |
| `hpc_benchmark.py` | 4 | 30 (23–32) | 4.0 (3.2–4.2) | 7.5 | 11.0, 18.7 |
| The microcircuit at 0.2 | 4 | 12.6 (10.6–16.2) | 3.1 (2.8–3.6) | 4.1 | L2/3E 0.55, 0.65; the other seven within 4.1% |
| A loop that reads `n_events` | 1 | 51 (40–78) | 17 (14–22) | 3.0 | 49.12, 49.13 |
| With new `spike_times` each time | 1 | 62 (47–95) | 223 (178–268) | 0.28 | 72.85, 72.84 |
| Reading `V_m` | 1 | 59 (56–142) | 20 (15–26) | 3.0 | The first loop's network |

`hpc_benchmark.py`'s own seed gives the two simulators different networks, and ours has 70% more spikes to deliver. With seeds 1 to 16, the median rates
were 13.3 (11.5–53.5) in NEST and 13.7 (10.3–76.0) here. L2/3E varies about as much [between seeds](#rates-beside-nest-310). The loops' rates are of a separate run.

The earlier table's ratios were 35, 32, 12, 3.8, 3.5 and 0.26. NEST then took up to twice as long as now, and no release ran beside today's, so the
differences say nothing about our changes.

## Rates beside NEST 3.10

Spikes/s over seeds, as median and range; for the Brunel networks with 2,500 recorded neurons, the mean and range.

| Script | Seeds | NEST | spikemux |
| --- | --- | --- | --- |
| `brunel_alpha_nest.py`, excitatory | 8 | 28.66 (28.59–28.73) | 28.63 (28.53–28.72) |
| `brunel_delta_nest.py`, excitatory | 8 | 31.98 (31.83–32.20) | 31.98 (31.91–32.05) |
| `hpc_benchmark.py` | 15, 36 | 13.4 (11.5–53.5) | 13.7 (10.3–76.0) |
| Microcircuit at 0.2, L2/3E | 6 | 0.62 (0.55–0.64) | 0.61 (0.57–0.64) |
| The same, L5E | 6 | 7.01 (6.71–7.29) | 6.97 (6.70–7.53) |
| `coba.py`: seeds that die out, and the others' mean | 32 | 7, 13.95 | 6, 13.98 |

Three scares came from too few seeds. With five or six, `hpc_benchmark.py` gave 15.3 against NEST's 12.9, but both run away now and then. The
inhibitory rates of 50 Brunel neurons were 0.1 too high, and those of 2,500 agree within 0.02. `coba.py` died out in 3 of NEST's first 8 seeds and in none of ours.

## NEST's examples

Of the 96 example programs of NEST 3.10, 18 run unchanged: `hpc_benchmark`, `brunel_alpha_nest`, `brunel_delta_nest`, `brunel_alpha_evolution_strategies`,
`coba`, `cuba`, `cuba_ps`, `EI_clustered_network`, `sudoku_solver`, `balancedneuron`, `CampbellSiegert`, `one_neuron`, `one_neuron_with_noise`, `twoneurons`,
`testiaf`, `plot_weight_matrices`, `recording_demo` and `sensitivity_to_perturbation`. So does the microcircuit, both NEST 3.8's and that of `INM-6/microcircuit-PD14-model`.

| The others stop first at | Examples |
| --- | ---: |
| Another neuron model, as `brunel_exp_multisynapse_nest` and `brunel_siegert_nest` do | 43 |
| `nest.spatial` | 14 |
| Another device, such as `ac_generator` | 7 |
| Another synapse model, such as `stdp_synapse` | 5 |
| `nest.visualization` or `build_info`, in the two for CSA | 2 |
| SONATA, structural plasticity, `tics_per_ms`, `ignore_and_spike`, recording a generator, single new weights after `Simulate` | 1 each |
| Not tried, since it downloads its data: an e-prop example | 1 |
