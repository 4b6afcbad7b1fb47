# Bug 813: probing a quota stops the user's other run

**Found by.** A model that had not written the code, testing the fixes to saves and copies of 0.8.0.

**How it showed.** When a learning run started, another run of the same user ended with "Disk quota exceeded", though both fitted. No release had this.

**Cause.** The first fix of [bug 618](618-a-quota-stops-a-run.md) reserved room until the quota refused more. In that moment, every write of the user failed.

**Fix.** The probe is gone. The run asks the system, or else learns from a refused save. The cost is that bug 618 is open wherever the system tells no quota.
There, a save that does not fit still fills the quota for a moment. The finder's script mocks such a quota, so its learning run now stops by bug 618.

**Test.** `test_a_run_takes_no_room_from_others_to_find_its_quota`.
