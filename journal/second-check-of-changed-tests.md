# A second check of the tests that changed after 0.7.1

A fault test's limits, timing, workload and seed may not be changed to make it pass. A test that was itself wrong is replaced by one as strict, and someone else checks that.
A model that had written none of the changes read them, from `5655f286` to `18362e66`. Nobody has checked its own changes, which are listed here too.

## What had become looser

| Change | What was done |
| --- | --- |
| The test of a first machine with two cut links had `--evict-after 5` in place of 2. | It has 2 again, and passed 23 of 23 runs on a busy machine. |
| Tests of two lost machines now lose three, since there is a third copy. That is right for their subject, which is a refusal. But their old cases were gone. | Those are back, and must now lose nothing: `two_lost_disks`, `two_holders_of_a_part_may_leave_after_an_eviction`, and six machines in the tests of `Copies`. |
| The restored cases of five machines had displaced those with three evictions, and the case of four staying machines among six. | Both kinds run now. |
| No test converted a safe run of 0.5.1 unasked on several machines. A safe run of 0.6.0 got a needless `--accept-earlier-results`. | `machines_convert_a_safe_run_unasked` is new, and the option is gone. |
| The fault simulation shuts a replaced machine of two out, as the launchers do. But it simulates the library, which has no launchers. | The library's loss is [bug 710](bugs/710-library-demands-no-new-secret.md), with an expected failure. |
| The four tests of single seeds no longer reach their cases. With their fixes taken out, three passed, and some commits later the fourth did too. | Each fix has a scripted test now, which fails without it. See below. |

Any change of the library's disk calls or messages shifts a seed's history, so a single seed is a poor guard for a fix. These tests are the guards now:

| Seed's test | Scripted test |
| --- | --- |
| `KeepsTheSaveBeforeAnUnsavedOnesAnchor` | `Retention.TheOlderCheckpointStaysWhileAnUnsavedOneBuildsOnTheNewer` |
| `OutlivesABadSectorInASentCopy`, `OutlivesABadSectorInASentPart` | `FailedReads.OfALinkThatIsBeingSentCostOnlyAcceptedSteps` |
| `TrustsAMendedLink` | `SavedSlices.OnOneDiskOutlastAPartWhoseCopyWasMendedInTheSameCall`, which has only one disk |

## What had become looser before 0.7.1

| Change | Verdict |
| --- | --- |
| The cases of small disks got 48 MB beside the weights, in place of 8 MB. | Three of the four have their first sizes again. `least_room_for_slices` fails with its own, which is [bug 700](bugs/700-links-repeat-the-neurons-state.md). |
| `SavesWhatItLearnsOftenOnASlowDisk…` held the simulation during each save. | The two overlap again. Since [bug 477](bugs/477-unsaved-beside-a-slow-save.md) was fixed, that passes: 300 of 300 runs on two cores. |
| That test allowed 30 s between saves, in place of 18 s. | It stays. With 18 s it fails, by gaps of up to 27 s. The 18 s were those of a design that was never released, and the manual promises 30 s. |
| The slices' mean age may be 90 s, in place of 65 s. | It stays. The 65 s were of that design too. The manual says "about 80 s", and the age does pass 82 s. With this test's gaps of up to 18 s, and 10 s to notice a fault, 90 s keep a recovery within 120 s. |
| The simulation excused a woken machine that took steps back, if the run had voiced a doubt. | The excuse is gone. Bug 710 is what remains of it. |

## Sound changes

| Change | Why it is sound |
| --- | --- |
| `a_list_that_loses_the_last_save…` dropped `0 < first_step`, and `Copies` recomputes from step 0. | Both checkpoints have the same three holders. Losing all three cost both in 0.7.1 too, and losing two now costs nothing. |
| Many tests give a new secret where half of the disks are replaced. | That is a stated change with an upgrade step, and they make the same checks of saved steps. `a_new_secret_is_needed_unless_most_disks_stay` pins where it applies. |
| `a_woken_machine_of_an_earlier_list…` has four machines in place of three. | With three it would need a new secret, and the woken machine could then disturb nobody. |
| On two machines, a scenario's empty or old disk now restarts both. | A new secret needs that. `of_two_disks_the_printed_command_is_the_operators_word` still checks the waiting machine's exit. |
| Two tests of `test_nest_live.py` no longer expect `RunStopped` after a kill. | They had demanded bug 621. They still check the spikes, and the killed run's `resume`. Others provoke their refusal with `nan`, since a bad `V_reset` is now refused earlier. |
| `test_job_script.py` feeds the script facts in place of messages. | Each old case expects the same steps, and two tests still take the facts from real ranks. |
| A failed read or sync gives status 3, and one disk may ask before it recomputes. | It is stricter: a run on one disk could go back in silence before. |
| The expected failures of bugs 245, 598 and 601 were replaced by tests with a real `mpirun`, dropped packets and simulated time. | The first two stand-ins lacked what the fixes act on. The third has the same times, but no real processes. The original scripts of 598 and 601 pass. |
| Stored runs of 0.5.1 with edge files need `--accept-earlier-results`. | That release did drop a row of their file. The stored branch of 0.7.0 needs it only because its origin is missing. |
| Tests of `rescale`, a repeated `V_m`, `compare`, the input's planes, streams, statuses, errors' classes and `resume`'s duration expect other answers. | Each had demanded a bug, or an answer that its fix changes. |
| The expected failures of bugs 601, 626, 634, 635 and 661 were rewritten with their fixes. | Their earlier forms pass too, in one run each. |
| Tests of shared random numbers use stream 4 in place of 1. | Stream 1 is now an old position, and a new case demands that it shares nothing. The first case of bug 575 is now refused, and that bug stays open. |
| A woken machine of two exits by its timeout, and no longer says why. | With the old secret it can hear nobody. It must still give nothing, and exit with 3. |
| Random models have the quirk `shared_streams`. | It only turns a refusal off. |
| The cases from NEST's masks have `from_script`, and the edge files' tests avoid titles such as `a`. | Both follow changes that users meet: bug 698, and the refusal of [columns such as `n_synapses`](bugs/546-ignored-parameter-columns.md). |
| The simulation accepts failed reads in three places. | [The exemptions](exemptions-of-the-checks.md#in-the-simulation) have the verdicts. |
| Waits for a process's end are more exact, a lease stands in for a FIFO, and paths follow the copies' new folders. | These mend the set-up, and change no check. |

## Tests that nobody had seen fail

With their fixes taken out, the test of [bug 557](bugs/557-posted-spikes-out-of-order.md) fails, and so do all three cases of that of [bug 642](bugs/642-sonata-drops-samples.md).
So do the new tests of bugs 598 and 601.

## From there to 0.8.0

Another model, which had written none of them, read the changes from `18362e66` to `395cf31c`. Nobody has checked its two restorations.

| What had become looser | What was done |
| --- | --- |
| With one cut link, the mock `mpi_cut` hung in `MPI_Comm_dup`, and no longer in the first gather. That is bug 823's case, but bug 709's was gone. | Both run now, and pass. |
| The runaway weight of `test_nest_live.py` got a `lambda` of 1e60 in place of 1e30. The old time of failure was outdated, since that weight is now summed, and agrees with NEST's. | Both run now. With 1e30 the failure comes one spike later. |
| With the stand-ins, `test_nest_status.py` lost its comparison of all keys with NEST's. Its other removed tests were of stand-ins only. | It is back, and demands that exactly the keys in the manual are lacking. |
| `InheritedVotes` checked that votes are dropped, and then only that they count as outdated. The old moment was bug 785, but the simulation has its own copy of the new rule. | Handed to the fixer of that code, to test the function that drops them. |
| The test that no slices begin under a small quota moved to `test_quotas.py`, with the same checks and more cases. But all of those have a quota that the system tells. | The code does less since bug 813, and bugs 618, 810 and 811 showed that. The missing case was handed to their fixer. |
| The loops of `test_nest_parting.py` came with 100 turns, and were cut to 33 to fit a new limit of 100 changes. Beyond it, a killed script's run must now say that it lacks changes. | Not restored, since the limit is in the code and the manual. It is a weaker promise. |

| Sound change | Why it is sound |
| --- | --- |
| Two calls left `test_nest_interface.py`. | They had demanded another class than NEST's. `errors.txt` has both, and NEST confirms them. |
| `test_model_refusals.py` shares stream 4 in place of 1. | The old model is now valid for all three commands. The new one gets the refusal that the case is about. |
| `test_whole_exports.py` seeks before it reads. | The export now moves the caller's position, as a new test demands. The whole text is still compared. |
| Bug 710's expected failure became a test with secrets. | It demands two refusals and then the saved step. It does not cover a transport without a secret, and neither does the fix. |
| `other_machines` of the promises gives a new secret to two disks of five. | Its claims are the same, and `a_list_that_leaves_out_most_disks_needs_a_new_secret` has the old case. |
| Bug 698's expected failure now demands another count than NEST's. | That is a decision that it is no bug, and not a fix. The new count is exact, and worked out in the test. |
| The tests of bug 477 did not change in this span. Before it, one that had demanded the bug was turned round. | It keeps its check of the first save, and adds the bound of 30 s. |
| `test_quotas.py` does not run under sanitizers. | Nor did the file that its test came from. |

## After 0.8.0

Another model, which had written none of them, read the changes from `395cf31c` to `6cb2b50b`. It ran nothing, and restored nothing.
No fault test's limits or seed changed.

| Looser test, or changed workload | Verdict |
| --- | --- |
| `test_slices_stay_where_they_are…` resumes to 240 ms in place of 180 ms, since the fix of bug 811. | It checks more, and saves more often under the quota. But the workload that had failed is no longer run, and no reason is given. |
| The tests of bugs 794 and 853 moved to `test_branch_twins.py`. | There are many more cases, but they compare only spikes before 90 ms, of 100 ms. The case that silences the first of two twins with equal starts is gone. |
| Bug 812's expected failure demanded at most three shares on a disk. Its successor demands exactly four. | The old test was wrong: three shares cannot give three copies. So that bug is partly fixed, and partly a weaker promise. |
| Three calls of `errors_that_differ.txt` must now be refused. | The old test allowed that too. Only their outcomes in NEST are no longer checked. The other 17 must end as in NEST. |
| The expected failure of bug 833 demanded halved weights from a plain `gain=0.5`. Its successor demands a refusal. | The wrong answer is still ruled out. But the halved weights now need a longer form of the gain. |

| Sound change | Why it is sound |
| --- | --- |
| Three tests reboot a machine before they expect a demand for a new secret. | The manual now spares a machine that has only lost its folder. New cases demand that it keeps the saved step, and that it vouches for no replaced machine. |
| Snapshots and images keep the inode of `record`. Images also keep their marks' inodes, and have marks of one save. | They would otherwise show as copies, which is the easier case. Files that are copied back have a new test. |
| The expected failures of bugs 697, 822, 834, 835 and 841 became tests. | Each keeps its case, and demands as much or more. |
| The test of bug 850 has three machines in place of two. That of bug 852 clears one recorder 101 times, in place of 101 recorders. That of bug 851 has further synapses, and resumes first. | Each has the same cause and demands more. Their first forms are no longer run. |
| Bug 840's test feeds the job script other facts. | The fix changes what ranks state. `TellsARanksOwnCutLinksFromThoseOfOthers` checks those views, and the same node must go. |
| `test_spelled_hosts.py` expects a further holder. | It had demanded bug 857. The set is still exact. |
| Refusals of `t_spike`, and bug 528's expected failure, now come after `Simulate` or use `model_id`. | Before it, `t_spike` now has NEST's value, which `calls.txt` checks. |
| `InheritedVotes` calls the function that drops votes. `mpi_cut` and the runaway weight have both cases. | These are the restorations of the section above, and they are right. |
| `sweep.py` ignores `meetings`. | Those have random ids and epochs, like the other keys that it ignores. |
| `test_branch_twins.py` does not run under the thread sanitizer. | Nor did the file that its tests came from. |

| Page | Where the manual promises less |
| --- | --- |
| `checkpoints.md` | After an eviction, a lost rack can cost saved steps with slices, or once over a quarter is evicted. It calls that a known issue (bug 856). It does not say that a `resume` with a shorter list makes that the full list. |
| `checkpoints.md` | Disks beside a shared folder need more room. Three disks that are left of four keep a third copy, and need room for it. |
| `branching.md` | A branch that only adds later stimuli equals a run of its `model/model.toml`, in place of "the resulting file". With twins, a run of the user's own file [can differ](first-twins.md). |
| `branching.md` | `branch --model` asks for `--set` if two stimuli could be the one that the origin had set. |
| `python.md` | `from_nest` refuses lengthened learning delays. It also refuses each learning synapse onto a parrot with more than `min_delay`, even if `Connect` gave that delay. |
| `earlier-releases.md` | Some branches of 0.8.0, and some runs that it continued unasked, are now doubtful. |
| `pynest.md` | `branch` refuses some new gains for 0.7.x's branches of scripts. If a run lacks a script's last changes, `weights` refuses static weights, and `reference` goes no further. These had been wrong answers. |

After that reading, the run to 180 ms of bug 811 and both `--set` cases of the twins were put back.

## After 0.8.1

Another model, which had written none of them, read the changes from `6cb2b50b` to `5d5345bb`. No fault test's limits or seed changed.
Each case that it put back passed ten runs of ten. Nobody has checked those restorations.

| Case that was no longer run | What was done |
| --- | --- |
| In `ring_test.cpp`, the racks of lists of 11 to 13 machines with up to a quarter evicted. The new test stopped at 10, though with more evictions. | It is back. |
| `OutlastEachRackOfTheFullListAfterAnEviction` removed the evicted machine's folder, which it had kept. That is harder, but no outdated folder took part. | Both run now. |
| Bug 814's branch without changes. Its successor sets a gain, in the same room, and also compares the weights. | Both run now. |
| Bug 951's single crash. Its successor loses the folder and crashes twice. | Both run now. |
| Bug 952's `resume` with a new secret. The old test could never pass, since it also found the default of `--evict-after`. | It is back, with the successor's checks. |
| The first forms of the tests of bugs 850 to 852. | They are back. That of bug 851 now demands the refusal. |

| Sound change | Why it is sound |
| --- | --- |
| `ring_test.cpp` checks layouts in place of spacings. | The lists and the bounds on loads are the same. The check that two files outlast a rack now falls on the slices' layouts. Exactly three shares on the fullest disk is at least as strict as the old bound on third copies. Its one exemption, a rack that holds all that is left, applies to no old case. |
| The images of bug 780 are of one save. | That is the harder case, since a later image gives an earlier one away. Both tests that demand a refusal use it too. |
| The volleys' run has one save. | The test demands a replay of all 100 steps, which a busy machine's earlier saves shortened. With a save every 0.5, 1.5, 3 or 5 ms, it replays 40 to 60 steps, within the same processor time and to the same weights. |
| `reboot()` and `replace_and_forget()` remove the new notes of barred secrets and of the last save. | A real reboot does so too, and machines that keep them have new tests. But `reboot()` removes the bars of all machines, which could hide a needless refusal. At `fcc43b19`, the seven files of `tests/cli` that use it gave the same outcomes when it removed none. |
| `one_disk_from_a_tried_backup_shortens_no_run` no longer expects a refusal. | It had demanded bug 952. A plain `resume` must now go on, and a new test has the refusal where it is still due. |
| One case of `test_barred_secrets.py` expects other words. | It still demands status 2, and then the saved step. A new case gets the old words. |
| The expected failures of bugs 618, 856, 860, 862, 900, 920, 955 and 961 became tests, as did those of 962 and 964. | Each keeps its case, and demands as much or more. Those of 565 and 810 changed only their words. |
| A log whose copies are both damaged must raise `RunStopped`. | That is narrower than `SpikemuxError`. |
| The mocks of `srun` and of a quota have further faults. The test of a rank that never finishes loading turns facts on. | The old tests use no new fault, and that one checks more. |
| `test_barred_secrets.py` and `test_job_mounts.py` do not run under sanitizers. | They are new, and the files of their subjects do not either. |
| Set-ups moved into helpers, types and headers were renamed, and a new test of orphans got the scripts' usual environment. | No check changed. |

| Page | Where the manual promises less than in 0.8.1 |
| --- | --- |
| `checkpoints.md` | After an eviction, checkpoints need three times their room also on three disks and with slices. It was twice. |
| `checkpoints.md` | Four machines that store slices, and are to go on without one, need 5 times a machine's weights. It was 4.3. |
| `checkpoints.md` | Disks outside a half that has most disks need more room, with no figure. That was part of the known issue of bug 962, so that bug is partly fixed, and partly a weaker promise. |
| `checkpoints.md` | A branch's first checkpoint takes twice or three times its size on several disks. The old row gave a factor only for one disk. |
| `checkpoints.md` | A run that stores weights holds further room. On one disk, its first whole checkpoint writes more. |
| `checkpoints.md` | A copy may lie elsewhere than half of the list further on. A rack after an eviction is a half of the user's list only. |
| `cluster.md` | `resume` asks for the list if a folder has lost it, and for each option in doubt after a tried backup. A backup from before a new secret may need that secret. A restored machine can keep a trial's timeouts and workers (bug 1135). |
| `branching.md` | `branch` refuses lists that leave out machines which may have gone on. It asks for `--set` in more cases: for recorders in doubt, and for a value without a sure heir. |
| `earlier-releases.md` | Some descendants of 0.7.x's branches without steps are now doubtful, also if 0.8.0 or 0.8.1 made them. |
| `embedding-reference.md` | A repeat that ends earlier than the stored run is refused. |
| `slurm.md` | The test of a shared folder can miss a lost mount (bug 1031). |
| `pynest.md` | A script starts anew if all copies of its latest changes are lost. |
| `outputs.md`, `space.md` | `compare` tells runs apart by their sections' names, and parameters by position take memory. Both were so before, unsaid. |
| `README.md` | The known issues have gained bugs 925, 985, 1031, 1053, 1056 and 1101. |

`promises.md` promises no less: its one changed caveat is narrower. The limits of a machine's memory in `cluster.md` (bugs 1132 and 1133) are those of a new guard.

One later change was read by a model that had not written it. `Status.ALiveRankOfTheFirstFormatIsSeen` dated its status an hour ahead to keep it fresh, which is the wrong answer of bug 1085. It now dates it 2 s ahead, with the same assertions.
