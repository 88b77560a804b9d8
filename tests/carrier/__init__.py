"""Runs seeded calls through Kamailio and rtpengine under a live cluster, and checks every dump."""
