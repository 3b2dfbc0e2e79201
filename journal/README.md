# The journal

## Measurements
