# What the fault checks excuse, and why

The checks of 0.4.0 let through more than the promises allow. `test_checker.py` has a doctored history for each rule that changed.

## Removed

| Blind spot | Now |
| --- | --- |
| `resumes_at_saved` let a recovering machine run below a saved step | Gone with [bug 143](bugs/143-status-gives-wrong-states.md). |
| Three checkpoints passed, and any older one as the second | Exactly two, of different steps, and the second no older than the last that was due. Brief ones may have an anchor. |
| Saves of the last second were not counted | A report's `first_step` and each "going on from step" are held against all that was reported before. The recorder notes when it last saw the pipe empty, so the line's check needs no clock limit, and runs in CI. |
| `done_stays_behind` allowed one interval too many | A step is done only after every process has begun its checkpoint. |
| In the simulation, any status 3 passed once a run was ending | It must name the disk's error, or be a timeout after a fault that long, or name only ranks that have left, after a fault that can hide their end. The planted `silent-disk-error` fails 111 of 3,000 seeds, all by timeouts that the old rule excused. |
| CI could not see a missing sync in the program | `tests/cli/saving/test_syncs.py` logs its writes, renames and syncs, and finds what a power loss would take at each mark and at the end. It also leaves eight kinds of sync out of the log, and must then object. |
| Waits were judged only for a lone fault | In the simulation, half of the pauses, deaths and cuts that are judged get a further pause or death, up to 1.5 s later. |
| In the simulation, each fault counted a second longer than it lasted, also a request to stop, and any timeout passed from the first of them until 10 s after the last | Only silences count, each with 0.5 s for a restart, a dial and a probe, and only if they overlap. The first timeout must come after 10 s of them and within its farewell of 1 s after they end (0.3 s and no farewell failed 3 of 18,000 right runs); a slow peer has 20 s. A timeout of 9 s failed 19 of 1,000 seeds, and a progress timeout of 10 s failed 3. The old rule passed both on all. They are the planted `early-timeout` and `slow-peer-given-up`. |
| The simulated disk never failed a read | A quarter of the files that are changed or cut short get a bad sector. |
| Checkpoints beyond the saved step were not counted at the end, and a replaced machine excused a third on local disks too | All are counted, and only a shared folder has that excuse. |
| Parts rotted only once they were saved, which hid [bug 297](bugs/297-part-damaged-before-it-is-copied.md) | On several disks, also while they are written. |
| `finished` passed after any exit status, at any step | Only at the last step. |
| On a machine but the first, any failure of a reader or of `status` passed if its message had the word "machine" | Only a reader's status 2. |
| In the simulation, a replaced machine that woke could take a saved step back, if the run voiced a doubt | Every start must reach the saved step. |
| Any `--weights-every`, also `checkpoint`, allowed a third checkpoint | Only one that makes checkpoints brief. |

## Kept

A model that had not written these rules judged each reason, but for the first two, which it narrowed itself. Where a row gives seeds, the rule was left out for 20,000 seeds, and those failed.

### In the simulation

| Exemption | Reason | Judgement |
| --- | --- | --- |
| After a timeout that was due, others pass until 10.5 s after the silence | A process that was away finds the others gone, and waits once more. | Sound. Whom they name is not judged. |
| A process may miss the others' end until 1 s after a fault, and then time out on them | Promised: "Only some machines learn that the run has finished". | Sound. |
| A disk's error passes in every process of a job in which any saw one | All must stop. | Sound. The message must be the disk's. |
| A third checkpoint, and an interrupted save that keeps its room, after a machine of a shared folder was replaced or evicted | A sleeper can write a folder after the clean-up. | Sound (4 and 2 seeds), but wider than its reason: it holds for the rest of the seed. |
| An interrupted save may keep its room after any loss of files but a segment's rot | A run removes nothing newer until it has saved past it. | Sound (39 of 1,000 seeds), and it too holds for the rest of the seed. `test_drawn_disks.py` has a real quota. |
| After a loss of files, checkpoints are counted only if a step was saved since the last start | The same; with `never`, the run ends without passing them. | Sound (5 seeds). |
| Where learning can be replayed, an anchor and two bases pass under any policy | An earlier job of the seed may have had another. | Sound, and within the stated room. It does not check that the third is an anchor. |
| The record at the end is not checked on a disk that was damaged since the last recovery, nor its length once a longer run has taken the folder over | Damage can come after the run's own last reading. | Sound (2 seeds). A blind spot for damage before it, which `test_drawn_endings.py` covers. |
| A reader may fail on a disk that is damaged or loses power meanwhile | It must still give nothing wrong. | Sound. |
| Files rot on one disk at a time. A part that is being saved only gets a flipped bit, and a segment rots only once it is saved | A save whose own file vanishes or cannot be opened ends the run with 3, like a failed write. | Sound for parts (9 of 15,000 seeds). A blind spot for segments, which `test_drawn_endings.py` covers in the last save. |
| A replaced machine of two reaches nobody | The launchers would demand a new secret. | Sound for the program. For the library it hides [bug 710](bugs/710-library-demands-no-new-secret.md), which `sleepers/` shows. |
| Every job accepts lost steps | No user is there to be asked. | Sound, since the checker judges where the run goes on. `tests/checkpoint` has the refusals. |
| Once files were lost on all disks, a run may stop for a failed read | It must not give up further saved steps unasked. | Sound, but wider than its reason: it holds for the rest of the seed. Without it, none of 14,000 seeds failed on `d2b019cb`. |
| `take_in` may throw for a file that cannot be read | It has then taken the rest. | Sound. The next start must still reach the saved step. |
| With slices, the links of the two kept checkpoints do not count as further checkpoints | They are part of those. | Sound. Each link must have two synced copies after a recovery. |
| Whom a wait names is judged for one fault or two, from 2 s after the standstill until 2 s before the timeout, and not once a process has finished | With more, the right answer is not clear. | A blind spot. |
| `generations/` empties one disk at a time, and has one command and one list | The promises cover one lost disk. | Sound. `test_drawn_commands.py` has several commands and lists. |

### In the check of the promises

| Exemption | Reason | Judgement |
| --- | --- | --- |
| A `status` that shows `running` is held only against saves of over 1 s before | A rank reads its state and then publishes it, and may lose its core between the two. | Sound. The recovery's own line is judged without that second. |
| On separate machines, saves of the last 50 ms are not counted | The beacons align the clocks no better. | Sound. On one machine there is no margin. |
| Under MPI, and on an evicted machine, "going on from step" is held against the saves before its command | MPI passes lines on late, but each of its recoveries is a command. An evicted rank may write its line after the others have saved more. | Sound. |
| A report's `first_step` is held against the saves before the oldest command that ended with it | It tells where that command began. | Sound. |
| A run's last step may be done before its checkpoint is begun | The closing round comes first. | Sound. Promise 3 asks only that all have received it. |
| `done_stays_behind` judges only a lone fault, with checkpoints at fixed steps | Its witness is the last checkpoint that was begun. | Sound. The simulation judges every step. |
| Whom a wait names, the 2 s and the timeout are judged only for a lone fault, and only with `--long` | A second fault's edges are not known exactly, and wall time does not hold on a loaded machine (bug 147). | A blind spot of CI, which the simulation covers for the library but not for the launcher. |
| A cut link is not judged if both its ends go on | A routed run does not use every link. | Sound. A run that went on without its spikes would fail the record. |
| Status 3 passes after a fault of 3 s less than the timeout | Silence counts from the last answer, and a restart takes time. | Wider than its reason, but idle: a scenario's faults are far shorter than the timeout, or longer. |
| On two machines, status 3 passes if the other has just come back with a bad disk, and the message says that no second disk vouches | The manual says so. | Sound, and narrow. |
| On two machines, an empty or old disk restarts both | It takes a new secret. | Sound. `test_cut_off_witness.py` has the machine that waits. |
| Runs without `--audit` compare no `delivery_digest` | They take the users' path of delivery, which computes none. | Sound. Their records are compared. |
| `least_room_for_slices` has 10 kB more for each neuron | The manual asks for them. | It excuses [bug 700](bugs/700-links-repeat-the-neurons-state.md), and must go with it. |
| Status 3 passes in a command during which a stop was asked for | It was asked for. | Sound. `a_stop_saves_one_step` judges the outcome. |
| Under MPI, any status but 0 passes after a kill, stop or timeout, and neither last words nor addresses are judged | They are that library's. | Sound. `test_tasks.py` asks for 3 after a stop. |
| An evicted machine may show one more interval | It may have received one that the others have not. | Sound. |
| A reader may fail before its machine has first run, and between damage to its disk and the next time that it runs | The folder holds no intact run then. | Sound. `reads_are_prefixes` still judges what it gives. |
| A stranger may exit with 2 or 3 | It is refused, or waits in vain. | Sound. |
| A run of an earlier release that needed a migration has no known `weights_digest` | That release computed none. | Sound. Its deliveries are compared. |

### Elsewhere

| Exemption | Reason | Judgement |
| --- | --- | --- |
| `test_syncs.py` runs on one machine, without faults | The order of syncs in recoveries and between disks is the library's, which the simulation runs on disks that lose power. | Sound for the library. The launcher's files on several machines are a blind spot, but for the votes in `generations/`. |
| Tests of small disks, slow opens, held processes and MPICH skip themselves without mount namespaces, file leases, tracing or that `mpirun` | They cannot set up their fault. | Sound, but on such a machine the expected failure of bug 700 is skipped too. |
| An expected failure in C++ ends as skipped | GoogleTest has no other mark. | Sound. It fails unless it sees the bug's own symptom. |
| `test_failed_calls.py` does not compare the keys that hold a try's own ids, inodes, epochs and used secrets | They differ between two right tries. | A blind spot for a failed call that loses one of the last three. |
| Many files of `tests/cli` do not run under the sanitizers | They mostly wait, or start the program hundreds of times. | A blind spot for races that only their faults reach. |
| Tests that need NEST are skipped without it | The scripts of `tests/data/pynest` have NEST's output stored beside them, and are compared with that. | Sound for those scripts. The tests that call NEST itself do not run in CI. |

## What had become looser since 0.5.1

[The second check of changed tests](second-check-of-changed-tests.md) has those verdicts.

One rule of the simulation may be too strict. A machine that no longer keeps the record holds on to a segment that cannot be opened, also after a recovery, and a reader there fails with that error.
The checker objects to that. One of 24,000 seeds met it, in a build with three unrelated fixes taken out. The rule is unchanged.

## What had become looser since 0.5.0

A model that had written none of these changes checked each, on 50,000 seeds.

| Change | Verdict |
| --- | --- |
| A stranded process could name any rank beside one that had left; the missing rank's own timeout could name nobody; a later timeout had 0.5 s more | Needless. All three are taken back, and no seed fails by that. |
| `needs_final_state` was cleared | That is what 0.5.0 did, but it left the default untested. Half of the jobs now set it, and the host's state is checked after each call. A stop while a finished run is repeated saves nothing, as the guide says (4 seeds). It passes only beside that run's summary. |
| The room was not checked after rot on one disk | Needless, since a segment costs no checkpoint. It is now checked after rot in the record, on several disks too. |
| The test of [bug 244](bugs/244-collective-before-run.md) expects a `Fault` | Sound. The others have left that collective, so it has no right result. The test also demands the right record from a new start. |

Since [bug 425](bugs/425-stop-in-a-repeated-call-saves-nothing.md) was fixed, a stop in a repeated call saves like any other, and its exemption is gone.

Seed 43041 failed on `2015272`: a cut of 9.47 s ended in a timeout of 10 s. That was right, since the simulated network kept the link stuck for over 0.5 s after the cut, which the rule left out.
The rule now takes the time that the network drew for that cut, and is otherwise as it was. The seed then passes on that commit, and `planted/early-timeout.patch` is still caught.

That also mends seed 126961 on `b6c3aa6`. Four of about 130,000 others fail there. None loses a step or gives a wrong record. They were not tried on the real programs:

| Seed | What happens |
| --- | --- |
| 25407 | One process, killed four times and once stopped to move neurons, ends with three bases: [bug 458](bugs/458-scratch-of-a-killed-recovery.md). |
| 79449 | A restarted rank misses the others' end and times out. It also names a rank that is still without power, which is right. The rule now allows that, beside a rank that has left. |
| 86393 | Two cuts with a step between them count as one silence: [bug 457](bugs/457-step-between-two-cuts.md). |
| 133447 | A link returns twice for some milliseconds before a cut that outlasts the timeout. No probe is answered and no step done meanwhile, so the timeout counts from 0.75 s before that cut. This is unchanged. The seed passes now, perhaps only since its draws have changed. |
