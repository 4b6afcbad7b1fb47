# The journal

Each file here tells how one design decision came about: the problem, the options that were tried, their figures, and the choice.
A file describes the code as it was at that time, and its figures were taken then. [The architecture](../docs/builders/architecture.md) describes the present.
Older files say *host* both for a machine and for an application that embeds the library.

The column *Replaced by* names the later decision that took an earlier one's place, wholly or in part. [The bugs](bugs/README.md) have an index of their own.

| Subject | Sections |
| --- | --- |
| The exchange | [Sending spikes](#sending-spikes), [delivering spikes](#delivering-spikes), [applications](#applications-that-embed-the-library) |
| The simulation | [Exact results](#exact-results), [neurons](#neurons-stimuli-and-recorders), [learning](#learning) |
| Models | [Model files and output](#model-files-and-output), [Python and scripts](#python-and-pynest-scripts) |
| Stored state | [Checkpoints](#checkpoints), [a run's folder](#a-runs-folder), [branches](#branches), [runs of earlier releases](#runs-of-earlier-releases) |
| Clusters | [Starting, and failing machines](#starting-and-failing-machines), [Slurm and MPI](#slurm-and-mpi), [slow machines](#slow-machines) |
| The project | [Measuring](#measuring), [testing and building](#testing-and-building), [records of releases](#records-of-releases) |

## Sending spikes

| File | Decision | Replaced by |
| --- | --- | --- |
| [routing](routing.md) | Frames travel in stages of four, or in two stages among up to 32 machines, since the number of messages is the cost. | |
| [bursts](bursts.md) | Each frame carries its length, so a burst needs no second round. | |
| [acknowledgements](acknowledgements.md) | The next interval's frames acknowledge an interval, which has no round of its own for that. | |
| [background-exchange](background-exchange.md) | An exchange is a state machine that the workers drive between their deliveries. | |
| [placement-by-blocks](placement-by-blocks.md) | Blocks of consecutive neurons are dealt out to the processes, so that each hears only some areas. | |
| [subscriptions](subscriptions.md) | A process subscribes to ranges of sources, and pulls their spikes as one sorted array. | |
| [transport](transport.md) | Processes on one machine use shared memory, and the others use TCP with epoll. | |
| [authenticated-links](authenticated-links.md) | Every TCP message carries Poly1305 tags, with keys that follow from the run's secret. | |
| [protocol-4](protocol-4.md) | This lists the bytes, thresholds and timers of release 0.4.0. | In part: [short-messages](short-messages.md) |

## Delivering spikes

| File | Decision | Replaced by |
| --- | --- | --- |
| [table-layout](table-layout.md) | A receiver has rows either for each worker or for the whole process. Rows with masks lost. | In part: [hand-over](hand-over.md) |
| [heuristic](heuristic.md) | A fitted model of time chooses between those two layouts. | |
| [hand-over](hand-over.md) | The library's workers hand deliveries to each other in rounds, through lanes that swap. | |
| [pending-input](pending-input.md) | Pending input was summed in a ring of up to 2 MB for each worker, and queued above that. | [rows-for-the-process](rows-for-the-process.md) |
| [delivery-by-deadline](delivery-by-deadline.md) | Rows were read in pieces, so that late input could wait for the next exchange. | [rows-for-the-process](rows-for-the-process.md) |
| [parts-of-pulled-spikes](parts-of-pulled-spikes.md) | With blocks too, a machine delivers what has come, and adds up its next input, while it waits for the last frame. | |
| [rows-for-the-process](rows-for-the-process.md) | A source has one row in a process. Any worker reads it, and queues its deliveries by tile. | |
| [short-rows](short-rows.md) | The heads of each worker's queues lie on pages of their own, and worker 0 begins every exchange. | |
| [blocks](blocks.md) | Where a cost model expects a gain, each block of neurons has its own rows and sums. | In part: [pooled-feeds](pooled-feeds.md), [meetings](meetings.md) |
| [pooled-feeds](pooled-feeds.md) | Projections that would give a block only very short rows share one pool in the process. | |
| [meetings](meetings.md) | Workers read posted spikes and late rows while others still update, instead of waiting for them. | |
| [one-step-intervals](one-step-intervals.md) | An interval of one step has one meeting, and a worker that waits draws the next random input. | |
| [synapse-records](synapse-records.md) | A synapse's target and delay take only the bits that they need, and a source's state is kept once for a row. | |
| [the-build](the-build.md) | The build appends synapses to bins of sources, and then sorts one bin at a time. | |
| [drawn-synapses](drawn-synapses.md) | Static synapses can be drawn again at each spike, so that they need no rows. | |
| [the-users-shape](the-users-shape.md) | Placing related areas together, sums by step, and rows of a fixed size did not make a rank of 256 × 48 faster. | |
| [engine-details](engine-details.md) | This lists the finer rules of the engine in 0.7.0, none of which changes a result. | |

## Applications that embed the library

| File | Decision |
| --- | --- |
| [sorted-hosts](sorted-hosts.md) | An Elias-Fano code finds the synapses that an application keeps sorted by source. |
| [forgotten-calls](forgotten-calls.md) | A call that an application could forget is made needless, or its absence is an error, wherever the library can see it. |

## Exact results

| File | Decision |
| --- | --- |
| [exact-sums](exact-sums.md) | Weights are rounded to multiples of a power of two, so that their sums are exact in any order. |
| [range-of-the-sums](range-of-the-sums.md) | The grid of the sums follows from the weights that can occur, and a gain only multiplies. |
| [given-weights](given-weights.md) | Where a float32 could decide a threshold wrongly, a weight arrives as the double that was given. |
| [wide-weights](wide-weights.md) | A sum stays in one double for as long as that is exact. |
| [random-draws](random-draws.md) | Each draw is keyed by what is drawn, so none depends on the layout or the processor. |
| [draws-by-name](draws-by-name.md) | A model can key its draws by names, which its reader spells out as streams and twins' draws. |
| [verify](verify.md) | `verify` simulates a sample of neurons with the reference, and takes their input from the record. |

## Neurons, stimuli and recorders

| File | Decision |
| --- | --- |
| [neuron-models](neuron-models.md) | Each neuron model is one file, and an entry in one list. |
| [neuron-update](neuron-update.md) | Subgroups of up to 256 neurons go through many steps with their state in registers. |
| [large-updates](large-updates.md) | A group's state lies in one prefetched stream, and its random input takes fewer instructions. |
| [conductances](conductances.md) | `iaf_cond_exp` uses a fourth-order Magnus method. |
| [membrane-series](membrane-series.md) | The later models without an exact solution use a Taylor series, whose lanes choose their own steps. |
| [receptor-ports](receptor-ports.md) | Each receptor port has its own pending input, which the type of a row picks. |
| [stimuli](stimuli.md) | A stimulus sends listed spikes, Poisson spikes or a current, and has no state to save. |
| [correlated-noise](correlated-noise.md) | Correlated noise is drawn by bridges, so it too is a function of the step. |
| [recorders](recorders.md) | A sample splits a subgroup's steps, or the interval, so the kernels know nothing of recorders. |
| [nestml-listed-forms](nestml-listed-forms.md) | A NESTML text whose meaning would be a guess is refused, while stored runs with it still open. |
| [speed-of-nestml-neurons](speed-of-nestml-neurons.md) | This speeds up neurons that draw random numbers, and the solver of users' equations. |

## Learning

| File | Decision | Replaced by |
| --- | --- | --- |
| [learning-cortex](learning-cortex.md) | A cortex with the triplet and Vogels' rules holds its rates and an assembly for an hour. | |
| [stdp-kernel](stdp-kernel.md) | The learning kernel up to 0.6.0 took the synapses' chains of potentiations through vectors. | [learning-on-blocks](learning-on-blocks.md) |
| [learning-on-blocks](learning-on-blocks.md) | A batch numbers its synapses across rows, so that short rows fill whole vectors. | |
| [learning-rows-in-vectors](learning-rows-in-vectors.md) | With AVX-512, the records of long rows are read and written 16 at a time. | |
| [learning-rules](learning-rules.md) | A rule declares its state and two handlers, and the engine, the replay and the reference call those. | |
| [nestml](nestml.md) | Users' equations are data, which a small machine evaluates on columns of neurons or synapses. Ten of NEST's neurons are such texts. | |
| [normalization](normalization.md) | Rounds use exact sums, and links store their factors for the replay. Schedules cut the replay into phases. | |
| [individual-synapses](individual-synapses.md) | A value for a whole type edits that type, and any other lies in an array by slot. Parrots' port 1 and `frozen` are silent. | |
| [dopamine](dopamine.md) | All synapses share a table of the modulator's integral, so each is visited only at its own events. | |
| [silent-sources](silent-sources.md) | A neuron keeps an old spike only while one of its own synapses waits for it. Applying the changes early would change the weights. | |

## Model files and output

| File | Decision | Replaced by |
| --- | --- | --- |
| [expressions](expressions.md) | An expression is text in Python's syntax with NEST's names, and is evaluated for many connections at once. | |
| [space](space.md) | Wiring by distance bounds the kernel for each cell of a grid, and draws only candidates. | |
| [edge-files](edge-files.md) | The header decides an edge file's separator and columns. | [edge-grammar](edge-grammar.md) |
| [edge-grammar](edge-grammar.md) | One grammar reads all edge files, and a run keeps their rows in binary. | |
| [unused-input](unused-input.md) | What an edge file says is used or refused, unless it is known to be harmless. | |
| [neuron-ids](neuron-ids.md) | A neuron has NEST's id in all that users read and write. | |
| [exports](exports.md) | SONATA is written in two passes, and a raster shows a sample of bounded size. | |
| [chosen-weights](chosen-weights.md) | `weights` draws only the chosen targets, replays only the chosen synapses, and sums them up in the targets' order. | |

## Python and PyNEST scripts

| File | Decision | Replaced by |
| --- | --- | --- |
| [python-package](python-package.md) | The package bundles the program and reads its binary exports. | |
| [pynest-scripts](pynest-scripts.md) | A stand-in for the `nest` module notes each call, and writes a model file at `Simulate`. | In part: [live-kernel](live-kernel.md), [one-script-many-machines](one-script-many-machines.md) |
| [parting-edit](parting-edit.md) | A kept run gets a script's last changes even if the script is killed, or says that it lacks them. | |
| [statuses-with-true-values](statuses-with-true-values.md) | A status holds only values that are true, and no stand-ins. | |
| [live-kernel](live-kernel.md) | The program lives on between a script's calls. A run is its first model and a log of changes. | In part: [rewiring](rewiring.md) |
| [scripts-that-go-on](scripts-that-go-on.md) | A script that is started again gets its earlier answers from the kept run, and then goes on live. | |
| [cheap-calls](cheap-calls.md) | Loops over single connections, neurons and recorders do not pay for all of them in each call. | |
| [single-weights](single-weights.md) | One static weight is set in place and stored as a patch, and the events in `answers.log` are packed. | |
| [many-rates](many-rates.md) | Three small changes did not speed up new rates for hundreds of generators. That needs a bank as one stimulus in the engine. | |
| [rewiring](rewiring.md) | An edit adds neurons and projections and removes pairs, and the rows are built again from memory. | |
| [log-copies](log-copies.md) | Only checked bytes of a script's log are copied, and a checkpoint knows its changes. | |
| [calls-that-happen-wholly](calls-that-happen-wholly.md) | A script's `Simulate` happens wholly or not at all. | |
| [one-script-many-machines](one-script-many-machines.md) | Only the first machine runs the script, and the others serve it. | |
| [nests-result-or-a-refusal](nests-result-or-a-refusal.md) | Every error passes one boundary, so that a script gets NEST's result or a refusal. | |
| [spatial-scripts](spatial-scripts.md) | Only the program knows masks, and a script asks it for positions and pairs. | |
| [short-lists](short-lists.md) | Thousands of short lists of connections are bundled into a few projections. | |
| [scripts-after-any-fault](scripts-after-any-fault.md) | Each trial has one folder, and after a fault a script does what a later job does. | |
| [a-scripts-age](a-scripts-age.md) | A recovery starts from a summary of a script's edits, and copies only the end of its logs. | |
| [long-edits](long-edits.md) | An edit packs its long arrays, and writes its order as ranges. | |

## Checkpoints

| File | Decision | Replaced by |
| --- | --- | --- |
| [what-a-checkpoint-holds](what-a-checkpoint-holds.md) | A checkpoint holds one opaque item for each source, and the record streams to two keepers. | |
| [committing-a-checkpoint](committing-a-checkpoint.md) | Background tasks commit a checkpoint with two barriers and a mark. | |
| [final-save](final-save.md) | Automatic checkpoints go by their measured cost, and an unfinished one gives way to the final save. | |
| [where-copies-lie](where-copies-lie.md) | A part's copy lies about half the list of machines away. | |
| [shards](shards.md) | A stored table of shards lets an eviction or a move send only what must move, and up to four disks share that sending. | In part: [live-moves](live-moves.md) |
| [failed-reads-of-checkpoints](failed-reads-of-checkpoints.md) | A failed read is no damage, and takes no saved step back. | |
| [saving-spikes](saving-spikes.md) | Most checkpoints log spikes in place of learned weights, and a recovery replays them. | In part: [weights-in-slices](weights-in-slices.md) |
| [weights-in-slices](weights-in-slices.md) | Each checkpoint stores a few slices of the learned weights. | In part: [slices-on-a-slow-network](slices-on-a-slow-network.md) |
| [slices-on-a-slow-network](slices-on-a-slow-network.md) | The slices take the longest cycle whose recovery fits 120 s. | |
| [brief-input](brief-input.md) | A brief checkpoint stores the spikes in flight, and only how the sums differ from what those would bring. | |
| [two-levels-of-slices](two-levels-of-slices.md) | Fresh slices on the own disk shorten most recoveries, and a slow link is sent beside the checkpoints. | In part: [shortcuts](shortcuts.md) |
| [fetching-beside-the-replay](fetching-beside-the-replay.md) | After an eviction, a stage waits only for its own link. What saving consists of, and the forecast of a lost disk. | |
| [shortcuts](shortcuts.md) | Fresh slices take any spare room, and survivors of a loss skip ahead by them. Bases are no longer written. | |
| [slices-for-scripts](slices-for-scripts.md) | A script's run stores slices, and a change of its learning begins a new chain. | |
| [planning-brief-checkpoints](planning-brief-checkpoints.md) | `plan` prints a brief checkpoint's usual size, keeps room for its worst, and counts individual synapses. | |
| [live-moves](live-moves.md) | Learned weights go from memory to memory beside the run, and only the neurons that have arrived are replayed. | In part: [cheap-moves](cheap-moves.md), [one-judge](one-judge.md) |
| [shared-folder](shared-folder.md) | A rank checks its right once for a save, and the members enter a folder side by side. | |
| [gathering-and-replaying](gathering-and-replaying.md) | This shortens the gathering and the replay of weights, so that fewer need to be saved. | |
| [cheap-moves](cheap-moves.md) | An engine takes the rows of the blocks that stay, and an early move replays its arrivals from step 0 in place of sending them. | |
| [cheap-saving](cheap-saving.md) | Where a save's time goes on real machines, and what shortened it. | |
| [a-faster-replay](a-faster-replay.md) | The replay's limit, what brought it nearer, and what lost. | |
| [simulating-before-the-copies](simulating-before-the-copies.md) | After a lost disk, a run simulates as soon as its replay has ended, and saves nothing until the copies are back. | |
| [a-record-of-any-age](a-record-of-any-age.md) | A recovery leaves the record unread, its copies are spread over all disks, and readers decode on all cores. | |
| [stored-facts](stored-facts.md) | Format 5 stores a run's identity, its origin and the segments of its record, which were inferred before. | |
| [every-copy-after-a-recovery](every-copy-after-a-recovery.md) | A recovery restores every copy of slices, the record and kept steps. | |

## A run's folder

| File | Decision | Replaced by |
| --- | --- | --- |
| [vital-signs](vital-signs.md) | Every 500 ms, all ranks add up their spike counts and a fixed sample of weights, for `status`, `plot` and `--stop-above`. | |
| [what-status-0-means](what-status-0-means.md) | Every file that decides something has a checksum, and each fact has one source. | |
| [one-folder](one-folder.md) | A folder is one unit: nothing is written through a link, and other machines' folders inside it are taken in. | |
| [refused-writes](refused-writes.md) | A recovery learns of a quota from a refused write. | [disk-budget](disk-budget.md) |
| [disk-budget](disk-budget.md) | Room is what the system or the user says, and `plan` gives the number. | |
| [reading-layer](reading-layer.md) | One layer reads all files, and tells a failure from an absence. | |

## Branches

| File | Decision | Replaced by |
| --- | --- | --- |
| [kept-checkpoints](kept-checkpoints.md) | A checkpoint is kept for branches by hard links, of which saving and recovery know nothing. | |
| [branching](branching.md) | A branch gets its past from its first recovery, which also searches the origin's folder. | |
| [branch-changes](branch-changes.md) | A branch keeps its origin's values, and rewrites the saved state as it loads it. | |
| [first-twins](first-twins.md) | A branch stores which twin the others' trains follow. | |
| [which-text-was-edited](which-text-was-edited.md) | A run's copy of its model has a mark, so a branch knows which text was edited. | |
| [sure-heirs](sure-heirs.md) | A branch asks unless it is sure which stimulus the origin's `--set` changed. | [whole-model](whole-model.md) |
| [whole-model](whole-model.md) | A branch takes its file whole, and asks for what `--set` changed in its origin. | |

## Runs of earlier releases

| File | Decision |
| --- | --- |
| [one-converter](one-converter.md) | One converter knows the earlier releases, and marks results that may be wrong. |
| [one-judgement](one-judgement.md) | One place says which mistakes of earlier releases have touched a stored run. |
| [quirks](quirks.md) | Each old reading of a model file has a name, by which stored runs and scripts keep it. |

## Starting, and failing machines

| File | Decision | Replaced by |
| --- | --- | --- |
| [starting-a-run](starting-a-run.md) | A launcher forks its ranks, and each process keeps its status in a locked file. | In part: [generations](generations.md) |
| [epochs-and-waiting](epochs-and-waiting.md) | Processes agree on epochs without a master. They named missing ranks by accusations. | In part: [signs-of-life](signs-of-life.md), [sleepers](sleepers.md) |
| [epochs-and-the-clock](epochs-and-the-clock.md) | Rank 0 took the clock into an epoch's number, so that later epochs were larger even after damage. | In part: [signs-of-life](signs-of-life.md) |
| [sleepers](sleepers.md) | A machine that wakes gives way if a later launcher has had its place. | In part: [signs-of-life](signs-of-life.md) |
| [signs-of-life](signs-of-life.md) | Each rank's own sign of life travels along the links, and launchers have numbers in place of start times. | |
| [short-messages](short-messages.md) | Processes compare digests of what they know, so that messages do not grow with the machines. | |
| [done-step-in-a-recovery](done-step-in-a-recovery.md) | While a recovery is held up, all machines show the highest saved step as done. | |
| [generations](generations.md) | A majority of the machines can go on without the others, by dynamic voting. | In part: [votes-in-memory](votes-in-memory.md), [watching-many-machines](watching-many-machines.md) |
| [a-second-disk-vouches](a-second-disk-vouches.md) | A waiting machine lets a newcomer in only if a machine on another disk vouches for it. | [witness-alone](witness-alone.md) |
| [finding-cut-links](finding-cut-links.md) | The leader chooses whom to evict from what all machines say of their links. | |
| [replaced-machines](replaced-machines.md) | To replace half of the disks or more takes a new secret, which shuts the old machines out. | [witness-alone](witness-alone.md) |
| [witness](witness.md) | One record outside the machines says who runs a run and what is saved. | |
| [witness-stores](witness-stores.md) | A shared folder or etcd keeps that record, and changes it by compare-and-swap. | |
| [witness-in-the-program](witness-in-the-program.md) | The launchers, MPI jobs and scripts find a witness, and pass on the user's word. | |
| [witness-alone](witness-alone.md) | New secrets, votes, vouching and the judging of backups are deleted, and half of the machines may go on. | |
| [spares](spares.md) | A machine outside the generation waits without terms, and joins in an eviction or right after a save. | |
| [votes-in-memory](votes-in-memory.md) | Only running launchers vote, and each command begins with all machines of its list. | |
| [one-bad-machine](one-bad-machine.md) | A failing disk or a cut link gets a machine evicted, as silence does. | |
| [watching-many-machines](watching-many-machines.md) | In a wait, launchers pass their news on in three rings and have no leader, and trouble lowers the traffic. | |
| [a-thousand-launchers](a-thousand-launchers.md) | A run of 1,008 launchers outlasted a destroyed machine and a kill in its last save. | |
| [witness-pointers](witness-pointers.md) | Each start that claims a witness's record leaves a pointer to it, which empty disks can find. | |
| [spares-are-members](spares-are-members.md) | A spare finishes its start before it waits, as a member with an empty disk. | |

## Slurm and MPI

| File | Decision |
| --- | --- |
| [starting-on-a-cluster](starting-on-a-cluster.md) | A process tells a Slurm shell from a task, and only rank 0 reads the notes of all ranks. |
| [ranks-that-differ-in-loading](ranks-that-differ-in-loading.md) | An MPI rank that is still checking the model is waited for. |
| [slurm-goes-on](slurm-goes-on.md) | The job script starts `srun` again on the nodes that are left, and the program needs no protocol for that. |
| [facts-of-an-attempt](facts-of-an-attempt.md) | The ranks state the facts of an attempt, and the job script judges by those. |
| [shared-folder-of-a-job](shared-folder-of-a-job.md) | A job enters only a folder that two of its nodes have seen. |
| [cluster-traps](cluster-traps.md) | This mends losses of speed and false alarms under Open MPI, OpenMP, NFS and Slurm. |

## Slow machines

| File | Decision | Replaced by |
| --- | --- | --- |
| [waiting](waiting.md) | A machine delivers the frames that have come while it waits for the rest. | In part: [background-exchange](background-exchange.md), [balancing](balancing.md) |
| [the-tail](the-tail.md) | This finds what makes the slowest intervals slow. Of its remedies, hubs remain for machines of one core. | In part: [balancing](balancing.md) |
| [balancing](balancing.md) | Machines begin with shares that follow their cores, and move them later if that repays its cost. They used to time themselves first. | In part: [one-judge](one-judge.md) |
| [binding](binding.md) | The rule for binding workers counts physical cores, and each worker touches its own memory first. | |
| [taken-cores](taken-cores.md) | A rank builds for fewer workers while other programs keep some of its cores busy. | In part: [one-judge](one-judge.md) |
| [one-judge](one-judge.md) | One rule decides on every move, by differences that have lasted and by measured costs. Shares follow each machine's slow intervals. | |

## Measuring

| File | Decision | Replaced by |
| --- | --- | --- |
| [baseline](baseline.md) | The first working version is the baseline of speed. | |
| [scaling-model](scaling-model.md) | A cost model, fitted to runs of a stand-in, forecast large runs. | [rehearsal](rehearsal.md) |
| [rehearsal](rehearsal.md) | One real rank is timed with frames that were made beforehand. | |
| [every-feature](every-feature.md) | Every feature is timed at two sizes, so that the worst gap shows. | |
| [cliffs](cliffs.md) | A suite of drawn models is compared with a cost model, to find those that are far too slow. | |
| [freed-memory](freed-memory.md) | Slow intervals on virtual machines came from memory that the run before had freed. | |
| [where-the-time-goes](where-the-time-goes.md) | At the target's size, saving and the last machine take four fifths of the time. | |
| [0.10.0-on-64-machines](0.10.0-on-64-machines.md) | The tail sets the pace of the full-size run, its tuning makes that worse, and a thousand launchers fall into a storm of calls. | |
| [halving-the-full-size-run](halving-the-full-size-run.md) | What the judge, cheaper moves, early delivery and cheaper saves gain on real machines, and what stands in the way. | |
| [faults-on-real-machines](faults-on-real-machines.md) | What a lost machine and a robbed one cost on eight real machines. | |
| [real-machines](real-machines.md) | Learning areas ran on real machines, to answer what a rehearsal cannot. | |

## Testing and building

| File | Decision |
| --- | --- |
| [fault-simulation](fault-simulation.md) | The production code runs on fibers, with a simulated clock, network and disk. |
| [independent-check](independent-check.md) | `tests/promises` judges what users see under faults, and was written from the documents alone. |
| [exemptions-of-the-checks](exemptions-of-the-checks.md) | Each thing that the fault checks excuse has a stated reason. |
| [drawn-tests](drawn-tests.md) | Seeded generators draw the kinds of case in which 0.4.0 had its bugs. |
| [seeded-scripts](seeded-scripts.md) | Drawn PyNEST scripts are compared with a plain model of NEST, and with their own uninterrupted run. |
| [manuals](manuals.md) | The calls to MPI, Slurm and the file system were read against their manuals. |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Tests were repeated under load, with random threads held up, to find those that depend on timing. |
| [steady-ci](steady-ci.md) | All builds end before the tests with timeouts begin, and tests that mostly wait share cores. |
| [a-shorter-ci](a-shorter-ci.md) | The sanitizers spent their time in page faults and in long tests that started last. Lists name the files that run under them. |
| [folders](folders.md) | The sources have a folder for each idea, and the folders have an order. |
| [building-elsewhere](building-elsewhere.md) | The project also builds with conda-forge, with Spack and for aarch64, and has its own Philox. |

## Records of releases

- These files list what a release's fixes cost in time and room: [cost-of-0.8.0](cost-of-0.8.0.md), [cost-of-0.8.1](cost-of-0.8.1.md), [cost-of-0.8.2](cost-of-0.8.2.md), [cost-of-0.11.0](cost-of-0.11.0.md).
- [bench/lost_designs](../bench/lost_designs/README.md) keeps the code of trials that are in no commit.
- [check-of-0.10.0](check-of-0.10.0.md) has the earlier bugs' scripts, the runs of earlier releases and NEST's examples on that release.
- [second-check-of-changed-tests](second-check-of-changed-tests.md) has a second reader's verdict on each test that 0.8.0 changed.
- These files list suspected faults, and what came of them: [leads-of-0.8.0](leads-of-0.8.0.md), [leads-of-0.8.1](leads-of-0.8.1.md), [leads-of-0.8.2](leads-of-0.8.2.md), [leads-folders](leads-folders.md), [leads-of-folders-and-disks](leads-of-folders-and-disks.md), [leads-of-inputs-and-outputs](leads-of-inputs-and-outputs.md), [leads-of-pynest-scripts](leads-of-pynest-scripts.md), [leads-of-saving](leads-of-saving.md), [leads-of-the-cluster](leads-of-the-cluster.md), [leads-of-the-last-tests](leads-of-the-last-tests.md), [leads-of-the-library](leads-of-the-library.md).
- These describe old releases: [changelog-0.9.0](changelog-0.9.0.md), [changelog-to-0.8.2](changelog-to-0.8.2.md), [earlier-releases](earlier-releases.md), [earlier-formats](earlier-formats.md), [figures-of-0.2.1](figures-of-0.2.1.md), [figures-of-0.3.0](figures-of-0.3.0.md), [figures-of-0.7.0](figures-of-0.7.0.md), [figures-of-0.7.1](figures-of-0.7.1.md).
