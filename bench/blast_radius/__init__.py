"""A load test on separate machines, each of which generates its own share of the traffic."""
