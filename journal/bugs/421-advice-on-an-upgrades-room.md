# Bug 421: an upgrade asked for more room than the changelog advised

**Found by.** A model that tested the fix of bug 409, which caused it. No release had it.

**How it showed.** With 2.98 MB free beside a record of 1.83 MB, an extension by 10 ms was refused.

**Cause.** The check allows for a next save like the newest segment, which may be the whole record.

**Fix.** The changelog's step now gives that room. The check stays on the safe side, since its refusal changes nothing and names the bytes. Scaling it by the extension would let a livelier network fill the disk after the upgrade, when the earlier release no longer takes the folder: that is bug 409. No test was added.
