# QH5. If two writers cut one paragraph, a paste brings only its newest word

**Found by** the tester of the core. Release 1.2 has it too.

**How it showed.** Ben typed "not " in a paragraph and cut it. Ann, offline, cut it too. His paste moved only "not ", which stayed apart when she undid.

**Cause.** Her smaller Hide still stood, and a paste moved only what showed.

**Fix.** A paste also moves those of its own characters, at either end, that are hidden (`ShiftWithHidden`).

**Test.** `TestAPasteTakesAlongWhatACoEditorHasCutToo`.
