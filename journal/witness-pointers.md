# A pointer leads to the witness

## The problem

A witness protects only a start that finds its record. Disks name the record, but the starts that need it most have empty or old disks. In 0.10.0 they guessed its key and place from the present command, and bugs 2556 to 2563 are eight ways in which the guess failed:
the key depended on the first command's flags, on the origin's step and on any move, the place on the working folder, and a read that failed counted as "no record".

## The rule

**Each start that claims a record leaves a pointer to it. A start goes on only after it has looked for one everywhere, and a look that fails refuses it.**

- The pointer's key depends on all that the run's first command fixes: the user, the model, the absolute path of the run's folder, a branch's origin, and its `--from-step` if it has one (bug 2785).
- It is written after the claim and before any save: at the witness, which must work, and beside the secret and in the home folder, which may fail.
- It holds the run's id and the epoch that wrote it. Disks follow a pointer of their own run if it is newer than the name that they hold. Empty disks follow any, unless the command is a plain `run`, which asks for a new run and rewrites the pointer.
- A pointer names only the last run of its path. So empty disks also look under their command's own key, and the record that has saved further counts (bug 2784).

A pointer is a record that has moved from the first, so it needed no new format or store. It lies in `PLACE/.spikemux-user-UID`, which is also a valid prefix in etcd.

## The choices

| Question | Answer | What was wrong with the others |
| --- | --- | --- |
| Keep the record itself under the path's key? | No | A new run of that path would have to destroy the record of an old one, which may be live on other machines. A move needs a key that nobody knows. |
| Pointer first, or claim first? | Claim first | After a crash between the two, a pointer would name a record that was never made, and the next start would need `--new-witness`. |
| One default place, or both? | Both | A disk from the time when the run had one machine knows no secret. A home folder may be each machine's own. |
| Must the home folder be writable? | No | At many centres it is read-only on the nodes that compute. |
| Drop the working folder as a place for the record? | No | Slurm's jobs have kept it there since 0.9.0. The pointer in the home folder finds it from any other folder. |
| Drop the search by key in the default folders? | No | Runs of 0.10.0 have no pointer until their next start, and a crash may come between claim and pointer. It now fails on a failed read too. |
| How does a look prove that nothing is there? | By `statx`, after a forced refresh of the two folders above | The record's own proof, `mkdir` and `rmdir`, would write into the home folder at every start of every run, and fail where that is read-only. |
| Is a closed folder a failed read? | Only if it is the user's own | After `su`, `HOME` is often another user's, where no run of this user can have written. |

So the rule deleted less than was hoped: the guess whether a run "may have" a witness, and the glance that hid errors.

## What no rule can end

A start can only read its disks, its command, and the places that these name or that are fixed for the user. Take two histories. In one, the run stopped at step S. In the other, it went on to T with a new witness, on machines that share none of those places with this start.
Every read gives the same bytes in both, and the first history must be allowed to go on. So the second is too. That is the rest of bug 2563, and of 2560 where the machines share only a working folder and the next job has another.
It takes a second fault or another set-up beside the old disks, where 0.10.0 needed neither.

Closing the replaced record as soon as it answers again would add nothing for old disks that reach a pointer, and help the others only while a later command runs and the old place is back. It would also make every start call an address that the user has declared lost.

## Who shows that a run is live

Bugs 1409, 2644 and 2669 were three gaps in the renewals. The plan was to let the launcher renew. But MPI jobs and applications have none, so the library's `StandBy` would have stayed beside it, and a launcher cannot have threads, since it forks.
Now the launcher's memory *holds* the claims and the record's name, and a rank renews from its first second in `run()`, which is before its build. A new machine knows no claim, so the machines 0, 1, 2, 4, 8 and so on all renew while the run is in trouble: 11 of 1,000.
A run whose ranks are *all* paused shows no life, as before. A test demands that a copy can take such a run over.
