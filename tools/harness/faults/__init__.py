"""Injects faults into a local cluster, and checks what its clients saw."""
