# A run's folder is one unit

## The problem

Up to 0.5.1 a run's files could lie in three kinds of place: in its folder, behind a link in it, and in other machines' folders up to two levels
inside it. The last two caused 26 bugs, many of them found while an earlier one's fix was tested.

- **Links.** A copy made with `cp -a` keeps the link, and resuming it removed the original's checkpoints. Claims in the linked folder, a note with the
  folder's inode and time of birth, and a second probe each closed one case. Bug 471 remained, and a cloned disk passes every such test.
- **Subfolders.** Each recovery, the choice of an epoch, `status`, `branch`, the judging of old releases and the choice of machines searched them, each
  with its own idea of which ones count.

## Options for links

| Option | Outcome |
| --- | --- |
| Write through a link only if the folder has a valid note of its own | Not built. It would end 471, but a cloned disk has a valid note too. |
| Replace the links by copies unasked | Not built. The user made the link because the disk is too small. |
| Read through links, never write, and print the command that mends | Chosen. No fact about the link's target is needed. |

Mounts are refused like links. Otherwise machines could share only `record/`, and the second probe would have had to stay. A link that leads nowhere in
place of a single file counts as a damaged file, since nothing can be copied from it and files are only ever replaced by name.

The printed command copies, syncs, and only then removes the link. It names whole top-level folders, so that it stays short for a copy made with `cp -as`.

## Options for subfolders

| Option | Outcome |
| --- | --- |
| A command of its own | Not built. Every script that follows the manual would need one more step. |
| A `Disk` that shows the subfolders' files as the folder's | Not built. It writes nothing, but the launcher opens the system's disk in some 70 places, and a branch's ranks would need it at every recovery. |
| Every command takes them in | Not built. `spikes` would change a finished folder into an unfinished one if a longer copy lies inside it. |
| `resume` takes them in; `branch` and `weights` do if they lack something | Chosen. |

The intake is a merge, which the manual already allowed by hand, so a recovery needs no new case. Files are read whole before they are linked, so a copy
that is still going on, or a damaged file, never displaces an intact one. The options come first and the mark last, so after a crash the folder claims nothing that it lacks.

A first design knew a subfolder as used by comparing epochs and steps. That fails for a copy taken before a resume that saved nothing new. An empty file now
says that a subfolder has been taken in. Its name is a digest of the subfolder's listing, and a mismatch costs only the repetition.

A plain `resume` used to go on alone if the subfolders seemed current and complete. That guess is gone; the manual's example has always given `--hosts localhost`.
