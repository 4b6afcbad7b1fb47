# Bug 269: readers mixed two references

**Found by.** A model that tested the operator's tools and the disks of 0.5.0.

**How it showed.** A shorter reference of another seed was copied over a backup of the first. `spikes` gave the first one's record, or a mixture, with status 0.

**Cause.** A reference's segments had no digest, and its mark no label, so the checks of [bug 39](39-readers-believe-another-model.md) passed.

**Fix.** `RecordWriter` takes a digest for both. Segments without one, as of earlier releases, are refused if they overlap, which those of one record never do.

**Test.** `test_a_reference_that_is_copied_over_another_is_not_read` in `tests/cli/folders/test_mixed_models.py`; `Readers.RefuseTwoWrittenRecordsWithoutADigest`.
