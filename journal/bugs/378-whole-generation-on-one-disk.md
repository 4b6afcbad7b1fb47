# Bug 378: a generation went on again although one disk had held its majority's memory

**Found** by a model that looked for a simpler rule for bug 323, and shown on the real programs.

**How it showed.** Of four hosts, 0 and 2 shared a disk. Hosts 3 and then 1 were evicted, and 3 was taken back and saved step 1800. The shared disk was lost.
Hosts 0, 1 and 2 went on from step 1000 without host 3. Likewise where both machines that an eviction had left used one disk, and that was put back.

**Cause.** A generation that had all machines of the last one needed no vote. That holds only if one of every majority of them remembers.

**Fix.** Unless it has all machines of the list, half of the last one's must be voters. A later generation was formed by more than half, so one of those is a voter. It
remembers, or else it is the one old disk's only user, and then the rest of that majority do. A majority has at least two machines.

**What it costs.** If more than half of what an eviction has left are copies or empty, or have rebooted and share a folder, they wait for the evicted machines, or for a shorter list.

**Tests.** `a_whole_generation_on_an_old_disk_waits_for_the_machine_that_was_taken_back` and `a_lost_disk_revives_no_generation_of_which_it_held_the_majority` in
`tests/cli/test_shared_votes.py`.
