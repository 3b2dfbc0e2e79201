# The audit of the fixes

The runs are under way.
