# Receptor ports, and models that own their spike rule

**The problem.** Of 17 published models, five need receptor ports and nine a neuron that was missing. A neuron had two inputs, chosen by the weight's sign, and that
pair stood in the sums' layout, the queues, the checkpoint's keys and the kernels. Threshold and reset were shared, and a model had at most 6 variables and 20 coefficients.
A trial Izhikevich neuron compiled and then failed with `map::at`, for want of a `V_reset`. The existing models had to keep their bits, stored items and speed.

## Where the port goes

None of the first three was built. Their numbers follow from the formats.

| Design | Why not, or why |
| --- | --- |
| Bits in a synapse's record | A record of 2 bytes would become 3, and every delivery would decode a port. |
| More channels in one block, `[step][channel][neuron]` | A queued delivery names its cell in 16 or 17 bits. One small population with 8 ports would cut every tile to an eighth, and make eight times the queues. |
| A neuron takes one column for each port | Only neurons with ports pay. But a position is also the index of a spike history and of an id, so every reader would need a second map. |
| **Each port has a whole `PendingInput`, and the row type picks it** | Chosen. The code that stages, queues and adds deliveries did not change at all. A tile takes only the ports that its neurons have. |

A port keeps two sums, since NEST's multisynapse models take either sign on any port. The 32-bit counts are magnitudes, and a double's exactness is checked by its last value,
so both need one sign for each sum. Most ports get only one sign, so half of their cells are read for nothing. Delivery by blocks can leave those out, since a block knows its projections.

The price is memory: a port's ring spans all of a worker's neurons, also those without the port. So the direct way needs all rings within 20 times its cache limit, and that limit itself goes by the mean number of ports.

**Row types.** A synapse type has one for each port that it reaches. Making those hidden synapse types of the model would have left the engine alone, but changed every export, sampler and digest.
Checkpoints list learned weights in the rows' order, so by type, port and source. Exports and samplers keep their order, by source and then as drawn, and `stored_order()` maps the one to the other.

## The models

A model has `advance()`, `fires()` and `reset()`, and lists the parameters that must be below others. `IntegrateAndFire` is a base with the usual three. The sizes of a neuron are no longer constants.

A nested `EachPort` declares one port, and its parameters are lists. A kernel for each number of ports would keep them in registers, but 255 counts at five vector widths cannot be compiled.
So one kernel loops over the ports, whose variables stay in the first-level cache. Lists of another length, such as the after-spike currents of `glif_psc`, [have a fixed room](membrane-series.md#the-lists-of-glif_psc).

**Izhikevich needs NEST's order of operations.** A relative change of 1e-7 in the weights changes NEST's own record of 20 neurons within a second. NEST adds the stimuli's current and then `I_e`, where the
shared bias adds those two first, so the equations get the current by itself too. With that, both integrations give NEST 3.11's 853 and 594 spikes, at 0.1 and 1 ms.

**In scripts,** each neuron has its own `tau_syn`, of any length, while a population has one number of ports. A neuron with fewer gets idle ones.

**One of NEST's errors is only in scripts.** It refuses a `tau_syn` equal to `tau_m` in `iaf_psc_exp_multisynapse`, but only in a call that sets `tau_syn`, and computes that case properly. So a model file may have it.

## What it costs

Callgrind with AVX2, `cortex_small` for 300 ms on one worker: the update kernel takes 516.7 million instructions, against 516.1 in 0.5.1. Staging and adding the deliveries take exactly as many as before.

The times below are of one worker on a busy machine, so they show only the order. Beside `cortex_small`, 50 neurons with 8 ports and 800 synapses each raised the best of three runs from 0.247 to 0.262 s.
On three workers, which use rings, they raised the neurons' memory from 4.5 to 59 MB. Rings that span only a port's neurons would mend that.

| 10,000 neurons with 520 synapses each and Poisson input, for 500 ms | Seconds, range of three | NEST 3.11, one run |
| --- | ---: | ---: |
| `iaf_psc_exp` | 0.10–0.11 | 6.1 |
| `iaf_psc_exp_multisynapse`, 2 ports | 0.15–0.19 | 5.0 |
| The same with 4 | 0.23–0.27 | 7.9 |
| `iaf_psc_alpha` | 0.10–0.11 | 4.8 |
| `iaf_psc_alpha_multisynapse`, 2 ports | 0.20–0.22 | 5.8 |
| The same with 4 | 0.24–0.25 | 7.5 |
| `izhikevich` | 0.10–0.11 | 3.4 |

The rates agreed with NEST's within 0.3%.
