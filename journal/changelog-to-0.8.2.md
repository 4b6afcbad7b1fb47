# The changelog up to 0.8.2

This is each release's full text, as it was published. A later release may have outdated a step: [the changelog](../CHANGELOG.md) says which, and
[the manual](../docs/upgrading/wrong-results.md) lists the wrong results by feature. Numbers in brackets name [the bugs' files](bugs/README.md).

## 0.8.2

This version only mends bugs. All earlier folders open, and a model that none of the mistakes below touches keeps its record.

### Results that were wrong in 0.8.1

| What was wrong | How to find yours |
| --- | --- |
| Since 0.8.0, a branch divided a script's learned weights if its origin was a branch without steps that 0.7.x had made (1014, 1071). | `spikemux status` names it. |
| `branch` on evicted machines alone began at their old step, as did the `resume` of a branch that only a machine with an old backup had set up (860, 1057, 1058, 1131, 1142). | Compare the branch's first step with the origin's last. |
| Disks from a backup that was tried could set the run's options, and so end it early (952, 1051, 1055, 1134, 1140, 1176, 1250). So could a refused `--duration`, on a new disk with a gathered folder (1252). | Compare the options in `run.json` with those that you wanted. |
| A row of units below an edge file's header, such as `# -,-,pS,ms`, was ignored (1012, 1074, 1151). | `spikemux plan` now refuses the file. |
| `branch --model` could drop the origin's `--set` if you renamed a recorder or a synapse type, or split, renumbered or moved a stimulus (1040, 1041, 1110, 1111, 1150, 1153, 1242, 1282). | Read the branch's `model/model.toml`. |
| A stimulus that a branch's file inserted before equal ones without names swapped their noise and their values from the origin's `--set` (1241). | The same. Such a branch resumes as it began. |
| If a script's log of changes was lost after its last call, and rank 0 was killed, the kept run could finish at an earlier step (1120). | Compare the step that `status` shows with the script's time. |
| A damaged `unsent-changes-STEP` of a killed script could be taken in (1043). | It matters only if your disk has damaged files. |
| If files decayed during a run with `--checkpoint-every never`, its report could have an earlier step's `weights_digest` (1123). | Resume it with checkpoints, and compare. |
| pandas' `to_json` wrote `{}` for a random value in a script's status (1214). | Look for `{}` in the file. |
| A script whose path began like the package's, such as `lib/spikemux_runs/a.py`, could catch a refusal and exit with 0 (1212). | Run it again. |
| `iter_spikes` with a fractional `batch_size` ended after its first batch (1211). | Compare your count of spikes with the report's. |
| A library host with `When::never` that ended a repeat early could get `finished` with a longer record (1030). | Compare the result's step with the record's last. |

### To upgrade from 0.8.1

Upgrade all machines at once, and resume each run on several machines once. If you have copied `examples/slurm/job.sh`, copy it again.

| What has changed | What to do |
| --- | --- |
| A branch that `status` names as doubtful does not go on unasked. | Make it again, or give [`--accept-earlier-results`](../docs/upgrading/earlier-releases.md#safe-and-doubtful-runs). |
| If a branch's file leaves in doubt which stimulus or recorder is the one that the origin's `--set` changed, as when you replace or split it or give it another model, `branch` asks for the value. | Add the `--set` that it names. |
| `branch` refuses the lists of machines that `resume` refuses. | If the origin's majority is lost for good, add `--accept-lost-steps`. |
| Until it reboots, a machine refuses a secret that its run has barred, also in a backup that you restore or try there. | Resume with the newer secret, or another new one. |
| A branch that has not begun is refused if its origin has since gone on without one of its machines. | Set the branch up again. |
| After evictions, copies lie so that a rack may still be lost. Some disks then need more room. | Allow [the room](../docs/checkpoints.md#disk-space), or resume with the shorter list, which evens the disks out. |
| If a comment below an edge file's header has nothing, `id` or a number type below the ids, its other words must be the right units or number types. So must two phrases in square brackets below weight and delay. | Correct that comment, or move it above the header. |
| In a script, `get()` without keys takes a start of the program for each random parameter of a `Create`, the first time. | If that is slow, name the keys that you need. |
| An export that meets a full or failing disk at its start exits with 1, in place of 2. | Test for any status but 0. |

### Other fixes

- **Saved steps.** After an eviction, a lost rack of up to half of your list costs no saved step (856). A `resume` with another `--processes` beside a tight disk no longer leaves both copies of slices in one rack; it stops if it must, also after a kill (1102, 1103). So does a recovery after a lost disk (1263). A new disk takes a gathered folder in even if several processes share it, or that folder's `run.json` is damaged (1251, 1256). Replaced machines can take a run back in fewer cases (900, 1080, 1081, 1083, 1084, 1132, 1133, parts of 565, 566 and 780). The model and `run.json` are also checked on a live script's machine, and on all disks of an MPI job (960, 1002).
- **Recovery.** A crash in a recovery, or a reboot just after one, needs no help in more cases (951, 955, 956, 1054). A recovery mends a lost folder `model` (1000), and goes on past a broken file or folder among the slices (1101, 1141, 1260). It says so if it recomputes steps that a gathered folder had reached (1175). A machine that has lost its `machine-N.json` asks for `--hosts` (862). A rebooted machine that is resumed after the others is no longer dismissed now and then (1160, 1162). Gathering a leaver's folder no longer makes the others ask for a new secret after an orderly stop (1221). A successor that gets a frozen machine's name at a new address is admitted (1201). A process whose main thread is stuck while it waits for spikes counts as slow, so it has until `--progress-timeout`, and can then be evicted (1202). A stop waits for a process even if only some of its threads lack a core (1185).
- **Room.** A quota that the system does not tell stops a learning run in fewer cases (618, 920, 961, 1061, parts of 810, 814 and 985). Copies go to other safe disks where the usual ones would need more than the stated room (962, 964).
- **Jobs.** `job.sh` outlasts a lost or hung mount on its first node (1020, 1021, 1024, 1072), and Slurm's `WaitTime` (1022). It passes on a request to stop that comes as an attempt begins (1023). If its first node dies, another one requeues the job (1222). If that node is only cut off or frozen, the script waits longer, and leaves a requeued job alone (1281, 1285).
- **Scripts.** The functions of `nest` can be pickled (1213), a worker that imports `spikemux.nest` has the command's options (1280), and `dataclasses.asdict` takes a status (part of 1215). A script outlasts write errors in its temporary files (1010, 1073, 1113), a disk that fails twice (1044), and a damaged edge file on one machine (975). It starts anew if its machines lose its log of changes; with no other machine, the call raises `RunStopped` in place of `InputError` (1091, 1121). Its pools leave no zombies in a container (1011). `branch` takes a loaded copy of a run's model (1013).
- **Commands.** `status` allows for a clock that is ahead or was set back (1001, 1085). A passing fault of the folder gives status 3 (1003). Answers wait for a full pipe (1032), `--restart` takes positions (1033), and a flag's bad value is named (990, 1075). A `--set` follows a renamed synapse type into a branch (1042), and a stimulus inherits no key that its new model lacks (1243).

## 0.8.1

This version only mends bugs. All earlier folders open, and a model that none of the mistakes below touches keeps its record.

### Results that were wrong in 0.8.0

| What was wrong | How to find yours |
| --- | --- |
| A branch that changed, added or removed a Poisson twin could shift the other twins' trains (794, 853). | `spikemux status` names it, while the origin is in place. |
| An earlier release's run passed as safe although a few `iaf_cond_exp` neurons had extreme conductances (834), or a branch's gain had undone a script's weights (833). | `status` names it. It misses a gain that `--model` gave to a script's first branch. |
| `branch --model` could drop the origin's `--set` of an unnamed stimulus if you renamed its population, or give it to a copy of that stimulus (871, 874). | Read the branch's `model/model.toml`. |
| A row of unknown units below an edge file's header, such as `# - - [pS] -`, was ignored (870). | `spikemux plan` now refuses the file. |
| An overflowed sum did not stop a branch of an old script's run, or a run of 0.4.0 or earlier (910). | Make the branch again. |
| `from_nest` took a learning delay that was lengthened after `Connect`, for which NEST forgets spikes (697). | It now refuses the network. |
| After a killed script, `resume` could lack its last changes, and `weights` could give old ones (850, 851). | Look for `unsent-changes-STEP` on the first disk. |
| One disk from a backup that was tried with a short `--duration` ended the run early (858). | Compare `status` with the duration that you wanted. |
| A library host that ended early with `When::never` could have its record replaced or mixed by a second start (885). | It matters only if its spikes differ from start to start. |

### To upgrade from 0.8.0

Upgrade all machines at once, and resume each run on several machines once. Leave the origins of your branches in place until then. If you have copied `examples/slurm/job.sh`, copy it again.

| What has changed | What to do |
| --- | --- |
| A run that `status` names as doubtful does not go on unasked. | Run it anew, or give [`--accept-earlier-results`](../docs/upgrading/earlier-releases.md#safe-and-doubtful-runs). |
| Four or more disks in two or three machines have a third copy, and so do three disks that an eviction has left. | Allow [the room](../docs/checkpoints.md#disk-space). |
| Files of a backup that you copy into a folder make it count as a copy, in the library too. | If you do that on half of the disks or more, but not on all, give a new secret. A `Disk` that wraps another should pass `identity()` on. |
| Every machine has a killed script's `unsent-changes-STEP`. | To go on without those changes, remove it on each. |
| `branch` refuses a gain that could undo an old script's weights, and a file in which two stimuli could be the one that the origin's `--set` changed. | Write it as the message shows. |
| Below an edge file's weight or delay, a comment's word in brackets must be the right unit or a number type. | Correct or remove that comment. |
| `from_nest` refuses a lengthened learning delay, and a learning synapse onto a `parrot_neuron` with a delay above `min_delay`. | Give delays in `Connect`. Make the parrot's synapse static, which changes no spike. |
| As in NEST, `get` of a key that none of several connections has gives `[]`, and a `label` beside a list of numbers gives each device one letter. | Test for `[]` in place of `KeyError`, and give a list of labels. |

### Other fixes

- **Saved steps.** Replaced machines and backups can take a run back in fewer cases (822, 841, 889, 901, part of 955). A rack after an eviction, two disks in few machines, a damaged copy of the model or of `run.json`, and a failed read in a refreshed backup no longer cost saved steps (857, 859, 861, 864, 963, parts of 856 and 960).
- **Recovery.** Machines that have only lost their folders, and have not rebooted, need no new secret (925), and no longer dismiss machines that have (954). More damaged, full and limited disks are mended or named rightly (811, 812, 865 to 867). `status` allows for a clock that is behind (863).
- **Jobs.** `job.sh` leaves out the node with several cut links and not its peers (840), and a node that fails at once (890, 891, 936). It requeues or completes a job whose folder it cannot read (887, 888, 935).
- **Scripts.** Odd calls end as in NEST (736, 915), and statuses have more of its keys. Calls that change nothing no longer mark a kept run (852). A script outlasts longer disk errors (886, 905), and leaves no zombies in a container (872).
- **Branches.** A branch's `model.toml` takes another `draws.stream` (835), and a copy of it finds the origin's edge files (873). A reason for doubt is kept if only one machine finds it, or an origin has a damaged file (911, 944).

## 0.8.0

This version only mends bugs. All earlier folders open, and a model that none of the mistakes below touches keeps its record. Release 0.7.1 cannot open this version's runs.

### Results that were wrong in 0.7.1

**`spikemux status` finds these.** Such a run can still be read, but `resume` and `branch` need [`--accept-earlier-results`](../docs/upgrading/earlier-releases.md#safe-and-doubtful-runs). The remedy is to run the model, or make the branch, again.

| Subject | What was wrong |
| --- | --- |
| Shared random numbers | Poisson twins arrived together although their delays differed (544). `draws` could copy the section at that position (552). Ports drew the same numbers if their expressions used the position (548). A branch could give two populations the same numbers (542), or an added stimulus those of a script's generator (702). A new `stream`, such as 1000, was ignored beside `draws`, which all of a script's random stimuli have (701, 770). |
| Masks that wrap around | An oversized round or turned mask missed neurons (549). A mask as wide as the extent made forbidden multapses (550). Scripts still get both, as in NEST. |
| Values | A power such as `2**source_index` was not whole (547). A random weight could have the other sign than its `Wmax` (551). Very small static weights lost digits (574). A drawn lognormal with an extreme `mean` became a constant (577). A population's old position as its `stream` did not keep its values (575). |
| Gains | In a branch, a new `gain` and a lesion undid each other (540). A run ignored `rescale` (541). An array in `gain.set` missed multapses (543). A branch of a script's run could divide learned weights by a gain that they never had (537), and its `gain` replaced the static weights that the script had set (669). |
| Neurons | A refractory `aeif` neuron with a very high `V_reset` adapted wrongly (576). Alpha currents gave too much charge with a `tau_m` of 10^7 steps, as scripts still do in NEST (579). Conductances with a `tau_syn` below two steps could pass their stated error (632), as could `iaf_cond_exp` above about 10^6 nS (633). |
| Older releases | Misread edge files of 0.5.1, and wrong branches and shared numbers of 0.7.0, counted as safe (582). Biased redraws of 0.7.0 were missed in a script's changes and in a branch's origin (581, 584). |

**Nothing in a run's folder marks the following.** Look for the cause, and repeat the work if you find it.

| What was wrong | How to find yours |
| --- | --- |
| An edge file's `1.500` could be read as 1.5 (545), and columns such as `params.U` or `syn_type` were ignored, as were units in a comment below the header (546, 801, 802). | `spikemux plan` now refuses the file. |
| `branch --model` ignored an edit that set a value back to what it was before a `--set` (538), and a repeated `--set` of an initial value (539). A `--set` by position could miss its section if the origin's had removed one (804). An unedited copy could reset a run of 0.7.0 (583). | Compare the changes in the branch's log, and its `model/model.toml`, with what you meant. |
| After a read error, or with a lost, damaged or removed `changes.log`, a script's run or its branch could go on without the script's changes (493, 497, 499, 500, 502, 517, 640). | Compare the run with `reference --changes`, with the longest log that any machine has. |
| After one disk error, a branch could drop its gain, its initial values or its origin's changes (498, 506, 509), and `stats`, `plot`, `compare` and `status` could answer wrongly (507, 508). | If your file system gave errors at the time, repeat the command and compare. |
| A list of weights that a script set after `Simulate` was not simulated if that `Connect`'s synapses had parameters of their own (651). | Look for an array or a `Parameter` as `U` or the like. |
| Of a script's changes after its last `Simulate`, a kept run had only the learned weights (534, 707). | Branches and continuations of such a run are wrong. Results up to the script's end are right. |
| A kept run's generators could swap names, so that a branch's `--set` changed the wrong one (703). Old runs keep those names. | Look at the stimulus's `target` in the branch's `model/model.toml`. |
| A power loss while `resume` started, or a `resume` of a copy by hard links, could cost a kept run some of its changes (693, 706). | Compare the run with `reference --changes`. |
| A backup that you had tried with `resume`, and then merged with the run, could be read and branched at its old step (643, 807). | The folder has two files `record/saved*`. |
| Replaced machines that came back could take a run back behind saved steps, or go on beside it (564 to 567, 665, 666, 674), also in the library (710). | `going on from step` in the log is below an earlier saved step, or two sets of machines both save. |
| `--output /dev/stdout` and `Model.save("/dev/stdout")` emptied a file that the shell appended to, and the shell's next line could overwrite an export (691, 741, 815). | The file's earlier content is gone. |
| A recorder's connections came in another order than NEST's (696), and its file got no more events once renamed (708). | The script picks those connections by position, or renames files after `Prepare`. |
| A file that a script did not close could stay empty or be cut, and an exit handler could not pickle its classes (522, 523). `__file__` was relative (524). Python's `statistics` could replace a script's own (652). | Look for `open` without `close`, `atexit` and `__file__`. |
| `ResetKernel` forgot `data_path` and `data_prefix`, and their environment variables were ignored (525, 526). `--write-model` could replace your `model-2.toml` (531). A power loss could empty a saved model (532). | Files are missing, or lie in the working folder. |
| An interrupted or failed `Simulate` could empty a recorder's file, lose other recorders' events, or change the later noise (535, 536, 623). | The session went on after Ctrl-C or an error. |
| Scripts got other values than in NEST from `GetConnections(synapse_label=)` (527), a test for a status key (528), a column of spike times (529), a masked or `nan` weight (533, 653), a list from `GetDefaults` (568), a new `record_to` (569), and after a caught error (570, 571, 573, 656, 657). | Run the script again. It now gets NEST's result or a refusal. |
| Among tens of thousands of multimeters, one could get another's samples (572). | One multimeter has no events. |
| A `Model` could take a namesake of its edge file (654, 655). With NumPy's legacy printing, listed weights lost digits (658). | Compare the run's `weights` with yours. |
| The printed command for going on could drop a new `--duration` (590). | `last_step` in the report is the old end. |
| `compare` passed a branch with other samples, and runs with other ids (553, 580). `rehearse` took unrecorded time for silence, and reported its caller's memory (554, 555). A SONATA report of a kept run could lack samples (642). On a disk without the record, readers gave no rows and no error (645). | Give the command again. |
| In the library, `post` delivered a source's spikes in the order of the list (557). | Your lists did not ascend by step within each source. |
| In the library, an `advance()` that assigned to `record`, in place of appending, lost spikes (588). | Look for `record =` or `record.clear()`. |
| After a signal to it, the `mpirun` of MPICH 4.0 could exit with 0 for an unfinished run (592). | `status` says `stopped`. |

### To upgrade from 0.7.1

Upgrade all machines at once, and resume each learning run and each run on several machines once, even if it has finished. That moves its copies apart.

| What has changed | What to do |
| --- | --- |
| From four disks on, the record and checkpoints without slices have a third copy. On one disk, a branch stores its first checkpoint twice. | Allow [the room](../docs/checkpoints.md#disk-space). |
| A disk error gives status 3 and names the file, also in `status` and the commands that read results. A run no longer computes saved steps again because a read failed. | Try again once the disk works. For a lasting error, add `--accept-lost-steps`. |
| In the library, `RecordReader`, `open_checkpoint`, `origin_in` and `take_in` throw `DiskError` for a failed read. | Catch it where you relied on `FormatError`, `InputError` or `TakenIn::damage`. |
| With `--evict-after`, `resume` refuses a list without the folders of a majority, unless the run has stopped in order. Backups stand for those only if all folders are copies. | If those machines are lost, end their processes and add `--accept-lost-steps`. |
| A run takes in an empty, old or copied folder under its present secret only if more than half of its disks stay, and at least two. So one lost disk of two is refused with status 2, as is a list that keeps several disks but fewer than half. Earlier secrets then stay refused. | Make a new secret in a new file, and resume all machines with it. Put its path into your boot scripts. |
| A script whose machines lose more than half of the disks at once goes on in a new run folder. | Read the last `run-N`. |
| `resume` of a script's kept run writes its log anew. | Leave its `model/` folder writable. |
| A model is refused if a random weight could have the other sign than its `Wmax`, or if `draws` name the position of another section that draws the same. | Bound the weight, as with `min = 0`. Give the `draws` a `stream` of 1000 or more. To keep the old record, name its [quirk](../docs/builders/old-runs.md#quirks). |
| A population's `stream` up to the number of populations now means its old position. It is refused if a lower position is missing, as with `stream = 1` on a lone population. | For new values, give a `stream` of 1000 or more. To keep the old record, add the quirk `redrawn_populations`. |
| A stimulus that a branch adds avoids the streams of all `draws`. | To repeat a branch of 0.7.1, give the stimulus its position as `stream`. |
| Beside `draws`, a `stream` above the number of sections is refused unless it equals `draws.stream`. | Remove it to keep your values, or set `draws.stream` for new ones. |
| A script's generator keeps its name through changes, and one that has ended has no name in a branch. | Take the names from the kept run's `model/model.toml`, or from the written file. |
| In Python, `compression=False` means `off`, and `checkpoint_every=False` means `never`. `audit=False` ends a stored audit. An option that cannot be off refuses `False`. | Give `None` for the default. |
| An edge file is refused if its points may mark thousands, or if a title, such as `params.U` or a lone `n`, names a synapse parameter that disagrees. | Write `1.5` or `1500`. Rename the column. |
| With `branch --model`, a `--set` of an initial value always sets the state. You may be asked to confirm a value if the file may be a copy of a run's `model/model.toml`. A position that the origin's `--set` has shifted is refused. | Do not repeat the origin's `--set` options. Give the `--set` that a refusal names, and pick sections by name. |
| A new `gain` keeps a lesion. A run from 0 ms refuses `rescale`. | End a lesion with `gain.set=[]`. Give `rescale` only to the branch that starts at its time. |
| In scripts, these are refused: asking a status for a key that only NEST has, masked arrays, columns in place of lists, and going on after a call that NEST leaves half done. | Use `pop(key, None)`, `filled` and `ravel`, or correct the value that the message names. |
| A mistake that NEST rejects raises NEST 3.11's class of error at its line. `NESTError` is no longer a `ValueError` or an `InputError`. A failed `Simulate` has not happened at all. | Set values that depend on each other in one call. Catch NEST's class, or `SpikemuxError`. |
| As in NEST, only a `label` that comes with or after `record_to="ascii"` names a recorder's files. `nest.__version__` is 3.11.0. | Give `label` and `record_to` together. |
| `--write-model` replaces a further file, such as `model-2.toml`, only if this version wrote it and it is unchanged. | Remove those of 0.7.1 once. |
| In a branch of a script's run, `gain` multiplies the weights as the script left them. | Give the factor that you want on those. |
| In the library, an exception that leaves a job cancels the exchange if another worker waits for a peer. `advance()` gets an empty `record`. | Call `cancel_exchange` and `connect` on all processes to go on. Keep your own copy of earlier spikes. |
| In the library, `post` refuses a source whose spikes two workers list in one interval. `SortedDispatcher::deliver()` asks for `Simulation::last_step()`. | Let one worker post each source, or use `contribute`. Do not change the last step while a worker delivers. |
| In the library, `run()` over TCP throws an `InputError` if half of the disks or more are empty or old, and the secret is not new. | Start all processes with a new secret. If your application shuts replaced machines out by itself, clear `RunOptions::demands_new_secret`. |
| If MPICH starts the processes in containers with their own process ids, a stop by a signal can abort the job, and a script around the processes with it. | Put later steps after `mpirun`. |
| `compare` goes by ids, so runs with another `first_id` differ. | To ignore the ids, compare the digests in their reports. |
| `--output /dev/stdout` moves the caller's position in the file, and SONATA refuses such a file if it has content. | To read the export back through the same open file, first seek to its start. |
| If a script is killed after more than 100 changes since its last `Simulate`, its kept run cannot go past that call. | Run the script again. |
| `job.sh` reads facts that only this version states. It gives a branch or a continued run a thread for each core. | Replace your copy, and carry over your `#SBATCH` lines. Give `--threads` for another number. |
| Under `srun`, a script's machines use Slurm's `NodeAddr`, and agree on free ports. | To choose another network, give each task `--hosts` and `--host-index`. |

### Other fixes

- Read errors that pass, a power loss after a move, and a disk that turns read-only cost no saved step (495, 496, 501). One disk error no longer spoils a folder or an upgrade (503 to 505, 558, 559, 650).
- A lost rack costs no saved step, after any checkpoint or change of the list (511 to 513, 515, 516, 679). A lost or damaged slice or log is restored by the run's end (494, 514). One damaged file or folder no longer ends a young branch or a learning run (561, 647). A run says so if it has no room for a spare (562).
- Gathered folders and older backups resume, also with a damaged part or an unreadable report (646, 649, 692, 723, 806). A refused `resume` no longer ends a script's log (641). Your own `run.json` in a subfolder does no harm (560).
- The room for a count of checkpoints is reckoned from the slices' real sizes (616, 617). A learning run heeds a disk quota that the system tells of, and needs less room if its weights come from few neurons (615, 618). Beside a slow save, it leaves at most 30 s unsaved (477).
- A machine that was left out, replaced or evicted no longer changes the run's files or joins a script, and no printed command goes back behind saved steps (519 to 521, 563, 564, 591, 648). Different releases do not run together (637).
- A script goes on when its other machines reboot, any of the simulator's processes is killed, an unused link is cut, or reads fail for a few seconds (518, 621, 682, 711, 742, 743). A long sweep no longer runs out of open files (530). `spikemux.run()` works under MPICH (594). Several errors of scripts come at the right time and name their cause (619, 620, 622, 624, 625).
- The sums of a neuron's input have room for weights that learn, also without a bound, or that are set or rescaled (626, 627).
- `branch --model` keeps sections from the origin's `--set`, and `branch --resume` knows its origin after a move (628, 629, 644, 688).
- `plan` refuses what `run` refuses, and a refusal names the line of your own file (578, 630, 631). It counts the memory of the model itself (634, 732, 733). The reference of an extended run's model lasts as long as the run (635, 734). Runs of 0.7.0 with nested redraws report that, and take their first command (638, 639).
- `branch` keeps its temporary copy of a model private, and `--output` writes through no link (510, 556). A branch's plot shows its own neurons (636).
- In the library, an exception in a job leaves no worker waiting (585, 685, 686), a run finishes at an end that it learns on the way (586), and a process without blocks need not call `deliver` (587).
- A cut link that only copies take stops the run like any other (589). A machine with several cut links is evicted in place of its peers, and short cuts do not add up to an eviction (478, 596 to 598, 681). A machine whose disk stalls is not evicted, and a restarted one still counts towards a majority (595, 599). A crash of the agreement process no longer ends the run (600). The log says why a machine is not evicted (602). A longer list takes its `--shares` (603).
- `job.sh` leaves out a node only on evidence against it, and goes on without a node that is silent or cannot start (593, 604 to 609, 612, 709, 722, 724, 821, 823, 824, 827, 828). Scripts run beside each other under Slurm, also where node names are no host names (610, 611). TCP jobs work with only IPv6 (613).

## 0.7.1

This version mends the wrong results below, speeds up large static models and scripts, and has a rewritten manual. All earlier folders open.
Model files keep their records, unless they have one of the nested `redraw`s described here.

### Results that were wrong in 0.7.0

| What was wrong | What to do |
| --- | --- |
| A `redraw` that held another `redraw` and further random numbers gave values that were biased by a few percent. | Run the model anew. `status` points out [such old runs](../docs/builders/old-runs.md#nested-redraws-of-070), which resume and branch with the values that they began with. |
| A population with a small `stream`, such as 1, could get the same random numbers as another population's expression for the same parameter. | A new run of such a model is now refused. Give that population a `stream` of 1000 or more, and run the model anew. |
| A branch of a script's run could get the parameters, stimuli and lesions of another step (492). That happened with `--from-step`, or if the run had been stopped while it recomputed lost steps. | Make the branch again, unless it began at the end of a finished run. |
| Two runs of scripts that began with the same model counted as the same origin (492). So a branch that was resumed without checkpoints of its own could start from the wrong one. | If you had put another run in the origin's place, make the branch again. |
| With `--seed`, a file from `--write-model` drew new positions, but kept the values and connections that the script had made from the old ones. | Write the model anew, and repeat the runs that had `--seed`. |
| Just after a checkpoint of a learning model was loaded, two workers could add up the same input twice. No run is known to have met this. | `spikemux verify` checks a run on a sample of its neurons. |

### To upgrade from 0.7.0

| What has changed | What to do |
| --- | --- |
| `--seed` no longer moves a written model's positions if the script has used them. | For other positions, write the model with another `rng_seed`. |
| `run MODEL --resume` refuses the run of a script. | Use `resume`. |
| A branch that 0.7.0 made of a script's run accepts only that very run, or a copy of it, as its origin. | If both have lost their checkpoints, make the branch again. |
| With `wiring = "by-source"`, up to 400 million synapses are now stored if drawing them would be several times slower. That takes up to 3 GB, and changes no result. | Give `--sharing by-block` to draw them as before. |
| If a list of generators' rates or amplitudes has a mistake, those before it are now set, as in NEST. | If your script catches that error, set them all again. |
| Messages say *machine* in place of *host*. Options and JSON keys keep their names. | Update any script that searches the log for the old word. |
| The manual advised `scancel --full --signal=TERM`, which ends a run before it has saved. | Use `scancel --batch --signal=TERM`. |
| The manual asked for too little disk space for learned weights, so a run could stop storing them. | Allow [10 kB more for each neuron](../docs/checkpoints.md#disk-space). |

### Other fixes

- With `--evict-after`, a script goes on if a machine or a link is lost while its network is built.
- A lesion no longer ends a script that runs on several processes, and no longer reads a few bytes past the end of its weights.
- A script that ends with a plain `sys.exit()` exits with 0.
- Spatial scripts work with conda-forge's Python, and after `os.close(0)`.
- The Slurm job script no longer waits minutes for a node that is lost as the run finishes.
- `--shares auto` heeds the separate disks of several entries of `--hosts` on one machine.
- The log says why a lost machine is not evicted, and more refusals name their remedy.

### Speed

- Large static models take up to a quarter less time as one process. Depressing synapses, bursts, and learning at high rates are faster too.
- Scripts set generators and single neurons, and read multimeters, 1.4 to 3 times as fast.
- `reference` simulates 3.5 times as fast as in 0.7.0, which is nearly the speed of 0.5.1.

## 0.7.0

This version bounds the time that a lost machine costs, goes on inside a Slurm job, and keeps the simulator alive between a script's calls. It delivers by blocks of neurons,
and adds space, expressions, synapses that are never stored, five neuron models and three synapse models. Model files keep their records, and all earlier folders open.

### Upgrade steps

Give all machines of a run the same release. 0.6.0 refuses the checkpoints that hold slices of weights, and the runs of scripts that changed something.

| What has changed | What to do |
| --- | --- |
| A start or `resume` needs every machine of `--hosts`, also with `--evict-after`. If one is missing, or is lost during the first build, the others exit with 3. | Give the command that they print, which has the shorter list. |
| Copies lie half way round the list of machines. Several machines in a row may now leave, such as 5 of 12, but no longer every second one. | If `resume` refuses a list, first copy the folders of the machines that it names. |
| A list of machines that would lose the last save is refused with 2. So is a `resume` of several disks that has lost that save, and cannot tell where it was. | Add `--accept-lost-steps` to compute those steps again. |
| The record's second copy is on the middle machine of the list, not on the second. | Read it there, or on the first. |
| Large learned weights are kept on two disks, in `checkpoints/slices`. Saving them takes up to a sixth of their size in memory. | Allow [room for them](../docs/checkpoints.md#learned-weights) on each disk, and check the memory with `plan`. |
| `generation-N.json` is no longer written. | Read `evicted` in `status --json`. |
| The Slurm job script gives up on a silent node after 30 s. | Give it a longer `--timeout` if your ranks take longer to start. |
| `rehearse` plays the rank with the most work. | Add `--rank 0` for the rank that it played before. |
| A script's `--out` has one run for each `ResetKernel`, not one for each change. That run is finished only at `ResetKernel` or at the script's end. | Read the run with the highest number. If the script itself reads it, call `nest.ResetKernel()` first. |
| A script on several machines runs only on the first, and the others serve it. `nest.Rank()` is always 0, and all output is on that machine. | Remove code that gives other ranks work of their own. Give `--out` on all machines or on none. |
| Such a script no longer outlives its own machine. | Give `--out`, and `resume` the kept run after such a loss. |
| Such a script needs one more port on each machine. | Open it in your firewall. Leave one more between entries of `--hosts` that share a machine. |
| A script's own signal handlers run when `Simulate` has ended, as in NEST. | To end a long call, press Ctrl-C twice, or simulate in several calls. |
| After Ctrl-C, and in a forked worker that reads the state, a script's simulation is repeated from step 0. | Read the state before the fork. |
| A script gets other draws, from the same distributions, where NumPy made more than 20,000 of them and the program now does. That concerns `fixed_outdegree`, `pairwise_poisson`, random rules between scattered neurons or onto several neuron models, and expressions. | To keep such a network exactly, write it with 0.6.0's `--write-model`, and run that file. |
| Learned weights that a script sets are exactly its numbers. They could differ by about 1e-8. | Nothing. |
| Library: `RunOptions::before_gaps` is gone, and a `base_period` of 0 means no bases. | Set `accepts_lost_steps` in its place. Implement `Replayer::save_slices()`, or else a whole checkpoint is written about every minute. |

### Failures

- **A lost machine no longer costs more as a learning run gets older.** Checkpoints store the weights on two disks, a few at a time, and aim at a recovery of two minutes. A killed rank needs the same replay. [A slow network](../docs/performance.md#time-lost-to-faults) can make it longer. The run says when saving costs over 3%.
- **Under Slurm, the job script [goes on without a lost node](../docs/operators/slurm.md#when-a-node-fails),** on a spare node if it has one.
- With `--evict-after`, a run goes on without a machine whose disk is full or failing, and without one end of a cut link. A machine whose status file stalls stays (466).
- From six machines on, losing two neighbours or a rack costs no saved step.
- A disk that hangs shows in `status` and in the log, and obeys `--progress-timeout` (475).
- Votes are kept only by running launchers (151, 358, 423, 460). Two cuts no longer count as one timeout (457), and one slow save no longer delays the next.
- Waiting machines send much less, and saves and loads ask less of a file server.

### Models and scripts

- The neurons `aeif_cond_alpha`, `aeif_cond_exp`, `iaf_cond_alpha`, `iaf_cond_exp_sfa_rr` and `glif_psc`, and the synapses `stdp_synapse`, `stdp_synapse_hom` and `tsodyks_synapse`.
- Weights, delays, probabilities and neuron parameters may be [expressions](../docs/random-values.md#expressions), such as `delay = "1.5 + lognormal(0, 0.3)"`.
- `fixed_outdegree`, and [sources and targets](../docs/model-file.md#sources-and-targets) with gaps. In scripts, these and the expressions work at any size.
- **[Space](../docs/space.md):** populations may have positions, and be wired by masks and by distance. Scripts have [`nest.spatial`](../docs/pynest-reference.md#space), with its queries and plots.
- The mesocircuit, the macaque and human multi-area models, and examples of BMTK and PyNN [run](../docs/pynest-reference.md#scripts-that-are-known-to-run).
- With `wiring = "by-source"`, static synapses are [drawn at each spike](../docs/drawn-synapses.md), so that `cortex_4m` fits on one machine.
- A script drives one living program, on one machine or on a cluster. Changing stimuli, parameters and state needs no build. Learned and static weights can be read and set by source or target.
- In scripts, `indegree`, `outdegree` and `receptor_type` may be a `Parameter`.
- In scripts, a `spike_generator` may have `precise_times` between two steps.

### Commands and library

- Networks of areas are dealt out in blocks of consecutive neurons, where that is likely to be faster. A process then hears only the areas that it has synapses from. `--sharing by-block` asks for that.
- [`spikemux verify`](../docs/outputs.md#verifying) checks a run of any size against the reference, on a sample of its neurons.
- [`spikemux stats`](../docs/outputs.md#statistics) gives rates, CV and correlations, and `spikes --neurons` selects neurons.
- The library has `Placement::blocks`. A simulator that keeps its own rows can `subscribe` to ranges of sources and `pull` their spikes.

## 0.6.0

This version mends the wrong results and losses below; the promises state [their limits](../docs/promises.md#limits). It adds receptor ports, three neuron models and three generators, and speeds up models that were far too slow.
If you come from 0.5.0 or earlier, also read which results the sections below list as wrong.

### Results that were wrong up to 0.5.1

**Run these anew.** Their folders still open, and a run that 0.5.1 began resumes with the network that it began with, so `status` does not point it out.

- **Edge files** could be misread without a word. `spikemux plan` on your model now names the line in each of these cases:
  - Rows above the header were dropped if they had a column of text, as in a file that was sorted together with its header.
  - A ditto mark (`"`) beside a quoted cell joined several rows into one.
  - A comment that listed the columns in another order was ignored, so a joined file could be read with sources and targets swapped.
  - Row names without a title could shift all columns (35, 463).
  - A column such as `lambda`, `alpha`, `mu` or `x` was ignored if the projection's synapse type had no such parameter.
- **PyNEST scripts** could build another network than NEST does:
  - Values that a script set by the position of connections could reach other connections than in NEST (366).
  - A random weight that has only one value, such as `nest.random.normal(0.7, 0)`, was rounded to float32, and could miss a threshold. So was a weight onto `iaf_psc_delta` that was clipped at a bound. Both now keep their digits.
  - `pairwise_poisson` ignored `allow_multapses=False`, and `CreateParameter` ignored unknown keys of a constant. Both now raise, as in NEST.
  - A slice such as `neurons[:0]`, values that were set from a pandas column whose labels are not 0, 1, 2 and so on, and `allow_autapses=False` with arrays of ids were taken otherwise than in NEST. They are now refused.
- **An `iaf_psc_delta` whose threshold is about 1e-27 mV** above `E_L` could miss a spike whose weight equalled that distance (392, 450).
- **A branch** could begin one save early, if its origin had crashed in the middle of a save on several disks, and one of them was then lost or old. `first_step` in the branch's report shows where it began (318).
- **A simulator that embeds the library,** and that computed other samples after a crash than before it, could get the crashed call's samples in its record if both files of those steps were lost later (439).

**Runs that began before 0.5.1** could go on with a flaw of their release. They are now marked as [doubtful](../docs/upgrading/earlier-releases.md#safe-and-doubtful-runs), which `spikemux status DIR` tells. Run their models anew too.

- A plastic run of 0.4.0 or earlier kept that release's rounding, so its spikes could part from the reference's. Some runs that had met a flaw went on unnoticed, and so did their branches (62, 288).
- Readers gave the record of a run that `resume` refused as wrong, without a word. `resume` and `branch` went on in silence with an edge file that an earlier release had misread.
- In a line of branches that began before 0.5.0, `plot` and `to_neo` could count unrecorded time as silence, and `traces` could give weights that do not learn at the wrong times (65, 67).

**Check these again.**

- `compare` said "equal" if only one run had samples, if their samples had nothing in common, or if the names of populations or other sections were swapped. `run --resume`, and machines that met, also took such a model for the same one.
- The exports of a model that `--write-model` or `from_nest` wrote had other ids than NEST, which also counts devices. Write the model anew to get NEST's ids.
- A script on an evicted first machine that caught the error still read `nest.Rank()` as 0, and so could act as the first machine. The call now raises.

### Data that could be lost up to 0.5.1

- A replaced machine could take the run back to its own last save, if its successor was down and the only other disk was lost or old. That took a network cut among two machines (54), and only a pause among more machines on two disks.
  The machines of one disk could also do it by evicting the only other disk. So could a machine that was paused and replaced while its `resume` waited for the others, and two machines that were both paused and replaced.
  [Three cases](../docs/promises.md#limits) remain, in which a replaced machine was cut off and kept running.
- Resuming a copy of a folder that had kept its link to `checkpoints/` could remove the original's checkpoints, if the copy's `run.json` was damaged or its disk was a clone (471).
- `--output`, `--write-model` and `Model.save` could replace a run's own file. `--write-model` could also replace the script, and `Model.save` the model's edge file.
- Every user of a machine could write the notes in `/dev/shm` by which machines tell a current disk from an old one.
- In the library, a branch that was given only `Origin{folder}` could not go on once its origin's only disk was lost (454).

### To upgrade from 0.5.1

**Stored runs**

- Stop a run, install 0.6.0 on all its machines, and `resume` it on all of them. That [converts the folder](../docs/upgrading/earlier-releases.md) to stored format 5, which 0.5.1 refuses, so keep a copy if an earlier release must still read it.
  A run that 0.5.1 began from a model file goes on to the record that 0.5.1 would have given.
- If the run has edge files, `model/` must be writable. Allow 24 bytes for each of their rows, and twice that on the first machine.
- To `resume` or `branch` a doubtful run, give `--accept-earlier-results` once, on every machine. It goes on in today's arithmetic. Its readers print one more line on standard error, which is a warning in Python.
  A run is doubtful if it began before 0.5.1 and has `iaf_cond_exp`, a misread edge file or tiny weights onto `iaf_psc_delta`. If it began before 0.5.0, so is one with plastic synapses or an old default, and so are most branches.
- `run --resume` and `branch --resume` read your model and edge files by today's rules. If they refuse them, use `resume`, which needs only the folder. The Slurm job script uses those two, so then give `resume` to `srun` yourself.
  For `branch --model` from such a run, start from a copy of its `model/converted-model.toml`, with the `.rows` files beside it.
- Readers no longer look into the origins' folders of a branch whose line began before 0.5.0. They [refuse rates and fixed weights](../docs/upgrading/earlier-releases.md#runs-of-060-and-earlier) for steps that the branch's own files do not describe.
  Read those steps from the origins, and the rest with `--from`.
- A branch that has lost its checkpoints no longer looks into other machines' folders inside its origin. Run `spikemux weights ORIGIN --synapse-type static_synapse > /dev/null` once, which takes them in, and resume the branch again.

**A run's folder**

- DIR itself may still be a symbolic link or a mount, but `checkpoints/`, `record/`, `model/` and the run's single files may not. Such a folder can be read and branched from. `run`, `resume` and `reference` exit with 2, and print a command that replaces the links by copies.
  To keep a run on a larger disk, copy the whole folder there with `cp -aL`, and make DIR a link to it. You can remove the `run-ID.claim` files.
- A plain `resume` or `branch` no longer goes on alone just because all other machines' folders lie inside DIR. Give `--hosts localhost`, or the new list.
- `branch` and `weights` add files to the folder that they read, if only another machine's folder inside it holds a part of the saved state. If such a folder is read-only or has links, first copy it with `cp -aL`.
- A subfolder without an intact `run.json` or its spare is taken in only if DIR has files of the same run to compare it with. Otherwise merge it into DIR yourself.
- A folder that also holds files of another run of the same model is refused, by readers too. Remove the other run's files. Files of earlier releases name no run, and are not refused for this.
- `model/` has the binary `edges_N.rows` in place of `edges_N.csv`. If you read that copy, use `spikemux weights`, which gives the connections as text.

**Clusters**

- A waiting machine goes on with a restarted one only if a second disk vouches for it. In a run on two disks, it therefore exits with 3 when the other comes back empty, copied or rebooted.
  Give it the `resume` that it prints, unless you have replaced it. A plain crash, and one lost disk of three, need nothing more.
- A `resume` that is paused before the run starts needs a second disk to vouch for it too. If it exits with 3, give the command again, unless you have replaced the machine.
- Running machines that all share one folder no longer evict the last machine with another disk. They exit with 3 after `--timeout`. Resume them to go on without it.
- A secret of fewer than 16 characters is refused with status 2. Make a new one with `(umask 077; head -c 32 /dev/urandom | base64 > secret)`. A secret that every user can read is refused too: run `chmod 600` on it.
- Each user now has notes of their own in `/dev/shm`. At the first resume after the upgrade, or after another user has run the folder, the machines [count as rebooted](../docs/operators/machines.md#going-on-without-a-machine). Resume all of them that once.
- `branch` exits with 2 if its origin crashed on several disks in the middle of a save that no disk at hand has marked. Give one of the two steps that the message names as `--from-step`, or first resume and stop the origin.

**Models and edge files**

- Edge files follow [one grammar](../docs/edge-files.md), and each refusal names its line and the remedy. Stored runs keep their rows. These files are newly refused:

  | The file has | What to do |
  | --- | --- |
  | Rows above its header | Move the header to the top. |
  | A quoted cell that spans lines | Remove the line break, or the stray quote. |
  | A quote inside a cell that is written as `\"` | Double it. In R, give `write.table` the option `qmethod = "double"`. |
  | A comment that lists the four names side by side in another order than the header | Remove it, or write it as a header. |
  | A column that is named like a parameter of any synapse model, such as a position `x`, also with a number as in `x.1` | Rename it, or give it a unit, as in `x (mm)`. |
  | A row that is commented out before a label or an index | Delete the row. |
  | A title line above the header with three or more numbers as cells | Delete the line. |
  | Values under no title | Give that column a title. |
  | Blanks as separators, a further column, and rows that would also fit with row names | Use commas, or put the titles in quotes. |
  | Blanks as separators, and an empty last cell | Use commas. |
  | R's row names under a header that is commented out or has no quotes | Give the row names a title. |
  | Signs other than ASCII in the title of one of the four columns | Remove them. |

- A new run or branch refuses an `iaf_psc_delta` whose `V_th` is within 1e-15 mV of its `E_L`. Move `V_th` further away, or scale potentials and weights up. The two may still be equal if all synapses onto it are static,
  and none has a weight between 0 and 1e-15 mV. Stored runs of such a model still open and resume.
- A model that `--write-model` or `from_nest` writes has NEST's ids, also in its edge files and `neurons` lists. Remove any conversion of your own. `model.nest_ids[spikes.ids - 1]` still gives the right ids, but `nest_ids` no longer lists only the neurons.
  `from_nest` now ends a population at a device's id, which changes its name. Older model files keep their ids, so use the older file to go on with their runs or to branch from them.

**Commands**

- `compare` exits with 1 if only one run has samples, if both have some but none in common, or if two models differ only in the names of their sections. To compare spikes alone, use the reports' `record_digest`. A recorder that merely has a new name still compares as equal.
- `--output`, `--write-model` and `Model.save` refuse a run's own names, and anything in its `model/`, `checkpoints/` and `record/`. Choose another name; all others in DIR are free.
- `run`, `branch` and `reference` print one more line on standard error for each edge file, and `plan` does on standard output. A program that reads `plan` should use `--json`.
- The default of `--threads` now counts synapses too, so a small network with many of them takes more cores. Give `--threads` to keep the old number. The spikes are the same.

**PyNEST scripts**

- A script may not set a list of values, an index or a slice of a `SynapseCollection` where [NEST has no single order](../docs/pynest-reference.md#the-order-of-connections). Give the values to `Connect`, or make them from that collection's `source` and `target`. If any order will do, pass `--any-connection-order`.
- If a script catches a refusal, also through `hasattr` or an import, `python -m spikemux.nest` lists it at the end and exits with 2. Remove the use of what is lacking. Errors that NEST raises too can be caught as before.
- These calls now raise, as they do in NEST. Change the script so that NEST would run it:
  - `fixed_total_number` without multapses, which a model file still has, and `pairwise_poisson` without them;
  - a random rule onto recorders, and two synapse models from one generator;
  - `min_delay` without `max_delay`, and a new `resolution` after `SetDefaults`;
  - `precision` for a recorder that keeps its events in memory;
  - an empty slice, and a flag that is neither `True` nor `False`.
- To `set` a pandas column whose labels are not 0, 1, 2 and so on, pass its `.to_numpy()`. With arrays of ids, leave out the autapses yourself in place of `allow_autapses=False`.
- After a distribution that has only one value, a script draws other random numbers than in 0.5.1. To keep the old ones, run a model file that 0.5.1 wrote.
- A weight onto `iaf_psc_delta` that is clipped at a bound which float32 lacks is now listed for each connection, so its `Connect` may make at most 20 million. For more, choose a bound such as 0 or 0.5, or use `redraw`.

**Programs that embed the library.** Rebuild them, and:

- Call `take_in(disk, folder, other)` from `spikemux/take_in.hpp` once for the folder of each machine that has left, since `run()` and `open_checkpoint()` no longer search subfolders.
  Remove `SubfolderFilter`, `RunOptions::subfolders`, and the filter that you passed to `open_checkpoint`, `newest_epoch` or `last_steps_by_format`.
- Make the whole folder a link or a mount in place of `checkpoints/`, `checkpoints/bases/` or `record/`, which `run()` now refuses. A `Disk` that wraps another should pass on the new `link()` and `leads_elsewhere()`.
- Pass `Origin{folder, step}` if `run()` throws an `InputError` because a crash has left the origin's last saved step open.
- A call with `needs_final_state` that repeats a finished run now also throws if only its samples come out otherwise. Make your simulator reproducible, or clear that option.

### New

- **Receptor ports.** Projections and stimuli take a [`receptor_type`](../docs/neurons.md#receptor-ports), for static and plastic synapses and up to 255 ports. `weights` adds that column for a synapse type that reaches numbered ports.
- **Neurons.** `iaf_psc_exp_multisynapse`, `iaf_psc_alpha_multisynapse` and `izhikevich` work in model files, scripts and `from_nest`. `izhikevich` starts from −70 mV as in NEST 3.11, where 3.10 has −65.
  A neuron model now [declares its spike rule and its ports](../docs/builders/adding-a-model.md) in its one file, and may have any number of variables.
- **Stimuli.** There are [`ac_generator`, `sinusoidal_poisson_generator` and `ou_noise_generator`](../docs/stimuli.md#stimuli), and a `spike_generator` takes `spike_weights`. A script can [record generators](../docs/pynest-reference.md#recording-generators) directly.
  With these, five more examples of NEST 3.11 run: `BrodyHopfield`, `ou_noise_single_neuron`, `ou_vs_white_noise`, `repeated_stimulation` and `sinusoidal_poisson_generator`.
- **NEST 3.11.** Its scripts run, and `from_nest` works under it. The macaque multi-area model, without its mean-field step, and PyNN's CUBA example on the grid run with their NEST calls unchanged.
- **In scripts:** `local_spike_counter`, `precise_times` for times on the grid, `build_info`, `GetStatus(output="json")`, `GetLocalVPs`, `ConnectionRules`, `to_json`, `serialize_data`, `userdict`, four classes of `nest.NESTErrors`,
  and a `NodeCollection` from any iterable. `nest.Install` and an unknown key raise NEST's errors.
- **Ids.** A population's [`first_id`](../docs/model-file.md#population) skips ids. They hold in the model file, edge files, messages and all outputs, and change no result.
- **Edge files.** `run`, `branch`, `reference` and `plan` print the number of rows, which `plan --json` has as `edge_files`. A header from `numpy.savetxt` may have another separator than its rows.
- **Earlier releases.** A run that 0.5.1 refused as flawed can go on with `--accept-earlier-results`, and no old branch needs its origins' folders to go on (288, 473). `report.json`, `status --json` and Python's `Status` give the reason for a doubt as `earlier_results`.
- **Clusters.** `resume` takes in other machines' folders inside DIR once, and says so. `weights` also works on an old disk's folder that has a later one inside it.
- **Readers.** `compare` remarks that it compared only the shared samples also if recorders of one name differ in their settings. Python's `iter_spikes` gives its warnings before the first batch.
- **[Stored format 5](../docs/builders/formats.md).** Every checkpoint and every file of the record names its run and, in a branch, its origin. The record's mark lists the files that count. Later releases can add facts without a new format.
  `report.json` has `sample_digest`, which is equal on every layout and for the reference.
- **In the library:** `RunOptions::id`, `stored_run()`, `RunResult::sample_digest`, `take_in()`, `Origin{folder, step}`, `Origin::doubtful_step`, and `open_checkpoint()` for a given step.
- **Tests.** `scripts/test quick` runs the optimised tests and the linters. A full run ends all builds before the tests with timeouts begin, and prints each step's time.
  `scripts/lint` skips files that have passed `clang-tidy` before. Half of the fault tests now run without `--audit`, as users do. `bench/suite` times varied models beside another commit.

### Faster

The first four figures are of single models on 32 cores of a Zen 3, with the same records as before. The journal has [the runs, and the models that are still slow](cliffs.md).

- Learning with lognormal weights is up to six times as fast: a real-time factor of 0.70, where 0.5.1 had 4.4 and 0.4.0 had 0.76.
- Static weights that span a wide range are about 1.6 times as fast.
- A small network with many synapses now uses all cores by default, and is about 1.7 times as fast.
- Large networks with short intervals are about twice as fast.
- Large networks [update their neurons faster](large-updates.md). On one core of a Zen 5, the update takes 5 to 35% less time, depending on the model.
- Ranks and resumes parse no edge file, since a run keeps the rows in binary. Files with decimal commas load three times as fast.
- A recovery that finds no file lost usually no longer decodes the record.
- The first resume of a plastic run of 0.4.0 no longer simulates its past again.
- In a script, `get()` without keys starts the program only if the script looks at a drawn value.

## 0.5.1

This version only mends. From 0.4.0 or earlier, read [0.5.0](#050) too: it lists more wrong results, and further steps.

### Results that were wrong up to 0.5.0

Run these anew. All of their folders still open for reading.

- **Runs that 0.4.0 or earlier began,** if a plastic delivery fell to under a 500th of its first size, or an earlier origin met a flaw of that release. 0.5.1 refuses or stops them
  by name where it can tell (62, 288, 331, 393). Since 0.6.0, all such runs are [doubtful](../docs/upgrading/earlier-releases.md#safe-and-doubtful-runs).
- **Edge files** whose rows begin with names or numbers of their own, beside an empty column or title, or a title of two words; and joined ones whose commented header has another separator or padding.
  So too ones with tabs, if a row had an empty first or last cell and a cell such as `#NV`, and ones with stray quotes in a further column. Their columns shifted, a unit was ignored, or the row was dropped. `spikemux plan` now reads them rightly or names the line. Stored runs still resume, with the network that they began with (35, 256, 263, 311, 350, 434, 441, 446, 447, 462, 464, 470).
- **`iaf_cond_exp`** could be 0.00008 mV from its equation under sustained strong input. No spike was seen to differ, and stored runs go on as they began (283).
- **Given weights below 5e-23 mV onto `iaf_psc_delta`** lost their last digits. Where a projection has no larger one onto the population, they now keep them, and a stored run is refused (392, 451).
- **Branches** whose hosts' origins were two runs of one model at different steps. `first_step` in the report shows it (295).
  So too if the origin had ended without a checkpoint, and one host had an older folder of it or the later one was a subfolder; or if the latest had lost its `run.json` (369, 407, 408).
- **PyNEST scripts** that scaled many different weights onto `iaf_psc_delta` more than once; or whose `min_delay` or `max_delay` came from a rule of over 20 million connections, or of none (81, 82).
  After host 0 was evicted, the `ascii` files of earlier `Simulate`s were missing (271), and if it woke, it could empty or double them (431). Scripts that set connections by position, lengthened a learning synapse's delay by `set`, or made a change between two `Run`s could differ from NEST (366 to 368).
  Spawned workers used a real NEST if the script put its folder first on `sys.path` (418).
- **`Model.save`** through a link from another folder: under its real name, the model could have an earlier one's edges (426).
- **Hosts of the library** that:
  - used `delay_of`, and read or changed their synapses under `run()` without `deliver_waiting` (254);
  - read their own state after a call that an earlier start had finished with `When::never` (309);
  - branched from a run that had finished without a checkpoint, or resumed a branch that had lost files or moved to fewer machines. `RunResult::first_step` shows where it began (255, 260, 302 to 304, 306, 370);
  - computed other spikes after a crash or a lost checkpoint than before it (339, 371, 372, 401, 410 to 412, 439);
  - had a wrapper that passed on `take_samples()` but not `has_more_samples()` (253).
- **Read again** what a reader gave while another run took its folder's name, or from a reference or record that was copied over another (257, 269, 315, 327); and `weights` of an old folder that holds later ones (387).

### To upgrade from 0.5.0

- Stop a run, install 0.5.1 on all its machines, and resume: its processes do not join those of 0.5.0. Once it has gone on with a folder, 0.5.0 refuses that, since `run.json` has [format 4](../docs/builders/old-runs.md#the-earlier-forms-of-runjson).
- Before upgrading a run on one disk, allow free room for the record's copy and a next save, which is up to three times the record, and on the first machine twice the model's, with its edge files. A folder without room for the record, or with a file of your own that has a spare's name (`run.json.spare`, `model/NAME.spare`), is refused unchanged.
- Machines must share both `checkpoints/` and `record/`, or neither. To share both, use the first machine's `record/`.
- A folder with a linked `checkpoints/` or `record/` cannot be told from a copy that would remove its original's checkpoints. So it is refused once at the upgrade, and whenever you have copied, restored or moved it to another file system. Run the command that the message gives.
- Keep the origins of earlier releases' branches in their place. Without them, a branch of 0.3.0, or a third one in a line that began before 0.5.0, may not go on if it has plastic synapses, and `plot` and `to_neo` may refuse its first steps.
- `resume` goes on alone beside other machines' subfolders only if those are current and complete. Otherwise give `--hosts localhost`.
- A small edge file that is separated by spaces and has further columns may be refused as ambiguous. Put its titles in quotes. With tabs, so may a row that is commented out with `#` and a tab: put a space after the `#` (474).
- New runs with `iaf_cond_exp` and conductances above about 100 nS may differ from those of 0.5.0 by up to 0.00008 mV.
- Scripts refuse a `min_delay` above `max_delay` or below the resolution, numbers with units, a `one_to_one` without autapses whose array NEST would shift, and equal weights onto `iaf_psc_delta` that
  are set to numbers that differ only in their last bits. Models that they write may have keys that 0.5.0 refuses.
- `GetConnections` has [NEST's order](../docs/pynest-reference.md#the-order-of-connections), in which the synapse model comes before the source. Reorder a list that you set by position across several models.
  Give a longer delay of a learning synapse to `Connect` too, and use `Simulate` in place of `Run` around [changes that NEST would not heed](../docs/pynest.md#simulating-in-several-calls).
- Rebuild programs that embed the library, and:
  - pass `Then::next_interval` to `SortedDispatcher::deliver` to keep input waiting, now also under `run()`. Results are the same without it;
  - if you have `has_more_samples()`, which no longer compiles, derive from `PortionedSimulation`, rename `take_samples()` to `take_portion()`, and return from it whether more follow. A wrapper may just drop the call;
  - catch `StepPassed` if you extend a run call by call, as [the guide](../docs/builders/embedding.md#checkpoints) shows;
  - set `Origin::unsaved_end` to 0 to branch on purpose from the last checkpoint of a run that finished without one;
  - clear `RunOptions::needs_final_state` if you use `When::never` and either read none of your state after `run()` or are not reproducible. Otherwise a repeated call simulates again, and throws if the spikes differ.

### Fixed since 0.5.0

- **Saves.** On one disk, no single damaged file costs saved steps. A part is checked when it is copied, and the last mark before status 0. Saves and recoveries fit the stated room (231, 251, 252, 258, 266, 267, 297, 314, 338, 340, 458).
- **Folders.** Links, partly shared folders, copies and leavers' subfolders no longer cost saved steps or block a command (259, 265, 280, 286, 289, 290, 296, 316, 317, 328, 334, 360, 406, 413, 414, 430, 448). Old branches ask their origins what was recorded (65, 67).
  A refusal leaves no probe behind, a requeued job waits for its last attempt's lock, and a host's old folder of an origin refuses no `rescale` (353, 365, 374, 386, 388, 409).
  A rerun takes no files of 0.5.0, `status` counts the folders that were copied into DIR, and a run that has lost its mark cannot end before its saved step (383, 387, 390, 453).
- **Clusters.** A disk that was put back from a snapshot makes no majority, and a machine that wakes takes no command back (151, 287, 323, 332, 337, 378, 379, 382, 395, 396, 398, 404, 422), and new disks count only once they know the last save (385). Evictions survive a second loss, slow or hung disks, slow readers and other limits
  (261, 262, 268, 273, 274, 276, 281, 292, 293, 299, 307, 329, 335, 347, 362, 363, 375, 381, 391, 399, 445, 459, 461, 472). A new machine may wait with a longer list, and needs no origin of an old branch (359, 449), and a history that cannot be stored stops the run (380, 405). `--shares auto` refuses no layout that fits, and measures within its memory (427, 433). A stop waits for ranks that only lack a core (147). A start waits a moment for its port, and more names of loopback count as that (294, 346).
- **MPI and Slurm.** Over TCP, a slow reader of the model is waited for, and an early signal is passed on. `busybox sh` is a shell (104, 245, 291). `job.sh` requeues although a node is slow to pass on the warning: copy it anew (428).
- **Engine.** Any number of tiny deliveries is summed exactly. `plan` counts small readouts, an edge file's uneven targets, and short drawn delays (282, 285, 301, 313, 348, 354, 403).
- **Library.** A host that is restarted, extends its run or branches gets the right state and first step, or an error (224, 234, 244, 351, 425). A branch whose `RunOptions::origin` is just `Origin{folder}` goes on after a lost or old disk, if any machine still has a file of the origin: prefer that to `origin_in()` (437, 438, 454).
  Doing an interval again after `cancel_exchange` neither hangs where frames are routed, nor meets rows that the failed try left waiting (436, 440, 444, 452).
- **Scripts** may lengthen `tau_plus`, and go on when hosts are lost at any moment. A `set` that raises changes nothing. Pools, Ctrl-C and a failed script no longer hang or confuse them
  (188, 236, 264, 270, 272, 275, 277, 278, 284, 300, 308, 319, 320, 322, 343, 344, 356, 357, 364, 373, 376, 377, 389, 432, 435, 456).
- **Readers.** `weights` ends on a run that saves very often (321), and `spikes` needs no access to a leaver's subfolder (429).

### Costs of 0.5.1

- [The time of whole runs](figures-of-0.7.0.md#beside-040).
- After a reboot, machines that share a folder, or a bare majority of an odd number with local disks, [no longer go on without a missing one](../docs/known-issues.md): resume with a shorter list. Each machine keeps a note for each run in `/dev/shm`, and a recovery takes up to 0.25 s more.
- On one disk, each segment takes one more sync, and a recovery and the end read twice as much of the record. A recovery from a record of several epochs decodes its spikes, at about 5 ns each. Each save takes one more barrier, and reads each copy once more. With `--hosts` and several disks, it takes yet another barrier.
- With `--checkpoint-every auto`, the simulation waits for a save that has taken 270 s, or `--progress-timeout` if that is less. That limit then applies to the wait.
- With `--evict-after`, `--timeout` is at least 2% and `--progress-timeout` at least 7 s longer than it.
- A projection whose given weights onto `iaf_psc_delta` are all below 5e-23 mV takes several times the memory for pending input.
- The first resume of a small plastic run of 0.4.0 simulates its saved steps once more.
- In scripts, an eviction as a run starts takes one to three `--timeout`s, and with `--evict-after` the first host waits for the others' scripts after each run. The first longer `tau_plus`, and a reading after two neighbours were lost, repeat the simulation from step 0. Weights onto `iaf_psc_delta` that are set by a formula add
  0.1 ms each to a `Simulate`.

## 0.5.0

This version only mends.

### Results that were wrong

Run these anew. All of their folders still open for reading.

**Models.** `resume` and `branch` refuse these runs by name. To find out without changing a finished one, branch from it.

- A `tsodyks2_synapse` type that no projection uses, with two later types of equal parameters, such as its copies, that leave one source. In 0.4.0 the whole
  record is wrong, unless `--compression` was `off` (1).
- `iaf_cond_exp`, if a neuron fell back from its threshold within a step, or had large conductances for its `C_m`; in 0.3.0, at any step above 0.1 ms, also if 0.4.0 went on with it. A small run that is no
  branch is simulated once more to tell, and goes on if it is right (19, 60, 180).
- Onto `iaf_psc_delta`: a plastic synapse whose given weight is a float32, such as 1; given weights that cancel beside far smaller ones; and given weights after a branch has changed any
  `gain`. These were off in the 8th digit or beyond, which can cost a spike (61, 62, 171).
- A `tsodyks2_synapse` whose `U` or `u`·`x` is below about 0.001, and a branch that froze weights learned from 0 and changed another projection's `gain` (62, 149).

**Inputs.** These runs still resume, with the network that they began with.

- A `noise_generator` without `dt`, at a step other than 0.1 ms, and a projection without `delay`, at a step that does not divide 1 ms, did not have NEST's default (23, 71).
- An edge file with rows that begin with `#` or `%`, a commented header in another order or unit, a title of several words above unquoted row names, or a column such as
  `tau_rec (ms)` that contradicts the projection. `spikemux plan` now names the line (34 to 37, 206).
- Python models that changed a dict or array after passing it, or passed Brian 2's quantities or float32 delays outside a plain array; and saved models whose edges a later `save`
  overwrote (32, 33, 69, 70).
- A `branch --model` that removed a stimulus with `--set` values and added another (170).

**Mixed runs.** Their folders do not show it.

- A branch whose hosts had different `--restart`s or origins, or that had another branch in a subfolder; and a run with 0.3.0's run of its model in a subfolder (15, 16, 40).
- `run --resume` on a branch, `branch --resume` with other restarts, and `branch --hosts` from an unreadable origin gave the run that was already there (13 to 15).
- A run that took the name of a moved folder whose run still lived (17).

**PyNEST scripts** that:

- gave NumPy the seed of `nest.rng_seed`, or set that again after a `Connect` (24, 25, 72 to 74);
- between two `Simulate` set weights, `tau_minus`, a `noise_generator` or a multimeter's window, or created a step current from defaults; and their written models (26, 31, 76, 78 to 81, 83, 84);
- went on after Ctrl-C or a `set` that raised, set values from a pandas Series, divided a `Parameter`, or had spike times off the grid (27, 28, 157, 159, 160, 166);
- read learned weights of two `Connect`s on one pair, filtered by `synapse_label`, relied on a multimeter's order of rows, set delays by `GetConnections`, or read `Ca` (30, 75, 77, 82, 86).

**Hosts of the library** that called `run()` twice on one communicator, had different digests in their processes, saved without `deliver_waiting` in their own loop, redid a
cancelled interval without a `join()`, had two Exchanges under way, went on after an exception from `InputSums::take`, or used other channels than `main` under `run()` (6, 22, 55 to 58, 176).

**Read again,** from the same folders:

- "Equal" from `compare` did not cover sampled weights that do not learn, nor recorders with another name or `record_from` (38).
- A branch's sampled static weights, `plot`, `to_neo` and SONATA report, if it changed what is recorded (65, 67, 178).
- A `weights_digest` after a restart at the very end of a run without checkpoints (21). A run on several machines may also have finished before its last `--duration` (20).

### To upgrade

- Stop a run, install 0.5.0 on all its machines, and resume: its processes do not join those of 0.4.0. Once it has gone on with a folder, 0.4.0 refuses that:
  checkpoints and records have [format version 4](../docs/builders/old-runs.md#the-earlier-forms-of-checkpoints-and-records), and `run.json` format 3.
- A stored plastic run keeps the rounding of its release, so its potentials may differ from a new run's by about 1e-10 mV.
- New runs get NEST's defaults. For the old record, give a `noise_generator` a `dt` of 10 steps, and a projection `delay = 1`. Stored runs and their branches keep theirs.
- A script's random draws differ from those of 0.4.0 for the same seed, with the same distributions. Models that 0.4.0 wrote keep theirs.
- In scripts, reading `Ca` after a `Simulate` and connecting a multimeter twice to one neuron are refused. An `ascii` file has NEST's name, and a population's name in the model has `_` for
  all but letters, digits and `-`.
- In an edge file, a weight's unit must be its target's. A comment that looks like a labelled row needs a space after its `#`. Rename a further column whose title is a parameter's in other capitals.
- In Python, change the section that an `add_` method returns, not what you passed. `Model.save` and `--write-model` give changed edges a new file; remove those that no model names.
  `from_nest` refuses named populations that overlap.
- Give a new run a folder that has none of a run's names, such as `status` or `report.json`. Do not move it while the run lives. Ranks of one machine must share it.
- Go on with a branch by `resume` or `branch --resume`, not `run --resume`. A run of 0.2.1 without a report may ask once for its `--duration`.
- On one disk, allow room for one more whole checkpoint if they are brief.
- Machines that spell `--hosts` differently must reach each other's launchers in both directions.
- Copy `examples/slurm/job.sh` anew; it now calls `squeue`. `mpirun -n 1 spikemux resume` goes on with one process, and under `srun --pty` only what is typed at a prompt runs alone. Raise
  `--timeout` if MPI itself takes longer to start or end.
- In scripts that read `status`: it says `waiting` during a recovery, possibly for nobody.
- Rebuild programs that embed the library, and:
  - give each `Communicator` on one transport a `run` of its own, if single processes may be restarted;
  - in a loop of your own, pass `Then::next_interval` to `SortedDispatcher::deliver` to keep input waiting. Results are the same without it;
  - mend what a new `UsageError` names: two exchanges under way on one communicator, `connect()` with an undelivered interval, `InputSums` after an exception without `restart_after`,
    samples with equal keys, or an `advance()` that returns its own ballot;
  - raise `CommunicatorOptions::timeout` if a worker of your own region can lag for over 300 s, and override `is_in_job()` in `Workers` of your own;
  - in a `Disk` of your own, throw `BrokenFile` where a read fails because of the file;
  - run anew if your `InputSums` had a `small` below about 1e-22 with `doubles`, or 1e-31 without.

### Fixed

- **Saves.** An unused learning type, a kill during a save, a damaged anchor, a file that cannot be opened, or a recomputation no longer costs saved steps. The last segment is
  checked before status 0 (2, 9 to 12, 41 to 43, 91, 92, 122, 172, 190, 210, 231).
- **Folders.** A run has one identity, against which commands, hosts, readers and subfolders are checked. No command removes the user's files or follows a link out, and a refused one
  changes nothing. An old report finishes no run (3 to 5, 13 to 18, 39, 40, 44 to 48, 117 to 121, 124, 144, 152, 153, 173, 183, 184, 222, 223).
- **Clusters.** A stop waits for a slow save, and outlives restarts and evictions. Launchers of other commands are kept out. Machines that load, wake or sit behind a slow link get no healthy one
  evicted (8, 20, 50, 52, 53, 90, 93, 95, 96, 104 to 108, 110 to 113, 143, 154 to 156, 174, 179, 185, 211 to 214, 243).
- **MPI and Slurm.** No wait in a job's start or end is silent or endless, two jobs never share a folder, and `job.sh` requeues what it should (49, 51, 94, 103, 109, 114 to 116, 142, 145, 175, 221, 229, 230, 245).
- **Engine.** `plan` bounds a cut interval, a burst of doubles and long delays. Large volleys of parrots take linear time (63, 134 to 137, 150, 181, 201).
- **Library.** The guide works as written, and a misuse gives an error, not a crash or an hour's wait. By default, a source with one target thread keeps the plain path (7, 59, 97 to 102, 146, 148, 177, 191, 192, 225, 242).
- **Scripts** work on several hosts, through evictions, in pools, and with thousands of `Create`s or trials (29, 85, 87 to 89, 125 to 133, 158, 165, 168, 169, 186, 187, 189, 207, 236, 239, 246, 247). For that, model files have the keys
  `draws`, `rescale` and `tau_minus_at_spikes`, and a `gain` may be a ratio.
- **Readers and exports** check the files that they use, bear a run that ends meanwhile, and never destroy an earlier export (64, 66, 68, 123, 138 to 141, 161 to 164, 167).

### Costs

- [The time of whole runs](figures-of-0.7.0.md#beside-040).
- A plastic model's blocks of sums take four times the memory. Plastic synapses with round given weights onto `iaf_psc_delta` take 8 more bytes, and three times as long to deliver.
- `--compression auto` is the same as `on`. A source with one target thread takes 7 to 13 bytes for each type, where some took 4.
- The last reading of the record no longer overlaps the final save.
- SIGTERM and Ctrl-C wait for a slow save for up to `--progress-timeout`. A second Ctrl-C still stops at once.
- Of two machines, one exits with 3 when the other is restarted, and must be resumed, if it has stood still for over 5 s since they last simulated together. If the other's disk is empty or
  a copy, 1 s is enough, or 0.3 s under SIGSTOP.
- While a wholly lost checkpoint is recomputed, all earlier ones keep their room.
- An eviction comes up to 0.5 s later, or 10 s after an outage.
- A resume without two machines that an eviction has made neighbours is refused. If both are lost for good, start anew.
- In scripts, a changed or late Poisson generator may take twice as long to draw, a new `tau_minus` repeats the simulation since the last change, and each listed `Connect` adds 1 to 2 ms to every start.
- `compare` of sampled weights takes as long as `traces` of both runs.

## 0.4.0

Folders of earlier versions open, and a model gives the record that it gave, but for the wrong results under [Fixed](#fixed).
**To upgrade:**

- Stop a run, install 0.4.0 on all its machines, and resume: its processes do not join those of 0.3.0. Once it has written to a
  folder, 0.3.0 refuses that as format 3.
- Run a model anew if it has `iaf_cond_exp` and a step above 0.1 ms; a resume would change the method midway.
- With more than about 130 MB of learned weights in a process, a resume [replays them](../docs/checkpoints.md#learned-weights), which can
  take minutes. Remove nothing from `checkpoints/` by hand. `--weights-every checkpoint` saves as before.
- For `branch`:
  - An initial value such as `V_m` that it changes, or names with `--set`, now replaces the state. Leave it out to keep the state.
  - `--model` keeps the origin's `--set` and `--seed` values. To drop one, `--set` the file's value. For an origin of 0.3.0 or
    earlier, confirm each differing value with `--set`; the message gives the key.
  - Warm up with the longest `tau_plus`, and shorten it in the branches.
  - Leave out a change that can have no effect, or give `--allow-no-effect`. A new `Kplus`, a population's new `stream`, and
    swapped populations or synapse types are refused.
- In scripts that read weights from `traces --format nest`, swap the last two columns. They are now NEST's: `weights`, `targets`.
- In scripts that read `report.json`: `phase_s` is now of the process that computed longest, not each phase's maximum, so take a
  typical wait from `mean_phase_s`. `wait` leaves out the new `wait_for_workers`, as does the library's `ExchangeStats::waiting`.
- `--sharing by-source` now only says that rows belong to the process, and `by-target` keeps rows and neurons with one worker.
  Time a choice that you have fixed against `auto` again.
- `from_nest()` writes one stimulus for each generator and population. A network whose generators have several weights or delays
  gets other noise and other positions for `--set stimulus.N` when it is imported again; keep the old model file to avoid that.
- In copies of `examples/slurm/job.sh`, add `--threads-per-core=1` to `#SBATCH` and to `srun`, so that `--cpus-per-task` counts cores.
  Leave out any `--hint`.
- In place of the prediction of `bench/scaling/summary.py`, use `bench/scaling/forecast.py`.
- Rebuild programs that embed the library, and:
  - add the call that a new `UsageError` names: `deliver` before a save or `close`, `connect` after each `join`, or `restart_after`
    before loading sums. `advance` must pass its ballot through the exchange and give only samples of its own interval, and
    intervals must follow each other while deliveries wait;
  - call `deliver_waiting` before a `join` if you go on from the state in memory, since a join drops what waits;
  - expect `RecordReader::next_samples()` to end a batch inside a step;
  - forward `has_more_samples()` in a wrapper around a `Simulation`;
  - give `TcpOptions::generation`, which follows `run`, if you initialise the options by position.

### New

- `python -m spikemux.nest` [runs unchanged PyNEST scripts](../docs/pynest.md) without NEST, or writes them as model files.
  [A tutorial](../docs/tutorial.md) takes one to a cluster job.
- `spikemux rehearse` plays one rank of a large run on one machine, and forecasts its speed, memory, traffic and files.
- In model files: a projection's `gain`, which a branch may change; `outside = "clip"`; initial currents and conductances; a weight
  and delay for each target of a stimulus; and ranges of ids as `source` and `target`.
- `branch` prints all that differs from its origin, and takes `--resume` and `--restart`. `job.sh` takes an origin in place of a model.
- `plan` prints the layout that it assumes, takes `--machines`, counts recorders, and gives a brief checkpoint's size.
- `report.json` has `weights_digest`, `saving`, and the phases `sample`, `wait_for_workers` and `other`. Phases add up to `simulate_s`.
- For hosts: `SharedQueues`, `BlockPool` and `Exchange::read_rows` for deliveries that are tied to no core; `Replayer`; `StandIns`;
  `Exchange::skip_placing`; `RaggedEnd::own_pages`; `CoreSet`; `Endpoint::is_loopback()`; `mpi_network_warning()`; `Workers::failure()`; and samples in portions. The example `one_region` has checkpoints.

### Faster and smaller

- The full model runs about twice as fast on 32 × 8 cores, since any free worker takes the next rows and neurons. A rank of 256 × 48
  is 1.3 times as fast. [Figures](figures-of-0.7.0.md).
- Most models with STDP or a high fan-out build about a fifth faster.
- A learning synapse takes about a fifth less time in processes of more than 16,384 neurons, for 32 bytes more a neuron.
- Checkpoints of large plastic runs hold spikes in place of learned weights. Copies of checkpoints no longer wait for each receipt.
- A resume with one long delay no longer gathers all spikes in flight.
- Runs on 17 to 32 machines exchange spikes in two stages, not three.
- `--shares auto` takes no neurons from equal machines, and no longer reads steal time. Only machines of one worker become hubs.
- Sampling millions of weights costs a run far less time and memory, and `traces` streams them.
- Python's `weights()` and `traces()` are three to seven times as fast. They read those commands' new `--format binary`.
- `SortedDispatcher` and the hand-over between workers are faster on many workers.
- The library builds tables of many sparse types in about half the time and memory.

### Slower and larger

- A model with thousands of projections takes an eighth longer to build.
- The library delivers hundreds of sparse types about a tenth slower.
- `iaf_cond_exp` at steps above 0.1 ms costs as much as at 0.1 ms.
- One process with hundreds of thousands of neurons can take 15% more memory, since a synapse addresses all of them.

### Fixed

Wrong results:

- `iaf_cond_exp` at steps above 0.1 ms was up to 0.8 mV off.
- In a branch, a new `tau_minus` acted on earlier spikes, and a longer `tau_plus` gave a result that depended on the origin's layout.
  A new `V_reset` or `refractory_input` on a refractory neuron, and a new `E_L` after a run of 0.2.1, acted unlike NEST's.
- `branch --model` lost the origin's overrides, and gave other noise to a stimulus that had moved in the file.
- `from_nest()` dropped initial conductances and other values. It now carries each value over or refuses it.
- A host that forgot `deliver_waiting` in its save resumed to a wrong record. Under `run()` it no longer needs that call.

Others:

- With `OMP_PROC_BIND` or `OMP_PLACES`, the library's threads and a simulation started from Python shared one core.
- A run says if Open MPI leaves out a UCX that was built without threads.
- On NFS, a late process copied `model/` again while others read it.
- UDP tries all addresses of a name, and follows a machine whose address changes.
- `branch` is no longer refused over one damaged folder, an evicted machine's old options, or a 0.2.1 run's own model file.
- Hundreds of launchers no longer all call each other if the network takes a second or two to connect them.
- With `--shares auto`, a machine that has recovered gets its neurons back also among many machines, and one that only seems to is tried ever more rarely.
- After a very short run, `--evict-after` could wait for a lost machine and never evict it.
- A waiting rank that got no core for 0.4 s no longer says that the wait is over.
- No false alarms after an eviction, or about ranks that only take longer to build or finish.
- `status` no longer names healthy ranks when it is itself delayed.
- `branch` and `weights` work if `TMPDIR` is missing.
- Workers no longer hang when another throws.
- `Exchange::predict` was a quarter too low for the build of many types that come from all sources.
- BMTK and libsonata read SONATA reports whole, and Perfetto keeps every arrow of `--trace`.
- A recorder on a huge population takes no memory before the size check. Hints at misspelt keys name only what was clearly meant.
- A parallel HDF5 is used with its MPI, or left out with a warning. A missing Asio stops CMake, not the build.

## 0.3.0

Folders of earlier versions open, and go on to the record that they would have had. **To upgrade:**

- Stop a run, install 0.3.0 on all its machines, and resume: its processes do not join those of 0.2.1, and its `status`
  shows a live run of 0.2.1 as failed. That first resume needs all hosts, or a shorter list, even with `--evict-after`. Once 0.3.0 has written to
  a folder, 0.2.1 refuses it as format 2.
- Open the ranks' ports for UDP too. Without that a run says so once, and opens TCP connections in a fault instead.
- A new run gives another record where a weight onto `iaf_psc_delta` is given as a number that is no float32. For the old record,
  write `weight = { distribution = "normal", mean = W, std = 0 }`, or round an edge file's weights to float32.
- Split an edge file whose `synapse_model`, `receptor` or parameter columns contradict its projection, or rename the column.
- `--shares auto` may give a process 1.5 times the memory of an equal share. Give `--shares equal` for the old placement. Stored
  runs keep theirs.
- A lone `resume` of a finished run on several machines waits for the others. Add `--duration` with the run's end to accept this
  machine's folder alone.
- Run `spikes` and `plot` on host 0 or 1. Elsewhere they exit with 2 instead of printing nothing.
- Give options to `resume` instead of editing `run.json`: an edited file counts as damaged.
- `from_nest()` imports multimeters, unless you give `ignore_recorders=True`. It no longer splits a population by its stimuli, so
  such models get other population names and other Poisson draws.
- `examples/slurm/job.sh` asks for `--mpi=pmix --transport mpi`. Set `SLURM_MPI_TYPE` to another plugin, or to `none` for TCP.
- Rebuild programs that embed the library, and:
  - give `MPI_Init_thread` the level `spikemux::mpi_thread_level()`;
  - replace `CommunicatorOptions::started` by `launchers` if you replace machines that may still live, or else drop it;
  - drop calls of `Exchange::in_parts`;
  - in a transport of your own, rename `stop_calling` to `hang_up`.

Main changes ([all](earlier-releases.md#030)):

- New: `branch`, `--evict-after`, `--shares auto`, `--trace`, `iaf_cond_exp`, current and noise generators, recorders and `traces`;
  for hosts, `SortedDispatcher` and `InputSums`; builds from conda-forge, with Spack and for aarch64.
- The exchange runs beside the computing. A static synapse takes 2 to 6 bytes.
- Fixed: weights onto `iaf_psc_delta` were rounded; an edge file's further columns were ignored; a run could exit with 0 beside a
  damaged record; `weights` could give an older checkpoint's; Open MPI could corrupt messages over UCX.
- Every message on a TCP link is authenticated.

## 0.2.1

Folders of earlier versions open as they are. **To upgrade:**

- Stop a run, install 0.2.1 on all its machines, and resume: processes of 0.2.0 and 0.2.1 do not join each other.
- Rebuild programs that embed the library.
- Run a model anew if it has STDP with `mu` = 0 and a projection whose weights all start at 0. No other model file's record changes.
- To keep the results of a Python script that gives a model float32 values, pass them through `float` or `tolist` first.
- For a model file that is a symbolic link, give Python's `Model.load` the link's target if the edge files lie there.

It [fixes](earlier-releases.md#021) the rounding of STDP weights that start at 0, edge files whose bad rows passed for
comments, Python's handling of edge arrays and files, and several wrong reports of who is missing after a fault.

## 0.2.0

Records are unchanged, and checkpoints and records of 0.1.0 open as they are.

**To upgrade,** stop a run, install 0.2.0 on all its machines, and resume: processes of 0.1.0 and 0.2.0 do not join each
other. Rebuild programs that embed the library.

It [adds](earlier-releases.md#020) `--shares` and `Dispatcher::deliver_split`, delivers faster, and fixes growing STDP
histories and several recoveries.

## 0.1.0

The first release: the exchange and checkpoint libraries, the `spikemux` simulator and its Python package. Checkpoints
and records have [format version 1](earlier-formats.md).
