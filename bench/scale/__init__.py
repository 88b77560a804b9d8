"""Measures how the cost of a node grows with the size of the cluster."""
