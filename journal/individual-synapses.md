# Synapses that differ within a type

## The problem

NEST keeps most parameters in each connection. We keep them once for a type, and a source's trace once for a row, which is why our kernel is fast.
Five of twenty published learning studies set `lambda`, `alpha` or `Wmax` on a selection after `Simulate`, which was refused. A drawn `U` made a type for each value, up to 4,096.

## The design

| Option | Against |
| --- | --- |
| Move the selected synapses to a new type | It builds all rows again, whatever the selection. Checkpoints list weights by type. It cannot serve a drawn value. |
| A type for each `Connect` from the start | Every script would pay with shorter rows, and half of a `Connect` would still be refused. |
| Parameters for each lane of the vector kernel | A second variant of three kernels. The exponents and the horizon are scalars there. |
| An array by slot for each parameter that differs, and a scalar path (chosen) | Such rows are several times slower, and cannot be replayed. |

The script works out at the end of each `set` whether all synapses of a type have one value again. If so, it edits the type, which costs nothing in delivery, and drops that key's sections.
So a loop over areas that ends with one `lambda` never leaves the kernel. Only the rest becomes `[[synapse_values]]`.

Those are sections of the model, and not a new kind of entry in the log. A branch, the reference and `--write-model` therefore needed almost nothing. Sections are only appended, so the engine applies just the new ones.
The arrays store inverted bits, so untouched pages of zeros mean "the type's value".

A synapse whose `U` or `tau_plus` differs needs its own trace. It copies its source's at its first spike with such a value, so an edit touches no trace. Items store those traces by source and turn, and not by position, so they outlast a `Disconnect`.

The key `individual` could have been inferred from the sections. But own traces outlast the sections that caused them, and 0.9.0 would have passed over an unknown section of an edit when it branches.

## A parrot's port 1, and `frozen`

A second port for parrots would have changed their sums and items. A *silent* type only skips the last step of a delivery, and static connections onto that port are left out.

A frozen neuron goes on in the program, but its spikes are dropped, and the script keeps the state that it had. Freezing the state itself would put a mask into every neuron kernel.
That would only serve thawing, which is refused: NEST goes on adding input to a frozen neuron's ring buffer, and delivers the sum when it thaws.

## Times

`bench/rules/individual.py deliveries` has 2,000 parrots with 500 synapses each, on one thread. These are nanoseconds for a delivery, by the clock. **The machine had a load of about 75 on 32 cores**, so trust only the ratios. NEST had half as many neurons.

| Model | One set | 8 types | 64 types | Individual | NEST 3.11 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `stdp_synapse` | 18 | 12 | 23 | 61–85 | 225–333 |
| `stdp_triplet_synapse` | 11 | 13 | 27 | 61–66 | 128–307 |
| `tsodyks2_synapse` | 3 | 6 | 20 | 43–44 | 78–108 |

Types still win with 8 synapses in a row. So a script's listed connections share an individual type only if they have more than 64 sets, and either rows of fewer than 3 or more than 2,048 sets.

`individual.py calls --neurons 20000` has 10 million synapses. These are milliseconds for a `set` and the next step, in one run at a similar load:

| Selection | Synapses | One value | A value for each |
| --- | ---: | ---: | ---: |
| 1, 100 and 1,000 sources | 500, 50,000 and 500,000 | 6, 8 and 12 | 6, 78 and 520 |
| 1, 100 and 1,000 targets | The same | 5, 32 and 53 | 6, 62 and 820 |
| All | 10,000,000 | 3 | |

A selection also walks past the type's rows, and one by target reads the rows of all its sources.

Lists were first plain arrays of TOML. A million drawn values then took 9.8 s to start, and a published study's 12.8 million took 200 s and 5.6 GB. Packed strings, which the TOML library never sees, made the first 4.1 s, and a value for each of 500,000 took 0.4 s in place of 1.7.
The study was not timed again.

## Two studies

[Their figures](../docs/builders/agreement-with-nest.md#published-models) are beside the other published models.

**ThaCo1-FullPlast** starts each stage by `os.system("python3 ...")`, where `import nest` would have given the real NEST. That is on purpose (bug 418), so `--subprocesses` asks for the other way.
NEST 3.11 itself refuses the study, which keeps its `SynapseCollection`s across `Simulate`. For the comparison, a wrapper fetched them again. Its MNIST training features were not in the snapshot, so both ran its CIFAR-10 data.
Its own settings shortened the protocol to training, a test with one image of each class, and 12 s of sleep. All its changes reach whole types.

**WTA-states** needed only rewiring. Its `set_learning` selects the model `stdp_synapse`, while its connections have copies of that, so it sets nothing, in NEST too. It has no seed, so a wrapper gave it some, and gave NEST one thread for the times.

## What is left

- A row with one own value takes the scalar path whole. Stretches of equal values could take the kernel.
- No replay knows own values, so a large run with any stores all weights in every checkpoint. `plan` has since [learned](planning-brief-checkpoints.md) to count the arrays and the own traces.
- A drawn parameter is listed by the script, so one `Connect` can have 20 million. The program could draw it by law, as it does weights. Long lists belong in a file beside the model, as edges do.
- After `Simulate`, `u`, `x` and `Kplus` cannot be set, `Wmax` cannot change its sign, and a rule in NESTML takes a parameter only for a whole type.
- Thawing a neuron, sampling a frozen one, and freezing other devices than three generators are refused.
