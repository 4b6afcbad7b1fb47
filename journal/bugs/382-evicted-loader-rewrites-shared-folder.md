# Bug 382: an evicted machine that woke rewrote a shared folder's `run.json` and report

**Found** by a model that tested the running cluster. Earlier releases have it too.

**How it showed.** A host froze while it loaded the model, was evicted, and woke after the others had extended the run. It put its old options back, and removed the report.
One that froze while it wrote a report replaced a later one.

**Cause.** Checkpoints and the record are fenced by their epochs, but these two files were not.

**Fix.** Under the folder's lock, a launcher changes nothing if the folder has a later revision, or has seen an epoch since the terms. A rank makes its report's draft, and
then looks whether the folder has saved past it. New ranks remove all drafts before they save, so a sleeper either sees their save or has no draft left. A run without saves needs [the epoch too](398-sleeper-removes-report-without-saves.md).

**Left as it is.** `trace.json` has no such fence, since no command reads it.

**Tests.** The two of a machine `that_froze_in_loading` and `in_its_report` in `tests/cli/evictions/test_evicted_machines.py`.
