# Bug 105: a link that was reset during the start ended the job

**Found** by a model that tested 0.4.0 independently, in its test of jobs under MPI, Slurm and `--hosts`.

**How it showed.** Rank 0 and the others waited for each other until `--timeout`.

**Cause.** A rank sent its last state once, and closed its transport.

**Fix.** A rank stays until rank 0 has said that all are ready, or has stopped listening. Rank 0 asks those that are not ready in every
tick.

**Test.** `Agreement.AMemberWhoseLastWordWasLostIsAskedAgain`.
