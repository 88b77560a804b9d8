"""The system benchmark. docs/testing.md describes its method."""
