# HP11: erasing a named version stranded an export

**Found by** the tester of a publisher's backend.

**How it showed.** A file that was exported minutes before got 412.

**Cause.** A named version with the same text stood in for the export's.

**Fix.** It no longer does.

**Cost.** One more version, whose patch is empty.

**Tests.** `TestAnExportOutlastsANamedVersionOfItsText`.
