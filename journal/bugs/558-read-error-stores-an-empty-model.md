# Bug 558: one read error stored an empty model

**Found** in 0.7.1 by a model that had not written the code, in its test of single disk errors.

**How it showed.** A run refused its own `run --resume` for good, and a converted branch its `branch --resume`.

**Cause.** `load_document` did not test its stream, so a failed first read gave an empty document. That, or its digest, was stored with a valid checksum.

**Fix.** The model is read whole through [the reading layer](../reading-layer.md) before it is parsed. Its text is in memory for that time.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_read_stores_no_empty_model` and `a_failed_read_converts_no_origin_to_an_empty_one`.
