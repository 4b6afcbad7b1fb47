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
