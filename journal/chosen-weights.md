# Chosen weights, histograms and means

## The problem

`weights` gave all of a synapse type or nothing. To learn whether an assembly had formed, a user had to list every synapse: 418 MB of CSV for 12.8 million, and by proportion 900 GB for 2.8e10.
`stats` and `plot` could tell an assembly from the rest only if it was a population.

## The design

- **Targets are cheap to leave out, and sources are not.** Wiring and checkpoints go by target, so a target that is not chosen is neither drawn nor read.
  A stored weight is found by its place among all of its target's, so the other sources and projections of a chosen target are still drawn. But they are not replayed, which is most of a brief checkpoint's cost.
- **Projections.** The wiring marks a connection only with its type. So the reader copies the model, and gives the projections that are left out a twin of the type. The wiring's inner loops stay as they were.
- **The same digits on any cores.** Counts are integers. For means, each target is summed up alone, and the table takes the targets in their order.
  The sum has twice a double's digits. In the tests the mean has the bits of `math.fsum(w) / n`, and the spread is NumPy's within 1e-12.
- **Bins** have the edges of `numpy.linspace`, and a weight is compared with those, since the division alone can miss by one.
- **Memory.** A worker holds 64 targets' synapses. Edge files and `fixed_outdegree` cannot be drawn by target, and the wiring keeps them, at about 10 bytes each.
  The reader therefore goes through them again for each 2^27 such synapses. It takes them to be spread evenly over a projection's range of targets, so an uneven file can exceed that. This was tested with a limit of 100, and not timed.
  A replay still holds the spikes since the weights were stored.

## Figures

5,000 and 50,000 neurons at 44 Hz, each with 1,000 `stdp_synapse` inputs, after 1 s. A brief checkpoint replays that whole second. Three cores of a machine whose load was 20 to 45, so trust only large factors.
Each cell has the range of three runs in seconds, but the last column has one run of the new program.

| Command | Whole, 5M | Whole, 50M | Brief, 5M | Brief, 50M |
| --- | --- | --- | --- | --- |
| Binary list, 0.8.2 | 0.25-0.29 | 1.5-1.6 | 1.5-1.8 | 27-28 |
| Binary list | 0.32-0.35 | 2.2-2.5 | 2.2-3.1 | 30 |
| `--histogram 50` | 0.25-0.28 | 1.1-2.2 | 1.5-2.7 | 30 |
| `--means --group a=1-250` | 0.26-0.30 | 1.0-1.8 | 1.3-1.8 | 28 |
| `--means --sources 1-250` | 0.16-0.18 | 0.6-1.1 | 0.13-0.22 | 0.74 |
| `--means --neurons 1-250` | 0.04-0.05 | 0.05-0.06 | 0.06 | 0.12 |

The peak memory of the new program was 26 to 37 MB for 5M synapses, and 30 to 45 MB for 50M.

| Command | 0.22M spikes | 2.2M spikes |
| --- | --- | --- |
| `stats`, 0.8.2 and now | 0.03-0.04 | 0.07-0.10 |
| `stats --neurons 1-250` | 0.03 | 0.04 |
| `plot`, 0.8.2 and now | 0.03-0.07 | 0.06-0.09 |
| `plot --neurons 1-250` | 0.03-0.05 | 0.05-0.06 |

## What went wrong, and what was not taken

- The first table shows a list that had become slower, with 1.0 s of system time in place of 0.1 s. The reader kept a portion's old lists until the new ones were filled, and marked every synapse even without a choice.
  With both mended, runs in turn took 1.6-1.7 s, and 0.8.2 took 1.1-2.0 s. The other rows were not timed again.
- On this busy machine, `--means` of 50M stored weights took 1.8 s on one core and 1.2-1.7 s on three. A histogram took 1.6 s and 0.75 s. The cause of the difference was not found. `perf` gives the sums 35 to 42% of the time on one core and on three, and waiting 9%.
- A wrong guess: that additive STDP would leave many weights at `Wmax`. In four small networks, where depression was the stronger, none of about 2,500 was there. Besides, a weight is stored after its source's spike, whose last act is to depress. The manual points to the outermost bin.
- Not tried: sums of unlimited precision, which need no order. With the squares they take about 800 bytes for each pair of groups and each worker, and 254 populations have 64,000 pairs.
- Not taken: one option for a population or ids. A population may be called `1-100`, and the command would have to guess.
