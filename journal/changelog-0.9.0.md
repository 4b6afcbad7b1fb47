# The changelog of 0.9.0

This is that release's part of the changelog, as it stood then.

## 0.9.0

This release adds six learning rules, a witness that guards saved steps against replaced machines, and a budget for disk space. All earlier run folders open,
and a model that none of the mistakes below touches keeps its record.

### Results that were wrong in 0.8.2

Repeat the work if you find one of these.

| What was wrong | How to find yours |
| --- | --- |
| If a script created a device before some neurons, its kept run gave those neurons lower ids than the script, in every export and in `--neurons`. Old runs keep those ids. | No population in the run's `model/model.toml` has a `first_id`. |
| `--seed` did not change what a written model drew after its script's second `rng_seed`, so trials shared noise or wiring. | The model has a `seed` inside a `draws`. Write it again. |
| `--seed` did not change the random values that a script's model lists, whether written or kept, such as the parameters of up to 20,000 neurons, so trials shared them. | The script uses `nest.random`, and the model has lists of values or edge files. Write it again with `--write-model`, since the old file still keeps them under any seed. |
| A low `stream` beside `draws` was ignored, as was any `stream` on a section whose random values all have `draws`. A population's old position as its `stream` did not keep its values once another was removed or resized. | `spikemux plan RUN/model/model.toml` now refuses the model. The run still resumes. |
| If the file of `branch --model` renamed and edited a stimulus, that lost the `stream` or `draws` from the origin's `--set`, so trials got the same noise. A stimulus that the origin had removed came back under a new name. | `spikemux status` names most. Otherwise compare the branch's `model/model.toml` with its `model/origin.toml`. |
| A branch could give the `Wmax` of a `stdp_synapse` or `stdp_synapse_hom` the other sign if its weights began at 0, so learned inhibition became excitation, or the reverse. | `status` names it while the origin is in place. Otherwise compare `Wmax` with the first origin's. |
| A branch from a backup or from old disks began at their step without a word. | Compare `first_step` in its report with the origin's last step. |
| An edge file's further columns were ignored unless their titles were known, among them SONATA's `model_template` and `nsyns`. Units in a comment below the header, or in a line above it that names the columns, could be ignored, so that nA were read as pA. Signs in a title were dropped, as in `-weight`. | `spikemux plan` now refuses your model file. A run's folder does not show it. |
| `add_edges` paired arrays of unlike shapes, so a column of N weights beside N ids made N × N connections. | The call is now refused. `run` printed the number of rows. |
| A script that set `min_delay` and `max_delay` before `resolution` got other limits than in NEST, and so other samples and weights at the end of a `Simulate`. | Look for that order, and compare `nest.min_delay` in both releases. |
| After `Simulate`, a loop over a status, `dict(status)`, JSON and pandas lacked keys of the state, such as `t_spike`, `Ca` and `Kplus`. | Look for calls such as `.get("t_spike", default)` on a copy of a status. |

### Saved steps that could be lost in 0.8.2

| What could happen | How to find yours |
| --- | --- |
| Replaced machines, images of disks, or one half of a cut cluster could take a run back behind its saved steps, or go on beside it. Under MPI with a folder on each node, nothing guarded against that. | `going on from step` in the log is below an earlier saved step, or two sets of machines both saved. The spikes are still right. |
| A process that was paused in a recovery, and shared a folder with its successor, could wake and remove the checkpoint from which that had gone on. | A later start says that a checkpoint is lost, and computes its steps again. |
| `run --resume` began at step 0 in a folder that held only other machines' folders. | The log begins at step 0. Those folders still have the steps. |
| If a node had lost the shared mount, a `job.sh` job could end with 0 although its record lay only below that node's mount point. | `status` of the shared folder says `failed`, or `spikes` refuses it. Ask for the files below the mount point on the job's nodes. |

### To upgrade from 0.8.2

Stop each run, install 0.9.0 on all its machines, and resume it there. Release 0.8.2 refuses a run once that has a witness.

**Models, branches and scripts**

| What has changed | What to do |
| --- | --- |
| A run that `status` names as doubtful does not go on unasked. | Run it again, or give [`--accept-earlier-results`](../docs/upgrading/earlier-releases.md#safe-and-doubtful-runs). |
| `branch --model FILE` takes FILE as the whole model, and no longer merges the origin's `--set` into it. The seed and edge files still pass on. | Edit a copy of `ORIGIN/model/model.toml`, or add the `--set` options that `branch` prints. |
| Given a copy of another run's model, `branch` asks about every difference, and refuses added sections. | Edit a copy of the origin's own model. |
| `branch` no longer refuses an origin that is running, but starts from its last saved step. | To branch from its end, wait until `status` says `finished`. |
| A branch cannot change the sign of `Wmax`, even if all weights began at 0. | Give the origin that sign. |
| A job whose `branch --model FILE --resume` had inherited such values is refused. | Give `--model BRANCH/model/model.toml`, or use `resume`. |
| In a branch, a stimulus without a name is matched by its position. | To keep its noise, put new stimuli last, or give it its old position as `stream`. |
| A `stream` that does nothing beside `draws` is refused. Branches of 0.8.2 wrote such streams into their `model.toml`. | Remove it. The spikes stay the same. |
| A population with random parameters is refused if it has a `stream` below 1000 that cannot keep its values. | For new values, take 1000 or more. For the old ones, remove a `stream` that equals its position, or add the [quirk](../docs/builders/old-runs.md#quirks) `redrawn_populations`. |
| An edge file's further column is refused unless spikemux knows it, even if it holds only dashes. | If the network is right without it, add the `ignore_columns` that the refusal prints. `run --resume` still goes on. |
| A remark between an edge file's header and its first row is refused. | Move it above the header. |
| An edge file is refused if a remark names all four columns beside a word that may be another unit, or if the title of its weights or delays has a sign such as `-`. | Remove the remark or the sign. |
| A repeated `--population` or `--neurons` is refused, since only the last one counted. | Give one list, as in `--neurons 1-100,205`. |
| `add_edges` takes only arrays of one shape, and single values. | For all pairs of two arrays, call `numpy.meshgrid` first. |
| `--seed` is refused for a newly written model, or that of a new kept run, if it lists random values which it cannot draw again. | Write the model with another `rng_seed`. |
| New kept runs have the script's ids. | Remove any code that converts their ids. |
| A script's `tau_minus_triplet` now enters the model. If it is random, the script's later draws may change. | To keep the old draws, run a model file that 0.8.2 wrote. |

**Disks, clusters and jobs**

| What has changed | What to do |
| --- | --- |
| A run on several disks keeps [a witness](../docs/operators/machines.md#the-witness), in a folder that all machines share. Without one, it refuses `--evict-after`. | Give the first `resume` all of the run's disks. Keep the folder `spikemux-witness-…` for as long as you may resume the run. If your machines share no folder, give `--witness` an etcd cluster, or `--evict-after never`. |
| A start is refused if the witness knows a later step than its disks have. Without a witness, it is refused if any disk is missing or old. | Bring the disk back. If it is lost for good, give `--accept-lost-steps` or `--accept-missing-disks`, as the refusal says. |
| A backup that you resume is refused while its run is live, and otherwise takes the run's witness over. | Try a backup by branching from it, with `--accept-lost-steps`. A branch needs that flag if the origin's witness knows a later step. |
| No command reads other machines' folders inside a run's folder any more. | Give [`spikemux gather RUN OTHER...`](../docs/operators/machines.md#moving-to-other-machines) once, before `resume`, `branch` or `weights`. |
| With `--evict-after`, half of the machines are enough to go on, and a shared run folder gets a witness too. | Keep its folder `spikemux-witness-…`. |
| Replacing machines takes no new secret, and nothing is kept in `/dev/shm`. | You may remove `/dev/shm/spikemux-vote-*`. In an application, remove any use of `demands_new_secret`, `trace_of_secret()`, `Disk::identity()` and `progress_in_last_epoch()`. |
| `--resume` begins no new run if a subfolder has saved steps, or if the witness knows a run of this model under this path. | Move earlier runs out of the folder, or leave out `--resume`. |
| A run no longer tests a quota that the system does not tell, as on NFS and Lustre. If it meets one, it stops with status 3 and loses no saved step. | Give the [`--disk-budget`](../docs/checkpoints.md#disk-space) that `plan` prints. |
| `job.sh` enters only a folder that is marked as shared. An old copy still works, but does not guard against a lost mount. | Copy `examples/slurm/job.sh` again, which now only calls the installed `spikemux-job`. Give `mkdir -p DIR && touch DIR/is-shared` on a machine that has the mount. A job of one node needs that, and so does any whose nodes cannot prove that they share DIR. |
| A script under `srun` needs an `--out` that all nodes share. A task that has not come within `--timeout` ends the job, also with `--evict-after`. | For a folder on each node, give `--hosts` and `--host-index`. |
| From eight machines on, slices of learned weights outlast the loss of either half of the list, but elsewhere of two neighbours fewer than half. | If a larger rack lies across the middle or the ends of your list, name the racks with `--racks`. |
| From four disks on, only the first machine has the whole of a record above 16 MB. | Read it there. If that disk is lost, `resume` restores it. |
| `weights` of an unfinished run first copies the checkpoint to `$TMPDIR`. | Allow twice the checkpoint's size there. |
| `pids` in `status` leaves out dead ranks, and those of another container or user. | Do not take a position in it for a rank. |
| In the library, a start that lacks one of several disks needs a witness, or `accepts_missing_disks`. `SaveWitness` is gone, since the witness knows the saves. | Rebuild your application, and [name a witness](../docs/builders/embedding-reference.md#the-witness). |

### New

- **Your own models.** Model files and scripts can define neurons and learning rules in [NESTML](../docs/nestml.md). No compiler is needed.
- **Learning.** `stdp_dopamine_synapse` and `weight_recorder` work in model files and scripts. `vogels_sprekeler_synapse`, `stdp_triplet_synapse` and the three nearest-neighbour rules `stdp_nn_*` [work](../docs/synapses.md) in model files, scripts and `from_nest`.
- **Faster evictions and moves.** The machines that stay keep their neurons, and only the others' state is sent. Equal machines keep equal shares.
- **Stable learning.** A synapse type can have a [`normalization`](../docs/synapses.md#normalization) of its weights, and a [`schedule`](../docs/synapses.md#schedules) for its parameters.
- **Care of a long run.** `status`, `plot` and the end of the progress line [show](../docs/running.md#watching-a-run) rates and learned weights. `--stop-above` stops a run that runs away. Stimuli can [repeat](../docs/stimuli.md#repeating).
  `--keep-every` [keeps checkpoints](../docs/branching.md#branching-from-an-earlier-step-or-from-a-live-run) for branches, and `branch` takes a live origin. [A tutorial](../docs/learning.md) trains a cortex.
- **Reading what was learned.** [`weights`](../docs/outputs.md#weights) selects by projection, population or neuron, and gives histograms and means. `stats` and `plot` take `--neurons`.
- **The witness.** `--witness` takes a shared folder or an etcd cluster. It guards runs of `--hosts`, MPI jobs, scripts and the library's applications alike.
- **Long records.** A recovery no longer reads the record, and a lost disk takes [only a part of it](../docs/operators/disks.md#where-the-data-is). Readers use all cores.
- **Spares.** An evicted machine that you resume is taken back, and with [`--spares`](../docs/operators/machines.md#going-on-without-a-machine) a waiting machine takes its place by itself.
- **Disk space.** `plan` prints the room that a run needs, and `--disk-budget` keeps the run within it. `plan` also counts the memory of parameters that depend on position.
- **Cheaper saving.** A save makes a tenth of the calls on a shared folder, and processes enter it side by side. Slow copies of slices are sent between checkpoints. [`--recover-within`](../docs/checkpoints.md#learned-weights) trades a longer recovery for less writing, which `plan` and the report give for an hour.
- **Busy cores.** A run [leaves cores](../docs/running.md#processes-threads-and-workers) that other programs keep busy. `rehearse` is closer to the real time for networks of areas.
- **Stable draws.** With [`draws = "by-name"`](../docs/random-values.md#keeping-values-when-you-edit-the-model), editing one section changes no random value of the others. `--seed` draws a written model's neuron parameters anew.
- **Inputs.** An edge file may have blanks as separators beside a column of types. Scripts may set `update_time_limit`, and give a status to `yaml.safe_dump`.
- **Clusters.** With `--hosts`, a machine whose folder is corrupt sets it aside and goes on. A healthy job hardly asks Slurm's controller. `status` shows a job that is starting.
  `weights` reads a live run on NFS, and a stop under Intel MPI aborts no job; both were tested only with mocks.
