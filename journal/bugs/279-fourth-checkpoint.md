# Bug 279: a plain run began a fourth checkpoint

A model that tested the operator's tools and the disks of 0.5.0 found [bug 258](258-save-begins-before-the-removal.md) a second time, and with it
[bug 267](267-three-bases.md). Those files have the cause, the fix and the test.
