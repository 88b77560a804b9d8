"""The system benchmark. docs/development/testing.md describes its method."""
