# Seeded tests of the kinds of bug that 0.4.0 had

Random kills, pauses and cuts of plain runs found almost none of that release's bugs. These generators draw what the
others never did. Each was run against 0.4.0 (`9281f80`). The seed is one that failed there, and the bug was told from the logs.

| Generator | It draws | Seed | Bug found in 0.4.0 |
| --- | --- | ---: | --- |
| `test_synapse_types.py` | Lists of synapse types, through brief checkpoints and a branch | 24; 4 | 1, wrong spikes; 2, a checkpoint that cannot be loaded |
| `test_drawn_mixtures.py` | Two runs that differ in one thing: nested | 3; 5 | 13, `run --resume` takes a branch; 15, a nested branch's record |
| | One laid over the other | 1; 2 | 48, a refusal changes the folder; 18, `finished` by a foreign report |
| | Swapped on one machine | 5; 0 | 15 and 16, machines with other restarts or origins are not turned away |
| | Renamed while live | 2 | 17, the old run finishes in the new folder |
| `test_drawn_foreign_files.py` | A user's files and links, and five commands | 4, 7 | 3, they are removed |
| `test_drawn_endings.py` | A kill at a sync after the last interval | 6 | 21, a wrong `weights_digest` |
| | Damage to the record during the last save | 2 | 12, status 0 for a damaged record |
| `test_drawn_disks.py` | Files that cannot be opened or read | 8; 3 | 91 and 92, no resume succeeds |
| | A quota of three checkpoints, and kills in saves | 1 | 9, the interrupted save keeps its room |
| `test_drawn_phases.py` | A phase that outlasts `--timeout` | 2 | 104, loading counts as silence |
| | A signal in a slow start | 2 | 109, it waits for the edge files |
| | A signal in a slow save | 1 | 8, the save is given up |
| `test_drawn_commands.py` | Commands on changing lists of hosts, whose old members wake | 2 | 20, an old member's duration counts |
| `test_drawn_views.py` | Which ranks see which folder, under MPI | 7 | 11, separate folders on one node are accepted |
| `fault_simulation` | Files that cannot be opened | 27 | 91 |
| `calls_test.cpp` | Sequences of `run()`, `join()` and collectives | 1 | 6, a rollback without a fault, and then a hang |

The last two were compiled against the libraries of 0.4.0: the simulation of that release with the three lines that break an inode, and
`calls_test.cpp` with `BrokenFile` defined as `DiskError`.

These found nothing in 0.4.0 with the seeds of CI, and stay since they are quick: `test_drawn_interruptions.py` (a kill, a
signal or a failing disk at any write or sync of a command), the quota that is too small, and machines that share folders in groups.

## What they found in 0.5.0

- [Bug 258](bugs/258-save-begins-before-the-removal.md): a save began before the oldest checkpoint was removed.
- [Bug 259](bugs/259-another-runs-disk-throws-host-0-out.md): a machine with another run's folder threw host 0 out.
- [Bug 295](bugs/295-branch-takes-another-runs-later-origin.md): hosts whose origins are two runs of one model branched together.
- One seed of the quota met [bug 266](bugs/266-recovery-needs-room-for-one-more.md), which was already known.

Beyond those of CI, these seeds passed on 0.5.0 or on its successor as it stood then, on three cores of a machine with a load of 50 to 90:

| Generator | Seeds of each of its tests |
| --- | ---: |
| Foreign files, synapse types | 300 |
| Kills, signals and failing disks at any write | 200 |
| Endings, unreadable files, quotas | 120 |
| Overlaid runs | 100 |
| Views | 70 |
| Nested, renamed and swapped runs | 50 |
| Commands and phases | 36 |

## Choices

- With the seeds of CI, the tests of `test_drawn_*.py` take about 350 s together on a loaded machine, which is about 32 s of a CI that runs eleven at a time.
- A seed fixes what is drawn, and not the processes' timing. So each test asserts what must hold in every order, and holds
  a system call back (`mocks/gates.cpp`) where the order matters.
- The quota counts files and not bytes, since a small checkpoint's size varies with the spikes in flight.
- `status` syncs the record's folder, so a test must not call it while that sync is held.
- A plain file named `status` or `rendezvous` in a folder that holds a run is that run's. The first ends a command with 3 and
  its name, and the second is renamed. Neither is counted as a bug.
- Drawn signals go to launchers and ranks under `--hosts`. Phases under MPI and Slurm have only the fixed tests of `test_job_starts.py`.
