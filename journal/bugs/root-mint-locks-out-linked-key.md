# root-mint-locks-out-linked-key

An independent tester, a model, linked a user's mint key from a directory of root, and ran the first mint as root. The user could not mint again.

**Cause.** [The first counter goes beside the link's target](linked-mint-key-starts-second-counter.md), where it and its lock were root's. Even as the user's file it could not be replaced there.

**Fix.** In a directory of root, root gives the counter and its lock the key's owner and group; the group may write them if it may read the key.
A process that may not write the directory overwrites the counter. Spaces pad it to 256 bytes, so that is one write within a sector, which is synced before the key signs.

**Rejected.** Putting root's first counter beside the link, as the user's would be: root's mint under the real name would then start a second counter.
A link from the target's directory to the user's counter: root would follow a path that the user controls.

**Still needs root.** The user cannot open a counter that 23ae138 left to root in root's directory, or recreate a deleted lock file there. Both were tried:
the error names the remedy, and after one mint by root the user mints again. The expected failure `mint-counter-needs-root` shows both, and checks the remedy; it imitates 23ae138's files with `chown`.
Root's mint with 23ae138 through the user's link locked nobody out.

**Cost.** The overwrite relies on the disk writing a sector whole. The padding is white space, which earlier releases read.

**Test.** `TestReaderOfAKeySharesItsCounterInAnUnwritableDirectory`. Without root it covers only the overwrite.
