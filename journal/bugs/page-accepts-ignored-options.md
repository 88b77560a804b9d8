# During an upgrade, the page listed calls and saved audio that its options excluded

**Found by** the models that reviewed `previous-release-ignores-filters`, whose fix covered only the `callcap` client.

**Cause.** Behind a load balancer, a page of 0.4.0 can get its answers from a node of 0.3.0, which ignores unknown query parameters.

**Fix.** The page discards an answer without `Callcap-Api-Revision` if the request had such a parameter, and names the parameter.

**Test.** `test_answer_of_a_node_that_ignores_an_option_is_discarded` in `tests/integration/test_page.py`.

**Cost.** The user must repeat such a request until an upgraded node answers it.
