#!/usr/bin/env python3
"""Prints each second's p99 of some waits, from a file written by stetlab load --timeline, to show where the bursts are."""
import json
import sys

seconds = [json.loads(line) for line in open(sys.argv[1])]
for key in "lag local saved seen_stayed seen_live seen_others seen".split():
    print(f"{key}:", *(f"{s[key + '_ms']['p99']:.0f}" for s in seconds if key + "_ms" in s))
