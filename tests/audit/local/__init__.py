"""Runs the audit on a local cluster with three sites, and injects the plan's faults."""
