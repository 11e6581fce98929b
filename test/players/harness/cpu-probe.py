"""Prints the Unix start and end times of each period in which a CPU of this process did not run it."""
import itertools
import os
import time

SLEEP_SECONDS = 0.001
MIN_DELAY_SECONDS = 0.01

previous_time = time.time()
for cpu in itertools.cycle(sorted(os.sched_getaffinity(0))):
    os.sched_setaffinity(0, {cpu})
    time.sleep(SLEEP_SECONDS)
    now = time.time()
    if now - previous_time > MIN_DELAY_SECONDS:
        print(previous_time, now, flush=True)
    previous_time = now
