# QC7 and QC8: the operator's page made its own verdict

**Found by** the tester of the operator's tools.

**How it showed.** It said "Healthy" while edits waited after a loss, and "The store cannot be read" for unsafe zones.

**Cause.** The verdict was made in three places. The page took any trouble that it did not know for a failed read.

**Fix.** `Cluster.Judge` lists the problems, and `stet status` and the page both show that list.

**Cost.** The answer of `GET /v1/cluster` has one more field.

**Test.** `TestTheVerdictNamesItsCause`.
