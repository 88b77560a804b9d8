"""The system benchmark. docs/design/testing.md describes its method."""
