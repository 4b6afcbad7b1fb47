# Leads about a run's folder that were no bugs

- **New parent folders of `--out` are not synced.** Under `strace`, 0.4.0 with `--out a/b/run` syncs `a/b`, `a` and the
  folder above before its first save. The lock syncs only one of them, and the ranks all.
- **A shared folder's `resume` without `--host-index` goes on alone.** The manual says so, and all files are at hand
  there, so the record is right and nothing is recomputed.
