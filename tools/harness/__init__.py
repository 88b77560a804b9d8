"""Drives local clusters and generated traffic for the demo, the integration tests and the benchmarks."""
