# Bug 518: a reboot of one of two machines sent a script's run back to step 0

**Found** in 0.7.1 by a model that had not written the code, and followed up the journal's leads.

**How it showed.** A script with `--out` had saved on two machines. The second rebooted with its disk intact, and got its command again. The script began anew in `run-2`,
without a word, and `run-1` stayed failed. The same happened when one of two machines was replaced, or two of three.

**Cause.** [No second disk vouched](../a-second-disk-vouches.md) for the first machine, so its launcher exited and asked for a `resume`. A script cannot resume, so it started anew.

**Fix.** A script's run needs no voucher. The doubt is whether a successor has saved later steps. But every generation of that run includes the first machine, the run ends with
that machine's launcher, and a `resume` by hand cannot join it. So that launcher has been in every epoch, and it dismisses any machine that has missed one.

Exempting only the first machine would not do: a machine that shares its folder would still find no voucher, and leave.

**Cost.** None. If the user has resumed the kept run elsewhere beside a living script, any intact disk of that run still dismisses the script's launcher.

**Test.** `tests/python/test_nest_machine_places.py`: `the_same_run_goes_on_when_all_other_machines_have_forgotten_it`.
