# Wiring by distance

## The problem

The mesocircuit has 1.25M neurons on a sheet, and billions of synapses that fall off with distance. Copying them from NEST would have taken an estimated 25 hours.
Only a few in a hundred of the neurons within a mask are connected, so trying each is too slow as well. A kernel is any expression, so no formula inverts it.

*Zen 5* below is a busy shared machine, and *Zen 3* a quiet one with 32 virtual cores.

## Cells and bounds

The pool is sorted into square cells. Interval arithmetic, which [expressions](expressions.md) already had, bounds the kernel for a cell at each distance. A target lays its cells on a line,
each as long as its neurons times their rate, and a Poisson process picks candidates along it. Each is kept with the rest of its chance. That one sampler serves all four rules.

- Without a mask, listing all cells would cost more than the synapses. So the whole pool is one more stretch, with the bound of the far cells.
- A fixed degree draws until it has enough. After as many trials as there are candidates, it lists them with their true chances. That also proves when there are too few, where NEST may draw for ever.
- Under `fixed_outdegree`, a source's chances depend on all its candidates, so a process draws the sources in reach and keeps its part.
- The first version had no more cells than neurons. Four patches far apart then fell into four cells, and the build was quadratic. Crowded pools now get finer cells, of which only the occupied ones are kept.

| Change, by itself; one core of the Zen 5, three runs in turns | ns for a source and a delay |
| --- | ---: |
| Prefetching candidates' ids and positions, with 670 synapses a neuron | 49–62 → 41–45 |
| Searching the line in groups of 32, huge pages, and skipping a `redraw` that cannot miss, together, with 2,000 | 40–44 → 33–34 |

A third of the rest is loads of random positions. A rule without space takes 2 ns, so there is room, but the build is no longer what a user waits for.
The choice of cells decides which random numbers a pair gets, so a test pins the connections.

## The edge of a mask

Round lengths on a grid put many neurons exactly on an edge, and rounding decides. So positions, wrapping and masks have NEST's order of operations. That was not enough: 4 of about 80 drawn grids with a spacing
such as 0.1 differed. NEST takes or leaves a whole quadrant of its tree by the corners, and the middle row of an odd grid lies on a quadrant's edge. `quadrants.cpp` repeats that decision for just those neurons. Then all 254 comparable cases agreed.
For a turned box NEST looks at only two corners, and connects neurons well outside the mask. That is not copied.

## Patches

Drawn positions are independent of ids, and a script that slices a layer would see it if they were sorted. So [blocks of consecutive ids](blocks.md) are no neighbours, and sheets do not use them.
Instead, each process gets the same stretch of a Hilbert curve through every population, by `Placement::custom`. It then subscribes only to sources in reach, since it has rows for no others.

With two workers that gained at once. With 24 it first lost, as whole areas had: workers claimed equal numbers of spikes, and a few neighbours' spikes hold most of the deliveries.
Claims now count a spike by its sender's mean row. Rehearsed ranks of 48 threads on 24 workers of the Zen 3, in core-ns an event; ranges are of three runs, and the two series ran apart:

| Model and processes | In turn | Patches | In turn, second series | Patches and weighted claims | kB received, in turn → patches |
| --- | ---: | ---: | ---: | ---: | ---: |
| `bench/wiring/sheet.toml`, learning, 256 | 21–26 | 65–74 | 25 | 22 | 138 → 41 |
| The same, 768 | | | 40 | 20 | 140 → 41 |
| The same, 2,560 | 100–104 | 69–77 | 105 | 31 | 144 → 42 |
| Mesocircuit, 256 | 54–58 | 83–98 | 58–66 | 58–87 | 5.3 → 2.8 |
| Its set of 3.18M neurons, 64 | 33–43 | 54–65 | 42–45 | 44–49 | 10.8 → 5.4 |

The mesocircuit's masks cover over a quarter of its sheet, and its short intervals are mostly the workers' meetings. With two threads, its rank of 256 did go from 11–12 to 7–8 on the Zen 5.
So processes with many threads get patches only if they then hear under a quarter of the sources, and others under half. None does where rows are long anyway: the whole mesocircuit took the same time as 32 × 1 with patches as on 1 × 32,
and a third of that was waiting. Activity that stays in one place loads few processes, which a rehearsal does not show. Its relays also pass on more than real ones would, since it takes the others to want whole populations.

Not tried: a patch for each worker, and positions of only the neurons in reach. With 10M neurons, positions and the placement take 0.55 GB in every process.

## The whole mesocircuit

On the Zen 3 as 1 × 32, four runs of one second built in 37 to 48 s, took 40 GB, and had real-time factors of 9.4 to 10.0. On the Zen 5, beside a load of 30 to 75, one built in 62 s.
It has 5.450 billion synapses, as the kernels' integrals within their masks say; the model's own nominal count is 5.92.
