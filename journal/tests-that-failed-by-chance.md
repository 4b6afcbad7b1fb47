# Tests that failed by chance

CI refused two versions, each for one test of 4,300. To find the next ones, a model repeated the tests on a machine with a load of 150 to 350 on 32 cores.
Most runs had a tracer beside them that held random threads of the test for up to 0.6 s, as a busy host does. That found what load alone did not.

| Test | Cause | Mend |
| --- | --- | --- |
| `Names.EveryAddressIsTriedForDatagramsAndLinks`, 3 of 151 runs | It looked only at the last message. A datagram that had waited for its look-up came after it, in the same poll. | It looks at all new messages: 0 of 400. |
| `cli.folders.a_lost_step_no_longer_shows_as_saved` | After only two saves, the first checkpoint still has the spikes of the spoilt segment, so less is lost than the test expected. | It waits for four saves. |
| The exchange's `Property.*` | They drew a new seed in each run. None was seen to fail. | A fixed seed; `RC_PARAMS` gives others. |
| `cli.marks.a_mark_that_is_lost_at_the_end_is_written_anew` | It took the first reading of a segment for the last check. If the first save ends before the run does, that save reads one. | It holds readings only from the last mark on. |
| `cli.balance.a_replacement_with_less_memory_makes_no_other_rank_grow` | It waited for a first move. If the calibration finds the slow machine slow by chance, none is needed. Pausing that machine meanwhile shows it. | Both begin with room for an equal share only. It still fails without its fix. |
| `UnsavedSegment.OfALongerCallDoesNotStandInForStepsThatOnlyTheCheckpointHolds` | It hung, waiting for the checkpoint of step 50 to be the newest, while the run had gone on to later ones. | Later checkpoints are held too. |

## A test's folder vanished

One run of the CI failed because a test's `tmp_path` was removed while it ran. Hundreds of pytest processes shared one folder of numbered subfolders, and each removes old ones at its end.
By pytest 7.2's source, a remover unlinks the lock by its old path after the rename, so it can unlock a subfolder that a slow starter has just made under the same number. The race was not reproduced.
Each pytest process now has a folder of its own, which no other looks at.

## Three tests of 0.9.0

| Test | Cause | Change |
| --- | --- | --- |
| `a_second_crash_during_recovery` | `status` leaves dead ranks out. The test took a short list for the whole one, and waited for ever for a list of that length. | It waits for a whole list before it picks its victim. |
| `each_machine_of_a_shared_folder_keeps_its_own_options` | It told one worker from two by counting threads, and rank 0 now has one more of its own. | It compares one worker with five. |
| `TakesUpFreshSlicesBetweenSentOnes` | Its bound of 801 steps forgot that the stops lie 1, 2 and 3 steps behind a save. On one core the third replay took 803 steps in all of 20 tries, and on free cores mostly 603. | The bound is four periods and that offset. |

## Two tests of 0.10.0

`WithoutOneNoCrashMakesADiskLookOld` hung once, at a load of 150. It waited until the first disk had a mark with the very name of the second's. But a name also says how much of the record that disk holds, which was 40 steps on one and 60 on the other.
It now waits for a mark of the same step and epoch.

`a_spare_does_not_keep_the_users_word_for_later` failed once under load. It killed a machine, hid the witness's record, and waited for the spare to be taken in. But rank 0 had still to name a save.
It waited for the witness, and its simulation for that save. So the only survivor never came to wait for the dead rank, which is what starts an eviction. Hiding the record first and killing during that wait gives the same log. 0.9.0 waits in the same way.
No eviction can succeed without the witness, and the spare is taken in once the record is back. A new test shows that, and the manual now says it.
The old test now holds the spare's rank at its start, and hides the record only then: after the old ranks have ended, and before the new ones can look. With bug 1721 put back, it still fails.
