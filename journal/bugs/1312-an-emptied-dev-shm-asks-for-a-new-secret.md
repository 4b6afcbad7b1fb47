# Bug 1312: an emptied `/dev/shm` counts as a reboot

Found in 0.8.2 by a model that had not written the code.

**How it shows.** One of two machines loses its folder, and `/dev/shm` is emptied, as Slurm's tmpfs plugin and systemd's `RemoveIPC` do. `resume` then asks for a new secret, although no machine was replaced. No saved step is lost.

**Cause.** That of [925](925-lost-folder-needs-a-new-secret.md): only a note in `/dev/shm` tells a machine from its successor.

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). Nothing is kept in `/dev/shm` any more.

**Test.** `a_lost_rack_needs_no_word` in `tests/cli/witness/test_replaced_machines.py`.
