# Bug 1083: a new secret that was given unasked kept nothing out

**Found** in 0.8.2's tests by a model that had not written the code. It was a rest of [565](565-two-replaced-machines-vouch.md).

**How it showed.** Two of three machines were replaced with fresh images, and the user made a new secret. The third lost its folder, and was resumed with the old two and the old secret. The run went on from step 1,215, with 7,995 saved.

**Cause.** A run bars its secrets only when it needs a new one, and the images passed for the old disks.

**Fix.** That of [1081](1081-images-from-before-a-resume-pass.md): the machine's last save shows that the old two are behind.

**What remains.** The old secret is still not barred, so the run goes back if that machine gets [another path](780-disk-images-count-as-staying.md), or [a snapshot](566-snapshot-with-memory.md). Barring at every change of the secret was weighed on paper, and left out. A user who changes the secret for each job could then no longer restore a whole backup with its own secret.

**Test.** `nor_do_they_if_the_third_disk_is_lost_but_its_machine_has_not_rebooted` ("unasked secret") in `tests/cli/witness/test_rivals.py`.
