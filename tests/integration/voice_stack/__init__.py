"""Runs Kamailio, rtpengine and SIPp in network namespaces, and labels their packets."""
