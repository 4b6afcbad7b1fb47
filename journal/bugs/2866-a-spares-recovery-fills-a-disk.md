# Bug 2866: a spare's recovery fills a disk

**Open.** **Found** on real machines by the model that led the work on speed. 0.11.0 has it too.

**How it shows.** 15 machines worked and one was a spare. Each had 5.5 GB of weights and a disk of 25.6 GB, where `plan` asked for about 23.5.
Machine 3 was lost with its disk, and the spare came in. During that recovery, machine 12's free room fell from 8.8 GB to nothing. Its first write of the record then failed, and it was evicted too.
Machine 4 had 20 GB of slices, most others 12, and the spare 3.

A small run with the same list burdens the same two machines. These are its MB of checkpoints after the recovery, where `plan` asks for 6.4:

| Machine | 4 | 12 | 7 | 11 | The spare | The others |
| --- | --- | --- | --- | --- | --- | --- |
| Without a budget | 7.3 | 7.3 | 1.6 | 0.4 | 0 | 3.9 to 4.3 |
| With `plan`'s room as `--disk-budget` | 6.1 | 6.1 | 2.8 | 0.4 | 1.2 | 3.9 to 4.3 |

Seven working machines and a spare show it too. Eight and a spare did not.
A `resume` whose list drops the lost machine and adds a new one at the end shows it with 7, 8 and 15 machines. In `plan`'s budget, that run then lacks the room to store slices.
With the new machine at the lost one's place in the list, the disks stay even.

**Cause.** This is from reading the code and listing the small run's files. No trial fix has confirmed it.

1. The spare gets the last rank, and each machine after the lost one gets a rank less. The number of ranks stays, and that is all that `has_same_ranks` and `take_stock` compare.
   So the *usual* places of an old part are those of the machine that has its number today.
2. Parts 3 and 11 both lay on machines 3 and 11. Ranks 3 and 11 are now machines 4 and 12, which keep parts 4 and 12, since those are still apart. So these two get four shares in place of two, and machine 11 gives up its files.
3. `send_to_pairs` knows this, and forgets the usual places. But it runs only if `has_lost_a_machine`, which wants each part to be lone or apart.
   The machine opposite the waiting spare has two copies of each slice, on changing machines. One lay on machine 3, so that part was left with two files that are close. `spread_chain` then does the work, with the usual places.
4. `PairChoice::best_for` takes the usual pair whenever it fits, whatever the others would cost. `most_load_of` keeps room free only on a disk that is too small for an even share, so any other may be filled to its last byte.

The small runs did not show the failed write. The real one had simulated 5 s ahead during the recovery, and had that record to store.

**The fix to try.** Give a part usual places only if its rank is still on the machine that wrote it, in `take_stock` and in `usual_holder`. Let `most_load_of` keep room to save and to replay on every disk.
`has_lost_a_machine` could also accept a part that has lost one of three files.

**Test.** `test_a_spares_recovery_keeps_the_disks_about_even` in `tests/cli/disks/test_room_after_a_spare.py` is an expected failure.
