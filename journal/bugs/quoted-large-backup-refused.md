# A backup of several lines was refused when quoted or wrapped again

Case: `quoted-large-backup-refused`. Found by a tester, a model, at 23ae138.

**Symptom.** `restore` called an intact backup above 1 MiB invalid if a reply quoted it again, or if a line break fell within its second prefix.

**Cause.** The reader skipped a part only if it equalled the previous one, and it split the text at prefixes before it removed white space.

**Fix.** It skips every part that it has seen, by digest, and decodes all strings between two intact prefixes. Removing white space from the stream first would have read endless blank input for ever.

**Test.** `TestBackupOfSeveralLinesIsOneInstantAndDoesNotBlockCommits`.
