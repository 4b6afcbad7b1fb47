# Bug 599: five machines of six do not evict the sixth if two were restarted

**Found** by a model that had not written the code, and tested the faults behind the known bugs on 0.7.1.

**How it showed.** One machine was lost. Two others crashed, and were resumed at once with disk and memory intact. The five waited out `--timeout`, and exited with 3.

**Cause.** Votes live only in running launchers, [by design](../votes-in-memory.md), so three of six had one. The machine's note in shared memory outlives a launcher, and could hold the generations that it has entered.

**Fix.** A `VoteNote` in `/dev/shm` has the launcher's generations, written before any other machine hears of one, and the last epoch that its ranks started. The next launcher of that folder inherits them with the vote,
if the command is the same, the folder is no copy or old one, and the machine that gives it the terms knows of no later epoch. It is then in the place of its predecessor after a pause, which the rules already cover.

Votes on disks had caused 28 bugs, since a disk can be put back alone. This note can come back only with the machine's whole memory, as a running launcher can. A launcher removes the note [before it outdates it](785-refused-resume-costs-the-vote.md), and so does a write that fails,
so no launcher votes beside an outdated one. The price is that a reboot still loses the vote. It costs a page of memory for each machine until the command ends in order.

`generation_simulation` hands the votes on too, and passed 2,300 seeds. But 1,500 of them also passed with an heir that kept the vote and forgot the generations, so `InheritedVotes.*` test that rule directly.

**Test.** `rebooted_machines_make_no_majority` and `five_machines_evict_the_sixth_although_two_were_restarted` in `tests/cli/evictions/test_second_faults.py`.
