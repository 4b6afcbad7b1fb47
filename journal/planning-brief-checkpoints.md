# What `plan` says of brief checkpoints and of individual synapses

## Brief checkpoints

`plan` counted plain sums of pending input in each brief checkpoint and each link. A link has none, and a brief checkpoint has [only their differences](brief-input.md).

Those differences go by the firing. A learning synapse differs if its source has fired again while the spike was under way, and one with short-term plasticity always does. `plan` prints that usual size, and takes it for the bytes of an hour.
But a burst, or a save just after a whole checkpoint was loaded, can make them as large as the sums. So the room still has plain sums for the three brief checkpoints, and only the links lose them.

`rehearse` prints the same estimate. It cannot measure one, since the other processes' spikes in flight are made up.

These runs had one process, delays of 1 to 20 ms, and `--weights-every 8checkpoints`. Sizes are in MB.

| Model | A real brief checkpoint | `plan` before | Now | Room before | Now |
| --- | ---: | ---: | ---: | ---: | ---: |
| 5,000 neurons with 500 synapses each, at 8 Hz | 0.49 | 2.43 | 0.60 | 131 | 88 |
| With 300 each, and 200 that have short-term plasticity | 1.39 | 2.53 | 1.23 | 111 | 68 |
| 3,000 neurons with 300 each, at 81 Hz | 1.30 | 6.84 | 3.21 | 223 | 98 |

The last fires more regularly than the estimate assumes.

## Individual synapses

An array takes memory only in the pages that are written, and `plan` also decides whether a run may start. So it goes by the rows that the sections reach, and not by the whole type.
An own trace takes 24 bytes there, about 110 more while it is saved, and 23 to 32 in a checkpoint. These runs had 5,000 neurons, and sizes are in MB again.

| Synapses and their own values | Real peak | `plan` before | Now | Two real checkpoints | Room before | Now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 5 million, `alpha` and `lambda` | 165 | 87 | 167 | 82 | 137 | 137 |
| 3 million, `tau_plus` | 490 | 66 | 498 | 188 | 84 | 401 |
| 5 million, `tau_plus` for a tenth | 165 | 87 | 159 | 105 | 137 | 190 |
| 3 million, `U` | 459 | 26 | 458 | 139 | 3.5 | 321 |

So [the room was too small](bugs/2280-no-room-for-own-traces.md). The 110 bytes were fitted to the first trials of the same models. A save could do with far less, if it went through the traces a part at a time.
