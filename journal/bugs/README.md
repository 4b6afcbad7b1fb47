# The bugs

Each file says who found a bug, how it showed, its cause, the fix and its test.
A bug that is not marked as open is mended, or went with the mechanism that had it.
[The known issues](../../docs/known-issues.md) say how to avoid the open ones.
Older files say *host* both for a machine and for an application of the library.

`python3 scripts/bug_index.py` brings this index up to date. The parts are model-labelled.

| Part | Open | Mended |
| --- | ---: | ---: |
| [Branches](#branches) | 0 | 98 |
| [Checkpoints and folders](#checkpoints-and-folders) | 1 | 148 |
| [Disk space](#disk-space) | 6 | 42 |
| [Earlier releases](#earlier-releases) | 0 | 61 |
| [Edge files](#edge-files) | 0 | 47 |
| [Forecasts and memory](#forecasts-and-memory) | 1 | 28 |
| [Models and their simulation](#models-and-their-simulation) | 1 | 101 |
| [PyNEST scripts](#pynest-scripts) | 5 | 311 |
| [Reading results](#reading-results) | 1 | 57 |
| [Replaced machines and backups](#replaced-machines-and-backups) | 1 | 148 |
| [Slurm and MPI](#slurm-and-mpi) | 2 | 75 |
| [Starting and failing machines](#starting-and-failing-machines) | 8 | 129 |
| [The Python package](#the-python-package) | 0 | 22 |
| [The command line](#the-command-line) | 1 | 10 |
| [The library](#the-library) | 0 | 47 |

## Branches

- [13](13-run-resumes-a-branch.md) `run --resume` went on with a branch
- [14](14-branch-without-origin.md) a `branch` without an origin resumed whatever `--out` held
- [15](15-restarts-in-identity.md) `--restart` was no part of a branch's identity
- [16](16-two-origins.md) hosts with different origins branched together
- [42](42-branch-loses-first-checkpoint.md) a moved branch lost its first checkpoint
- [120](120-hosts-forgotten.md) a branch forgot its hosts after a first start that timed out
- [121](121-branch-resume-after-lost-disk.md) `branch --resume` was refused on a new disk once the origin had gone on
- [122](122-local-origin-shared-branch.md) an origin on local disks could not be branched into a shared folder
- [139](139-branch-drops-set-edge-file.md) `branch --model` dropped the origin's `--set` of an edge file
- [149](149-frozen-weights-after-a-lesion.md) a branch that froze learning and cut another projection rounded the learned weights
- [150](150-parrot-under-a-small-gain.md) with a very small gain, one spike onto a parrot ended a branch
- [170](170-new-stimulus-takes-overrides.md) a new stimulus of a branch took over a removed one's `--set` values
- [171](171-sums-after-a-change-of-gain.md) after a change of any gain, jumps were no longer summed exactly
- [177](177-hosts-branch-after-its-origin-went-on.md) a host's branch could not resume once its origin had gone on
- [178](178-sonata-drops-origins-samples.md) a branch's SONATA report left out samples of its origin
- [196](196-rescale-swallows-a-gain.md) after a branch with `rescale` that made no step, the next one's `gain` did nothing
- [197](197-branch-of-a-flawed-branch.md) a stored branch of a refused branch went on
- [208](208-refused-nested-branch.md) a refused branch of a branch blocked its folder
- [225](225-restart-in-a-hosts-branch.md) one restarted process ended a host's branch, once the origin had gone on
- [234](234-hosts-branch-killed-in-its-start.md) a host's branch that was killed in its start was refused once the origin has gone on
- [255](255-branch-begins-before-its-origins-end.md) a host's branch began before the end of its origin
- [260](260-branch-without-its-record-begins-anew.md) a host's branch that had lost its record became another branch
- [295](295-branch-takes-another-runs-later-origin.md) hosts whose origins were two runs of one model branched at the later step
- [302](302-only-checkpoint-loses-its-first-step.md) a host's branch with one checkpoint became another branch when it lost its record
- [303](303-lost-first-checkpoint-locks-a-branch.md) a lost first checkpoint locked a host's branch out of all its saved steps
- [304](304-branch-still-begins-before-its-origins-end.md) a host's branch still began before the end of an origin that finished without a checkpoint
- [306](306-moved-branch-becomes-another-branch.md) a host's branch that had moved became another branch, or was refused
- [317](317-fetched-path-of-the-origin.md) `branch --resume` was refused on a machine with a new disk
- [318](318-branch-one-save-early.md) a branch begins one save early
- [340](340-unsaved-start-removed-without-sync.md) a power loss could keep only the copies of a branch's unsaved start
- [351](351-branch-removes-another-runs-checkpoints.md) a host's branch removed another run's checkpoints, or lost its first step
- [369](369-branch-before-unsaved-end-on-hosts.md) on several hosts, a branch began before its origin's unsaved end
- [370](370-branch-after-a-stop-short-of-the-end.md) a stop in a later call let a host's branch begin before its origin's end
- [374](374-old-origin-disk-refuses-rescale.md) a host with an old folder of the origin refused a correct `rescale`
- [393](393-facts-of-two-branches-back.md) what two branches back had was taken for lost
- [402](402-summary-of-a-nested-run.md) another run's damaged summary in a subfolder refused a host's branch
- [407](407-subfolders-unsaved-end-is-ignored.md) a branch on hosts began before a subfolder's unsaved end
- [408](408-lost-run-json-hides-origins-later-step.md) a lost `run.json` hid the origin's later step
- [437](437-origin-on-a-lost-disk.md) a host's branch could not resume after one lost disk, or one lost mark of its origin
- [454](454-branch-depends-on-its-origins-only-disk.md) a host's branch depended on its origin's only disk
- [498](498-failed-stat-drops-a-gain.md) one failed `stat` dropped a branch's gain and initial values
- [506](506-failed-stat-spoils-a-past.md) one failed `stat` made a branch forget its origin's changes
- [510](510-branch-shows-a-private-model.md) `branch` showed a private model to all users
- [537](537-hidden-gain.md) setting one learned weight added a hidden gain, which a branch divided by
- [538](538-edit-that-sets-a-value-back.md) `branch --model` ignored an edit that set a value back
- [539](539-repeated-initial-value.md) a second `branch --model` ignored an initial value in `--set`
- [540](540-lesion-and-gain.md) a lesion and a gain cancelled each other
- [541](541-ignored-rescale.md) `rescale` was accepted and ignored
- [542](542-branch-shares-random-numbers.md) a branch could give two populations the same random numbers
- [543](543-listed-lesion-misses-multapses.md) a listed lesion missed multapses
- [559](559-read-error-crashes-branch.md) one read error crashed `branch`
- [561](561-damaged-first-checkpoint.md) one damaged file ends a young branch
- [628](628-section-from-an-option.md) a section from `--set` made `branch --model` forget all of the origin's options
- [629](629-moved-branch.md) after a move, `branch --resume` refused its own branch
- [644](644-branch-of-another-origin.md) `branch --resume` took a branch of another origin
- [688](688-remade-origin-of-another-length.md) `branch --resume` took a remade origin of another length for its own
- [794](794-changed-twin-shifts-the-others.md) a change of the first Poisson twin shifts the others' trains
- [803](803-reordered-copy-without-a-mark.md) a run's copy without its mark counted as the user's file
- [804](804-set-picks-a-shifted-section.md) a branch's `--set` picked another section than its file showed
- [853](853-silenced-twin-that-began-with-0.md) silencing a later twin whose rates begin with 0 shifts the first one's train
- [871](871-renaming-undoes-a-set.md) renaming a population undid the `--set` of its unnamed stimuli
- [873](873-a-copy-lacks-its-edge-files.md) a copy of a run's model was refused if it had an edge file
- [874](874-a-copy-gets-the-set.md) a copy of an unnamed stimulus got the `--set` of the original
- [940](940-first-twin-keeps-an-old-name.md) `[[first_twin]]` kept a population's old name
- [1040](1040-renamed-recorder-loses-a-set.md) renaming a recorder undid the origin's `--set` of it
- [1041](1041-named-first-part-loses-a-set.md) a split stimulus passed the check if its first part got a name
- [1042](1042-renamed-synapse-type-undoes-a-set.md) renaming a synapse type undid a `--set` that referred to one
- [1100](1100-a-broken-inode-in-a-branchs-first-checkpoint.md) a broken inode in a branch's first checkpoint stopped every resume
- [1110](1110-renamed-synapse-type-undoes-a-set-copy-of.md) renaming a synapse type undid a `--set` of `copy_of`
- [1111](1111-a-set-without-an-heir-is-dropped.md) the origin's `--set` was dropped unasked if its stimulus found no heir
- [1150](1150-renumbered-stimuli-lose-a-set.md) renumbering stimuli to make room for a new one drops the origin's `--set`
- [1153](1153-a-moved-stimulus-passes-for-a-removed-one.md) a moved stimulus passes for a removed one, and loses the origin's `--set`
- [1240](1240-a-removed-stimulus-hides-a-split.md) a removed stimulus hides a split
- [1241](1241-an-inserted-stimulus-swaps-two-twins.md) an inserted stimulus swaps two twins
- [1242](1242-one-part-of-a-table-answers-for-another.md) setting one part of a table answers for another
- [1243](1243-a-question-that-no-value-answers.md) a question that no value answers
- [1282](1282-another-model-drops-a-set.md) another model drops the `--set` of a stimulus without a name
- [1283](1283-a-twin-that-pins-its-stream-is-refused.md) a twin that gives its old position as `stream` is refused
- [1301](1301-a-branch-drops-its-origins-stream.md) a branch dropped its origin's `stream`
- [1302](1302-a-removed-stimulus-comes-back.md) a stimulus that the origin had removed came back
- [1412](1412-a-branch-from-old-disks.md) a branch from old disks began at their step in silence
- [1422](1422-a-branch-by-name-ignores-a-stream.md) a branch that draws by name ignored a stream
- [1423](1423-an-ancestors-copy-undoes-a-set.md) an ancestor's copy undid a --set
- [1424](1424-an-unedited-copy-cannot-be-branched.md) an unedited copy could not be branched
- [1426](1426-the-first-file-brings-a-stimulus-back.md) the first file brought a removed stimulus back
- [1461](1461-branch-reverses-learned-weights.md) a branch turned learned inhibition into excitation
- [1801](1801-later-steps-bar-a-kept-one.md) later steps of the origin barred a branch from a kept one
- [1803](1803-a-live-origin-is-called-damaged.md) a branch called the record of a live origin damaged
- [2082](2082-a-silent-type-could-not-branch.md) a run with a silent type could not be branched
- [2120](2120-no-branch-with-silent-synapses.md) a run with silent learning synapses could not be branched from a brief checkpoint
- [2578](2578-a-waiting-machine-branches-from-its-old-step.md) `branch` on a machine that waits as a spare begins at its old step
- [2579](2579-an-old-first-disk-shortens-a-branch.md) a branch from a kept step takes an old first disk's duration
- [2640](2640-the-origins-spare-refuses-a-branch.md) the origin's spare refuses a branch at the moment when it is needed
- [2641](2641-a-live-origins-spare-bars-a-kept-step.md) a live origin's spare bars a branch from a kept step
- [2646](2646-a-replaced-disk-bars-a-kept-step.md) a replaced disk bars a branch from a kept step
- [2647](2647-another-users-branch-stops-a-live-origin.md) another user's branch stops a live origin
- [2662](2662-the-manuals-branch-is-refused.md) the manual's branch from a kept step was refused
- [2781](2781-branch-asks-what-the-witness-knows.md) after a crash in a save, `branch` asks for `--from-step` although all disks are there

## Checkpoints and folders

- [1262](1262-a-broken-inode-at-the-top-of-a-folder.md) **Open:** a broken inode at the top of a run's folder stops every resume
- [2](2-unused-learning-type.md) an unused STDP type made brief checkpoints unloadable
- [3](3-run-removes-the-users-files.md) a run removed the user's files in its folder
- [4](4-joining-host-removes-model.md) a joining host removed the user's `model/`
- [5](5-links-reach-outside.md) links in a received folder reached outside it
- [10](10-lost-checkpoints-anchor-removed.md) recomputing removed the anchor of the saved checkpoints
- [12](12-last-segment-unchecked.md) the record's last segment was never read
- [17](17-old-run-writes-into-new-folder.md) a live run saved into the next folder of its name
- [18](18-stale-report.md) an old report made an unfinished run finished
- [21](21-wrong-weights-digest.md) a kill at the end gave a wrong `weights_digest`
- [40](40-new-run-adopts-subfolder.md) a new run took over a subfolder's run
- [41](41-one-anchor-for-both-checkpoints.md) on one disk, a damaged anchor lost both kept checkpoints
- [43](43-leavers-that-became-neighbours.md) two leavers that were no neighbours lost the saved steps
- [44](44-leavers-later-state.md) a leaver's later state was ignored beside an old disk
- [45](45-foreign-subfolder-drops-hosts.md) another run's subfolder made `resume` go on alone
- [48](48-refusal-changes-the-folder.md) a refused `resume` had changed the folder
- [91](91-unopenable-file-blocks-resume.md) one file that could not be opened stopped every resume
- [92](92-unreadable-model-copy.md) a bad sector in the copy of the model stopped every resume
- [124](124-first-to-start-overrules.md) in a shared folder, the first machine to start overruled host 0
- [153](153-run-resume-resets-options.md) `run --resume` on a new machine reset the stored options
- [172](172-summary-in-a-subfolder.md) a finished run in leavers' subfolders was simulated again
- [173](173-unreadable-subfolder.md) `lost+found` made a plain `resume` fail
- [190](190-failed-mark-shows-as-saved.md) a checkpoint whose mark could not be written showed as saved
- [210](210-absent-checkpoints-lose-their-anchor.md) recomputing removed the anchor of saved checkpoints that were wholly absent
- [223](223-broken-report.md) a report that could not be examined ended every resume
- [231](231-leavers-interrupted-save.md) an interrupted save in a leaver's folder kept all earlier checkpoints
- [248](248-loss-note-blocks-a-resume.md) a kill while a recovery went back behind a lost checkpoint blocked every later resume
- [251](251-damaged-segment-loses-both-checkpoints.md) on one disk, a damaged segment lost both kept checkpoints
- [252](252-damaged-model-loses-the-run.md) on one disk, a damaged `run.json` or model file lost the whole run
- [258](258-save-begins-before-the-removal.md) the next save began before the oldest checkpoint was removed
- [265](265-leftover-subfolder.md) a leaver's old subfolder made a plain resume go on alone
- [279](279-fourth-checkpoint.md) a plain run began a fourth checkpoint
- [280](280-partly-shared-folders.md) where machines shared a part of the folder, one lost disk cost every saved step
- [286](286-link-to-a-wiped-disk.md) a link to a wiped disk blocked every resume
- [289](289-copy-shares-linked-folders.md) a copy of a run with linked folders wrote into the original's files
- [290](290-lost-mark-named-wrongly.md) a lost mark was taken for a run without checkpoints
- [296](296-remains-of-three-fixes.md) three small remains of the fixes of bugs 4, 17 and 173 blocked a command
- [297](297-part-damaged-before-it-is-copied.md) a part that was damaged before its copying was saved wrong on both disks
- [298](298-leavers-beside-a-shared-folder.md) where some hosts shared a folder, two leavers lost all saved steps
- [314](314-finished-without-its-mark.md) a run exited with 0 though its last mark was gone
- [316](316-time-of-a-linked-file.md) a file outside the folder lost its time
- [323](323-once-shared-folder.md) a folder that was once shared was taken for shared ever after
- [325](325-copies-of-a-live-run.md) copies of a live run made a plain resume go on alone
- [328](328-two-runs-share-a-linked-folder.md) two new runs shared one linked `checkpoints/`
- [333](333-both-links-to-one-folder.md) a run whose two links led to one folder could not go on
- [334](334-small-remains-in-folders.md) small remains of bugs 252, 280, 286, 288, 289 and 290
- [338](338-third-base.md) a recovery in another layout wrote a third base
- [339](339-unsaved-segment-stands-in.md) a segment that was never saved stood in for a later epoch's
- [360](360-protected-model-hides-a-copy.md) with a write-protected or linked `model/`, a shallow copy removed the original's checkpoints
- [365](365-refusal-leaves-probe.md) a refusal by the ranks could leave a machine's probes in the folder
- [371](371-mended-segment-outranks-new-steps.md) a segment that a recovery wrote outranked the steps that its epoch then computed
- [384](384-stale-spare-of-run-json.md) an outdated spare of `run.json` was offered
- [390](390-lost-mark-lets-an-earlier-end-pass.md) with the mark lost, an end before the saved step was not refused
- [401](401-tails-below-a-held-record.md) an earlier call's steps stood in for a checkpoint's tails
- [406](406-copy-gets-the-originals-inode.md) a copy that got its original's inode removed the original's checkpoints
- [410](410-summary-outlives-its-steps.md) a summary outlived the steps that a later call recorded anew
- [411](411-mark-adopts-a-crashed-segment.md) a crashed call's segment stood in for one that was lost during a call
- [412](412-former-keeper-gives-crashed-spikes.md) a machine that no longer kept the record gave a crashed call's spikes
- [413](413-linked-folder-under-two-mounts.md) a linked folder under a second mount was refused as its own copy
- [414](414-disk-short-of-three-names-is-foreign.md) a folder without `run.json`, `lock` and `model/` was refused as foreign
- [415](415-deep-copy-offers-outdated-spare.md) a deep copy offered an outdated spare of `run.json`
- [419](419-nested-cluster-run.md) a cluster's run in a subfolder made the outer one fail at its end
- [422](422-last-save-is-not-noted.md) the save at an orderly end was often not noted
- [430](430-nested-run-makes-gathered-folders-stale.md) a later run in a subfolder made the gathered folders look stale
- [439](439-crashed-segment-after-two-losses.md) a crashed call's segment stood in for one that was lost with its copy
- [448](448-copy-passes-without-a-note.md) a linked folder's copy passed if its note was empty, missing or damaged
- [458](458-scratch-of-a-killed-recovery.md) the files of a killed replay could stay for a whole run
- [471](471-unnoted-copy-passes-without-run-json.md) a copy without a note passes if its `run.json` is damaged (mended)
- [477](477-unsaved-beside-a-slow-save.md) beside a slow save, more is unsaved than the 120 s allow for
- [495](495-read-errors-cost-saved-steps.md) read errors that pass cost all saved steps
- [496](496-power-loss-after-a-move.md) a power loss after a move loses the run
- [501](501-read-only-disk-confirms-a-save.md) a disk that turns read-only confirms a save
- [503](503-refusal-removes-run-json.md) a refused `resume` removed `run.json` after one failed `open`
- [504](504-read-error-splits-a-cluster.md) one read error in an upgrade split a cluster
- [505](505-error-hides-a-copied-folder.md) one error hid a copied folder for good
- [511](511-rack-takes-the-record.md) after the list has grown, a lost rack takes the record
- [512](512-slices-stay-on-neighbours.md) copies of learned weights stay on neighbours
- [513](513-one-of-two-racks.md) losing one of two racks costs a saved step
- [514](514-lost-slice-stays-lost.md) a lost slice is not restored by the run's end
- [515](515-rack-takes-an-anchor.md) losing one of two racks takes a learning run
- [516](516-host-listed-twice.md) a machine that is listed twice holds both copies
- [558](558-read-error-stores-an-empty-model.md) one read error stored an empty model
- [560](560-users-json-crashes-status.md) a user's `run.json` in a subfolder slowed or crashed `status`
- [614](614-a-lost-disk-costs-minutes.md) at the target's load, a lost disk costs 176 to 228 s, not 120
- [646](646-gathered-folders-are-not-asked-again.md) gathered folders were never asked again
- [647](647-one-folder-holds-both-copies.md) one flipped bit in a folder's block takes a whole learning run
- [650](650-done-rename-counts-as-failed.md) a rename that was done but reported failure stopped a command
- [676](676-a-bad-sector-in-a-gathered-folder-blocks-resume.md) one bad sector in a gathered folder blocks every resume
- [679](679-a-rack-beside-a-shared-folder.md) a rack beside a shared folder held all copies of a state
- [690](690-a-mended-copy-stays-distrusted.md) on one disk, a mended copy stayed distrusted
- [723](723-a-bad-sector-in-the-report.md) a bad sector in `report.json` or `machine-N.json` blocked every resume
- [805](805-former-keeper-holds-an-unread-segment.md) a former keeper held on to a segment that could not be read
- [826](826-five-spoilt-files.md) a disk with five spoilt files was refused as foreign
- [836](836-folder-made-through-a-link.md) an empty folder was made through a link that had just appeared
- [857](857-several-disks-in-few-machines.md) four or more disks in two or three machines have no third copy
- [859](859-second-model-copy-unchecked.md) the other disks' copies of the model were not checked
- [864](864-a-refilled-disk-lacks-the-older-checkpoint.md) a refilled disk lacks the older checkpoint
- [865](865-a-gathered-model-is-not-used.md) a gathered model is not used
- [866](866-a-badly-damaged-disk-counts-as-foreign.md) a badly damaged disk counts as foreign
- [867](867-a-full-disk-counts-as-bad-input.md) a full disk counts as bad input
- [960](960-a-recovery-skipped-the-first-disks-model.md) a recovery did not check the model on the first disk
- [962](962-a-hosts-last-disk-takes-all-its-copies.md) a host's last disk takes all its copies
- [963](963-the-other-disks-run-json-was-not-checked.md) the other disks' run.json was not checked
- [964](964-a-shared-folder-opposite-itself.md) a shared folder that lies opposite itself overloads the other disks
- [1000](1000-a-lost-model-folder-stopped-a-recovery.md) a lost folder `model` stopped a recovery
- [1002](1002-a-job-checked-only-its-first-disk.md) a job checked only its first disk
- [1003](1003-a-timeout-on-the-lock-counts-as-bad-input.md) a timeout or a lack of memory on `lock` counted as bad input
- [1060](1060-a-tight-disk-put-both-copies-in-one-rack.md) beside a tight disk, a recovery put both copies of slices into one rack
- [1101](1101-a-broken-inode-among-the-slices.md) a broken inode among the slices stops every resume
- [1102](1102-other-processes-left-both-copies-in-one-rack.md) with other processes, a tight disk left both copies of slices in one rack
- [1103](1103-a-kill-between-two-substitute-copies.md) a kill between a file's two substitute copies leaves it in one rack
- [1123](1123-a-mending-reports-an-earlier-digest.md) a mending after the end reported an earlier step's `weights_digest`
- [1141](1141-a-broken-folder-of-all-slices.md) a broken `checkpoints/slices` or `checkpoints/bases` stops every resume
- [1260](1260-a-broken-inode-of-a-slice-on-one-disk.md) on one disk, a broken inode of a link's file stops every resume
- [1261](1261-a-zeroed-later-block-of-slices.md) a zeroed later block of the folder `slices` stops every resume
- [1263](1263-a-file-sent-home-lands-beside-its-substitute.md) a file that is sent home lands beside its substitute
- [1298](1298-run-resume-ignores-gathered-folders.md) `run --resume` begins at step 0 beside gathered folders
- [1413](1413-a-failed-check-removes-a-new-folder.md) a failed check removed a folder in which another rank was about to write
- [1442](1442-a-broken-inode-one-level-down.md) a broken inode one level down stopped each `resume`
- [1740](1740-a-finished-run-shows-as-failed-on-a-keeper.md) a finished run showed as failed on the keepers of its record's head
- [1742](1742-a-lost-old-segment-cannot-be-accepted.md) the loss of an old segment could not be accepted
- [1780](1780-whole-checkpoints-on-a-slow-network.md) a run on a slow network stopped for a whole checkpoint
- [1781](1781-years-for-a-recovery-overflowed.md) a `--recover-within` of years overflowed on many machines
- [1800](1800-a-failed-listing-drops-a-kept-step.md) one failed listing dropped a kept step
- [1802](1802-removing-a-kept-step-ends-the-run.md) removing a kept step could end the run
- [1821](1821-a-kept-step-has-one-copy-less.md) a failed listing leaves a kept step one copy short
- [1910](1910-a-foreign-fallback-is-refused-late.md) another run's older checkpoint is refused only after the folder has changed
- [2521](2521-weights-needed-a-temporary-folder.md) `weights` of a script's finished run needed a temporary folder
- [2550](2550-three-neighbours-of-eight-take-both-copies.md) three neighbours of eight take both copies of slices
- [2551](2551-old-damage-outlasts-a-recovery.md) old damage to the record outlasts a recovery
- [2552](2552-gather-drops-a-file-that-it-cannot-read.md) `gather` drops a file that it cannot read
- [2553](2553-two-mended-losses-cost-a-kept-step.md) two mended losses cost a kept step
- [2554](2554-one-damaged-file-costs-a-kept-step.md) one damaged file costs a kept step
- [2555](2555-a-step-that-was-not-kept-is-listed.md) a step that failed to be kept is listed as kept
- [2570](2570-an-unused-dopamine-type-bars-a-resume.md) a dopamine type that no projection used barred a resume, and a branch with a gain
- [2572](2572-a-second-start-on-nfs.md) on NFS, a second start of a live script doubled or emptied its spike file
- [2574](2574-small-weights-cut-counts.md) with small weights, a resume lost the spikes on their way to parrots
- [2629](2629-a-resume-at-a-kept-step-keeps-it-twice.md) a resume at a kept step keeps it twice
- [2648](2648-removing-a-kept-step-stops-the-run.md) removing a kept step stops the run
- [2676](2676-gather-leaves-the-only-intact-model.md) `gather` leaves the only intact model behind
- [2683](2683-gather-of-a-live-folder-spoils-a-backup.md) `gather` from a live folder spoils a good backup
- [2694](2694-two-lost-disks-during-a-refill.md) two lost disks during a refill cost all saved steps
- [2762](2762-copies-of-kept-steps-fill-the-disk.md) new copies of kept steps filled the disks, and the run could not save again
- [2763](2763-copies-of-kept-steps-take-the-room-of-the-rest.md) copies of kept steps took the room that the rest of the run needed
- [2764](2764-a-budget-makes-the-mending-quadratic.md) with a budget, the mending of kept steps took quadratic time
- [2765](2765-gather-gives-up-at-one-unreadable-file.md) `gather` gave up at one file or folder that it could not read
- [2766](2766-gather-takes-its-own-error-for-an-unread-file.md) `gather` took an error of its own folder for an unread file
- [2767](2767-a-draft-stays-in-a-kept-step.md) a kill left a draft in a kept step for good
- [2867](2867-an-interrupted-keeping-leaves-a-name-unsynced.md) an interrupted keeping left the name of a folder of slices unsynced

## Disk space

- [615](615-uneven-slices-fill-the-disk.md) **Open:** uneven slices fill a disk that has the stated room
- [700](700-links-repeat-the-neurons-state.md) **Open:** every link repeats the neurons' state, so slices need more than 2.3 times the weights
- [1385](1385-the-named-checkpoint-keeps-its-room.md) **Open:** a second recovery needs the room of a fourth checkpoint
- [2845](2845-a-volley-before-each-save.md) **Open:** a volley just before each save outgrows the plan
- [2866](2866-a-spares-recovery-fills-a-disk.md) **Open:** a spare's recovery fills a disk
- [2972](2972-a-denser-region-outgrows-the-plan.md) **Open:** an input that is only denser in one region outgrows the plan
- [9](9-interrupted-save-keeps-its-room.md) an interrupted save needed room for a fourth checkpoint
- [266](266-recovery-needs-room-for-one-more.md) a recovery needed room for one checkpoint more than stated
- [267](267-three-bases.md) a run needed room for three bases
- [562](562-no-spare-and-no-word.md) on a tight disk, the model gets no spare, and the run does not say so
- [616](616-a-count-ignores-the-room.md) with a count of checkpoints, the run ignores a lack of room
- [617](617-seven-checkpoints-need-more-room.md) the stated room is too small for some counts of checkpoints
- [618](618-a-quota-stops-a-run.md) a quota stops a run that a small disk would not
- [677](677-slices-that-cannot-move-fail-the-end.md) slices without room to move apart fail the run's end
- [678](678-moved-slices-free-no-room.md) after a new list, disks with the stated room take no more slices
- [810](810-a-large-quota-stops-a-run.md) a quota above the stated room stops a learning run
- [811](811-moving-slices-ignores-a-quota.md) moving slices to new machines ignores their quota
- [812](812-a-disk-beside-a-shared-folder.md) a disk beside a shared folder needs twice the stated room
- [813](813-probing-a-quota-stops-another-run.md) probing a quota stops the user's other run
- [814](814-a-learning-branch-needs-more-room.md) a learning branch cannot save in the stated room
- [920](920-a-link-takes-the-last-room.md) a link that only just fits takes the room of the next checkpoints
- [961](961-a-quota-stops-a-recovery-on-the-same-processes.md) a quota that is not told stops a recovery on the same processes
- [985](985-a-lost-disk-doubles-a-branchs-first-checkpoint.md) a lost disk doubles the room of a branch's first checkpoint
- [1061](1061-a-quota-refuses-a-rename.md) a quota that refuses a rename stops the run
- [1309](1309-filler-stops-the-users-other-run.md) a learning run's test of the room stops the user's other run
- [1444](1444-the-plan-omits-a-frames-key.md) the planned budget was too small for one neuron's voltage
- [1445](1445-no-room-for-a-small-process-copies.md) a small process got no room for its copy of a large one's part
- [2140](2140-fresh-links-take-the-sent-links-room.md) fresh links fill the disk, and the run stops
- [2280](2280-no-room-for-own-traces.md) `plan` had no room for the traces of single synapses
- [2520](2520-no-room-for-two-forced-checkpoints.md) a script outgrew the room that the manual named for it
- [2522](2522-no-room-for-packed-texts.md) `plan` had no room for a text with packed values
- [2523](2523-a-budget-refused-own-traces-that-fitted.md) a budget refused a checkpoint with own traces that fitted
- [2524](2524-much-pending-input-outgrows-the-plan.md) a checkpoint with much pending input is larger than planned
- [2624](2624-an-old-disk-bars-every-resume.md) an old disk of the planned size bars every resume
- [2625](2625-uneven-machines-outgrow-the-plan.md) uneven machines outgrow the planned budget
- [2626](2626-a-dopamine-run-outgrows-the-plan.md) a dopamine run outgrows the planned budget
- [2627](2627-recorded-weights-outgrow-the-plan.md) recorded weights on hubs outgrow the planned budget
- [2628](2628-each-hard-link-counts-in-full.md) a budget counts each hard link of a kept step in full
- [2630](2630-a-refilled-first-disk-breaks-the-budget.md) a refilled first disk breaks a budget that fits
- [2631](2631-a-recovery-writes-beyond-the-budget.md) a recovery writes beyond the budget
- [2840](2840-shares-move-a-whole-read-out-neuron.md) shares move a whole read-out neuron
- [2841](2841-an-old-disk-after-a-kill-in-a-save.md) an old disk breaks the budget after a kill in a save
- [2842](2842-a-run-in-legs-outgrows-the-plan.md) a run in legs outgrows the plan
- [2843](2843-a-sampler-on-a-spatial-outdegree.md) a sampler on the targets of a spatial `fixed_outdegree` outgrows the plan
- [2844](2844-a-focal-input-outgrows-the-plan.md) a focal input on a sheet outgrows the plan
- [2846](2846-an-earlier-releases-weights-digest-is-lost.md) a repeated command erases an earlier release's `weights_digest`
- [2862](2862-many-areas-are-never-balanced.md) a model of many areas is never balanced
- [2970](2970-a-focal-outdegree-outgrows-the-plan.md) a focal `fixed_outdegree` outgrows the plan

## Earlier releases

- [19](19-upgrade-changes-the-method.md) a resume of a 0.3.0 run changed the method of `iaf_cond_exp` midway
- [23](23-default-period-of-noise.md) a `noise_generator`'s default `dt` was not NEST's
- [46](46-unchecked-duration.md) a damaged `run.json` of 0.2.1 ended the run early
- [47](47-earlier-release-resumes-branch.md) 0.3.0 resumed a new branch without its changes
- [71](71-default-delay.md) the default delay was not NEST's where the step does not divide 1 ms
- [144](144-status-of-copies.md) `status` mistook hard-linked copies, and live runs of 0.2.1
- [193](193-lost-disk-launders-a-flawed-run.md) with a lost disk, a refused run of 0.4.0 went on at the second try
- [194](194-new-disk-after-an-upgrade.md) after the upgrade, `run --resume` refused a new disk
- [195](195-stored-branch-with-noise.md) `branch --resume` refused a branch of 0.4.0 that added noise
- [203](203-clipped-weights-of-a-stored-run.md) a stored run with clipped inhibitory weights could not be resumed
- [209](209-damaged-disk-in-the-way.md) a damaged disk of an early run was taken for the user's
- [216](216-steps-beyond-the-mark.md) steps of 0.4.0 beyond its mark were not judged
- [217](217-damaged-mark-hides-a-release.md) a damaged mark hid that 0.4.0 had gone on with a run of 0.3.0
- [222](222-rerun-takes-the-wrong-runs-files.md) a rerun took the files of the wrong run that it replaced
- [233](233-old-leaver-condemns-a-right-run.md) a leaver's folder from 0.4.0 had this release's right steps refused
- [288](288-flaw-two-branches-back.md) an earlier release's flaw two branches back was not judged
- [315](315-record-of-0.2.1-under-another-run.md) a record of 0.2.1 was read as a later run's
- [331](331-remains-of-62-and-65.md) remains of bugs 62 and 65
- [353](353-spares-fill-the-disk.md) the new spares and copies filled the disk of an earlier release's run
- [383](383-rerun-takes-files-of-050.md) a rerun took the files of the 0.5.0 run that it replaced
- [409](409-upgrade-room-omits-next-segment.md) the room for an upgrade left out the next segment
- [421](421-advice-on-an-upgrades-room.md) an upgrade asked for more room than the changelog advised
- [449](449-new-disk-refuses-old-branch.md) a new machine refused an earlier release's branch whose origin another machine had
- [451](451-branch-hides-tiny-jumps.md) a branch went on with its origin's wrong spikes of bug 392
- [473](473-judged-host-clears-no-origins.md) after a crash in an old branch's first resume, no host clears its origins
- [509](509-read-error-hides-biased-redraws.md) one read error gave a branch of a run of 0.7.0 other values
- [581](581-biased-redraw-in-a-log.md) a kept run of 0.7.0 goes on with other values
- [582](582-wrong-old-runs-count-as-safe.md) three kinds of wrong runs of 0.5.1 and 0.7.0 count as safe
- [583](583-unedited-copy-resets-state.md) an unedited copy of the model resets the state of a run of 0.7.0
- [584](584-branch-hides-biased-origin.md) a branch that 0.7.0 made hides its origin's biased draws
- [637](637-releases-run-together.md) releases 0.7.0 and 0.7.1 ran together
- [638](638-report-omits-biased-redraws.md) the report of a resumed run of 0.7.0 lacks `earlier_results`
- [639](639-old-branch-refuses-its-command.md) `branch --resume` refuses its own branch of 0.7.0
- [660](660-later-set-escaped-the-judgement.md) a script's later `set` escaped the judgement of its kept run
- [662](662-old-run-with-extreme-conductances.md) an old run with extreme conductances goes on unasked
- [664](664-old-branch-lost-its-lesion.md) an old branch that lost its lesion was not flagged, and refused its own command
- [669](669-lesion-undoes-a-scripts-weights.md) a lesion of one pair undid the weights that a script had set for all others
- [680](680-an-upgrade-makes-no-third-copy.md) resuming a run of 0.7.1 made no third copy
- [720](720-gain-on-an-old-branch-of-a-script.md) a gain on an old branch of a script's run gave wrong weights
- [725](725-wrong-second-branch-counts-as-safe.md) a wrong second branch of a script's run counted as safe
- [731](731-relayed-conductances.md) old runs with extreme conductances from parrots or initial values went on unasked
- [734](734-reference-of-an-extended-kept-run.md) the manual's check failed a kept run that was extended
- [793](793-gain-undoes-an-old-scripts-lesion.md) a gain on an old branch brought back weights that a script had set to 0
- [797](797-stimuli-of-one-neuron.md) many stimuli onto one neuron passed the judgement of extreme conductances
- [833](833-old-branch-without-its-origins.md) a gain undoes a script's weights in an old second branch whose origins are gone
- [834](834-hub-passes-the-judgement.md) a hub passes the judgement of extreme conductances
- [911](911-verdict-of-one-machine-is-dropped.md) a doubt that only a later machine found was dropped
- [941](941-first-verdict-erases-the-others.md) the first machine's clean verdict erased the others'
- [944](944-damaged-origin-clears-a-wrong-branch.md) one damaged file of an origin cleared a wrong branch for good
- [1014](1014-a-stepless-old-branch-divides-learned-weights.md) a branch of an old branch without steps divided a script's learned weights
- [1071](1071-divided-weights-of-0-8-0-were-not-doubted.md) a branch of 0.8.0 with bug 1014 was not doubted
- [1076](1076-a-model-files-dropped-gain-was-doubted.md) a right branch of a model file was doubted as a script's
- [1114](1114-a-new-name-hides-divided-weights.md) a renamed population hid a run with bug 1014
- [1741](1741-a-wrong-sample-digest-while-the-first-disk-is-refilled.md) an old run got a wrong sample digest if its first disk was lost
- [2678](2678-a-chain-of-old-branches-doubles-the-wait.md) each link in a chain of old branches doubled the time of every command
- [2682](2682-a-moved-project-loses-a-doubt.md) a project under another path lost a branch's doubt for good
- [2686](2686-gather-drops-the-verdict-on-an-old-run.md) `gather` drops the verdict on an old run
- [2696](2696-parrots-among-other-targets-raise-no-doubt.md) an old run that had lost spikes to parrots counted as safe
- [2825](2825-a-newly-seen-bound-misread-stored-input.md) a newly seen bound misread a stored run's pending input
- [2826](2826-a-newly-seen-bound-locked-a-stored-run.md) a newly seen bound locked a stored run
- [2953](2953-an-old-scripts-later-neuron-is-not-judged.md) an old script's run was not named if it created its neuron later

## Edge files

- [34](34-edge-rows-as-comments.md) edge rows were dropped as comments
- [35](35-edge-columns-shift.md) a unit in a title shifted an edge file's columns
- [36](36-commented-header-order.md) a commented header in another order swapped sources and targets
- [37](37-edge-parameter-titles.md) a contradicting column was ignored if its title had a unit or capitals
- [119](119-damaged-edges-in-a-recovery.md) a damaged edge file ended a recovery with status 2
- [140](140-edge-weight-units.md) `weight (nS)` was refused, and wrong units were accepted
- [206](206-units-in-repeated-headers.md) an edge file's wrong unit was ignored in a repeated `#` header, or in another script
- [256](256-commented-header-is-skipped.md) a joined edge file's header was skipped if it was padded or had another separator
- [263](263-empty-column-hides-row-names.md) an empty last column shifted all columns of an edge file from R
- [311](311-padded-header-hides-row-names.md) a header that ends in a separator made up for row names
- [312](312-ordinary-edge-files-were-refused.md) the fix of bug 35 refused ordinary edge files
- [350](350-remains-of-312.md) the fix of bug 312 let two misread edge files through again
- [388](388-refusal-leaves-set-edge-file.md) a refused machine kept the copy of an edge file that `--set` gave
- [434](434-empty-cell-beside-a-tab.md) a row with `#NV` or a colour was dropped if its first or last cell was empty
- [441](441-stray-quotes-join-rows.md) two stray quotes in a further column joined rows
- [446](446-indented-comment-becomes-a-row.md) an indented comment was read as a row
- [447](447-empty-first-title-before-a-mark.md) a header with an empty first title and a second that begins with `#` lost a column
- [462](462-ditto-marks-between-spaces.md) ditto marks still joined rows in a file that is separated by spaces
- [463](463-empty-title-and-bare-mark.md) a header with an empty first title and then a bare `#` or `%` shifts all columns
- [464](464-cell-of-marks-before-a-tab.md) a row whose first filled cell was only `%` or `###` was dropped
- [470](470-marked-row-with-a-long-note.md) a row that began with `#1f77b4` was dropped if its note had several lines
- [474](474-tab-comment-with-empty-last-cell.md) a row that is commented out with `#` and a tab is refused if its last cell is empty
- [545](545-thousands-point.md) a thousands point is read as a decimal point
- [546](546-ignored-parameter-columns.md) columns of synapse parameters are ignored
- [654](654-two-dots-behind-a-link.md) `Model.load` led to another edge file than the command
- [655](655-relative-edge-name.md) an edge file's name in `model.document` was taken from the working folder
- [800](800-everyday-titles-are-refused.md) a column such as `n_synapses` was refused
- [801](801-units-in-a-comment.md) units in a comment below the header were ignored
- [802](802-syn-type-is-ignored.md) a column `syn_type` that named another synapse model was ignored
- [831](831-unknown-unit-in-a-comment.md) one unknown unit hid an edge file's row of units
- [854](854-bracketed-comment-is-refused.md) a harmless comment in brackets refuses an edge file
- [870](870-unknown-units-are-skipped.md) a row of unknown units was skipped again
- [1012](1012-a-row-of-bare-unknown-units.md) a row of units was skipped if one was an unknown bare word
- [1074](1074-a-blank-in-a-units-brackets.md) a blank within a unit's brackets hid a row of units
- [1112](1112-harmless-comments-refused-as-units.md) harmless comments below an edge file's header were refused
- [1151](1151-units-below-named-ids.md) a row of units with blanks in its brackets was skipped below named ids
- [1152](1152-numpys-types-refused-as-units.md) a row of NumPy's types was refused as one of units
- [1210](1210-a-remark-is-refused-as-units.md) a remark below an edge file's header is refused as a row of units
- [1244](1244-unlike-types-hid-a-row-of-units.md) unlike types of the ids hid a row of units
- [1303](1303-a-row-of-units-is-skipped.md) a row of units was skipped
- [1306](1306-sonatas-columns-are-ignored.md) SONATA's `model_template` and `nsyns` were ignored
- [1314](1314-blanks-and-a-type-column.md) an edge file with blanks and a type column was called ambiguous
- [1420](1420-a-column-of-signs-is-ignored.md) a column of signs was ignored
- [1421](1421-units-before-a-second-header.md) a second header dropped the units above it
- [1481](1481-a-later-header-drops-units.md) a line above the header lost its units
- [1482](1482-punctuation-in-a-unit-is-dropped.md) signs in a title were dropped
- [2584](2584-a-remark-with-other-units-is-skipped.md) an edge file's remark with other units was skipped above the header

## Forecasts and memory

- [2720](2720-the-plan-leaves-out-awaited-spikes.md) **Open:** the plan leaves out the spikes that synapses of silent sources wait for
- [135](135-memory-of-a-cut-interval.md) a last, partial interval took several times the planned memory
- [136](136-burst-of-doubles.md) a burst of weights that stay doubles passed `plan`'s bound
- [137](137-memory-of-long-delays.md) with delays of a second, `by-source` took four times the memory, and `plan` was far off
- [201](201-memory-of-a-plastic-resume.md) the resume of a plastic model took up to twenty times the memory of its run
- [285](285-plan-of-a-small-readout.md) `plan` spread a small readout over all processes
- [301](301-plan-misses-rings.md) with lognormal delays, a run took 4.7 times what `plan` said
- [313](313-plan-misses-hubs-of-files.md) `plan` missed an edge file's hubs, and rings beside one long delay
- [348](348-plan-of-a-files-delays.md) `plan` was ten times too high for an edge file with a range of delays
- [403](403-plan-of-small-lopsided-files.md) `plan` missed uneven targets that were split over small files
- [427](427-auto-shares-refuse-a-run-that-fits.md) `--shares auto` refused a layout over a share that it only tried out
- [433](433-calibration-beyond-the-plan.md) measuring the machines' speed took five times the planned memory
- [459](459-engine-limit-after-eviction-exits-2.md) a limit of the engine after an eviction counted as bad input
- [555](555-callers-peak-memory.md) `rehearse` and `reference` report their caller's memory
- [634](634-plan-misses-the-models-memory.md) `plan` leaves out the memory of the model's own arrays and sections
- [732](732-expressions-take-unplanned-memory.md) expressions took many times the planned memory
- [733](733-plan-misses-delays-of-stimuli.md) `plan` left out what a stimulus keeps for each target
- [796](796-plan-counts-between-two-targets.md) `plan` counted every neuron between a stimulus's first and last target
- [1090](1090-a-jobs-rank-held-the-model-twice.md) a job's rank held the model twice
- [1092](1092-plan-left-out-parameters-by-position.md) `plan` leaves out parameters that go by position
- [1122](1122-the-plan-refused-a-run-that-fits.md) the plan refused a run that fits
- [1824](1824-plan-omits-the-factors.md) `plan` left out the factors of normalization
- [2619](2619-silent-sources-made-the-state-grow.md) rarely firing neurons made memory, checkpoints and the replay grow with the run's age
- [2620](2620-a-recovery-took-memory-for-the-whole-network.md) a recovery took memory for the whole network in every process
- [2622](2622-a-replay-held-every-phase.md) a replay held the network once for each phase of a schedule
- [2623](2623-a-replay-tabulated-every-step-of-a-modulator.md) `weights` of a long dopamine run needed memory for each step
- [2632](2632-plan-missed-a-linear-models-coefficients.md) plan missed a linear model's coefficients
- [2698](2698-the-program-outgrew-its-share-of-the-plan.md) the program itself took more memory than `plan` allowed for it
- [2721](2721-the-plan-leaves-out-a-replays-tables.md) the plan leaves out a replay's tables

## Models and their simulation

- [2955](2955-a-spike-of-weight-0-does-not-meet-a-bound.md) **Open:** a spike of weight 0 does not clip a variable
- [1](1-copies-of-an-unused-type.md) copies of an unused `tsodyks2_synapse` type delivered wrong weights
- [60](60-conductances-near-the-threshold.md) `iaf_cond_exp` missed a spike of NEST's, and passed its stated error
- [61](61-round-plastic-jumps.md) onto `iaf_psc_delta`, a plastic synapse with a round weight delivered only float32
- [62](62-digits-of-small-deliveries.md) small plastic deliveries lost their digits, and weights that cancel were not summed exactly
- [63](63-sign-of-a-zero-weight.md) a replay turned a weight of -0.0 into 0.0
- [134](134-quadratic-burst.md) a parrot's burst took quadratic time
- [180](180-small-capacitance.md) with a small `C_m`, `iaf_cond_exp` was a hundred times further off than stated
- [181](181-quadratic-replay-of-ties.md) a replay took quadratic time where two volleys met in a learning synapse
- [182](182-same-as-181.md) the same as bug 181
- [199](199-frozen-noise-from-time-0.md) frozen noise differed if one trial started at time 0
- [200](200-halving-stops-by-chance.md) the halving of a step of `iaf_cond_exp` could stop by chance
- [232](232-frozen-noise-with-a-later-onset.md) frozen noise differed if a trial counted from 0 and its noise began later
- [282](282-many-tiny-deliveries-stop-a-run.md) some hundred thousand tiny deliveries to one neuron in one step stopped a run
- [283](283-conductances-errors-add-up.md) the errors of `iaf_cond_exp` added up beyond their bound
- [354](354-queues-hide-an-overfull-plane.md) a sum that 0.5.0 had saved inexactly passed for exact under queues
- [392](392-tiny-jumps-lose-bits.md) a tiny jump that equals the distance to the threshold did not fire
- [450](450-tiny-plastic-deliveries-lose-bits.md) a tiny plastic delivery onto a potential loses its last bits
- [544](544-twin-ignores-its-delay.md) a Poisson twin ignores its delay
- [547](547-whole-powers.md) a whole power of a number is not whole
- [548](548-ports-share-draws.md) all ports draw the same numbers if their expressions use the position
- [549](549-oversized-mask-misses.md) an oversized mask misses neurons inside it
- [550](550-full-mask-multapses.md) a mask as wide as the extent makes forbidden multapses
- [551](551-sign-of-drawn-weights.md) a random weight passes the check of the sign of `Wmax`
- [552](552-frozen-noise-copies-a-stimulus.md) frozen noise can be a copy of another stimulus
- [574](574-small-static-weights.md) small static weights lost digits
- [575](575-old-position-as-stream.md) a population's old position as `stream` does not keep its values
- [576](576-aeif-adapts-to-a-lowered-reset.md) a refractory `aeif` neuron with a high `V_reset` adapted to the wrong potential
- [577](577-drawn-lognormal-is-cut-off.md) a drawn lognormal with an extreme mean becomes a constant
- [578](578-key-of-very-many-parts.md) a key of very many parts crashed the program
- [579](579-alpha-charge-with-a-long-tau-m.md) `iaf_psc_alpha` got too much charge with a very long `tau_m`
- [626](626-bounded-weights-stop-a-run.md) bounded learned weights stopped a run far below the stated limit
- [627](627-weight-set-from-zero.md) a learning weight that began at 0 got no room when it was set
- [630](630-plan-accepts-what-run-refuses.md) `plan` accepted models that `run` refuses
- [631](631-line-of-a-removed-copy.md) a refusal named a line of a copy that had been removed
- [632](632-errors-of-fast-conductances.md) the errors of two conductance models added up beyond their bound
- [633](633-strongest-conductances.md) `iaf_cond_exp` passed its bound under very strong input
- [659](659-very-late-pairing.md) a pairing more than 28 `tau_plus` apart changes no weight
- [661](661-twins-depend-on-their-order.md) moving or adding a Poisson twin changes the others' trains
- [663](663-expression-taken-for-a-key.md) the scan for deep keys took an expression for a key
- [698](698-wide-masks-differ-from-nest.md) a model file's widest masks do not give NEST's connections
- [728](728-later-twin-changes-earlier-spikes.md) a later twin still changed earlier spikes
- [729](729-high-stream-hides-a-position.md) beside a population with a high stream, an old position kept no values
- [770](770-stream-beside-draws.md) a `stream` beside `draws` was accepted and ignored
- [771](771-old-overflowed-sum.md) wider sums went on with a sum that an earlier release had saved after its overflow
- [830](830-silenced-later-twin.md) silencing a later twin shifted the first one's train
- [835](835-branch-model-refuses-other-draws.md) the model of a branch with a new `stream` refuses another `draws.stream`
- [910](910-overflowed-sum-of-another-grid.md) a run with `sum_keys` went on with a sum that had overflowed
- [1305](1305-stream-beside-draws.md) a `stream` beside `draws` was ignored
- [1660](1660-a-nestml-function-that-branches.md) a NESTML equation that called a function with an `if` read freed memory
- [1700](1700-weight-recorder-beside-many-samples.md) a `weight_recorder` beside a large recorder ended the run
- [1702](1702-held-steps-missed-a-scheduled-baseline.md) held steps missed a baseline that a schedule set
- [1760](1760-a-lower-bound-taken-for-the-upper.md) a NESTML rule's lower bound was taken for its upper one
- [1761](1761-a-targets-trace-read-after-its-change.md) a NESTML rule that read the target's trace after raising it gave other weights than NESTML
- [1762](1762-integers-divided-in-an-equation.md) a quotient of integers lost its fraction in a NESTML equation
- [1763](1763-and-bound-no-tighter-than-or.md) in NESTML, `a or b and c` was read as `(a or b) and c`
- [1764](1764-a-unit-beside-a-plain-number.md) in NESTML, a value in s or nA that met a plain number was 1,000 times too small
- [1765](1765-input-to-a-neuron-without-a-port.md) a NESTML neuron without a port dropped its input without a word
- [1766](1766-a-weight-crossed-zero-onto-a-parrot.md) a NESTML rule's weight onto a parrot crossed 0 without stopping the run
- [1767](1767-blocks-dropped-after-output.md) NESTML blocks that were indented too far after `output:` were dropped
- [1768](1768-a-variable-read-as-a-unit.md) in NESTML, a variable's name was read as a unit
- [1820](1820-a-last-weight-is-reported-as-infinite.md) a NESTML weight that crosses 0 at the end is reported as infinite
- [2020](2020-a-trace-that-decays-in-update-lacks-its-spike.md) a target's trace that decays in `update` lacked the present spike
- [2022](2022-aeif-psc-drops-a-second-spike.md) `aeif_psc_exp` and `aeif_psc_alpha` dropped a second spike within a step
- [2081](2081-an-own-kplus-missed-the-early-spikes.md) a synapse's own Kplus missed its target's early spikes
- [2170](2170-a-port-without-a-time-constant.md) a model file could reach a port that `tau_syn` has no entry for
- [2581](2581-weight-events-sorted-by-weight.md) a `weight_recorder` sorted one step's events by their weights
- [2582](2582-a-random-neurons-noise-ignored-its-populations-name.md) a random neuron's noise ignored its population's name and stream
- [2583](2583-synapse-values-reach-only-port-1.md) `[[synapse_values]]` without a `receptor_type` reached only port 1
- [2600](2600-another-file-of-a-model-ran-the-old.md) another file of a model ran the old text
- [2601](2601-a-held-potential-moved-within-a-linear-step.md) a held potential moved within a linear step
- [2602](2602-a-release-in-the-state-lost-the-projections.md) a release in the state lost the projection's weight
- [2603](2603-a-loaded-model-lost-its-nestml-file.md) a loaded model lost its NESTML file
- [2604](2604-a-branch-ignored-an-array-of-initial-values.md) a branch ignored an array of initial values
- [2605](2605-a-short-array-overwrote-other-defaults.md) a short array overwrote other defaults
- [2606](2606-a-targets-higher-priority-was-ignored.md) a target's higher priority was ignored
- [2607](2607-a-caught-error-hid-an-unsupported-parameter-of.md) a caught error hid an unsupported parameter of a trace
- [2608](2608-a-remainder-ignored-its-divisors-unit.md) a remainder ignored its divisor's unit
- [2609](2609-a-port-beside-a-plain-number-was-1.md) a port beside a plain number was 1,000 times NESTML 8's
- [2610](2610-a-mistyped-name-was-read-as-a-unit.md) a mistyped name was read as a unit
- [2611](2611-a-chain-of-comparisons-was-read-as-in.md) a chain of comparisons was read as in C
- [2612](2612-a-poisson-mean-above-700-drew-nothing.md) a Poisson mean above 700 drew nothing
- [2613](2613-an-old-copy-of-a-model-replaced-it.md) an old copy of a model replaced it in a script
- [2614](2614-bounds-in-a-function-did-not-limit-a.md) bounds in a function did not limit a normalization
- [2615](2615-a-marked-port-without-a-partner-dropped-spikes.md) a marked port without a partner dropped spikes
- [2663](2663-a-sine-beyond-1-stopped-a-modulated-poisson.md) a sine beyond 1 stopped a modulated Poisson input
- [2664](2664-nestml-8s-refractory-timer-was-refused.md) NESTML 8's refractory timer was refused
- [2665](2665-a-boolean-was-refused-as-a-parameter-and.md) a boolean was refused as a parameter and as state
- [2820](2820-a-lone-carriage-return-did-not-end-a.md) a lone carriage return did not end a comment
- [2821](2821-a-variable-named-id-or-times-replaced-a.md) a variable named id or times replaced a column of a script's events
- [2822](2822-neurons-shared-a-coefficient-that-differed-in-the.md) neurons shared a coefficient that differed in the sign of 0
- [2823](2823-a-module-in-the-working-folder-hid-an.md) a module in the working folder hid an installed one
- [2824](2824-a-variable-beyond-its-bound-gets-a-steps-spikes-as-one.md) a variable that is beyond its bound gets a step's spikes as one
- [2827](2827-a-remainder-of-a-ratio-of-units-was-too-short.md) a remainder of a ratio of units was too short
- [2828](2828-a-draws-mean-was-scaled-by-a-ratio-of-units.md) a draw's mean was scaled by a ratio of units
- [2829](2829-a-normalization-passed-a-bound-on-the-step.md) a normalization passed a bound on the step
- [2830](2830-a-saved-model-ran-the-old-text-of-a-namesake.md) a saved model ran the old text of a namesake
- [2831](2831-another-file-in-an-old-copy-runs-the-old-text.md) another file in a copy of an earlier release's model runs the old text
- [2832](2832-a-recorded-variable-had-the-name-of-a-column.md) a recorded variable had the name of a column
- [2833](2833-a-ratio-of-units-lost-its-factor-in-a-kernel.md) a ratio of units lost its factor in a kernel or a spike
- [2954](2954-a-huge-variable-hides-spikes-beyond-its-bound.md) a huge variable hid spikes that met it beyond its bound
- [2956](2956-a-scripts-run-stores-no-text-of.md) an edited copy of a script's model was refused once its NESTML file had changed

## PyNEST scripts

- [2595](2595-a-copy-of-a-status-lacks-keys.md) **Open:** a loop over a status lacks keys without a word
- [2800](2800-a-reward-within-a-sources-slice.md) **Open:** a reward in the slice of a source's spike acts a little later than in NEST
- [2801](2801-a-pairing-that-nest-forgets.md) **Open:** a dopamine pairing counts twice where NEST has forgotten the spike
- [2930](2930-a-restarted-program-reads-all-answers.md) **Open:** a restarted program reads all of a script's changes and answers
- [2952](2952-a-sweep-does-not-mend-a-damaged-finished-trial.md) **Open:** a sweep does not mend damage in a finished trial
- [24](24-numpy-repeats-the-draws.md) NumPy with the script's seed repeated the draws of `nest.random`
- [25](25-later-seed-misses-initial-values.md) a later `rng_seed` did not reach random initial values
- [26](26-reset-weight-delivers-too-much.md) setting a learned weight back made its deliveries huge
- [27](27-ctrl-c-loses-fetched-spikes.md) Ctrl-C while a `Simulate` fetched its spikes lost them
- [28](28-change-after-ctrl-c.md) after Ctrl-C, a change acted at another time than the clock said
- [29](29-evicting-host-0-discards-results.md) if host 0 was evicted, the others removed the results and exited with 0
- [30](30-learned-weights-to-the-wrong-connect.md) learned weights went to the wrong `Connect`
- [31](31-untouched-noise-sends-twice.md) changing one of several `noise_generator`s doubled the others' current
- [68](68-overlapping-populations.md) `from_nest` took neurons out of a named population
- [72](72-draws-depend-on-an-earlier-seed.md) draws after `rng_seed = X` depended on an earlier seed
- [73](73-same-seed-does-not-repeat-noise.md) the same `rng_seed` again did not repeat the noise
- [74](74-later-seed-redraws-weights.md) a later `rng_seed` drew a generator's weights anew
- [75](75-multimeter-row-order.md) a multimeter's rows came in another order than NEST's
- [76](76-multimeter-window-misses-last-slice.md) a multimeter's new window kept samples of the trial before
- [77](77-label-filter-finds-nothing.md) the `synapse_label` filter found nothing once a `Connect` had two labels
- [78](78-noise-changes-at-another-time.md) a `noise_generator` changed early, or went on after it was switched off
- [79](79-written-model-misses-last-spikes.md) a written model's new weights missed the last spikes
- [80](80-tau-minus-misses-last-spikes.md) a new `tau_minus` missed the last `min_delay`'s spikes
- [81](81-new-weight-is-not-the-number.md) a weight that was set after `Simulate` was not the given number
- [82](82-delay-moves-min-delay.md) a delay that was set by `GetConnections` moved `min_delay`
- [83](83-late-step-current-plays-past-times.md) a step current that was created late played its defaults' past times
- [84](84-weights-from-zero-read-as-zero.md) weights that grew again from 0 were read as 0
- [85](85-parameter-passes-for-a-default.md) a refused value was accepted if it was a `Parameter`
- [86](86-calcium-never-changes.md) `Ca` was read as if no spike had changed it
- [87](87-equal-collections-unequal.md) equal `SynapseCollection`s compared as unequal
- [88](88-ascii-file-name.md) an `ascii` recorder's file had another name than in NEST
- [89](89-screen-order.md) two recorders printed to the screen one after the other
- [125](125-reading-on-three-hosts.md) with three hosts, reading `V_m` or learned weights ended the script
- [126](126-reading-on-rank-0-alone.md) reading `V_m` on rank 0 alone waited out the timeout
- [127](127-simulate-after-an-eviction.md) after an eviction, the next `Simulate` with a change waited for the dead host
- [128](128-trial-loop-slows-down.md) a loop of trials that changed generators got slower with each
- [129](129-restart-of-many-creates.md) resetting `V_m` of some 3,000 `Create`s crashed
- [130](130-reading-without-checkpoints.md) with `--checkpoint-every never`, reading or changing made the next `Simulate` fail
- [131](131-one-of-many-listed-connects.md) with more than 32 listed `Connect`s, one could not be scaled
- [132](132-runs-stay-in-tmpdir.md) SIGTERM and process pools left runs in `TMPDIR`, and a pool failed with `--out`
- [133](133-unsupported-names-end-with-1.md) some unsupported lines ended with a plain Python error
- [157](157-series-to-the-wrong-members.md) a pandas Series of values went to the wrong connections and nodes
- [158](158-drawn-delays-false-extremes.md) drawn delays gave a false `min_delay`, and valid scripts were refused
- [159](159-parameter-division.md) dividing a `Parameter` gave other numbers than NEST
- [160](160-offgrid-time-a-step-early.md) an off-grid time that ended in half a microsecond came a step early
- [166](166-refused-set-takes-effect.md) a `set` that raised took effect all the same
- [169](169-comma-in-a-model-name.md) with a comma in a copied model's name, `V_m` could not be set after `Simulate`
- [186](186-additive-learning-from-zero.md) `lambda` could not be changed where additive learning began at weights of 0
- [187](187-record-to-keeps-old-events.md) a recorder whose `record_to` was switched away and back kept its events
- [188](188-longer-tau-plus.md) a script could not lengthen `tau_plus` after a long `Simulate`
- [189](189-dicts-with-different-keys.md) `set` with a dict for each connection failed if their keys differed
- [202](202-pool-hangs-after-a-simulate.md) after a `Simulate`, a process pool often hung at its end
- [204](204-reset-link-ends-a-script.md) one reset connection ended a script on several hosts
- [205](205-others-do-not-wait-at-first.md) before the first `Simulate`, the other hosts did not wait for a living host 0
- [207](207-workers-reading-removes-the-run.md) a pool's worker that read `V_m` removed the script's run
- [235](235-pause-of-a-waiting-host.md) a pause of a host that waited for a `Simulate` ended the script
- [236](236-host-dies-while-it-waits.md) a host that died while it waited for a `Simulate` was not evicted
- [237](237-error-on-one-host.md) an error in one host's script ended all, despite `--evict-after`
- [238](238-script-waits-for-its-children.md) a script that waited for all its children hung
- [239](239-worker-reads-after-the-script-went-on.md) a worker's reading failed once the script had gone on
- [246](246-new-first-host-and-ascii-files.md) an evicted host 0's successor refused its `ascii` file, and removed the finished run
- [247](247-outage-evicts-healthy-scripts.md) the end of an outage between two `Simulate`s evicted healthy hosts
- [250](250-runs-of-a-sweep-with-workers.md) a sweep that forked a background worker kept every trial's runs
- [264](264-refused-set-of-connections-took-effect.md) a `set` of connections that raised took effect for its earlier keys and `Connect`s
- [270](270-a-file-for-each-listed-connect.md) with 20,000 listed `Connect`s, each `Simulate` took 20 to 35 s
- [271](271-successor-dropped-earlier-files.md) host 0's successor dropped the `ascii` files of earlier `Simulate`s
- [272](272-reading-after-two-evictions.md) after two evictions, reading `V_m` ended a script with status 2
- [275](275-a-pool-that-renews-its-workers.md) beside a pool with `maxtasksperchild`, a `Simulate` or `spikemux.run` hung for good
- [277](277-failed-script-was-waited-for.md) the other hosts waited out the timeout for a script that had failed
- [278](278-ctrl-c-during-a-removal.md) a Ctrl-C while a temporary folder was removed became an `OSError`
- [284](284-small-differences-from-nest.md) small differences from NEST
- [300](300-flapping-network-evicted-scripts.md) a network that came back for a moment had healthy hosts of a script evicted
- [308](308-scripts-dropped-units.md) scripts dropped the units of numbers in lists and in `nest.random`
- [319](319-second-neighbour-dies-in-a-start.md) a script ended with status 2 if the second neighbour died while a run started
- [320](320-successor-without-the-record.md) after a reading of weights had lost hosts 1 and 0, the successor had no record
- [322](322-survivor-comes-late.md) a host that died as a run started could still end a script
- [343](343-impossible-delay-limits.md) a script could set a `min_delay` above `max_delay`, or below the resolution
- [355](355-minority-script-crashed.md) a script that was cut off as a run started crashed, and removed its run
- [356](356-host-back-for-the-regrouping.md) a host that came back just after a failed start ended all scripts
- [357](357-script-timeout-below-evict-after.md) a long `--evict-after` ended a script whose host 0 died as a run started
- [364](364-frozen-host-locks-a-shared-out.md) a frozen host that was evicted ended a script with a shared `--out`
- [366](366-order-of-connections.md) a list that was set by position built another network than in NEST
- [367](367-lengthened-learning-delay.md) a learning synapse whose delay was lengthened by `set` learned another weight than in NEST
- [368](368-change-between-runs.md) a change between two `Run`s acted where NEST ignores it
- [373](373-longer-tau-plus-then-two-neighbours.md) a script that had lengthened `tau_plus` ended with 2 when two neighbours were evicted
- [376](376-spawned-pool-hangs-a-script.md) a script whose pool used `spawn` or `forkserver` never ended
- [377](377-second-majority-of-scripts.md) hosts that a run had evicted in turn formed a second majority
- [389](389-far-stop-is-refused.md) a script's `stop = 1e20` was refused as no multiple of the resolution
- [416](416-eviction-with-never-ends-script.md) with `--checkpoint-every never`, a script ended after an eviction
- [417](417-heeded-changes-refused-when-prepared.md) changes that NEST heeds were refused between `Prepare` and `Cleanup`
- [418](418-spawned-worker-takes-real-nest.md) a spawned worker could import a real NEST
- [424](424-rate-zero-refused-when-prepared.md) a `poisson_generator` could not be switched off between two `Run`s
- [431](431-evicted-first-host-writes.md) an evicted host 0 woke as rank 0, and emptied or doubled its successor's files
- [432](432-killed-script-stops-all-hosts.md) one host's killed Python ended the script on all hosts
- [442](442-reset-clears-doubt.md) an evicted host 0 whose script went on to `ResetKernel` still emptied its successor's files
- [455](455-sigterm-of-one-script-stops-all-hosts.md) the manual did not say that a SIGTERM of one host's script stops all
- [456](456-death-at-a-start-in-a-shared-out.md) with a shared `--out`, a script's host that died as a run started made all others exit with 2
- [465](465-refused-simulate-silences-scripts.md) after a refused first `Simulate`, no host's script shows that it lives
- [468](468-lost-host-in-shared-out-exits-2.md) a script's host that is lost in a shared `--out` makes the others exit with 2
- [492](492-scripts-run-has-more-than-one-model.md) code that takes a run's model for granted, in a run that a script changes
- [493](493-failed-reads-erase-a-log.md) a few failed reads erased a script's log
- [494](494-damaged-log-is-copied.md) one damaged bit of the log reached every disk
- [497](497-failed-read-drops-changes.md) one failed read dropped a script's changes
- [499](499-lost-copy-of-the-log.md) a lost copy of the log was not restored
- [500](500-restart-forgets-changes.md) after damage to its log, a restarted script lost its changes
- [502](502-log-only-in-memory.md) `resume` trusted a log whose sync had failed
- [517](517-advice-joins-two-histories.md) the printed advice gave a kept run a wrong record
- [518](518-reboot-sends-a-script-back.md) a reboot of one of two machines sent a script's run back to step 0
- [521](521-script-admits-a-stranger.md) a script admitted a machine of another job, or a replaced one
- [522](522-unclosed-file-stays-empty.md) a result file that the script did not close stayed empty
- [523](523-exit-handler-cannot-pickle.md) an exit handler could not pickle the script's results
- [524](524-relative-file-of-a-script.md) a script's `__file__` was relative
- [525](525-reset-forgets-data-path.md) `ResetKernel` forgot `data_path`, so one result file replaced another
- [526](526-data-path-variable-ignored.md) `NEST_DATA_PATH` was ignored, so two jobs wrote one file
- [527](527-label-finds-other-connections.md) `GetConnections(synapse_label=)` found other connections too
- [528](528-status-dicts-drop-keys.md) the dicts of `GetStatus` dropped NEST's keys without a refusal
- [529](529-column-of-spike-times.md) a column of spike times was cut to its first
- [530](530-sweep-runs-out-of-files.md) a sweep died after about 1,000 trials, for lack of open files
- [531](531-write-model-replaces-a-users-file.md) `--write-model` replaced a user's `model-2.toml`
- [533](533-mask-of-weights-dropped.md) the mask of a weight matrix was dropped
- [534](534-kept-run-drops-last-changes.md) a kept run had only some of the changes after the last `Simulate`
- [535](535-ctrl-c-empties-a-file.md) a `Simulate` that Ctrl-C had undone had emptied the recorder's file
- [536](536-full-disk-loses-samples.md) a full disk under one recorder lost another's events
- [568](568-default-lists-repeat.md) `GetDefaults` gave lists for arrays
- [569](569-options-outlive-the-backend.md) `time_in_steps` outlived a change of `record_to`
- [570](570-caught-unknown-key.md) a caught error about an unknown key left other values than in NEST
- [571](571-lambda-over-several-models.md) setting `lambda` over several synapse models raised an error that NEST does not
- [572](572-two-multimeters-share-a-key.md) two multimeters got one key, and one lost its samples
- [573](573-invalid-value-taken.md) a value that NEST rejects was taken if a later `set` made it valid
- [610](610-node-names-taken-for-host-names.md) a script took Slurm's node names for host names
- [611](611-two-script-jobs-take-one-port.md) two scripts' jobs on a node took one port
- [620](620-long-parameter.md) a `Parameter` past an expression's limits was not refused
- [621](621-killed-serve-or-crew.md) a kill of the topmost `serve`, or of the first machine's `crew`, ended the script
- [622](622-ctrl-c-leaves-a-file.md) after Ctrl-C, a leftover file blocked `Simulate`
- [623](623-interrupted-call-changes-noise.md) a `Simulate` that Ctrl-C had undone changed the later noise
- [624](624-weight-meets-the-old-wmax.md) a new learned weight was checked against the old `Wmax`
- [625](625-full-tmpdir-without-a-reason.md) with a full `TMPDIR`, a script ended with an error that had no text
- [640](640-gathered-run-drops-changes.md) a gathered kept run went on without the script's changes
- [641](641-refused-resume-ends-a-log.md) a refused `resume` ended a script's log
- [642](642-sonata-drops-samples.md) SONATA drops most samples of a kept run
- [651](651-new-weights-miss-own-parameters.md) new weights were not simulated if a `Connect`'s synapses had parameters of their own
- [652](652-own-statistics-module.md) a script's own `statistics.py` was replaced by Python's
- [653](653-nan-as-a-weight.md) a `nan` in a weight matrix gave other spikes than in NEST
- [656](656-collocated-weight-list.md) a list of weights in `CollocatedSynapses` raised an error that NEST does not
- [657](657-events-of-a-file-recorder.md) the `events` of a recorder that writes a file raised another class than in NEST
- [668](668-gain-spares-a-scripts-weights.md) a branch's `gain=0` spared the static weights that a script had set
- [670](670-misspelt-default-of-a-device.md) `SetDefaults` of a device dropped a misspelt key with a list
- [671](671-sign-check-of-other-weights.md) a valid `set` on `stdp_synapse` was refused for the signs of other weights
- [672](672-open-file-keeps-the-old-trial.md) a script that kept a recorder's file open read the first trial again and again
- [682](682-cut-link-ends-a-script.md) one cut link ended a script on all machines
- [693](693-linked-copy-ends-the-live-log.md) resuming a copy by hard links ended a live script's log
- [695](695-own-module-breaks-a-spawned-pool.md) a script's own `uuid.py` broke a spawned pool
- [696](696-order-of-a-recorders-connections.md) a recorder's connections came in another order than in NEST
- [697](697-from-nest-takes-a-lengthened-delay.md) `from_nest` took a learning delay that was lengthened after `Connect`
- [701](701-stream-beside-draws.md) a new `stream` gave a kept run's branches the same noise
- [702](702-added-stimulus-copies-a-generator.md) a stimulus that a branch added copied a script's generator
- [703](703-generators-swap-names.md) a kept run's generators swapped their names
- [704](704-full-disk-garbles-overwritten-file.md) on a full copy-on-write disk, an undone `Simulate` had replaced or garbled files
- [705](705-full-dev-shm-hides-refusals.md) with a full `/dev/shm`, a caught refusal gave status 0
- [706](706-duration-outlives-the-log.md) a power loss in `resume` gave a kept run a wrong record
- [707](707-undone-call-drops-last-changes.md) after an undone `Simulate`, a kept run lacked the script's last changes
- [708](708-renamed-file-loses-runs.md) a recorder's file that was renamed after `Prepare` got no more events
- [711](711-engines-of-different-builds.md) one killed rank ended a script that had set static weights
- [726](726-stand-ins-give-wrong-answers.md) the stand-in `unsupported` gave wrong answers
- [727](727-loops-over-a-status-die.md) scripts that loop over a status were refused
- [730](730-value-errors-of-nest-are-missed.md) `except ValueError` missed errors that it catches in NEST
- [736](736-odd-calls-raise-another-class.md) some odd calls raised another class than in NEST
- [740](740-sigterm-leaves-two-trials.md) a SIGTERM while `Simulate` overwrote files left two trials in them
- [742](742-read-errors-end-a-script.md) two seconds of read errors on one machine ended a script
- [743](743-killed-shell-and-chief.md) a kill of the chief's shell, and later of the chief, ended a script
- [744](744-quadratic-loop-of-sets.md) with `--out`, a loop of single `set`s took quadratic time
- [772](772-weights-with-another-log.md) `weights` read a checkpoint with another script's log
- [790](790-understudy-hangs.md) a new generator after a loop of sets hung a kept script
- [791](791-change-back-after-undone-call.md) putting a value back after an undone Simulate raised an error
- [792](792-lost-last-changes-untold.md) a run went on without its script's last changes, and did not say so
- [795](795-generator-names-do-not-last.md) a generator's stimulus did not always keep its name
- [798](798-full-tmpdir-ends-kept-script.md) a full TMPDIR ended a kept script at its next set
- [799](799-fork-in-every-turn.md) a closed loop left a zombie in every turn
- [850](850-only-the-first-disk-knows-of-lost-changes.md) only the first machine knows that a run lacks its script's last changes
- [851](851-weights-ignores-lost-changes.md) `weights` does not say that a run lacks its script's last changes
- [852](852-clearing-recorders-marks-a-run.md) a loop that clears recorders marks a run as lacking changes
- [872](872-each-trial-leaves-zombies.md) each trial of a sweep left zombies in a container
- [886](886-write-errors-in-a-restart-end-a-script.md) three seconds of write errors on the first machine ended a script
- [905](905-long-read-errors-end-a-script.md) read errors of over 10 s on a further machine ended a script
- [915](915-a-label-beside-a-list.md) a label beside a list was another one than in NEST
- [942](942-has-connections-of-unconnected-neurons.md) `has_connections` was true for neurons without a connection
- [943](943-trial-takes-generator-defaults.md) the trial of `from_nest` took the user's defaults of `spike_generator`
- [975](975-damaged-edges-refused-a-scripts-weights.md) damaged edges refused a script's new weights
- [1010](1010-write-errors-at-the-end-of-a-call.md) write errors at the end of a `Simulate` ended a script
- [1011](1011-a-pools-trials-leave-zombies.md) a pool's trials left zombies in a container
- [1043](1043-damaged-unsent-changes.md) a damaged `unsent-changes-STEP` was taken in
- [1044](1044-no-second-wait-for-a-disk.md) a script's further machine did not wait for its disk a second time
- [1070](1070-a-script-waits-for-the-reapers-thread.md) as process 1, a script that waited for all threads hung
- [1073](1073-write-errors-end-a-reading.md) write errors ended a script that read its connections
- [1091](1091-a-lost-log-ended-a-script.md) a lost log ended a script on several machines
- [1113](1113-write-errors-while-the-program-answers.md) write errors that began while the program answered ended a script
- [1120](1120-a-lost-log-ended-a-kept-run-early.md) a lost log ended a kept run early, with success
- [1121](1121-a-log-lost-on-all-disks-ended-a-script.md) a log that all disks had lost ended a script
- [1212](1212-a-script-passes-for-the-package.md) a script beside the package passed for a part of it
- [1213](1213-functions-cannot-be-pickled.md) the functions of `nest` could not be pickled
- [1214](1214-pandas-saves-a-placeholder.md) pandas saved a placeholder in place of a random value
- [1215](1215-a-status-is-no-plain-dict.md) `yaml.safe_dump` and `dataclasses.asdict` fail on a status
- [1270](1270-a-pickled-function-misses-the-kernel.md) a pickled function of `nest` acted on a kernel that was then reset
- [1271](1271-a-pickled-function-misses-the-options.md) a worker that had only pickled functions lacked the command's options
- [1272](1272-a-whole-status-starts-the-program.md) a whole status with a random value starts the program
- [1280](1280-importing-nest-resets-a-workers-kernel.md) importing `nest` reset a worker's kernel
- [1284](1284-a-notebook-cannot-load-a-scripts-pickle.md) a notebook could not load a script's pickle
- [1290](1290-an-early-kernel-lacks-the-options.md) a kernel that a worker used early lacked the command's options
- [1291](1291-a-pickled-function-meets-a-namesake.md) a pickled function fails in a worker beside a namesake of Python's modules
- [1300](1300-kept-run-has-other-ids.md) a kept run had other ids than its script
- [1304](1304-another-seed-same-noise.md) another seed gave the same noise
- [1307](1307-min-delay-before-the-resolution.md) `min_delay` before a finer `resolution` differed from NEST's
- [1310](1310-jobs-ask-slurm-without-bound.md) a job's requests to Slurm grew with its size and length
- [1315](1315-update-time-limit-is-refused.md) `update_time_limit` was refused
- [1406](1406-a-script-evicts-without-a-witness.md) a script evicts without a witness, and `resume` refuses its run
- [1425](1425-another-seed-keeps-listed-draws.md) another seed kept a script's listed draws
- [1460](1460-sign-of-zero-in-stdp-nn-symm.md) a weight of -0.0 was refused under a negative `Wmax`
- [1462](1462-false-claims-about-nest.md) three false claims about NEST
- [1480](1480-removing-listed-draws-mixes-seeds.md) the advice to remove `[listed_draws]` mixed two seeds
- [1484](1484-another-seed-keeps-read-counts.md) another seed kept what a script had made from a random count
- [1701](1701-a-script-took-a-transmitter-for-a-neuron.md) a script took a `volume_transmitter` for a neuron
- [1703](1703-a-new-tau-plus-of-dopamine-acted-on-the-past.md) a dopamine synapse's new `tau_plus` acted on the past
- [1704](1704-dopamine-weights-beyond-their-bounds.md) dopamine weights beyond their bounds were clipped earlier than in NEST
- [1705](1705-a-transmitter-took-connections-that-nest-rejects.md) a `volume_transmitter` took connections that NEST rejects
- [1706](1706-a-weight-recorders-ends-were-arrays.md) a `weight_recorder`'s `senders` and `targets` were arrays
- [1830](1830-a-second-frozen-neuron-went-on-firing.md) a second frozen neuron went on firing
- [1831](1831-a-parameter-of-one-source-listed-all.md) setting a parameter for one source listed its whole `Connect`
- [1850](1850-vital-signs-after-rewiring.md) vital signs after a later learning Connect
- [1870](1870-a-taken-back-checkpoint-stays.md) a script's earlier end stays among its checkpoints
- [2021](2021-a-shortened-list-leaves-adaptation-behind.md) a shortened list left a gif neuron adapted for ever
- [2023](2023-random-neurons-ignore-a-later-seed.md) random neurons in NESTML ignored a later `rng_seed`
- [2024](2024-the-time-of-the-last-spike-reads-as-its-first-value.md) a synapse's time of the last spike read as its first value
- [2040](2040-a-refused-script-empties-earlier-files.md) a refused script empties the earlier one's files
- [2041](2041-a-scripts-worker-keeps-its-lock.md) a killed script's worker keeps it from going on
- [2042](2042-a-sigterm-during-earlier-answers.md) a SIGTERM during the earlier answers waits for the whole call
- [2043](2043-a-repetition-supersedes-its-run.md) a short repetition supersedes all earlier jobs
- [2044](2044-a-script-that-dies-before-its-first-request.md) a script that dies before its first request can never go on
- [2045](2045-a-forked-worker-holds-the-scripts-link.md) a forked worker holds the script's link to its run
- [2060](2060-a-removed-connection-keeps-its-turn.md) a removed connection keeps its turn
- [2061](2061-a-volume-transmitter-is-disconnected.md) a volume transmitter is disconnected
- [2062](2062-disconnect-trusts-a-position.md) `Disconnect` trusts a position
- [2080](2080-one-connect-got-the-parameter-of-another.md) one Connect got the parameter of another
- [2083](2083-a-neurons-port-1-was-taken-for-a-parrots.md) a neuron's port 1 was taken for a parrot's
- [2084](2084-a-default-froze-generators.md) a default froze generators
- [2160](2160-another-types-change-shifted-dopamine-weights.md) a change to another synapse type shifted dopamine weights
- [2161](2161-a-set-dopamine-weight-shifts-its-types-others.md) a set dopamine weight shifts the others of its type
- [2260](2260-a-loop-over-pairs-is-quadratic.md) a loop that sets the weights of single pairs takes quadratic time
- [2320](2320-a-dopamine-weight-set-near-a-bound-read-back-wrong.md) a dopamine weight that was set near a bound read back wrong
- [2321](2321-a-set-dopamine-weight-was-delivered-beyond-its-bound.md) a set dopamine weight was delivered beyond its bound
- [2322](2322-held-spikes-met-the-old-dopamine-parameters.md) held spikes met the old parameters of dopamine
- [2323](2323-dopamine-synapses-were-changed-between-nests-visits.md) dopamine synapses were read and changed between NEST's visits
- [2400](2400-a-spare-keeps-a-taken-back-checkpoint.md) a spare kept a checkpoint that its script had taken back
- [2401](2401-an-old-end-passes-for-another-history.md) a script's earlier end passed for another history
- [2402](2402-a-returning-machine-ends-the-script.md) a mistake in a returning machine's command ended the script
- [2403](2403-a-later-job-inherits-spares.md) a script's later job inherited the earlier one's spares
- [2440](2440-a-kill-lost-a-loop-of-integer-weights.md) a kill lost a loop that gave single static weights an integer
- [2460](2460-a-worker-meets-a-namesake-of-a-package.md) a worker fails beside a script's `numpy.py` or `spikemux.py`
- [2545](2545-a-chief-killed-as-the-script-ends.md) a chief that was killed with its shell as the script ended left the other machines waiting
- [2564](2564-the-last-checkpoint-goes-too-early.md) a script that went on removed its last checkpoint before it had saved another
- [2565](2565-no-answers-without-a-script.md) a script that was killed as it went on cost all saved steps
- [2566](2566-a-full-disk-sends-a-job-back-to-0.md) a full disk sent the later job back to step 0
- [2567](2567-a-later-job-drops-the-further-run.md) a later job dropped the run that had got further
- [2568](2568-a-killed-launcher-restarts-from-0.md) a killed topmost process, or a full budget, restarted a kept script from step 0
- [2569](2569-the-answers-have-no-copy.md) a lost first disk, or one flipped bit, ended a script for good
- [2571](2571-a-replaced-weight-recorder-could-not-be-read.md) a replaced `weight_recorder`'s events could not be read from the kept run
- [2575](2575-a-taken-back-checkpoint-returns.md) a checkpoint that was taken back returned, and gave wrong spikes
- [2576](2576-a-later-job-stores-no-changes.md) a later job stored no changes until its program had started
- [2577](2577-a-kill-mixes-a-recorders-file.md) a kill left old and new events in one recorder's file
- [2580](2580-weight-events-before-their-start.md) a script's run recorded weight events while their recorder was closed
- [2585](2585-a-disconnect-after-a-set-removes-all.md) `Disconnect` after a `set` removed a whole `Connect`
- [2586](2586-dopamine-learned-the-other-way.md) near a balance, dopamine depressed where NEST potentiates
- [2587](2587-dopamine-weights-between-visits.md) dopamine weights differed from NEST's within a slice, or after a new `deliver_interval`
- [2588](2588-a-random-neurons-noise-depended-on-a-seed.md) a random neuron's noise depended on a seed that was replaced
- [2589](2589-aeif-fires-other-spikes-than-in-nest.md) an `aeif` neuron with a `Delta_T` of 0 fires fewer spikes than in NEST
- [2590](2590-a-shortened-list-of-one-gif-neuron.md) a shortened list of one `gif` neuron kept its adaptation
- [2591](2591-frozen-neurons-went-on.md) frozen neurons reported currents of spikes that they never fired, or an old potential
- [2592](2592-a-written-model-had-only-the-last-window.md) a written model kept only a `weight_recorder`'s last window
- [2593](2593-a-kept-run-had-other-samples.md) a kept run had other samples than its script
- [2594](2594-the-librarys-recordables-were-not-nests.md) the library's recordables were not NEST's
- [2621](2621-a-scripts-recovery-grows-with-its-age.md) a script's recovery grew with its age
- [2649](2649-a-failed-trial-bars-a-sweep.md) a trial that failed barred a sweep from going on
- [2650](2650-a-crash-in-the-last-save.md) a crash in the last save made a finished trial failed
- [2651](2651-a-gap-among-the-run-folders.md) a gap among the run folders barred a sweep from going on
- [2652](2652-a-retry-drops-reads.md) a retried start, or a power loss after a new start, barred all later jobs
- [2653](2653-a-script-refuses-its-own-files.md) a script refused its own files after a power loss or an early end
- [2654](2654-a-later-job-inherits-the-layout.md) a later job inherited the old list of machines, or `--racks`
- [2655](2655-a-killed-answers-process.md) a killed `answers` process ended the script
- [2656](2656-a-chief-killed-before-its-last-answer.md) a chief that was killed before its last answer delayed the script
- [2657](2657-gather-refuses-an-outdated-disk.md) `gather` refused a disk that had missed a script's job
- [2658](2658-a-default-lambda-beside-individual-ones.md) a default `lambda` was refused beside individual ones
- [2659](2659-a-loop-of-connects-met-the-limit-of-sets.md) a loop of `Connect`s met the limit of 4,096 sets
- [2660](2660-from-nest-crashes-on-two-models.md) `from_nest` crashed on `iaf_cond_exp_sfa_rr` and on a `volume_transmitter`
- [2687](2687-a-seed-kept-listed-spatial-wiring.md) `--seed` kept a written model's random spatial wiring
- [2688](2688-a-seed-kept-later-draws.md) `--seed` kept what a script drew after its first `Simulate`
- [2689](2689-lists-of-synapse-parameters-piled-up.md) each new list of synapse parameters stayed in memory
- [2690](2690-a-loop-of-steps-was-quadratic.md) a loop of new steps took quadratic room and time
- [2691](2691-a-lesion-barred-the-kernels-status.md) a lesion of a large rule barred the kernel's status
- [2697](2697-a-script-cannot-accept-earlier-results.md) a script could not give the option that its refusal named
- [2740](2740-a-script-cannot-accept-lost-steps.md) a script was told to add an option that it lacked
- [2741](2741-a-later-job-on-too-few-machines.md) a later job without the machines that hold the state began at step 0
- [2742](2742-a-first-machine-that-missed-a-short-job.md) a first machine that missed a short job barred the script
- [2743](2743-a-damaged-manifest-barred-a-script.md) a damaged run.json on the first machine barred the script
- [2744](2744-a-restart-needed-room-for-a-third-copy.md) a restart needed room for a third copy of the answers
- [2745](2745-a-new-first-disk-and-the-recorders-files.md) with a new first disk, a script refused its recorders' files
- [2746](2746-a-machine-that-ran-ahead-and-missed-a-job.md) a machine that ran ahead and missed a job barred the script
- [2747](2747-a-kill-before-a-longer-tau-plus.md) a kill before a longer tau_plus left a run unfinished
- [2748](2748-the-answer-to-an-earlier-change.md) a former first machine gave the answer to an earlier change
- [2749](2749-a-later-job-after-a-start-anew.md) after a start anew, every later job was refused
- [2750](2750-a-sweep-does-not-mend-its-finished-trials.md) a sweep did not mend its finished trials
- [2751](2751-an-old-first-disk-refused-a-closed-loop.md) an old first disk refused a closed loop
- [2752](2752-resume-and-a-machine-that-missed-a-short-job.md) resume refused a machine that had missed a script's short job
- [2802](2802-rules-that-fitted-were-listed.md) a script with 2,049 `Connect`s of their own parameters began a hundred times as slowly
- [2860](2860-a-plain-job-repeats-the-steps-of-a-side-folder.md) a plain later job repeated the steps that a side folder had saved
- [2861](2861-a-full-disk-empties-a-file-in-a-closed-folder.md) a full disk emptied a recorder's file in a folder that cannot be written
- [2950](2950-damage-to-a-sealed-log-outlasts-a-recovery.md) damage to a sealed log outlasted a recovery
- [2951](2951-a-sweep-does-not-mend-a-backup-of-the-same-epoch.md) a sweep did not mend a backup from the middle of a finished trial

## Reading results

- [1361](1361-a-reader-without-room-for-its-copy.md) **Open:** without room for its copy, `weights` depends on a live run's files
- [38](38-compare-misses-samples.md) `compare` said "equal" although samples differed
- [39](39-readers-believe-another-model.md) readers believed another model's files
- [64](64-readers-trust-a-branchs-files.md) `traces` and `weights` trusted a damaged `saved-with.toml`
- [65](65-branch-rewrites-fixed-samples.md) a branch lost its origin's samples of weights that do not learn
- [66](66-export-through-a-link.md) a failed export through a link destroyed the earlier one
- [67](67-unrecorded-time-as-silence.md) `plot` and `to_neo` counted a branch's unrecorded time as silence
- [123](123-live-weights-of-many-parts.md) `weights` of a live run of over 256 processes failed midway
- [138](138-reader-at-the-end-of-a-run.md) a reader that overlapped a run's end said that the record was lost
- [141](141-plot-leaves-out-recorders.md) `plot` left out recorders without a word
- [164](164-noncharacters-spoil-a-plot.md) a noncharacter in a name spoilt a plot
- [167](167-batches-span-the-whole-run.md) the Neo trains of a batch claimed the whole run
- [257](257-reader-mixes-two-runs.md) a reader went on in the next run of its folder's name
- [269](269-two-references-mix.md) readers mixed two references
- [321](321-weights-never-catches-up.md) `weights` never caught up with a run that saves very often
- [327](327-weights-mixes-two-runs.md) `weights` mixed two runs when another took the folder's name
- [372](372-reader-gives-unsaved-segment.md) a reader gives a segment that was never saved, in place of a lost one
- [387](387-weights-ignore-later-subfolders.md) `weights` gave an old folder's weights as the final ones
- [429](429-unreadable-leaver-fails-spikes.md) a leaver's unreadable `record/` made `spikes` exit with 3
- [453](453-status-stops-at-unreadable-subfolder.md) one unreadable subfolder hid the later ones from `status`
- [507](507-error-gives-wrong-rates.md) one error gave `stats` wrong rates, and `compare` the wrong verdict
- [508](508-error-makes-a-run-failed.md) one error made `status` say `failed`
- [553](553-compare-passes-other-samples.md) `compare` says "equal" though a branch's samples are missing or differ
- [554](554-rehearsal-counts-unrecorded-time.md) `rehearse --rates-from` takes unrecorded time for silence
- [556](556-draft-follows-a-link.md) `--output` writes through a link under its draft's name
- [580](580-compare-passes-other-ids.md) `compare` says "equal" for records whose ids all differ
- [635](635-reference-of-an-extended-run.md) the manual's check fails a right run that was extended
- [636](636-plot-shows-origins-neurons.md) a branch's plot draws none of its recorder's neurons
- [643](643-refreshed-backup-read-at-old-step.md) a refreshed backup is read and branched at its old step
- [645](645-readers-give-nothing-without-the-record.md) readers exit with 0 and give nothing on a disk without the record
- [684](684-readers-refuse-the-first-machine.md) readers refused a live or crashed run on its first machine
- [687](687-compare-runs-out-of-files.md) `compare` ran out of open files
- [691](691-an-export-empties-an-open-file.md) an export emptied a file that the shell appends to, and did not sync its folder
- [692](692-gathered-files-for-a-damaged-part.md) `weights` took gathered files in for a missing part, but not for a damaged one
- [699](699-compare-skips-an-origins-samples.md) `compare` left out samples that both runs have
- [806](806-branch-ignores-a-gathered-record.md) `branch` ignores a gathered copy of a damaged file of the record
- [807](807-earlier-weights-from-a-merged-backup.md) a merged backup gives earlier weights as those of the end
- [815](815-next-line-overwrites-an-export.md) the shell's next line overwrites an export to /dev/stdout
- [855](855-export-to-a-nonblocking-pipe.md) an export to `/dev/stdout` fails on a non-blocking pipe
- [1032](1032-answers-on-a-full-pipe.md) answers were lost on a full pipe that does not block
- [1211](1211-a-fractional-batch-ends-the-record.md) a fractional `batch_size` ended the record after one batch
- [1311](1311-weights-of-a-live-run-fail-on-nfs.md) on NFS, `weights` failed on a live run
- [1440](1440-a-reader-stops-a-run-in-its-budget.md) `weights` stopped a live run in its planned budget
- [1443](1443-a-cancelled-reader-leaves-a-checkpoint.md) a cancelled reader left a checkpoint behind for good
- [1483](1483-a-position-is-taken-for-a-name.md) a selection of weights was not the one that was asked for
- [1743](1743-readers-fail-under-a-limit-on-threads.md) readers failed under a limit on the address space
- [1782](1782-dopamine-doubled-the-shown-rates.md) dopamine synapses doubled the rates that a run shows
- [1783](1783-the-cost-of-saving-left-out-waits.md) the cost of saving left out waits for a save
- [1822](1822-stats-fails-under-a-memory-limit.md) `stats` fails under a limit on the address space
- [2596](2596-compare-misreads-weight-events.md) `compare` passed runs whose weight events differed, and rejected equal ones
- [2597](2597-status-shows-stale-dopamine-weights.md) `status` and `plot` showed stale dopamine weights
- [2598](2598-the-mean-weight-is-far-off.md) the measured mean weight was off by half, or missing
- [2599](2599-weights-at-their-bounds-are-missed.md) `status` and the histogram missed weights at a lower, individual or scheduled bound
- [2616](2616-a-full-nfs-disk-cuts-an-export-short.md) a full NFS disk cut an export short, with status 0
- [2617](2617-a-finished-run-on-nfs-reads-as-failed.md) on NFS, a finished run read as failed and empty for a minute
- [2661](2661-a-rewiring-script-is-never-measured.md) a script that rewired was never measured
- [2674](2674-a-plot-shows-small-weights-as-zero.md) `plot` showed small weights as a flat line at 0
- [2679](2679-a-repeated-command-erases-the-weights-digest.md) a repeated command erases `weights_digest`

## Replaced machines and backups

- [2863](2863-a-start-that-reaches-no-pointer.md) **Open:** a start that reaches no pointer goes back to an old step
- [20](20-woken-machine-takes-an-extension-back.md) a woken machine took an extension back
- [54](54-woken-machine-is-the-only-witness.md) of two machines, a woken one took saved steps back
- [151](151-restored-folder-votes-again.md) a restored folder voted again
- [214](214-hard-link-backup-votes-again.md) a backup by hard links voted again
- [219](219-backup-of-another-list.md) a backup from before a change of the list threw all others out
- [268](268-evicted-machine-makes-a-finished-run-wait.md) an evicted machine made `status` say `waiting` of a finished run
- [273](273-reused-machine-displaces.md) an evicted machine that served another run threw the first run's leader out
- [287](287-frozen-start-takes-an-extension-back.md) a machine that froze in its start took an extension back
- [293](293-old-disk-refuses-shares.md) an old disk refused a correct `--shares`
- [326](326-old-first-disk.md) an old disk on host 0 threw the healthy machines out
- [332](332-woken-predecessor-votes.md) a replaced machine that woke made a majority with a restarted one
- [341](341-evicted-machine-blocks-a-resume.md) an evicted machine that served a copy of the run threw host 0 out at a resume
- [342](342-hung-start-shows-as-building.md) an evicted machine that hung in its start made status say building
- [345](345-partly-shared-snapshot.md) a snapshot of a partly shared disk went on alone
- [379](379-snapshot-from-the-last-epoch.md) a snapshot from the last epoch kept its votes
- [382](382-evicted-loader-rewrites-shared-folder.md) an evicted machine that woke rewrote a shared folder's `run.json` and report
- [395](395-snapshot-from-before-another-list-votes.md) a snapshot from before a change of the list voted in full
- [396](396-sleeper-takes-in-a-lost-disks-machines.md) a machine that woke took in the machines of one lost disk
- [398](398-sleeper-removes-report-without-saves.md) an evicted machine that woke removed the report of a run without saves
- [520](520-evicted-machines-go-back.md) the command that evicted machines printed went back behind saved steps
- [563](563-replaced-majority-goes-on.md) a replaced majority went on beside its successors
- [564](564-waiting-resume-takes-steps-back.md) a replaced machine's waiting `resume` took saved steps back
- [565](565-two-replaced-machines-vouch.md) two replaced machines vouch for each other
- [566](566-snapshot-with-memory.md) a replaced machine and a snapshot with memory take saved steps back
- [567](567-resuming-a-replaced-machine.md) resuming a replaced machine beside a lost disk takes saved steps back
- [649](649-backup-shortens-a-run.md) an older backup that was put back made `resume` refuse
- [665](665-old-folder-stands-for-a-replaced-machine.md) a successor with an old folder lets both sides of a cut go on
- [666](666-unjoined-successor-goes-on-alone.md) a successor that is cut off before it joins goes on alone from step 0
- [667](667-late-third-machine-dismisses-two-disks.md) a third machine that was switched on late made both healthy machines exit
- [674](674-failed-resume-forgets-evictions.md) a failed `resume` makes evicted machines forget an eviction
- [683](683-late-fellow-of-a-shared-folder.md) a late machine of a shared folder made the other disk's machine exit
- [710](710-library-demands-no-new-secret.md) in the library, a replaced machine of two could take saved steps back
- [760](760-a-copied-run-needs-a-secret.md) a run that was copied whole needed a new secret after a crash at its start
- [773](773-secret-without-machine-file.md) no new secret was demanded if the staying disk had lost `machine-N.json`
- [780](780-disk-images-count-as-staying.md) successors with disk images go on beside the majority
- [781](781-two-backups-count-as-staying.md) two backups count as staying beside a lost or evicted disk
- [782](782-shorter-list-avoids-the-new-secret.md) a shorter list is a way round the new secret
- [784](784-moved-run-refused-after-a-failed-start.md) a moved run is refused after one failed start
- [822](822-two-replaced-machines-go-on-unasked.md) two replaced machines take the run back, and no new secret is asked for
- [825](825-copied-run-with-a-damaged-machine-file.md) a copied run is refused if one `machine-N.json` is damaged
- [829](829-copied-run-with-uneven-marks.md) a copy of a run with uneven marks needs a new secret
- [832](832-library-and-a-shorter-list.md) in the library, a shorter list avoided the new secret
- [841](841-damaged-machine-file-lets-backups-count.md) a damaged `machine-N.json` lets two backups count as staying
- [856](856-a-rack-after-an-eviction.md) after an eviction, a lost rack takes the run
- [858](858-tried-backup-ends-the-run-early.md) one disk from a tried backup ended the whole run early
- [860](860-evicted-machines-branch-from-their-old-step.md) evicted machines branch from their old step
- [861](861-a-failed-read-takes-a-refreshed-backup-back.md) a failed read takes a refreshed backup back
- [889](889-lost-mark-spares-the-new-secret.md) a lost mark spared the new secret
- [900](900-library-takes-two-replaced-machines-back.md) in the library, two replaced machines go on without a new secret
- [901](901-library-takes-a-backup-for-the-disk.md) the library took a backup from the last epoch for the disk itself
- [925](925-lost-folder-needs-a-new-secret.md) a lost folder needs a new secret, though no machine was replaced
- [950](950-stale-memory-of-a-meeting.md) a stale memory let a replaced machine take the run back
- [951](951-crash-while-a-lost-folder-is-refilled.md) a crash while a lost folder is refilled needs a new secret
- [952](952-backup-tried-last-sets-the-options.md) one disk from a backup that was tried last sets all options
- [954](954-lost-folder-dismisses-rebooted-machines.md) one lost folder dismissed the healthy machines, at every `resume`
- [955](955-library-takes-a-copy-with-a-probe.md) the library misjudges copies after a crash between a start's marks
- [1050](1050-tried-backup-blocks-a-branch.md) one disk from a tried backup blocked `branch`
- [1051](1051-tried-backup-still-ends-the-run-early.md) a tried backup still ended the run early
- [1052](1052-printed-resume-of-a-branch-is-refused.md) the `resume` that a set-up branch printed was refused
- [1053](1053-lost-folder-after-broken-starts-dismisses.md) after two broken starts, a lost folder dismisses the only good disk
- [1054](1054-crash-between-two-notes-needs-a-new-secret.md) a crash between two folders' notes needed a new secret
- [1055](1055-restored-machine-keeps-the-trials-timeout.md) a restored machine kept the trial's `--timeout`
- [1056](1056-library-counts-against-a-tried-backup.md) the library counts the disks against a tried backup's epoch
- [1057](1057-failed-read-lets-an-evicted-machine-branch.md) one failed read let an evicted machine branch from its old step
- [1058](1058-printed-resume-branches-at-a-backups-step.md) the printed `resume` began a branch at a backup's step
- [1080](1080-another-path-forgets-the-barred-secret.md) another path forgot the barred secret
- [1081](1081-images-from-before-a-resume-pass.md) old images passed if the run had been resumed since
- [1082](1082-drill-bars-the-real-secret.md) a restore drill on spare machines barred the real run's secret
- [1083](1083-unasked-secret-bars-nothing.md) a new secret that was given unasked kept nothing out
- [1084](1084-sweep-erases-the-barred-secret.md) a sweep of short runs erased the barred secret
- [1130](1130-a-copied-folder-loses-its-own-options.md) a copied folder that rejoined lost its own options
- [1131](1131-a-shared-branch-begins-at-a-backups-step.md) a branch in a shared folder still began at a backup's step
- [1132](1132-a-copied-folder-leaves-no-bar.md) a folder that was copied before the new secret leaves no bar that applies
- [1133](1133-a-late-machine-passes-its-own-bar.md) a machine that joined waiting old machines passed its own bar
- [1134](1134-a-folder-gathered-on-the-second-machine.md) a folder that was gathered on the second machine was not heard
- [1135](1135-a-trials-own-options-survive.md) a restored machine can still keep the trial's `--timeout`
- [1136](1136-a-former-members-drill-bars-the-run.md) a drill with a former member's folder barred the live run
- [1140](1140-a-folder-gathered-on-a-new-disk-is-not-heard.md) a folder that is gathered on a new disk is not heard
- [1142](1142-another-order-branches-at-a-backups-step.md) with the machines in another order, a shared branch begins at a backup's step
- [1175](1175-a-gathered-folders-steps-are-lost-without-a-word.md) a gathered folder's steps were recomputed without a word
- [1176](1176-a-new-disk-keeps-a-gathered-folders-options.md) a new disk kept the options of a folder that was gathered on it
- [1177](1177-a-new-disk-waits-for-machines-that-refused.md) a new disk waits for machines that have refused the command
- [1220](1220-a-refusal-calls-copies-missing.md) a refusal called copied folders missing
- [1221](1221-an-intake-makes-its-folder-a-copy.md) a folder that took a leaver in counted as a copy
- [1250](1250-a-late-new-disk-keeps-a-trials-options.md) a new disk that joined a waiting run kept the options of a gathered trial
- [1251](1251-a-shared-new-disk-takes-nothing-in.md) a new disk that two machines share took no gathered folder in
- [1252](1252-a-refused-duration-stays-on-a-new-disk.md) a refused duration stayed on a new disk with a gathered folder
- [1254](1254-a-pause-ends-a-start-with-a-new-list.md) a short pause ends a start with a new list of machines
- [1255](1255-a-late-trial-ends-the-waiting-machines.md) a backup that was tried while the run went on ends the machines that wait
- [1256](1256-run-resume-ignores-a-gathered-folder-without-run-json.md) `run --resume` ignored a gathered folder whose `run.json` was damaged
- [1292](1292-a-shared-new-disk-meets-bug-1255.md) a trial on a shared new disk ends the machines that wait
- [1293](1293-a-killed-latecomer-takes-a-trials-options.md) a latecomer that is killed and resumed takes a gathered trial's options
- [1294](1294-a-kill-in-the-start-bars-a-gathered-folder.md) a machine that is killed and resumed within a start bars a gathered folder
- [1295](1295-mpi-takes-replaced-disks-back.md) under MPI, nothing guards against replaced machines
- [1296](1296-both-halves-go-on.md) both halves of a list go on with their printed commands
- [1312](1312-an-emptied-dev-shm-asks-for-a-new-secret.md) an emptied `/dev/shm` counts as a reboot
- [1380](1380-sleeper-removes-an-adopted-save.md) a woken recovery removes a save that its successor has reported
- [1381](1381-a-broken-move-leaves-two-witnesses.md) a move that breaks off leaves two witnesses
- [1382](1382-a-failed-move-counts.md) a failed move passes for the record in the next epoch
- [1383](1383-sleeper-removes-a-former-layout.md) a woken recovery removes the layout that its successor has gone back to
- [1384](1384-a-refused-start-lengthens-a-log.md) a refused start lengthens a log of changes
- [1400](1400-a-copied-witness-is-not-shared.md) a witness that each machine had copied passed for a shared one
- [1401](1401-a-lost-etcd-has-no-way-on.md) a lost etcd had no printed way on
- [1402](1402-another-name-closes-the-witness.md) another name for the same witness could close its only record
- [1404](1404-the-watch-outlasts-a-short-timeout.md) a short `--progress-timeout` kept a crashed run from other machines
- [1405](1405-a-waiting-start-denies-saved-steps.md) a start that waits for its witness says that nothing is saved
- [1407](1407-a-requeued-job-begins-anew.md) a job that gets only other nodes begins at step 0
- [1408](1408-a-crash-before-the-marks-stops-an-application.md) a crash between a swap and its marks stopped an application for good
- [1409](1409-a-copy-displaces-a-waiting-run.md) a copy takes over a run whose first machine is paused
- [1410](1410-a-damaged-mark-hides-a-missing-disk.md) without a witness, a damaged mark hid that a disk was missing
- [1411](1411-a-disk-from-before-the-witness.md) a disk from before the run had a witness passed it by
- [1500](1500-a-copy-of-a-moved-witness-speaks.md) the copy of a witness that had moved still spoke for the run
- [1501](1501-a-crash-in-a-save-hides-a-missing-disk.md) after a crash in a save, a damaged mark still hid a missing disk
- [1502](1502-a-condemned-save-is-marked.md) a recovery gives up a save that a woken machine has just marked
- [1503](1503-an-old-witness-returns.md) an old witness that came back outvoted its mirror
- [1720](1720-a-start-leaves-out-the-saved-state.md) a start made spares of machines that held the saved state
- [1721](1721-a-spare-keeps-the-users-word.md) a spare kept the user's word for a later eviction
- [1722](1722-gather-leaves-kept-checkpoints-behind.md) `gather` left kept checkpoints behind
- [1723](1723-spares-leave-a-run-with-one-disk.md) with spares, a run on several disks could save on only one
- [1724](1724-a-machine-is-taken-in-after-the-last-save.md) a returned machine was taken in after the last save
- [1725](1725-a-spares-folder-passes-for-a-new-run.md) a spare's folder passed for a run that had not begun
- [1726](1726-a-printed-list-keeps-its-racks-and-spares.md) the shorter list that a failed start printed was refused
- [1823](1823-misleading-words-about-gather.md) two messages about `gather` mislead
- [2556](2556-a-waiting-spare-begins-the-run-anew.md) with a spare still waiting, `resume` on empty disks begins at step 0
- [2557](2557-a-first-command-without-resume-hides-the-witness.md) `run --resume` on empty disks begins at 0 if the first command lacked `--resume`
- [2558](2558-a-moved-witness-lets-a-job-begin-anew.md) a job on empty disks begins at 0 after its witness has moved
- [2559](2559-a-failed-read-counts-as-no-record.md) a read-only witness counts as having no record
- [2560](2560-another-working-folder-hides-the-witness.md) from another working folder, the witness is not found
- [2561](2561-an-extended-origin-lets-a-branch-begin-anew.md) a branch's job begins anew once its origin was extended
- [2562](2562-a-disk-from-before-the-witness-goes-back-alone.md) one disk's image from before the run had a witness takes it back
- [2563](2563-a-replaced-witness-comes-back.md) a replaced witness that comes back lets old disks take saved steps back
- [2618](2618-a-stored-address-gets-the-password.md) `branch` sends the etcd password to any address that its origin names
- [2642](2642-a-spare-counts-as-a-missing-disk.md) a spare counts as a missing disk, and hears of no refusal
- [2643](2643-gather-refuses-a-spare-that-joined-later.md) `gather` refuses a spare that joined later
- [2644](2644-a-copy-takes-over-during-a-build.md) a copy takes a live run over while rank 0 builds
- [2645](2645-no-dead-machine-is-named-while-the-witness-is-away.md) while the witness is away, a dead machine is not named, and `--timeout` is ignored
- [2669](2669-a-silent-etcd-member-lets-a-copy-take-over.md) a silent member of etcd lets a copy take a waiting run over
- [2670](2670-etcd-works-with-etcdctl-but-not-with-a-run.md) an etcd that serves `etcdctl` makes a run wait for an hour
- [2685](2685-a-backup-over-the-witness-revives-sleepers.md) a backup that is copied over the witness lets replaced machines go on
- [2780](2780-a-foreign-folder-names-machines-and-a-secret.md) another user's folder chooses the machines to call, and the secret
- [2782](2782-a-dead-connection-to-etcd-is-kept.md) a dead connection to etcd is kept
- [2783](2783-a-late-spare-removes-the-report.md) a late spare removes a finished run's report
- [2784](2784-another-run-hides-a-jobs-record.md) another run of its path hides a job's record
- [2785](2785-two-branch-jobs-share-a-record.md) two branch jobs of one path share a record
- [2786](2786-a-backup-ends-a-run-with-a-new-witness.md) a restored backup ends a run that has a new witness
- [2787](2787-branch-does-not-follow-the-pointer.md) `branch` does not follow the pointer
- [2788](2788-old-disks-take-an-unreadable-pointer-for-none.md) old disks take an unreadable pointer for none
- [2789](2789-a-crashed-save-on-one-disk-bars-a-branch.md) a crashed save on one disk bars a branch

## Slurm and MPI

- [94](94-paused-in-mpi-init-or-finalize.md) **Open:** a rank that was paused in `MPI_Init` or `MPI_Finalize` held all others for good
- [1230](1230-a-job-ends-before-its-watchers-look.md) **Open:** a job that loses its first node, and ends before a watcher looks, is not requeued
- [49](49-second-job-enters-a-running-folder.md) a second MPI job was let into the local folders of a running one
- [51](51-wrapper-on-a-terminal.md) a wrapper under `srun --pty` split the job
- [97](97-own-mpi-calls-deadlock.md) a host's blocking MPI call deadlocked in a burst
- [98](98-finalize-after-leave.md) `MPI_Finalize` after `leave()` crashed
- [103](103-paused-with-the-folders-lock.md) a rank that was paused with the folder's lock held all others for 5 minutes
- [105](105-reset-link-at-the-start.md) a link that was reset during the start ended the job
- [109](109-signals-before-the-build.md) signals before the build were late, or stopped one rank only
- [114](114-dead-jobs-rendezvous.md) a resume that met a dying rank used the dead job's rendezvous
- [115](115-batch-job-from-an-interactive-step.md) a batch job waited for the ranks of the step that submitted it
- [116](116-no-requeue-at-the-limit.md) `job.sh` did not requeue after a fault near the time limit
- [118](118-private-rendezvous.md) a job's rendezvous kept a colleague out
- [142](142-status-names-the-ranks-that-wait.md) at the start of a job, `status` named the healthy ranks and not the late one
- [145](145-single-task-of-mpirun.md) `mpirun -n 1` was no rank
- [175](175-job-script-requeues-too-much.md) `job.sh` requeued a whole array, and cancelled jobs
- [218](218-scancel-with-term-requeues.md) `scancel --signal=TERM` requeued the job
- [220](220-job-from-an-array-element.md) a job that an array element had submitted requeued its submitter
- [221](221-rendezvous-counts-the-whole-spread.md) the rendezvous timed out between short gaps
- [228](228-rank-0-hangs-in-reading.md) a rank 0 that hung in reading the model held an MPI job for good
- [229](229-inherited-pmi-rank.md) a step without MPI took an inherited `PMI_RANK` for its own
- [230](230-wrapper-with-bash-i.md) a wrapper with `#!/bin/bash -i` split a job under `srun --pty`
- [240](240-squeue-filter-stops-the-requeue.md) `job.sh` did not requeue if `squeue` gave no row
- [241](241-scancel-full-term-requeues.md) `scancel --full --signal=TERM` made `job.sh` requeue itself
- [245](245-stop-in-the-rendezvous-under-mpich.md) under MPICH's `mpirun` over TCP, a signal in the rendezvous stopped one rank only
- [291](291-busybox-shell-is-a-rank.md) a command typed into `busybox sh` was taken for a rank
- [386](386-requeued-job-meets-lock.md) a requeued job ended because a task of its last attempt held the lock
- [428](428-job-script-misses-signaling-state.md) `job.sh` did not requeue a job that Slurm showed as `SIGNALING`
- [519](519-woken-node-replaces-run-json.md) a node that woke after it was left out replaced `run.json`
- [592](592-mpich-exits-with-0.md) MPICH's `mpirun` exited with 0 for an unfinished run
- [593](593-healthy-nodes-left-out-under-mpi.md) with one node silent while MPI started, `job.sh` left out all the others
- [594](594-python-under-mpich.md) `spikemux.run()` aborted under MPICH and `srun --mpi=pmi2`
- [604](604-last-jobs-stop-ends-the-next.md) one silent node at a continued job's start ended the job for good
- [605](605-healthy-nodes-left-out-under-tcp.md) with one node cut off at the start of a TCP job, the healthy ones were left out
- [606](606-node-that-cannot-execute-the-program.md) a node that could not execute the program ended the whole job
- [607](607-refused-job-requeues-itself.md) a second, refused job requeued itself, and never gave up
- [608](608-list-of-shares-stops-the-restart.md) with a list of `--shares`, a job could not go on without a node
- [609](609-branch-job-keeps-its-origins-threads.md) a branch's job did not get a thread for each core
- [612](612-labelled-output-drops-healthy-nodes.md) with labelled output, `job.sh` dropped healthy nodes
- [613](613-tcp-job-with-only-ipv6.md) a TCP job failed on nodes that have only IPv6
- [648](648-woken-job-puts-options-back.md) a woken job put old options back, and removed the report
- [709](709-cut-while-mpi-starts.md) a link that was cut while MPI started was blamed on nobody
- [722](722-a-full-disk-costs-nodes.md) a full shared disk cost a job healthy nodes
- [724](724-an-outage-leaves-one-node.md) an outage of the whole network left a job with one node
- [820](820-cut-link-passes-for-outage.md) one cut link passed for an outage, and the job gave up
- [821](821-outage-of-the-only-network.md) an outage of a cluster's only network left one node
- [823](823-cut-link-in-a-folded-butterfly.md) a cut link hung every start of MPI on six nodes
- [824](824-cut-link-costs-both-ends.md) one cut link cost both its nodes
- [827](827-outage-just-below-the-timeout.md) an outage that ended shortly before the timeout cost nodes
- [828](828-hung-shared-disk-costs-a-node.md) a shared disk that hung for all cost a node
- [840](840-two-cut-links-cost-both-peers.md) a job keeps a node with several cut links, and leaves out its peers
- [887](887-disk-outage-ends-a-job.md) a short outage of the shared disk ended a job for good
- [888](888-first-nodes-mount-stops-the-requeue.md) a job whose first node could not read the folder was not requeued
- [890](890-one-nodes-refusal-ends-the-job.md) one node without the model file made the job count as refused
- [891](891-quick-exit-hides-a-failing-node.md) a node whose rank exited at once was never left out
- [935](935-finished-job-fails.md) a finished job failed if its first node could not read the folder
- [936](936-woken-task-passes-for-an-outage.md) a paused task that its starter woke passed for an outage
- [1020](1020-a-hung-mount-hangs-the-job-script.md) a hung mount on the first node hung the job script
- [1021](1021-a-first-node-that-hangs-in-loading.md) under MPI, a first node that hung in loading the model was never left out
- [1022](1022-slurms-wait-time-ends-a-job.md) with Slurm's `WaitTime`, one node's refusal ended the job
- [1023](1023-a-request-to-stop-before-the-tasks.md) a request to stop was lost as an attempt began
- [1024](1024-a-branch-job-without-its-first-mount.md) a branch's job was refused if its first node lacked the mount
- [1031](1031-nodes-without-the-mount-keep-the-record.md) nodes without the shared mount could keep the only copies of a job's record
- [1072](1072-asking-the-nodes-without-an-environment.md) with `--export=NONE`, a branch's job without its first mount was still refused
- [1161](1161-one-tests-mpirun-kills-another-test.md) one test's `mpirun` kills another test's processes
- [1222](1222-a-dead-first-node-leaves-the-job-idle.md) a job whose first node died was not requeued
- [1281](1281-a-woken-script-requeues-its-successor.md) a script that outlived a requeue took the new job for its own
- [1285](1285-a-cut-of-the-first-node-ends-the-job.md) a cut of the first node ended the job without a requeue
- [1297](1297-one-lost-mount-hides-a-job.md) one lost mount of two hid a whole job
- [1308](1308-status-lists-a-containers-process-ids.md) `status` listed a container's process ids
- [1313](1313-a-stop-under-intel-mpi-aborts-the-job.md) under Intel MPI, a stop by a signal aborted the job
- [1360](1360-two-nodes-share-what-lies-below-a-mount.md) two nodes that share what lies below a mount point can mark it
- [1441](1441-the-submitting-node-marks-its-mount-point.md) the node that had submitted a job marked the folder below its mount point
- [2361](2361-a-rank-copies-its-model.md) a job's rank held its model twice
- [2573](2573-two-tasks-mark-a-local-folder-as-shared.md) a node with two tasks and no mount marked its own disk as shared
- [2672](2672-racks-end-a-job-at-its-first-lost-node.md) `--racks` ended a job at its first lost node
- [2673](2673-a-job-repeats-a-word-for-one-start.md) a job repeated `--accept-lost-steps` at every restart

## Starting and failing machines

- [147](147-starved-rank.md) **Open:** a rank that gets no core names others late, or is named itself
- [2700](2700-the-start-has-one-leader.md) **Open:** at a start, the first machine's link carries the calls of all
- [2865](2865-an-eviction-costs-over-two-minutes.md) **Open:** at the target's load, an eviction still costs over two minutes
- [2870](2870-outdated-shares-stay-too-long.md) **Open:** outdated shares stay too long
- [2900](2900-a-scripts-run-waits-for-its-copies.md) **Open:** a script's run waits for a recovery's copies
- [2901](2901-the-run-underrates-its-links.md) **Open:** the run underrates its links
- [2960](2960-the-judge-reacts-late.md) **Open:** the judge reacts late
- [2961](2961-a-core-is-left-for-short-bursts.md) **Open:** a core is left for short bursts of load
- [8](8-stop-gives-up-a-slow-save.md) a stop gave up a save that was only slow
- [50](50-report-of-a-stop-outlives-an-eviction.md) a stop's report outlived an eviction
- [52](52-launcher-of-another-list-is-let-in.md) a launcher of another run or list was let in
- [53](53-loopback-listens-everywhere.md) some loopback addresses listened on all interfaces
- [90](90-unsaved-steps-named-as-saved.md) the last lines named unsaved steps as saved
- [93](93-fetching-the-model-collapses.md) new machines never got the model over a slow link
- [95](95-slow-lookup-hangs-the-launcher.md) a slow name look-up hung the launcher
- [96](96-stop-with-all-ranks-paused.md) a launcher whose ranks were all paused never acted on SIGTERM
- [104](104-loading-counts-as-silence.md) loading a large model counted as silence
- [106](106-waking-machine-gets-another-evicted.md) in a shared folder, a waking machine got a healthy one evicted
- [107](107-end-of-an-outage-evicts.md) the end of an outage evicted healthy machines
- [108](108-stop-is-forgotten.md) a stop was forgotten in an eviction or a restart
- [110](110-evict-after-is-forgotten.md) `--evict-after` was not used at a resume
- [111](111-crash-after-joining-costs-the-vote.md) a crash just after joining cost a machine its vote
- [112](112-half-say-that-they-go-on.md) half of the machines said that they went on
- [113](113-late-kill-fails-the-next-command.md) a rank's death in the last moment made the next command exit with 2
- [117](117-lock-probe-on-a-retry.md) the check of a shared folder's locks passed on the second try
- [143](143-status-gives-wrong-states.md) `status` gave wrong states
- [152](152-stale-machine-file.md) a folder that once had another index went on alone
- [154](154-wrong-host-index-displaces.md) a resume with another host's index threw that machine out
- [155](155-stalled-terminal.md) a terminal that took no output held the monitor up
- [156](156-listing-misses-the-mark.md) `status` sometimes said that nothing was saved
- [174](174-slow-clock-is-dismissed.md) a replacement with a slow clock was dismissed at every try
- [179](179-eviction-before-its-time.md) a machine was evicted before `--evict-after`
- [183](183-shared-own-options.md) in a shared folder, one machine's own options became everyone's
- [185](185-options-that-never-ran-come-back.md) options that never ran came back
- [211](211-silent-while-checking-the-command.md) a launcher was silent while it checked its command
- [212](212-outage-at-a-resume.md) the end of an outage evicted machines that were starting
- [213](213-stalled-terminal-halts-a-recovery.md) a terminal that took no output halted a recovery
- [215](215-short-pause-ends-a-waiting-pair.md) a short pause ended the wait of one of two machines
- [243](243-silences-of-ranks-add-up.md) ranks that were starved by turns got their machine evicted
- [249](249-hung-reader-is-never-evicted.md) a machine that hung while it read its model was never evicted
- [259](259-another-runs-disk-throws-host-0-out.md) one machine with another run's folder threw host 0 out
- [261](261-second-loss-ends-a-run.md) a second loss during the wait for an eviction ended the majority's run
- [262](262-recalibration-doubles-memory.md) a replacement with less memory made every other rank grow
- [274](274-progress-timeout-cuts-the-wait.md) `--progress-timeout` ended the wait for a dead machine
- [276](276-long-evict-after-never-evicts.md) with a long `--evict-after`, the ranks timed out first
- [281](281-hung-disk-is-not-evicted.md) a machine whose ranks hung on their disk was not evicted
- [292](292-dead-machine-and-slow-reader.md) a dead machine and a slow reader together failed a start
- [294](294-more-names-of-loopback.md) further names of loopback listened on all interfaces
- [299](299-late-hung-reader.md) a machine that came back late and hung ended the majority's run
- [307](307-restart-puts-an-eviction-off.md) the restart of a rank began the wait for an eviction anew
- [324](324-frozen-start-and-another-list.md) a machine that froze in its start took back what a shorter list had extended
- [329](329-second-loss-is-the-leader.md) the loss of the leader during the wait for an eviction ended the run
- [330](330-pid-of-another-container.md) SIGTERM waited for a paused rank in another container
- [335](335-slow-sync-evicts.md) a machine whose disk was only slow was evicted at a recovery
- [336](336-evicted-machine-not-taken-back.md) an evicted machine was not taken back without --evict-after
- [337](337-file-of-an-earlier-list-votes.md) a history file of an earlier list voted again
- [346](346-port-of-a-dying-process.md) a command right after a kill could not listen
- [347](347-gaps-in-the-table-of-evictions.md) three cases in which the table of evictions was false
- [358](358-shared-folder-loses-its-votes.md) a folder that all machines share lost its votes at a reboot
- [359](359-waiting-new-machine-is-dismissed.md) a new machine that waited with the longer list was dismissed
- [361](361-evicted-machine-puts-the-majority-in-doubt.md) an evicted machine with a later epoch put the running majority in doubt
- [362](362-leader-that-comes-back-counts-anew.md) a leader that comes back begins the wait for an eviction anew
- [363](363-slow-sync-for-a-newcomer-evicts.md) a machine whose disk is only slow is evicted when another is resumed
- [375](375-slow-sync-counts-as-standing-still.md) a slow sync counted as a sleep
- [378](378-whole-generation-on-one-disk.md) a generation went on again although one disk had held its majority's memory
- [380](380-history-write-fails-in-silence.md) a run went on after its history could not be stored
- [381](381-progress-timeouts-differ.md) a hung disk ended the run if another machine had a shorter `--progress-timeout`
- [385](385-new-machines-evict-the-only-holder.md) new machines evicted the only one that had the saved state
- [391](391-evicted-later-epoch-at-a-resume.md) at a resume, an evicted machine's later epoch put the majority in doubt
- [397](397-never-extension-loses-a-vote.md) a third host lost its vote while a run without saves was extended
- [399](399-slow-sync-in-an-eviction-evicts.md) a machine whose disk is only slow is evicted along with a dead one
- [400](400-waiting-new-first-host-is-dismissed.md) a new first host that waited with the others' own options was dismissed
- [404](404-linked-sharers-outvote-the-only-holder.md) hosts that linked to one old or lost disk outvoted the only holder
- [405](405-failed-history-write-in-an-eviction.md) a history that cannot be written in an eviction stops only its machine
- [420](420-new-disk-waits-beside-a-host-behind.md) a new disk does not rejoin beside a host that missed the last mark
- [423](423-no-rejoin-of-most-hosts.md) after an eviction, most of the remaining hosts cannot rejoin at once
- [445](445-stop-misses-a-host-that-stores.md) a stop in an eviction missed a host that was slow to store the generation
- [457](457-step-between-two-cuts.md) two cuts with a step between them counted as one silence
- [460](460-failed-history-write-at-a-resume.md) a history that cannot be stored at a start stops only its machine
- [461](461-resumed-host-silent-for-two-syncs.md) a resumed host with a slow disk answered nobody for two syncs, and was evicted
- [466](466-slow-write-at-a-resume-evicts.md) a resumed host answers nobody while a write of its start is slow
- [467](467-cut-link-of-the-copies.md) with a cut link that no spikes take, a run neither saved nor failed
- [472](472-hung-disk-with-auto-saves.md) with `--checkpoint-every auto`, a disk whose syncs hang is neither evicted nor named
- [475](475-hung-disk-of-one-machine.md) on one machine or a shared folder, a run that stands still on a hung disk says `running`
- [478](478-first-machine-with-two-cut-links.md) a first machine with two cut links evicts both far ends
- [589](589-cut-link-of-the-copies-in-silence.md) a cut link that only copies take stopped all saves in silence
- [595](595-stalled-disk-in-an-eviction.md) a machine whose disk stalls is evicted along with a dead one
- [596](596-two-cut-links-cost-both-peers.md) a machine with two cut links stays, and both its peers go
- [597](597-short-cuts-add-up.md) two short cuts added up to an eviction
- [598](598-two-cuts-one-timeout.md) two cuts count as one timeout
- [599](599-restarted-machines-do-not-evict.md) five machines of six do not evict the sixth if two were restarted
- [600](600-crash-of-the-agreement-process.md) one crash of the agreement process ended the run
- [601](601-short-pause-delays-the-naming.md) a short pause puts the naming off beyond 2 s
- [602](602-wrong-reason-for-not-evicting.md) the log gave a wrong reason for not evicting
- [603](603-shares-for-a-longer-list.md) shares for a longer list were refused
- [675](675-slow-link-of-the-copies-evicts.md) a very slow link that only copies take gets a healthy machine evicted
- [681](681-dead-machine-beside-cut-links.md) beside a dead machine, the first one evicted the far ends of its own cut links
- [721](721-other-spellings-stop-all-saves.md) other spellings of the hosts stopped all saves
- [783](783-slower-link-is-not-dialled.md) a cut link that comes back slower is not dialled
- [785](785-refused-resume-costs-the-vote.md) a refused `resume` costs the machine its vote
- [862](862-a-lost-machine-file-sends-a-machine-off-alone.md) a lost machine file sends a machine off alone
- [863](863-a-slow-clock-makes-status-name-healthy-ranks.md) a slow clock makes status name healthy ranks
- [956](956-reboot-after-a-recovery-dismisses-a-machine.md) a reboot just after a recovery dismisses a healthy machine
- [1001](1001-a-fast-clock-hid-a-paused-run.md) a fast clock hid a paused run
- [1085](1085-a-clock-that-is-set-back-hid-a-paused-run.md) a clock that was set back hid a paused run
- [1160](1160-old-calls-dismiss-a-late-machine.md) the first calls of a waiting machine dismiss one that comes late
- [1162](1162-a-late-reader-is-dismissed.md) a machine that reads its messages late is dismissed as outdated
- [1185](1185-signs-of-life-hide-a-starved-rank.md) a rank's signs of life hid that it was starved
- [1200](1200-lost-large-packets-cost-the-partner.md) a machine that loses large packets gets its healthy partner evicted
- [1201](1201-a-cached-address-shuts-the-successor-out.md) a cached address shut a machine's successor out
- [1202](1202-a-thread-stuck-in-its-wait.md) a thread that was stuck in its wait never got its machine evicted
- [1253](1253-a-slow-link-keeps-a-start-asking.md) a slow link kept a start asking for ever
- [1580](1580-equal-machines-keep-uneven-shares.md) equal machines keep uneven shares
- [1825](1825-an-old-small-loss-hides-a-new-one.md) a small old loss hid a machine that became slow
- [1890](1890-no-machine-takes-a-slow-ones-neurons.md) no machine takes a slow one's neurons
- [2000](2000-a-start-with-spares-blames-them.md) a start with spares blamed them for lost state
- [2220](2220-a-disturbed-start-gives-uneven-shares.md) a disturbed start gave equal machines uneven shares
- [2221](2221-a-script-keeps-a-lost-machines-rack.md) a script's next run kept a lost machine's rack
- [2360](2360-a-warning-contradicts-itself.md) a warning of slow copies contradicted itself
- [2633](2633-a-storm-of-calls.md) one pause or death sets off a storm of calls that never ends
- [2634](2634-a-healthy-machine-goes-for-a-dead-one.md) a healthy machine is evicted in place of a dead one
- [2635](2635-the-test-of-a-cut-keeps-it-cut.md) the test of a short cut keeps a slow link cut
- [2636](2636-the-alarm-keeps-a-slow-link-full.md) the ranks' alarm keeps a slow link full for ever
- [2637](2637-a-flapping-first-machine.md) a first machine whose link flaps bars both the eviction and the timeout
- [2638](2638-each-rank-stops-all-for-its-own-core.md) each rank stops all machines for its own core
- [2639](2639-passing-load-moves-neurons.md) passing load moves neurons again and again
- [2666](2666-status-names-every-rank.md) in a shared folder, a cut makes `status` name every rank
- [2667](2667-the-losing-half-hides-the-run.md) in a shared folder, the losing half of a cut hides the live run from `status`
- [2668](2668-an-early-pause-without-udp.md) without UDP, an early pause names healthy ranks
- [2671](2671-a-stop-while-half-rebuild.md) Ctrl-C in an eviction of half of the machines stops only one machine
- [2693](2693-own-copies-fill-the-queue.md) a run's own copies make a stop give up its save
- [2701](2701-no-start-on-narrow-links.md) a run does not start on narrow links
- [2702](2702-a-foreign-queue-stops-the-saving.md) another program's queue on a link all but stopped the saving
- [2703](2703-a-slow-network-bars-evictions.md) a slow network bars evictions
- [2704](2704-a-slow-network-names-healthy-ranks.md) a slow network names healthy ranks in place of a dead one
- [2760](2760-a-short-pause-can-still-delay-the-naming.md) a short pause of all can still put the naming off beyond 2 s
- [2864](2864-a-disk-hangs-ahead-of-a-recovery.md) a disk that hung while the run was ahead of its recovery was never noticed

## The Python package

- [32](32-sections-share-values.md) a model's sections shared the caller's dicts and arrays
- [33](33-save-overwrites-edges.md) `Model.save` overwrote another model's edges
- [69](69-float32-in-other-containers.md) a float32 outside a native array moved a delay by a step
- [70](70-brian-units-dropped.md) `add_edges` dropped Brian 2's units
- [161](161-ignored-sigchld-hides-failures.md) with SIGCHLD ignored, Python took every failure for a success
- [162](162-python-drops-unfinished-note.md) Python's readers did not say that a run was unfinished
- [165](165-ctrl-c-and-threads.md) Ctrl-C did not stop runs that a thread had started
- [168](168-array-in-set-too-long.md) `set=` with 10,000 values ended with a plain `OSError`
- [344](344-ctrl-c-loses-the-last-lines.md) a Ctrl-C could lose the program's last lines, and print a thread's traceback
- [426](426-save-through-a-link.md) a model that was saved through a link had the old edges under its real name
- [435](435-run-outlives-a-zombie-caller.md) a run went on for ever if Python was ended just as it started
- [443](443-load-and-save-through-a-link.md) loading and saving through a link changed the real model's edges
- [469](469-save-through-a-link-pins-a-model.md) a save through one link tied a shared model to that folder's edges
- [476](476-save-through-a-link-without-edges.md) a save through a link without edges beside it tied all other links to the real folder's
- [532](532-power-loss-empties-a-saved-model.md) a power loss after `Model.save` left neither the old model nor the new
- [619](619-save-takes-a-runs-names.md) `Model.save` wrote into a run's own names
- [658](658-print-options-change-weights.md) one of NumPy's print options changed weights and spikes
- [694](694-false-means-the-default.md) `False` gave an option its default
- [735](735-false-does-not-turn-audit-off.md) `resume` and `branch` ignored `audit=False`
- [741](741-save-replaces-redirected-output.md) `Model.save("/dev/stdout")` replaced the file to which the output was redirected
- [1013](1013-a-loaded-copy-lacks-its-edge-files.md) in Python, a loaded copy of a run's model lacked its edge files
- [1299](1299-add-edges-squares-a-column.md) `add_edges` made 100 edges of 10

## The command line

- [2971](2971-a-runaway-at-a-runs-end.md) **Open:** a runaway in a run's last half second is never named
- [163](163-set-with-equals-in-a-name.md) `--set` could not name a section with `=` in its name
- [184](184-paths-that-are-not-utf8.md) a path that is not UTF-8 was stored wrongly
- [590](590-printed-command-drops-options.md) the printed command dropped a new `--duration`
- [591](591-status-command-is-not-quoted.md) a printed `status` command did not quote the folder's name
- [990](990-a-flags-bad-value.md) `--audit=junk` said only "stoll"
- [1033](1033-restart-refuses-a-position.md) `--restart` refused a position that `--set` takes
- [1075](1075-a-flags-huge-value.md) a flag's huge value still said only "stoll"
- [2684](2684-the-printed-command-turns-the-audit-on.md) the printed command turned `--audit=off` into `--audit`
- [2692](2692-a-fault-changes-what-stop-above-sees.md) a kill or an extension made `--stop-above` miss a runaway, or report a false one
- [2695](2695-a-kill-in-a-runaways-stop.md) after a kill in a runaway's stop, the run goes on without naming it

## The library

- [6](6-second-run-mixes.md) a second `run()` mixed with the first
- [7](7-join-before-run.md) a host that joined before `run()` could not resume
- [11](11-separate-folders-on-one-machine.md) ranks of one machine with separate folders lost every saved step
- [22](22-save-while-deliveries-wait.md) a host's own save left out waiting deliveries
- [55](55-stale-frame-after-a-cancel.md) a stale frame was applied after a cancel
- [56](56-two-exchanges-swap-spikes.md) two exchanges took each other's spikes
- [57](57-options-not-compared.md) `run()` did not compare the processes' options
- [58](58-take-again-doubles-input.md) `take` doubled the input after an exception
- [59](59-equal-sample-keys-vanish.md) samples with equal keys vanished
- [99](99-queues-take-memory-without-bound.md) the recipe for `SharedQueues` took memory without bound
- [100](100-absent-worker-holds-the-others.md) an absent worker held the others for an hour
- [101](101-ballot-returned-unsent.md) a ballot that was returned unsent hung a stop
- [102](102-nested-job-crashes.md) a job inside a job of the thread pool crashed
- [146](146-leave-among-stand-ins.md) `leave()` threw among stand-ins
- [148](148-plain-path-by-default.md) by default, sources with one target thread left the plain path
- [176](176-host-gets-the-records-messages.md) a host got the record's messages
- [191](191-digits-of-tiny-weights.md) `InputSums` lost the digits of tiny weights
- [192](192-new-communicator-on-a-used-transport.md) a new communicator took the last one's end for its own
- [224](224-extending-host-started-anew.md) a host that extends its run call by call could not be started anew
- [226](226-restart-on-a-used-transport.md) on a transport's second communicator, a restarted process was ignored
- [227](227-close-beside-another-exchange.md) `close()` of one Exchange was refused while another had not been delivered
- [242](242-another-run-drops-waiting-input.md) a `run()` of another simulation dropped the input that waited in a host's own loop
- [244](244-collective-before-run.md) after a host's collective between `join()` and `run()`, one restarted process ended all with a false error
- [253](253-wrapper-loses-samples.md) a wrapper that forwarded `take_samples()` but not `has_more_samples()` lost samples
- [254](254-samples-of-synapses-depend-on-checkpoints.md) a host's samples of its synapses depended on the checkpoints
- [305](305-guides-loop-runs-on-after-a-stop.md) the guide's loop of calls ran on after a requested stop
- [309](309-run-returns-without-the-state.md) `run()` returned as finished without the host's state
- [310](310-uncaught-step-passed-strands-a-peer.md) a host that did not catch `StepPassed` could leave its peer waiting
- [349](349-stop-in-a-repeated-call.md) a stop in a repeated call let a branch begin before its origin's end
- [352](352-repeated-call-replaces-a-finished-record.md) a repeated call replaced a finished record
- [394](394-header-takes-a-name.md) a host with a `checkpoint` of its own did not compile
- [425](425-stop-in-a-repeated-call-saves-nothing.md) a stop in a repeated call saved nothing
- [436](436-cancelled-process-relays-no-more.md) a process that had cancelled relayed no more, and its peers hung
- [438](438-caught-step-passed-as-cause.md) peers gave a `StepPassed` that all had caught as the cause of a later exit
- [440](440-exception-leaves-rows-waiting.md) a callback's exception left rows waiting, although the host had not asked for that
- [444](444-cancel-does-not-wake-the-driver.md) `cancel_exchange` did not wake the worker that waited for frames
- [452](452-connect-of-another-exchange-does-not-relay.md) another Exchange's `connect()` did not relay a cancelled interval
- [557](557-posted-spikes-out-of-order.md) `post` delivers a synapse's spikes out of step order
- [585](585-exception-leaves-a-worker-waiting.md) an exception in a job left another worker waiting for frames
- [586](586-sudden-end-with-waiting-deliveries.md) a run that learns of its end on the way fails if deliveries wait
- [587](587-pull-without-subscriptions.md) the guide's loop with `pull` failed on a process without blocks
- [588](588-assigned-record-loses-spikes.md) an `advance()` that assigned to `record` lost spikes in silence
- [685](685-exception-in-a-hand-over.md) an exception left another worker waiting, where rows are shared by source
- [686](686-exception-and-try-pull.md) an exception did not end another worker's loop of `try_pull`
- [689](689-source-in-two-posted-lists.md) a source's spikes in two posted lists came out of order
- [885](885-early-end-replaces-a-record.md) a host that ended early could have its finished record replaced
- [1030](1030-a-repeat-that-ends-earlier.md) a repeat that ended earlier passed for the stored run
