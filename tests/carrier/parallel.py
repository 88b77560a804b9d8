"""Applies a function in forked processes, which share the parent's large tables."""

from concurrent.futures import ProcessPoolExecutor

from tools.harness.processes import CORE_COUNT

MAX_PROCESS_COUNT = 6
inherited_function = None


def call_inherited_function(argument):
    return inherited_function(argument)


def map_in_processes(function, arguments):
    global inherited_function
    inherited_function = function
    with ProcessPoolExecutor(min(CORE_COUNT, MAX_PROCESS_COUNT)) as executor:
        return list(executor.map(call_inherited_function, arguments, chunksize=1 + len(arguments) // 100))
