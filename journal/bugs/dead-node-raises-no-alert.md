# A dead node raised no alert

**Found by** a model that ran the manual's cluster with Prometheus, which scraped only the API nodes. 100 s after a relay's node had stopped, all 40 rules
were inactive, and `status` exited with 0.

**Cause.** Each node exported only its own state.

**Fix.** A scrape of an API node asks every node for its status, as `status` does, and exports `callcap_cluster_node_up` and `callcap_cluster_node_alerts`.
Three rules use them. The two for alerts skip the nodes that are scraped themselves. `status --check` exits with 1.

The failure detector was rejected as the source, because it knows only the peers that this node calls. So was a refresh in the background
after each scrape, whose answer would be as old as the previous scrape.

**Test.** `test_alert_rules.py`, and `test_node_that_does_not_answer_is_in_the_metrics_and_fails_the_check` in `test_clients.py`.

**Cost.** One request to each node from each API node, at most every 5 s. A node that hangs delays that scrape by 1 s. A dead node that is scraped raises two alerts.
