# AS4: on Kubernetes, a conversion's memory could kill the server

**Found by** the reader of what the code assumes of outside things. It has not been shown on Kubernetes, and nor has the fix.

**Cause.** A conversion's child asks Linux to kill it first when memory runs out. But under cgroup v2 the kubelet has a container's processes killed together.
Only the export of a very long text was ended in time, and only by its own size and the server's.

**Fix.** Every child is watched. Once the server and all its children at work hold 95% of what the machine and the control groups allow, the largest is ended, and its caller gets 503.

**Cost.** Their sizes are read every 5 ms while a conversion runs.

**Test.** `TestAChildIsEndedBeforeAllOfThemFillTheMachine`, with real children and a pretended limit.
