# EN7: JSON could not say all that the engine holds

**Found by** the outside reviewer of 1.0's engine.

**How it showed.** JavaScript laptops differed over a type with both a named and an unnamed mark, and an exported Delta did
not come back as it was.

**Cause.** The JSON hid the unnamed mark, dropped named values on an insert, and could not tell an object value from named
marks.

**Fix.** Go and JavaScript write an object wherever the short forms would lose something, with `""` for the unnamed mark. So
nothing has to be refused, and what 1.0 stored reads exactly.

**Test.** `web/test/marks.test.ts`; `TestAnExportedDeltaComesBackAsItWas` in `internal/api`.

**Cost.** A reader of Deltas may meet an object on an insert, where it had a list. 1.0 refuses the name `""`.
