# What the releases before 0.4.0 changed

[The old changelog](changelog-to-0.8.2.md) has their summaries and upgrade steps.

## 0.3.0

### New

- The exchange runs beside the computing, and static synapses are delivered by deadline. `--trace N` writes each rank's phases
  for Perfetto.
- `--shares auto`, the default, balances machines of uneven speed. From 64 machines on a slow network, a few relay and compute little.
- `--evict-after` goes on without a lost machine. Resuming on fewer machines needs no copying unless two neighbours leave.
- `spikemux branch`, and `stream` to pin a section's random draws.
- `iaf_cond_exp`; `dc_generator`, `step_current_generator`, `noise_generator` and `inhomogeneous_poisson_generator`; `neurons`
  for any stimulus. `spikemux models` lists them all.
- The recorders `multimeter` and `weight_sampler`, with `spikemux traces`. `plot` draws their samples.
- `--interface` picks the network. The first line and `report.json` name the transport.
- For hosts: an exchange inside their own parallel region, `SortedDispatcher` for synapses kept by thread, `InputSums` for identical
  bits without ordering, `LaterRows`, and samples in the record.
- `scripts/install-with-conda` builds without root. There is a Spack recipe, and aarch64 builds. Only the tests need Random123.

### Faster and smaller

- A static synapse takes 6 bytes with drawn weights and delays, and 2 with one weight and one delay.
- STDP, the neurons' update and the Poisson drive are faster. Workers are bound by physical core, and keep their memory local.
- A static model's checkpoint holds spikes in flight instead of their sums.
- Slower: populations of a few neurons, and `iaf_psc_delta` populations that get several different given weights of one sign, which are now summed as doubles.

### Fixed

- A weight that is given as a number reaches an `iaf_psc_delta` as that double.
- Weights may span any range. `V_th`, `V_reset`, `tau_minus`, `tau_plus`, `tau_rec` and `tau_fac` may be infinite.
- An edge file's `synapse_model`, `receptor` and parameter columns were ignored. MATLAB's comments and R's row names are read.
- `from_nest()` refuses a kernel without a source table or one that has simulated, and an unconnected recorder records nothing.
- Status 0 beside a lost, damaged or old record. A finishing run reads its whole record, and mends it from the second copy.
- `weights` gave an older checkpoint's weights for a finished run. It exits with 2 and names the cure.
- Damage to `run.json`, `report.json` or a mark on one machine changed or blocked the run.
- Extending a `--checkpoint-every never` run hid its record. `last_saved_step` showed lost steps, and could fall after a power loss.
- Every message on a TCP link is authenticated, so a relay without the secret cannot change a record. Nothing is encrypted.
- One rule names the missing ranks at every size, after about 1.4 s. The limits on runs above 64 processes, on clocks and on an
  earlier command's failure are gone.
- `srun` inside an interactive `salloc` forms its group, also with uneven task counts.
- Open MPI before 4.1.7 and 5.0.4 could corrupt messages over UCX.
- A start no longer has every rank read every rank's files. A shared folder whose locks stay on each node is refused by name.
- A command that followed another at once on the same hosts could take its options.
- `plan` overstated the memory of millions of neurons in a process, by up to 35%.
- The installed command started itself for ever with a checkout on `PYTHONPATH`. A simulation stops when its Python caller is ended.

## 0.2.1

### Fixed

Models and results:

- STDP with `mu` = 0 whose weights all start at 0 no longer delivers them rounded, as coarsely as to whole numbers.
- An edge file is refused if a row begins with a spreadsheet's error such as `#N/A`, or if a later `#` header has
  another order. Both passed for comments and silently gave another network. A stored run keeps its network.
- A comment that names all four columns no longer keeps an edge file's header from being found.
- A run with a duration of 0 finishes, also in the embedding example, and `weights` gives its initial STDP weights.
- `compare` no longer calls two runs equal if it has the record of neither: on another machine, or before a first save.
- `plot` works on the folder of a `reference`, and no message suggests resuming one.
- `weights` says why a finished run has no final weights.

Python:

- `save` no longer overwrites an edge file that the model uses.
- `add_edges` refuses arrays with units or masked entries, which it silently took for plain ones.
- `Model.load` looks for edge files beside a symbolic link, as the program does.
- A NumPy float32 counts as the number that it prints as everywhere, as in `add_edges`. A delay of 0.35 became 0.3.
- `plan` takes `set` as `run` does, and options may be NumPy values.

Faults and resuming:

- Refusing too short a `--duration` leaves a run without checkpoints as it was.
- A replaced machine that wakes while its successor is down is turned away if any other process or disk has worked with
  the successor. Otherwise the run [says that only one disk vouches for it](../docs/promises.md#limits), and the successor's
  return restores its later checkpoint and stops no healthy machine.
- A replaced machine that wakes with an earlier command's failure does not stop a new one whose machines start within 2 s.
- A run says what is lost also if only its surviving processes remember the saved step.
- In runs of more than 64 processes, scattered machines that are cut off together find each other, so they report one done
  step and name only the missing ranks. Transports get `stop_calling` for this, which they need not implement.
- Machines report one done step also if a rank dies while another is missing. Hosts get this from `share_saved_step`.
- While a machine's first process is paused, a restarted rank there does not name all others, and in runs of more than 64
  processes the healthy ranks there are no longer named on and off, within the [limits](../docs/promises.md#limits).
- `waiting_for` names a rank that is slow in an early delivery, instead of the relays that wait for it. It no longer
  names a restarted rank that only waits for a missing one.

## 0.2.0

### Added

- `--shares`, the report's `balanced_shares` and `Placement::weighted`, for
  [machines of uneven speed](../docs/operators/machines.md#machines-of-uneven-speed).
- A waiting process delivers the spikes that it already has. Hosts get this through `exchange`'s `early`.
- `Dispatcher::deliver_split`, a visitor's `apply_all` and `row_prefetch.hpp`, for [faster hosts](../docs/builders/embedding.md).

### Fixed

- A silent source no longer makes STDP spike histories grow.
- A recovery always restores the second copy of its checkpoint, and removes checkpoints that are no longer needed.
- A replaced process that wakes no longer stops its successor, nor does a returning disk stop a healthy run. One
  [limit](../docs/promises.md#limits) remains.
- `waiting_for` names all missing ranks in runs of more than 64 processes, and no healthy ones after a cut has healed.
- A machine that misses the end of a run no longer waits for the whole timeout.
- `plan` counts source traces, and the setup of `--compression off`.

### Changed

- Faster: delivery on one worker and on many, sparse and many-typed networks, edge files, `weights`, spike generators and
  plastic checkpoints. `--compression off` needs far less memory to set up.
- Equal static or `tsodyks2_synapse` types of one source share a row; `--audit` then takes 2 more bytes a synapse.
- A stop that a missing rank prevents shows as `failed` in `status`.
