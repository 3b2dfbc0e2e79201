# Scheduling the tests
